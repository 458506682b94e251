package extension_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// No account is rich at D = 11, one is at D = 21, and two are now.
func TestUnchangedQueriesReadAtTheSessionsSyncPoint(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE accounts (id int PRIMARY KEY, balance numeric, gone int); ALTER TABLE accounts DROP gone;
		INSERT INTO accounts SELECT i, 0 FROM generate_series(1, 10) i;
		CREATE TABLE parts (id int) PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF parts DEFAULT;
		CREATE VIEW rich AS SELECT id FROM accounts WHERE balance > 0; CREATE VIEW guarded WITH (security_barrier) AS TABLE rich;
		CREATE FUNCTION inlined() RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT id FROM accounts WHERE balance > 0';
		CREATE FUNCTION counted() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM rich); END'`)
	s.publish(10)
	s.apply(20, "accounts", change.Pair{Old: rowsImage(5, 0), New: rowsImage(5, 1)})
	s.apply(20, "part", rowsInsert(5))
	s.publish(20)
	s.apply(30, "accounts", change.Pair{Old: rowsImage(6, 0), New: rowsImage(6, 1)})
	s.run(`INSERT INTO tidemark.batches (u, resume_lsn, mark, mark_lsn) VALUES (30, '0/0', 30, '0/0')`) // applied, and not yet published
	reader := s.as(pgserver.Superuser)
	reader.run(`PREPARE rich AS SELECT count(*) FROM rich; CREATE TEMP TABLE mine AS SELECT generate_series(1, 10) AS id`)
	for _, c := range []struct{ at, want string }{{"off", "2"}, {"11", "0"}, {"21", "1"}, {"'latest'", "1"}, {"11", "0"}, {"DEFAULT", "2"}} {
		reader.run(`SET tidemark.read_at = ` + c.at)
		for _, query := range []string{
			`SELECT count(*) FROM accounts WHERE balance > 0`, `SELECT count(*) FROM guarded`, `SELECT count(*) FROM inlined()`, `SELECT counted()`,
			`SELECT count(a) FROM mine LEFT JOIN accounts a ON a.id = mine.id AND balance > 0`,
			`SELECT count(*) FROM mine WHERE EXISTS (SELECT FROM accounts a WHERE a.id = mine.id AND (a.*).balance > 0)`,
			`WITH r AS MATERIALIZED (SELECT id, balance FROM accounts GROUP BY id) SELECT count(*) FROM r WHERE balance > 0`,
			`SELECT count(*) FROM (SELECT id FROM accounts EXCEPT SELECT id FROM accounts WHERE balance = 0) r`,
		} {
			reader.expect(c.want, query)
		}
		if results, err := reader.PgConn().Exec(t.Context(), `EXECUTE rich`).ReadAll(); err != nil || string(results[0].Rows[0][0]) != c.want {
			t.Errorf("at %s a prepared statement gives %v, error %v", c.at, results, err)
		}
	}
	reader.run(`SET tidemark.read_at = 11`)
	reader.expect("0", `SELECT count(*) FROM parts`)
	reader.expect("1", `SELECT count(*) FROM tidemark.at(NULL::parts, 21)`)

	reader.run(`SET tidemark.read_at = 'latest'; BEGIN`)
	reader.expect("1", `SELECT count(*) FROM rich`)
	s.run(`INSERT INTO tidemark.markers VALUES (30, 1, 30, 31, now(), 1, '\x01ab', '')`)
	reader.expect("1", `SELECT count(*) FROM rich`)
	reader.expect("21", `SELECT tidemark.latest_point()`)
	reader.run(`COMMIT`)
	reader.expect("2", `SELECT count(*) FROM rich`)

	for moment, want := range map[string]string{"0.000021": "21", "0.000030": "21", "infinity": "31"} {
		reader.expect(want, `SELECT tidemark.point_at(to_timestamp($1::text::float8))`, moment)
	}
	reader.refuses("72000", `SELECT tidemark.point_at('-infinity')`)
	reader.refuses("22004", `SELECT set_config('tidemark.read_at', tidemark.point_at(NULL)::text, false)`)
}

