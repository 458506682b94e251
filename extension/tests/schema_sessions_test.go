package extension_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// blocked starts a statement on the primary, and returns once it waits for a lock.
func (w *schemaTwins) blocked(sql string) (conn *pgx.Conn, result <-chan error) {
	w.t.Helper()
	conn = w.primary.Connect("app")
	pid, done := conn.PgConn().PID(), make(chan error, 1)
	go func() {
		_, err := conn.Exec(context.Background(), sql)
		done <- err
	}()
	pgtest.Eventually(w.t, sql+" waits", func() bool {
		if len(done) > 0 {
			w.t.Fatalf("%s did not wait: %v", sql, <-done)
		}
		return w.text(w.admin, fmt.Sprintf("SELECT count(*) FROM pg_locks WHERE pid = %d AND NOT granted", pid)) == "1"
	})
	return conn, done
}

// interrupts cancels a statement once it waits for a lock.
func (w *schemaTwins) interrupts(sql string) {
	w.t.Helper()
	conn, result := w.blocked(sql)
	w.exec(w.admin, fmt.Sprintf("SELECT pg_cancel_backend(%d)", conn.PgConn().PID()))
	if <-result == nil {
		w.t.Fatalf("%s was not cancelled", sql)
	}
}

// Without the lock the rename would commit first, and the standby would look for a schema that is gone.
func TestSchemaChangesCommitInTheOrderThatTheyRan(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.app, "BEGIN; CREATE TABLE s.t (i int); INSERT INTO t VALUES (1)")
	_, renamed := w.blocked("ALTER SCHEMA s RENAME TO r")
	w.exec(w.primary.Connect("app"), "CREATE TEMP TABLE free (); TRUNCATE free; ALTER TABLE free ADD i int; DROP TABLE IF EXISTS free, absent")
	w.exec(w.app, "COMMIT")
	pgtest.Must(t, <-renamed)
	w.replicates()

	w.exec(w.app, "BEGIN; INSERT INTO r.t VALUES (2)")
	_, renamed = w.blocked("ALTER SCHEMA r RENAME TO s")
	w.exec(w.app, "COMMIT")
	pgtest.Must(t, <-renamed)
	w.replicates()
}

func TestSchemaChangeInAPreparedTransaction(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE SCHEMA arriving CREATE TABLE t (i int); INSERT INTO arriving.t VALUES (1)")
	w.exec(w.app, "BEGIN; ALTER SCHEMA arriving RENAME TO shard_7; ALTER TABLE shard_7.t ADD j int DEFAULT 2; CREATE TABLE u AS SELECT 1",
		"PREPARE TRANSACTION 'tidemark:n1:move'")
	w.exec(w.admin, "CHECKPOINT") // saves the slot's position
	w.primary.Crash()
	w.primary.Boot()
	w.app, w.admin = w.primary.Connect("app"), w.primary.Connect("postgres")
	w.replicates("COMMIT PREPARED 'tidemark:n1:move@"+w.text(w.app, "SELECT tidemark.clock() + 1")+"'", "UPDATE shard_7.t SET j = 3")
}

func TestSchemaConcurrentIndexes(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t (i int, j int); INSERT INTO t VALUES (1, 1), (1, 2)", "CREATE UNIQUE INDEX CONCURRENTLY ON t (j)")

	// A failed build leaves an invalid index, which holds a name that is free on the standby.
	for range 3 {
		w.fails(w.app, "CREATE UNIQUE INDEX CONCURRENTLY ON t (i)", "23505")
	}
	w.replicates("DELETE FROM t WHERE j = 2", "CREATE UNIQUE INDEX CONCURRENTLY ON t (i)", "ALTER INDEX t_i_idx RENAME TO spare", "DROP INDEX spare")
	w.replicates("COMMENT ON INDEX t_j_idx IS 'kept'; CREATE TABLE copy (id int PRIMARY KEY, LIKE t INCLUDING ALL)")
	w.replicates("REINDEX INDEX CONCURRENTLY t_i_idx1")
	w.replicates("ALTER TABLE t ALTER i TYPE bigint")
	w.expect(w.reader, "SELECT count(*) FROM pg_indexes WHERE tablename = 't'", "4")

	// A drop that is interrupted has already stopped the index from counting.
	reader := w.primary.Connect("app")
	w.exec(reader, "BEGIN; SELECT FROM t")
	w.interrupts("DROP INDEX CONCURRENTLY t_j_idx")
	w.exec(reader, "COMMIT")
	w.replicates()
	w.replicates("DROP INDEX CONCURRENTLY t_j_idx", "DROP INDEX CONCURRENTLY t_i_idx1", "INSERT INTO t VALUES (2, 1)")
}

