package extension_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/database"
)

// pg_upgrade starts the old server with -b, and stops at the first error of a query.
func TestPgUpgradeIsRefusedWhileADroppedColumnsValuesAreHidden(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.applier, "SELECT tidemark.finish_pg_upgrade()")
	w.exec(w.app, "CREATE TABLE t (id int PRIMARY KEY, a bigint); INSERT INTO t SELECT i, i FROM generate_series(1, 100000) i")
	w.replicates()
	w.replicates("ALTER TABLE t DROP a")
	w.exec(w.admin, "ALTER DATABASE postgres SET tidemark.major_upgrade = on")
	w.replicates()
	w.expect(w.applier, "SELECT state FROM tidemark.dropped_columns", "h")
	w.standby.Stop()
	upgrade := w.standby.Install.Command("postgres", "--single", "-b", "-D", w.standby.Dir, "postgres")
	upgrade.Stdin = strings.NewReader("SELECT 1\n")
	if out, err := upgrade.CombinedOutput(); !strings.Contains(string(out), "needs the values of a dropped column") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestDuringAMajorUpgradeOnlyAShortListOfStatementsIsTaken(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t (k int PRIMARY KEY, v text NOT NULL) PARTITION BY RANGE (k);
		CREATE TABLE regions (name text) PARTITION BY LIST (name);
		CREATE TABLE days (day date) PARTITION BY LIST (day);
		CREATE TABLE keys (k int PRIMARY KEY) PARTITION BY LIST (k); CREATE TABLE refers (k int REFERENCES keys);
		CREATE TABLE numbered (id int GENERATED ALWAYS AS IDENTITY, k int) PARTITION BY LIST (k)`)
	w.fails(w.app, "ALTER DATABASE postgres SET tidemark.major_upgrade = on", "42501")
	w.exec(w.admin, "ALTER DATABASE postgres SET tidemark.major_upgrade = on")
	w.replicates()
	for _, sql := range []string{
		"CREATE TABLE low PARTITION OF t FOR VALUES FROM (MINVALUE) TO (-1)", "SELECT 1; CREATE TABLE high PARTITION OF t FOR VALUES FROM (0) TO (10)",
		"CREATE TABLE rest PARTITION OF t DEFAULT", "CREATE TABLE north PARTITION OF regions FOR VALUES IN ('north', NULL, 'eu-1', 'info')",
		"INSERT INTO t VALUES (1, 'a')", "CREATE INDEX ON t (v DESC)", "CREATE INDEX CONCURRENTLY by_name ON north (name)", "DROP INDEX by_name",
		"ALTER TABLE t ADD note varchar(10), ADD more int[]", "TRUNCATE high", "REINDEX TABLE high", "DROP TABLE rest", "CREATE TEMP TABLE mine (a int NOT NULL)",
	} {
		w.replicates(sql)
	}
	for _, sql := range []string{
		"CREATE TABLE plain (a int)", "CREATE TABLE p PARTITION OF t FOR VALUES FROM (10) TO (10 + 10)", "CREATE TABLE p PARTITION OF days FOR VALUES IN ('1 Jan 2001')",
		"ALTER TABLE t ADD n pg_stat_activity[]", "ALTER TABLE t ADD n varchar(10) COLLATE \"C\"",
		"CREATE TABLE p PARTITION OF t (note NOT NULL) DEFAULT", "CREATE TABLE p PARTITION OF numbered DEFAULT", "CREATE TABLE p PARTITION OF keys DEFAULT",
		"CREATE INDEX ON t (lower(v))", "CREATE INDEX CONCURRENTLY never ON high (v) WHERE k > 1", "CREATE INDEX ON t USING brin (k)",
		"ALTER TABLE t ADD n int DEFAULT 1", "ALTER TABLE t ADD n serial", "ALTER TABLE t ADD n int, ALTER v DROP NOT NULL",
		"DROP TABLE regions CASCADE", "GRANT ALL ON t TO PUBLIC", "CREATE VIEW v AS TABLE t",
	} {
		w.refuses(w.app, sql)
	}
	// Each version either cannot parse these, or must refuse them.
	for _, sql := range []string{"ALTER TABLE t ADD system_user text", "ALTER TABLE t ADD n varchar(1_0)", "ALTER TABLE t ADD n int[0x2]"} {
		_, err := w.app.Exec(t.Context(), sql)
		if code := database.ServerError(err).Code; code != "0A000" && code != "42601" {
			t.Errorf("%s: %v", sql, err)
		}
	}
	w.expect(w.app, "SELECT count(to_regclass('never'))", "0")
	w.refuses(w.admin, "CREATE ROLE somebody")
	w.exec(w.admin, "ALTER DATABASE postgres RESET tidemark.major_upgrade")
	w.replicates("CREATE TABLE plain (a int)")
}