func TestWhatASessionCannotReadAtItsSyncPointIsRefused(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE t (id int); CREATE TABLE child () INHERITS (t); CREATE SEQUENCE q; CREATE MATERIALIZED VIEW m AS TABLE t; CREATE UNLOGGED TABLE u ();
		CREATE TABLE secret (id int); ALTER TABLE secret ENABLE ROW LEVEL SECURITY; CREATE TABLE closed (id int);
		CREATE ROLE reporter LOGIN; CREATE ROLE owner; GRANT SELECT ON t, secret TO reporter, owner;
		CREATE VIEW policed AS TABLE secret; CREATE VIEW shut AS TABLE closed; ALTER VIEW policed OWNER TO owner; ALTER VIEW shut OWNER TO owner;
		CREATE SCHEMA excluded; CREATE TABLE excluded.t AS SELECT 7 AS id;
		CREATE TABLE excluded.guarded AS SELECT 7 AS id; ALTER TABLE excluded.guarded ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON excluded.guarded USING (id IN (TABLE t));
		GRANT USAGE ON SCHEMA excluded TO reporter; GRANT SELECT ON excluded.guarded TO reporter;
		CREATE FUNCTION moves() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN SET LOCAL tidemark.read_at = 5; RETURN (SELECT count(*) FROM t); END $$`)
	s.publish(10)
	reader, reporter := s.as(pgserver.Superuser), s.as("reporter")
	for _, value := range []string{"'yesterday'", "''", "0", "-1", "'11 '", "99999999999999999999"} {
		reader.refuses("22023", `SET tidemark.read_at = `+value)
	}
	reader.run(`SET tidemark.read_at = 11`)
	reporter.run(`SET tidemark.read_at = 11`)
	for _, query := range []string{
		`TABLE q`, `SELECT last_value FROM pg_sequences`, `TABLE m`, `SELECT ctid FROM t`, `SELECT (SELECT t.xmin) FROM t`, `TABLE ONLY t`,
		`SELECT FROM t TABLESAMPLE system (1)`, `SELECT FROM t FOR SHARE`, `DELETE FROM t`, `COPY t TO STDOUT`,
	} {
		reader.refuses("0A000", query)
	}
	reader.refuses("42809", `TABLE u`)
	reader.refuses("72000", `SELECT moves()`)
	reader.refuses("42501", `TABLE policed`)
	reader.refuses("42501", `TABLE shut`)
	reader.expect("7", `TABLE excluded.t`)
	reporter.expect("0", `SELECT count(*) FROM t`)
	reporter.refuses("42501", `TABLE secret`)
	reporter.refuses("42501", `TABLE closed`)
	reporter.refuses("42501", `TABLE excluded.guarded`)

	// The newest sync point is known only to a server that may be read.
	s.run(`UPDATE tidemark.pins SET follows_ledger = true`)
	reader.run(`SET statement_timeout = 200`)
	reader.expect("0", `SELECT count(*) FROM t`)
	reader.refuses("57014", `SELECT tidemark.point_at(now())`)
	reader.run(`SET tidemark.read_at = 'latest'`)
	reader.refuses("57014", `SELECT count(*) FROM t`)

	primary := rowsStart(t, "primary")
	primary.define(`CREATE TABLE t (id int)`)
	for _, value := range []string{"11", "'latest'"} {
		primary.as(pgserver.Superuser).refuses("55000", `SET tidemark.read_at = `+value+`; TABLE t`)
	}
	primary.publish(10) // as from its time as the standby
	primary.as(pgserver.Superuser).refuses("55000", `SELECT tidemark.point_at(now())`)
}

func TestNoParallelWorkerReadsThePresentForASessionAtASyncPoint(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE t (id int);
		CREATE FUNCTION counted() RETURNS bigint STABLE PARALLEL SAFE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t); END';
		CREATE FUNCTION counted_then() RETURNS bigint STABLE PARALLEL SAFE SET tidemark.read_at = 11 RETURN counted()`)
	s.publish(10)
	s.apply(20, "t", rowsInsert(1))
	s.publish(20)
	reader := s.as(pgserver.Superuser)
	reader.expect("0", `SELECT counted_then()`)
	reader.run(`SELECT set_config(name, 'on', false) FROM pg_settings WHERE name IN ('force_parallel_mode', 'debug_parallel_query')`)
	reader.refuses("0A000", `SELECT counted_then() + 0`)
	reader.run(`SET tidemark.read_at = 11`)
	reader.expect("0", `SELECT counted()`)
}

