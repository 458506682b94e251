package initcopy_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAChildKeepsWhereItDepartsFromItsParent(t *testing.T) {
	t.Parallel()
	sql := `
		CREATE TABLE parent (id int PRIMARY KEY, "A note" text COMPRESSION pglz NOT NULL); ALTER TABLE parent ALTER "A note" SET STORAGE EXTERNAL;
		CREATE TABLE child (extra int) INHERITS (parent);
		ALTER TABLE child ALTER id DROP NOT NULL, ALTER "A note" DROP NOT NULL, ALTER "A note" SET STORAGE EXTENDED, ALTER "A note" SET COMPRESSION default;
		CREATE TABLE loose () INHERITS (child);
		CREATE TABLE strict (id int NOT NULL) INHERITS (child);
		CREATE TABLE twice () INHERITS (loose, strict); ALTER TABLE twice ALTER id DROP NOT NULL;
		ALTER TABLE parent ADD later int NOT NULL DEFAULT 1; ALTER TABLE ONLY child ALTER later DROP NOT NULL;
		INSERT INTO child VALUES (NULL, NULL, 1, NULL); INSERT INTO loose VALUES (NULL, NULL, 2); INSERT INTO twice VALUES (NULL, NULL, 3)`
	if pgtest.Major(t) >= 18 { // A child can no longer drop a NOT NULL that it inherits, so its rows need values.
		sql = regexp.MustCompile(`ALTER (id|"A note") DROP NOT NULL,|ALTER TABLE [\w ]+ DROP NOT NULL;`).ReplaceAllString(sql, "")
		sql = strings.NewReplacer("(NULL, NULL,", "(1, 'a',", ", NULL)", ", 1)").Replace(sql)
	}
	w := startTwins(t, sql)
	w.finish()
	w.mustBeEqual()
}

// shuffleFamilies makes small families of tables that inherit, and changes their members one by one. PostgreSQL turns many
// of the statements down. A family has either second parents, or defaults and storage: parents that disagree on those are a known limit.
const shuffleFamilies = `DO $$
	DECLARE
		t text; other text; col text; whom text; sql text;
	BEGIN
		FOR family IN 1..25 LOOP
			EXECUTE format('CREATE SCHEMA f%s; SET LOCAL search_path = f%1$s', family);
			CREATE TABLE t0 (c0 text, c1 text); CREATE TABLE t1 (c2 text) INHERITS (t0); CREATE TABLE t2 () INHERITS (t1); CREATE TABLE t3 (c1 text, c0 text);
			FOR step IN 1..40 LOOP
				t = 't' || floor(random() * 5); other = 't' || floor(random() * 5); col = 'c' || floor(random() * 4);
				whom = 'ALTER TABLE ' || CASE WHEN random() < 0.4 THEN 'ONLY ' ELSE '' END || t;
				BEGIN
					sql = (ARRAY[
						'CREATE TABLE t4 () INHERITS (' || t || ', ' || other || ')', whom || ' INHERIT ' || other, whom || ' NO INHERIT ' || other,
						whom || ' ADD ' || col || ' text', whom || ' ADD ' || col || ' text NOT NULL DEFAULT ' || step, whom || ' DROP ' || col,
						whom || ' ALTER ' || col || ' SET NOT NULL', whom || ' ALTER ' || col || ' DROP NOT NULL', whom || ' ADD PRIMARY KEY (' || col || ')',
						whom || ' ALTER ' || col || ' SET DEFAULT ' || step, whom || ' ALTER ' || col || ' DROP DEFAULT',
						whom || ' ALTER ' || col || ' SET STORAGE ' || CASE WHEN random() < 0.5 THEN 'MAIN' ELSE 'EXTENDED' END,
						whom || ' ADD CHECK (' || col || ' <> ''x'')' || CASE WHEN random() < 0.5 THEN ' NOT VALID' ELSE '' END,
						'INSERT INTO ' || t || ' DEFAULT VALUES'])[1 + floor(random() * 14)];
					CONTINUE WHEN family % 2 = 0 AND sql ~ 'STORAGE|DEFAULT [0-9]';
					EXECUTE sql;
					ASSERT family % 2 = 0 OR NOT EXISTS (
						SELECT FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE relnamespace = current_schema::regnamespace GROUP BY inhrelid HAVING count(*) > 1);
				EXCEPTION WHEN OTHERS OR assert_failure THEN
					NULL;
				END;
			END LOOP;
		END LOOP;
	END $$`

func TestFamiliesOfTablesAtRandom(t *testing.T) {
	t.Parallel()
	for seed := range 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := startTwins(t, fmt.Sprintf("SELECT setseed(%d / 100.0); %s", seed, shuffleFamilies))
			w.finish()
			w.mustBeEqual()
		})
	}
}

func TestAGrandchildGetsNoDefaultThatItsParentHasDropped(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE TABLE leaf (a int); CREATE TABLE root (a int DEFAULT 1); CREATE TABLE middle () INHERITS (root);
		ALTER TABLE middle ALTER a DROP DEFAULT; ALTER TABLE leaf INHERIT middle`)
	w.finish()
	w.mustAgree(`SELECT array_agg(relname ORDER BY relname) FROM pg_attrdef JOIN pg_class c ON c.oid = adrelid WHERE relnamespace = 'public'::regnamespace`)
}