// The standby's drops cascade, which must not cost it a foreign key in silence.
func TestSchemaDropThatWouldReachFurtherIsCaught(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t (i int); CREATE UNIQUE INDEX a ON t (i); CREATE UNIQUE INDEX b ON t (i); CREATE TABLE u (i int REFERENCES t (i))")
	w.exec(w.applier, "ALTER INDEX s.a RENAME TO c; ALTER INDEX s.b RENAME TO a; ALTER INDEX s.c RENAME TO b")
	w.diverges("DROP INDEX b")
}

// A copy creates indexes in another order than the primary did.
func TestSchemaChoosesThePrimarysIndex(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE p (i int NOT NULL) PARTITION BY LIST (i); CREATE UNIQUE INDEX ON p (i);
		CREATE TABLE t (i int NOT NULL); CREATE UNIQUE INDEX a ON t (i); CREATE UNIQUE INDEX b ON t (i); INSERT INTO t VALUES (1), (2)`)
	w.exec(w.applier, "DROP INDEX s.a; CREATE UNIQUE INDEX a ON s.t (i)")
	w.replicates("CREATE TABLE u (i int REFERENCES t (i))",
		"DELETE FROM t WHERE i = 1; ALTER TABLE t ADD j int REFERENCES t (i), ALTER i SET STATISTICS 5, ADD r float8 DEFAULT random()")
	w.replicates("ALTER TABLE t DROP j, DROP r; ALTER TABLE p ATTACH PARTITION t DEFAULT")
	w.exec(w.applier, "CREATE EXTENSION amcheck; SELECT bt_index_check('s.a', true), bt_index_check('s.b', true); DROP EXTENSION amcheck")
	w.replicates("DROP INDEX b")

	w.fails(w.app, "CREATE INDEX CONCURRENTLY ON t ((1 / (i - 2)))", "22012")
	w.refuses(w.app, "CREATE INDEX ON p ((1 / (i - 2)))")
}

// What a former primary does before it takes its twin's rows.
func TestSchemaInterruptedChangesAreFinished(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE p (i int) PARTITION BY LIST (i); CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1); CREATE TABLE t (i int UNIQUE)")
	w.exec(w.app, "CREATE UNIQUE INDEX going ON t (i)")
	reader := w.primary.Connect("app")
	w.exec(reader, "BEGIN; SELECT FROM p; DELETE FROM t")
	w.interrupts("ALTER TABLE p DETACH PARTITION p1 CONCURRENTLY")
	w.interrupts("CREATE UNIQUE INDEX CONCURRENTLY ON t (i)")
	w.interrupts("DROP INDEX CONCURRENTLY going")
	w.exec(w.primary.Connect("postgres"), "SET tidemark.internal = on; SELECT tidemark.finish_interrupted_changes()")
	w.replicates()
	const indexes = "SELECT count(*) FROM pg_index"
	w.expect(w.admin, indexes, w.text(w.reader, indexes))
}

func TestSchemaConcurrentDetach(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE p (i int PRIMARY KEY) PARTITION BY LIST (i); CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1);
		CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2); INSERT INTO p VALUES (1), (2)`)
	w.replicates("ALTER TABLE p DETACH PARTITION p1 CONCURRENTLY")
	reader := w.primary.Connect("app")
	w.exec(reader, "BEGIN; SELECT FROM p")
	w.interrupts("ALTER TABLE p DETACH PARTITION p2 CONCURRENTLY")
	w.exec(reader, "COMMIT")
	w.ship()
	w.expect(w.reader, "SELECT count(*) FROM s.p", w.text(w.app, "SELECT count(*) FROM p"))
	w.replicates("ALTER TABLE p DETACH PARTITION p2 FINALIZE")
}

func TestSchemaChangeEndsReadersInItsWay(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE a (); CREATE TABLE b ()")
	inTheWay, beside := w.standby.Connect("app"), w.standby.Connect("app")
	w.exec(inTheWay, "BEGIN; SELECT FROM a")
	w.exec(beside, "BEGIN; SELECT FROM b")
	w.exec(w.app, "DROP TABLE a")
	w.read()
	applier, prepared := w.applier.PgConn().PID(), make(chan error)
	go func() { prepared <- w.prepare() }()
	pgtest.Eventually(t, "the reader is ended", func() bool {
		w.expect(w.reader, fmt.Sprintf("SELECT tidemark.end_blockers(%d, '1 hour')", applier), "0")
		return w.text(w.reader, fmt.Sprintf("SELECT tidemark.end_blockers(%d, '50 ms')", applier)) == "1"
	})
	pgtest.Must(t, <-prepared)
	w.exec(beside, "COMMIT")
}

