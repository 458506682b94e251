package extension_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver"
)

// Each of these idle readers once made the statement fail on the standby, or kept its batch from being prepared.
func TestSchemaChangeEndsReadersWhoseTemporaryObjectsAreInItsWay(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, "CREATE ROLE auditor LOGIN; CREATE ROLE heir")
	w.replicates(`CREATE DOMAIN amount AS int; CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE other (i int); CREATE TABLE gone (); CREATE TYPE pair AS (a int);
		CREATE TABLE owned (); CREATE TABLE t (i int, a amount, m mood); INSERT INTO t VALUES (1, 1, 'glad')`)
	beside := w.standby.Connect("app")
	w.exec(beside, "CREATE TEMP VIEW v AS TABLE other; CREATE TEMP TABLE x AS SELECT 1 AS i")

	for _, c := range []struct{ role, object, statement string }{
		{"app", "CREATE TEMP VIEW v AS TABLE t", "ALTER TABLE s.t ALTER i TYPE bigint"},
		{"app", "CREATE TEMP TABLE x AS TABLE t", "ALTER DOMAIN s.amount SET NOT NULL"},
		{"app", "CREATE TEMP TABLE x AS TABLE t; CREATE INDEX ON x (m)", "ALTER TABLE s.t DROP m; DROP TYPE s.mood"},
		{"app", "CREATE TEMP TABLE x AS SELECT t FROM t", "ALTER TABLE s.t ADD z int DEFAULT 4"},
		{"app", "CREATE TEMP VIEW v AS SELECT NULL::amount", "ALTER DOMAIN s.amount DROP NOT NULL; ALTER DOMAIN s.amount SET NOT NULL"},
		{"app", "CREATE TEMP TABLE x OF pair", "ALTER TYPE s.pair ADD ATTRIBUTE b int"},
		{"app", "CREATE TEMP VIEW v AS SELECT '{1}'::amount[]", "ALTER DOMAIN s.amount DROP NOT NULL; ALTER DOMAIN s.amount SET NOT NULL"},
		{"app", "CREATE TEMP VIEW v AS TABLE gone", "DROP TABLE s.gone"},
		{"app", "CREATE TEMP TABLE x (LIKE t); ALTER TABLE x INHERIT t", "ALTER TABLE s.t ADD y int"},
		{"auditor", "CREATE TEMP TABLE x ()", "ALTER TABLE s.owned OWNER TO auditor; REASSIGN OWNED BY auditor TO heir"},
		{"auditor", "CREATE TEMP TABLE x ()", "ALTER TABLE s.owned OWNER TO auditor; DROP OWNED BY auditor"},
	} {
		inTheWay := w.standby.Connect(c.role)
		w.exec(inTheWay, c.object)
		w.exec(w.admin, c.statement)
		w.ship()
		if inTheWay.Ping(t.Context()) == nil {
			t.Fatalf("%s outlived %s", c.object, c.statement)
		}
	}
	w.replicates("ALTER TABLE other ADD j int")
	w.expect(beside, "SELECT count(*) FROM v, x", "0")
}

func TestSchemaChangeAfterACrashHasLeftTemporaryObjects(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t (i int)")
	w.exec(w.standby.Connect("app"), "CREATE TEMP VIEW orphan AS TABLE t")
	w.exec(w.reader, "CHECKPOINT")
	w.standby.Crash()
	w.standby.Boot()
	w.applier, w.reader = w.standby.Connect(pgserver.Superuser), w.standby.Connect(pgserver.Superuser)

	const views = "SELECT count(*) FROM pg_class WHERE relname = '%s'"
	w.expect(w.reader, fmt.Sprintf(views, "orphan"), "1")
	w.exec(w.applier, "SET tidemark.internal = on", "SELECT tidemark.drop_orphaned_temporary_objects()")
	w.exec(w.standby.Connect("app"), "CREATE TEMP VIEW living AS SELECT 1")
	w.exec(w.applier, "SELECT tidemark.drop_orphaned_temporary_objects()")
	w.expect(w.reader, fmt.Sprintf(views, "orphan"), "0")
	w.expect(w.reader, fmt.Sprintf(views, "living"), "1")
	w.replicates("ALTER TABLE t ALTER i TYPE bigint")
}