func TestNoViewOrFunctionLendsASessionThePast(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE ROLE early LOGIN; CREATE ROLE late LOGIN; CREATE ROLE never LOGIN; CREATE ROLE outside LOGIN`)
	before := w.replicates(`CREATE TABLE t AS SELECT 'secret' a; GRANT USAGE ON SCHEMA s TO early, late, never; GRANT SELECT ON t TO early, outside`)
	w.exec(w.app, `UPDATE t SET a = 'wiped'; GRANT SELECT ON t TO late`)
	w.exec(w.admin, `CREATE FUNCTION public.shown() RETURNS text SECURITY DEFINER RETURN (SELECT a FROM s.t);
		CREATE VIEW public.shown AS TABLE s.t; GRANT SELECT ON public.shown TO PUBLIC`)
	w.replicates()
	at := fmt.Sprint(`SET tidemark.read_at = `, before)
	for _, role := range []string{"early", "late", "never", "outside"} {
		for _, read := range []string{`SELECT public.shown()`, `TABLE public.shown`} {
			conn := w.standby.Connect(role)
			w.expect(conn, read, "wiped")
			if w.exec(conn, at); role == "early" {
				w.expect(conn, read, "secret")
			} else {
				w.fails(conn, read, "42501")
			}
		}
	}
}

// The view's guard would be judged by the past, and the rows that it guards would be today's.
func TestAGuardsPastOpensNoExcludedTable(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE ROLE former LOGIN`)
	before := w.replicates(`CREATE TABLE members AS SELECT 'former'::name who; GRANT USAGE ON SCHEMA s TO former; GRANT SELECT ON members TO former`)
	w.replicates(`DELETE FROM members`)
	local := w.standby.Connect("postgres")
	w.exec(local, `SET tidemark.internal = on`, `CREATE SCHEMA IF NOT EXISTS scratch; CREATE TABLE scratch.secret AS SELECT 1 a;
		CREATE VIEW scratch.guarded AS SELECT a FROM scratch.secret WHERE current_user IN (SELECT who FROM s.members);
		GRANT USAGE ON SCHEMA scratch TO former; GRANT SELECT ON scratch.guarded TO former`)
	former := w.standby.Connect("former")
	w.expect(former, `SELECT count(*) FROM scratch.guarded`, "0")
	w.exec(former, fmt.Sprint(`SET tidemark.read_at = `, before))
	w.fails(former, `SELECT count(*) FROM scratch.guarded`, "42501")
	w.exec(local, `GRANT SELECT ON scratch.secret TO former`)
	w.expect(former, `SELECT count(*) FROM scratch.guarded`, "1")

	// A plan that was made for one role is checked again for the next.
	w.exec(local, `CREATE FUNCTION scratch.opened() RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE scratch.secret); END';
		REVOKE SELECT ON scratch.secret FROM former`)
	pooled := w.standby.Connect("postgres")
	w.exec(pooled, fmt.Sprint(`SET tidemark.read_at = `, before), `SELECT scratch.opened()`, `SET ROLE former`)
	w.fails(pooled, `SELECT scratch.opened()`, "42501")

	w.exec(local, `CREATE DATABASE other`)
	elsewhere, err := pgx.Connect(t.Context(), w.standby.Conninfo("postgres")+" dbname=other")
	pgtest.Must(t, err)
	defer elsewhere.Close(t.Context())
	w.exec(elsewhere, `CREATE TABLE t (a int); GRANT SELECT (a) ON t TO former`, `SET tidemark.read_at = 'latest'; SET ROLE former`, `SELECT a FROM t`)
}

// A permit covers a replica's rows, but a marker is stored after its publication.
func TestAReplicaAsksForTheLatestSyncPointWhateverItsPermit(t *testing.T) {
	t.Parallel()
	s, finish := wholeStart(t, "tidemark.clock_freezes = never")
	finish()
	s.run(`UPDATE tidemark.pins SET follows_ledger = true`)
	replica := commitReplica(t, s.Server, s.Connect("postgres"))
	agent, reader := replica.Connect("postgres"), rowsConn{replica.Connect("postgres"), t}
	reader.run(`SET statement_timeout = 50`)
	pgtest.Eventually(t, "it is read under a permit", func() bool {
		_ = reader.try(wholeSums)
		pgtest.Must(t, history.AnswerNextReaders(t.Context(), agent, func(context.Context) (history.Answer, error) {
			return history.Answer{Head: 200, Permit: &history.Permit{OnStandby: true, LogEnd: 1}}, nil
		}))
		if reader.try(`SET LOCAL tidemark.read_at = 'latest'; `+wholeSums) == nil {
			t.Fatal("the replica has not asked its agent for the newest sync point")
		}
		return reader.try(wholeSums) == nil
	})
}
