package extension_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The entries of a unique index on a function are checked once it is valid. That is after its statement has been logged, and
// before that commits. The function stops the build there.
func TestAMigrationCannotOvertakeABuildThatHasBeenLogged(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, "ALTER SYSTEM SET tidemark.code_timeout = 0", "SELECT pg_reload_conf()")
	w.replicates(`CREATE SCHEMA before; CREATE TABLE t AS SELECT 1 AS i; CREATE TABLE door ();
		CREATE FUNCTION before.waits(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
			IF EXISTS (SELECT FROM pg_index JOIN pg_class ON oid = indexrelid WHERE relname = 'built' AND indisvalid) THEN PERFORM FROM s.door; END IF;
			RETURN $1;
		END$$`)
	migrator := w.primary.Connect("app")
	pid := migrator.PgConn().PID()
	w.exec(w.app, "BEGIN; LOCK door")
	_, built := w.blocked("CREATE UNIQUE INDEX CONCURRENTLY built ON t (before.waits(i))")
	pgtest.Eventually(t, "the build stands at the door", func() bool {
		return w.text(w.admin, "SELECT count(*) FROM pg_locks WHERE relation = 's.door'::regclass AND NOT granted") == "1"
	})
	renamed := make(chan error, 1)
	go func() {
		_, err := migrator.Exec(context.Background(), "ALTER SCHEMA before RENAME TO after")
		renamed <- err
	}()
	pgtest.Eventually(t, "the migration ends or waits", func() bool {
		return len(renamed) > 0 || w.text(w.admin, fmt.Sprintf("SELECT count(*) FROM pg_locks WHERE pid = %d AND NOT granted", pid)) == "1"
	})
	w.exec(w.app, "COMMIT")
	pgtest.Must(t, <-built)
	pgtest.Must(t, <-renamed)
	w.replicates()
}