func TestSchemaChangeDoesNotWaitForTheArchivesDumpOrAutovacuum(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE dumped ();
		CREATE TABLE vacuumed (n int) WITH (fillfactor = 10, autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
		INSERT INTO vacuumed SELECT generate_series(1, 50000)`)
	dump := w.standby.Connect("app")
	w.exec(dump, "SET application_name = 'tidemark archive dump'; BEGIN; SELECT FROM dumped")
	w.exec(w.applier, "SET deadlock_timeout = '1h'; SELECT pg_stat_force_next_flush()")
	for _, sql := range []string{"ALTER SYSTEM SET autovacuum = on", "ALTER SYSTEM SET autovacuum_naptime = 1", "SELECT pg_reload_conf()"} {
		w.exec(w.reader, sql)
	}
	pgtest.Eventually(t, "autovacuum has the table", func() bool {
		return w.text(w.reader, "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'autovacuum:%vacuumed'") == "1"
	})
	w.exec(w.app, "DROP TABLE dumped, vacuumed")
	w.read()
	applier, prepared := w.applier.PgConn().PID(), make(chan error, 1)
	go func() { prepared <- w.prepare() }()
	pgtest.Eventually(t, "the change is replayed", func() bool {
		w.text(w.reader, fmt.Sprintf("SELECT tidemark.end_blockers(%d, '1 hour')", applier))
		return len(prepared) > 0
	})
	pgtest.Must(t, <-prepared)
}

func TestSchemaRandomStatementsFromSeveralSessions(t *testing.T) {
	w := startSchemaTwins(t)
	var sessions sync.WaitGroup
	for seed := range uint64(4) {
		conn := w.primary.Connect("app")
		w.exec(conn, "SET lock_timeout = '200ms'")
		sessions.Go(func() {
			generator := migrate.NewGenerator("shard_", 100+seed)
			generator.Trace = func(sql string, err error) { t.Logf("%d: %.250s -- %v", seed, sql, err) }
			for range 400 {
				if err := generator.Step(t.Context(), conn); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	sessions.Wait()
	pgtest.Must(t, migrate.FinishDetaches(t.Context(), w.app))
	w.replicates()
}

func TestSchemaChangeEndsAVacuumAgainstWraparoundAndAWALSender(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE sent ();
		CREATE TABLE old (n int) WITH (fillfactor = 10, autovacuum_enabled = off, autovacuum_freeze_max_age = 100000,
			autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
		INSERT INTO old SELECT generate_series(1, 50000)`)
	sender, err := pgconn.Connect(t.Context(), w.standby.Conninfo("postgres")+" replication=database")
	pgtest.Must(t, err)
	defer sender.Close(t.Context())
	pgtest.Must(t, sender.Exec(t.Context(), "BEGIN; SELECT FROM s.sent").Close())
	for _, sql := range []string{
		"DO $$ BEGIN FOR i IN 1..101000 LOOP PERFORM txid_current(); ROLLBACK; END LOOP; END $$",
		"ALTER SYSTEM SET autovacuum = on", "ALTER SYSTEM SET autovacuum_naptime = 1", "SELECT pg_reload_conf()",
	} {
		w.exec(w.reader, sql)
	}
	pgtest.Eventually(t, "autovacuum has the table", func() bool {
		return w.text(w.reader, "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'autovacuum:%old (to prevent wraparound)'") == "1"
	})
	w.exec(w.app, "DROP TABLE old, sent")
	w.read()
	applier, prepared := w.applier.PgConn().PID(), make(chan error, 1)
	go func() { prepared <- w.prepare() }()
	pgtest.Eventually(t, "the change is replayed", func() bool {
		w.expect(w.reader, fmt.Sprintf("SELECT tidemark.end_blockers(%d, '1 hour')", applier), "0")
		w.text(w.reader, fmt.Sprintf("SELECT tidemark.end_blockers(%d, '50 ms')", applier))
		return len(prepared) > 0
	})
	pgtest.Must(t, <-prepared)
}

func TestSchemaChangeIsReplayedPastLimitsThatItsSessionHadLifted(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE a (n int); CREATE VIEW v AS TABLE a")
	w.exec(w.applier, "SET max_stack_depth = '100kB'; SET restrict_nonsystem_relation_kind = 'view'")
	w.replicates("ALTER TABLE a ADD CHECK (n" + strings.Repeat(" + 1", 1000) + " > 0)")
	w.replicates("CREATE MATERIALIZED VIEW m AS TABLE v")
}
