package initcopy_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// After the last two, the old type would read the new text as another value.
func TestACopyStartsOverIfATypeHasChangedItsText(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE TYPE side AS ENUM ('buy', 'sell'); CREATE TYPE price AS (amount int, fee int);
		CREATE TABLE orders (sides side[], price price); INSERT INTO orders VALUES ('{sell}', '(1,2)')`)
	for _, sql := range []string{
		`ALTER TYPE price ADD ATTRIBUTE tax int`, `ALTER TYPE price DROP ATTRIBUTE amount, ADD ATTRIBUTE tip int`,
		`ALTER TYPE side RENAME VALUE 'buy' TO 'unused'; ALTER TYPE side RENAME VALUE 'sell' TO 'buy'`,
	} {
		conn, term := w.takeTerm()
		pgtest.Must(t, initcopy.Reset(t.Context(), conn, term))
		w.interrupt(0)
		w.primary.Exec(sql)
		w.finish()
		w.mustBeEqual()
	}
}

func TestACopyStartsOverIfANameInARowHasPassedToAnotherObject(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE SCHEMA live; CREATE SCHEMA staged; CREATE TABLE live.a (); CREATE TABLE staged.a (); CREATE TABLE staged.b ();
		CREATE TABLE names AS SELECT ARRAY['staged.b'::regclass]`)
	for _, sql := range []string{
		`ALTER TABLE staged.a RENAME TO old; ALTER TABLE staged.b RENAME TO a`,
		`ALTER SCHEMA live RENAME TO former; ALTER SCHEMA staged RENAME TO live`,
		`DROP TABLE former.a; ALTER TABLE live.a SET SCHEMA former`,
	} {
		conn, term := w.takeTerm()
		pgtest.Must(t, initcopy.Reset(t.Context(), conn, term))
		w.interrupt(0)
		w.primary.Exec(sql)
		w.finish()
		w.mustBeEqual()
	}
}

func TestACopyThatFailsOnTheStandbyKeepsMigrationsWaiting(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE TABLE t0 (); CREATE FUNCTION f(t0) RETURNS int RETURN 1; CREATE TABLE names AS SELECT 'f(t0)'::regprocedure`)
	for i := range 2 {
		w.interrupt(0)
		w.primary.Exec(fmt.Sprintf(`ALTER TABLE t%d RENAME TO t%d`, i, i+1))
		if err := w.run(1 << 30); database.ServerError(err).Code != "42704" {
			t.Fatalf("the copy should have failed on the new name, and gave %v", err)
		}
	}
	if !w.service.Shields() {
		t.Error("the next snapshot lets migrations spoil the copy again")
	}
	w.finish()
	w.mustBeEqual()
	if w.service.Shields() {
		t.Error("the next copy keeps migrations waiting from its start")
	}
}

// A regprocedure or a regoperator shows the types of its arguments too.
func TestACopyStartsOverIfTheTypesOfArgumentsHaveSwappedNames(t *testing.T) {
	t.Parallel()
	for _, value := range []string{`'f(a[])'::regprocedure`, `'!!(NONE, a[])'::regoperator`} {
		w := startTwins(t, `CREATE TYPE a AS (); CREATE TYPE b AS ();
			CREATE FUNCTION f(a[]) RETURNS int RETURN 1; CREATE OPERATOR !! (RIGHTARG = a[], FUNCTION = f);
			CREATE FUNCTION f(b[]) RETURNS int RETURN 2; CREATE OPERATOR !! (RIGHTARG = b[], FUNCTION = f)`,
			`CREATE TABLE names AS SELECT `+value)
		w.interrupt(0)
		w.primary.Exec(`ALTER TYPE a RENAME TO c; ALTER TYPE b RENAME TO a; ALTER TYPE c RENAME TO b`)
		w.finish()
		w.mustBeEqual()
	}
}
