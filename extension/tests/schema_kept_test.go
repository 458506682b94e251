package extension_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// restartApply gives the applier a new session, as a restart of the agent does.
func (w *schemaTwins) restartApply() {
	w.t.Helper()
	w.applier.Close(w.t.Context())
	w.applier = w.standby.Connect(pgserver.Superuser)
	w.exec(w.applier, "SET tidemark.internal = on")
}

// The standby keeps values in their stored form, in files that are set aside and in dropped columns. Their text must outlast every later statement.
func TestValuesThatAreKeptUnreadOutliveTheCatalog(t *testing.T) {
	w := startLargeTwins(t)
	for _, c := range []struct{ kind, value, spoiler string }{
		{"regrole", "alice", "ALTER ROLE alice RENAME TO mallory"},
		{"regrole[]", "{alice}", "DROP ROLE alice"},
		{"aclitem", "alice=r/app", "ALTER ROLE alice RENAME TO mallory"},
		{"x.isbn13", "978-0-393-04002-9", "DROP EXTENSION isn CASCADE"},
		{"x.seg", "1 .. 2", "DROP EXTENSION seg CASCADE"},
		{"x.mood", "sad", "SET LOCAL ROLE app; DROP TYPE x.mood CASCADE"},
		{"x.mood", "sad", "SET LOCAL ROLE app; ALTER TYPE x.mood RENAME VALUE 'sad' TO 'blue'"},
	} {
		for _, inOneBatch := range []bool{false, true} {
			t.Log(c, inOneBatch)
			w.exec(w.app, "CREATE SCHEMA x; CREATE TYPE x.mood AS ENUM ('sad'); CREATE EXTENSION isn SCHEMA x; CREATE EXTENSION seg SCHEMA x")
			w.exec(w.admin, "CREATE ROLE alice")
			tables := []string{"x.truncated", "x.dropped", "x.narrowed"}
			for _, table := range tables {
				w.exec(w.app, fmt.Sprintf("CREATE TABLE %[1]s (id int PRIMARY KEY, v %s); INSERT INTO %[1]s VALUES (1, '%[3]s')", table, c.kind, c.value))
			}
			d := w.ship()
			w.exec(w.app, "TRUNCATE x.truncated; DROP TABLE x.dropped; ALTER TABLE x.narrowed ADD successor text; ALTER TABLE x.narrowed DROP v")
			if !inOneBatch {
				w.ship()
			}
			w.restartApply()
			w.exec(w.admin, c.spoiler)
			w.ship()
			for _, table := range tables {
				w.expect(w.reader, fmt.Sprintf("SELECT r->>'v' FROM tidemark.rows_at('%s', %d) r", table, d), c.value)
			}
			w.exec(w.admin, "DROP SCHEMA x CASCADE; DROP ROLE IF EXISTS alice, mallory")
		}
	}
	w.replicates()
}

func TestLostValuesAreRefusedOnceTheirTableIsGoneToo(t *testing.T) {
	w := startLargeTwins(t)
	before := w.replicates("CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE t (id int PRIMARY KEY, a int, m mood)", "INSERT INTO t VALUES (1, 1)")
	w.replicates("ALTER TABLE t DROP a")
	w.exec(w.applier, "DELETE FROM s.t", fmt.Sprintf(`SELECT tidemark.apply(%d, NULL, 0, ARRAY[id], '{"\\x0004010131"}') FROM tidemark.tables`, w.term)) // a repair
	w.replicates("DROP TABLE t; DROP TYPE mood")
	w.fails(w.reader, fmt.Sprintf("SELECT tidemark.rows_at('s.t', %d)", before), "55000")
}

func TestALoggedDropOfAColumnWhoseBirthValueNoLongerFits(t *testing.T) {
	w := startSchemaPast(t)
	w.step("CREATE TYPE mood AS ENUM ('calm'); CREATE TYPE pair AS (a int); CREATE TABLE t (id int, n int)", "INSERT INTO t SELECT generate_series(1, 3), 0")
	for _, c := range []struct{ column, change string }{
		{"int DEFAULT 0", "ALTER TABLE t ALTER c TYPE numeric(12, 2)"},
		{"int DEFAULT 0", "ALTER TABLE t ALTER c DROP DEFAULT, ALTER c TYPE boolean USING c <> 0"},
		{"mood DEFAULT 'calm'", "ALTER TYPE mood RENAME VALUE 'calm' TO 'still'"},
		{"int DEFAULT 100000", "UPDATE t SET c = 1; ALTER TABLE t ALTER c TYPE smallint"},
		{"pair DEFAULT '(1)'", "ALTER TABLE t ALTER c DROP DEFAULT; ALTER TYPE pair ADD ATTRIBUTE b int"},
	} {
		w.step("ALTER TABLE t ADD c " + c.column)
		w.step(c.change)
		w.step("ALTER TABLE t DROP c")
	}
}

// A REINDEX CONCURRENTLY that was interrupted while the server was the primary has left a second, invalid index on the TOAST table.
func TestATableIsEmptiedBesideAnInvalidToastIndex(t *testing.T) {
	w := startLargeTwins(t)
	const fill = "INSERT INTO t SELECT string_agg(md5(i::text), '') FROM generate_series(1, 500) i"
	d := w.replicates("CREATE TABLE t (body text)", fill)
	for range 2 {
		w.exec(w.reader, "BEGIN; SELECT FROM s.t LIMIT 0")
		ended := make(chan error)
		go func() {
			_, err := w.applier.Exec(t.Context(), "REINDEX TABLE CONCURRENTLY s.t")
			ended <- err
		}()
		w.cancelWhenBlocked(w.standby, w.applier)
		<-ended
		w.exec(w.reader, "COMMIT")
		w.expect(w.reader, "SELECT count(*) FROM pg_index JOIN pg_class ON reltoastrelid = indrelid WHERE oid = 's.t'::regclass", "2")
		w.replicates("TRUNCATE t", fill)
		w.expect(w.reader, fmt.Sprintf("SELECT length(body) FROM tidemark.at(NULL::s.t, %d)", d), "16000")
	}
}

func (w *schemaTwins) cancelWhenBlocked(server *pgtest.Server, conn *pgx.Conn) {
	w.t.Helper()
	watcher := server.Connect(pgserver.Superuser)
	pgtest.Eventually(w.t, "the statement waits", func() bool {
		return w.text(watcher, fmt.Sprintf("SELECT pg_cancel_backend(%d) WHERE cardinality(pg_blocking_pids(%[1]d)) > 0", conn.PgConn().PID())) == "true"
	})
}
