package extension_test

import "testing"

// A cascade drops the newest objects first. So where a table is older than an extension, the functions that print a type go before the column.
func TestDroppingAnExtensionThatIsNewerThanItsTables(t *testing.T) {
	w := startSchemaTwins(t)
	for _, size := range []string{"1GB", "0"} {
		w.exec(w.admin, "ALTER ROLE app SET tidemark.small_table_size = '"+size+"'")
		w.app = w.primary.Connect("app")
		for _, drop := range []string{"DROP EXTENSION citext, hstore CASCADE", "DROP SCHEMA e CASCADE"} {
			w.replicates(`CREATE SCHEMA e; CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE e.u (id int); CREATE TABLE empty (id int);
				CREATE TYPE pair AS (n int); CREATE TABLE pairs (p pair);
				CREATE EXTENSION citext SCHEMA e; CREATE EXTENSION hstore SCHEMA e`)
			w.replicates(`ALTER TABLE t ADD mail e.citext, ADD mails e.citext[], ADD tags e.hstore; INSERT INTO t VALUES (1, 'A', '{B}', 'c=>d');
				ALTER TABLE e.u ADD tags e.hstore; INSERT INTO e.u VALUES (1, 'a=>b'); ALTER TABLE empty ADD mail e.citext;
				ALTER TYPE pair ADD ATTRIBUTE mail e.citext; INSERT INTO pairs VALUES ('(1,A)')`)
			w.replicates(drop, "INSERT INTO t VALUES (2)")
			w.replicates("DROP SCHEMA IF EXISTS e CASCADE; DROP TABLE t, empty, pairs; DROP TYPE pair")
		}
	}
}
