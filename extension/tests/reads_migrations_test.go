package extension_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// readsBehind sends a read to a replica whose replay stands before a migration that has been acknowledged, and lets replay go on once the read waits.
func readsBehind(t *testing.T, leader, operator *pgx.Conn, migration string, reader *pgx.Conn, send func() chan string) string {
	t.Helper()
	commitAwait(t, operator, `pg_last_wal_replay_lsn() >= '`+commitAsk(t, leader, `SELECT pg_current_wal_flush_lsn()`)+`'`)
	commitExpect(t, operator, `SELECT pg_wal_replay_pause()`, "")
	commitAwait(t, operator, `pg_get_wal_replay_pause_state() = 'paused'`)
	commitExpect(t, leader, migration, "")
	answer := send()
	waits := fmt.Sprintf(`SELECT count(*) > 0 FROM pg_stat_activity WHERE pid = %d AND wait_event = 'Extension'`, reader.PgConn().PID())
	pgtest.Eventually(t, "the read ends or waits", func() bool { return len(answer) > 0 || commitAsk(t, operator, waits) == "t" })
	commitExpect(t, operator, `SELECT pg_wal_replay_resume()`, "")
	return <-answer
}

// readsReplica gives a primary's leader, and a replica with an agent.
func readsReplica(t *testing.T) (leader *pgx.Conn, replica *pgtest.Server) {
	s, leader, _ := commitPrimary(t, "hot_standby_feedback = on")
	s.Exec(`SET tidemark.internal = on; UPDATE tidemark.pins SET follows_ledger = true`)
	replica = commitReplica(t, s, leader)
	readsAgent(t, replica, s.Connect("postgres"))
	return leader, replica
}

// None of these migrations takes a lock that the read has.
func TestAReplicaAnswersByTheCatalogOfEveryCommitFromBeforeTheRead(t *testing.T) {
	leader, replica := readsReplica(t)
	operator := replica.Connect("postgres")
	const before = `DROP SCHEMA IF EXISTS shop, staged, former, first CASCADE;
		CREATE SCHEMA shop CREATE TABLE prices (price int) CREATE TABLE days (day int) PARTITION BY LIST (day); INSERT INTO shop.prices VALUES (5);
		CREATE SCHEMA staged CREATE TABLE prices (price int) CREATE TABLE day (day int); INSERT INTO staged.prices VALUES (7); INSERT INTO staged.day VALUES (1);
		CREATE VIEW shop.rate AS SELECT 1; CREATE SCHEMA first; CREATE TYPE shop.state AS ENUM ('open');
		CREATE FUNCTION shop.dollars(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1;
		CREATE FUNCTION shop.total() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT price FROM shop.prices); END';
		CREATE FUNCTION first.zero() RETURNS int STABLE LANGUAGE sql SET search_path = '' AS 'SELECT 0';
		CREATE PROCEDURE shop.quote(OUT p int) LANGUAGE plpgsql AS 'BEGIN SELECT price INTO p FROM shop.prices; END'`
	const swap, price = `ALTER SCHEMA shop RENAME TO former; ALTER SCHEMA staged RENAME TO shop`, `SELECT price FROM shop.prices`
	const cents = `UPDATE shop.prices SET price = price * 100; CREATE OR REPLACE FUNCTION shop.dollars(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 / 100;
		CREATE OR REPLACE FUNCTION shop.total() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT price / 100 FROM shop.prices); END';
		CREATE OR REPLACE PROCEDURE shop.quote(OUT p int) LANGUAGE plpgsql AS 'BEGIN SELECT price / 100 INTO p FROM shop.prices; END'`
	// On a machine that is starved, their wait may end before replay has gone on.
	waitsBriefly := regexp.MustCompile(`^(EXECUTE|DECLARE|CALL|SELECT shop.total|TABLE shop.rate)`)
	for _, c := range []struct{ session, migration, read, want string }{
		{``, swap, price, "7"},
		{`BEGIN`, swap, price, "7"},
		{`BEGIN ISOLATION LEVEL REPEATABLE READ`, swap, price, "7"},
		{`BEGIN ISOLATION LEVEL REPEATABLE READ`, swap, price + ` WHERE price > first.zero()`, "7"}, // the planner calls it (T4801)
		{``, swap, `SELECT 1; ` + price, "7"},
		{`PREPARE p AS ` + price + `; EXECUTE p`, swap, `EXECUTE p`, "7"},
		{`BEGIN`, swap, `DECLARE c CURSOR FOR ` + price + `; FETCH c`, "7"},
		{``, `CREATE VIEW staged.rate AS SELECT 2; ` + swap, `TABLE shop.rate`, "2"},
		{``, cents, `SELECT shop.dollars(price) FROM shop.prices`, "5"},
		{`SELECT shop.total()`, cents, `SELECT shop.total()`, "5"},
		{``, cents, `CALL shop.quote(NULL)`, "5"},
		{``, `ALTER TABLE shop.days ATTACH PARTITION staged.day FOR VALUES IN (1)`, `SELECT count(*) FROM shop.days`, "1"},
		{`SET search_path = first, shop`, `CREATE TABLE first.prices AS SELECT 9 AS price`, `SELECT price FROM prices`, "9"},

		// These cannot be planned again, or fail before they are planned.
		{``, `ALTER TABLE staged.prices ADD note text; ` + swap, `TABLE shop.prices`, "40001"},
		{``, swap, `SELECT query_to_xml('` + price + `', false, false, '')`, "40001"},
		{``, `CREATE TABLE shop.sales ()`, `TABLE shop.sales`, "40001"},
		{`SELECT 1/0`, `CREATE TABLE shop.sales ()`, `TABLE shop.sales`, "40001"},
		{`BEGIN`, `CREATE TABLE shop.sales ()`, `LOCK shop.sales IN ACCESS SHARE MODE`, "40001"},
		{``, `ALTER TABLE shop.prices ADD note text`, `SELECT note FROM shop.prices`, "40001"},
		{``, `ALTER TYPE shop.state ADD VALUE 'paid'`, `SELECT 'paid'::shop.state FROM shop.prices`, "40001"},
		{``, `ALTER TABLE shop.prices ALTER price TYPE bigint`, price + ` WHERE price = '3000000000'`, "40001"},

		// An error that is true stands.
		{``, `INSERT INTO shop.prices VALUES (6)`, `TABLE shop.sales`, "42P01"},
		{``, `ALTER SCHEMA shop RENAME TO former`, price, "42P01"},
	} {
		commitExpect(t, leader, before, "")
		reader := replica.Connect("postgres")
		commitAsk(t, reader, c.session)
		got := readsBehind(t, leader, operator, c.migration, reader, func() chan string { return frozenSend(t, reader, c.read) })
		if got != c.want && !(got == "40001" && waitsBriefly.MatchString(c.read)) {
			t.Errorf("after %q and %q, %q gave %s, want %s", c.session, c.migration, c.read, got, c.want)
		}
		pgtest.Must(t, reader.Close(t.Context()))
	}

	// A driver's prepared statement, with a parameter.
	commitExpect(t, leader, before, "")
	reader := replica.Connect("postgres")
	ask := func() chan string {
		answer := make(chan string, 1)
		go func() {
			var got string
			err := reader.QueryRow(t.Context(), `SELECT (price + $1)::text FROM shop.prices`, 10).Scan(&got)
			answer <- got + database.ServerError(err).Code
		}()
		return answer
	}
	hearingExpect(t, ask(), "15")
	if got := readsBehind(t, leader, operator, swap, reader, ask); got != "17" {
		t.Errorf("a prepared statement gave %s", got)
	}
}

// readsOnlyServer gives the only server of a standby's node, which has joined the barrier at batch 200.
func readsOnlyServer(t *testing.T) (s *rowsServer, answer func(head fleet.Timestamp)) {
	t.Parallel()
	s, finish := wholeStart(t)
	finish()
	s.run(`UPDATE tidemark.pins SET follows_ledger = true`)
	readsLease(t, s.rowsConn.Conn, history.AsLeader, 0, 0, 200)
	return s, func(head fleet.Timestamp) {
		s.run(`SELECT tidemark.answer_readers(tidemark.await_readers(1000), $1, 0)`, int64(head))
	}
}

func TestAStandbysLeaderIsNotReadWithoutABatchThatIsPublishedAndStillPrepared(t *testing.T) {
	s, answer := readsOnlyServer(t)
	applier := s.internal()
	applier.run(`BEGIN; CREATE TABLE shard_1.refunds (id int); UPDATE shard_1.debits SET v = -7;
		INSERT INTO tidemark.batches (u, resume_lsn, mark, mark_lsn) VALUES (300, '0/0', 300, '0/0'); PREPARE TRANSACTION 'batch'`)
	start := func(sql string) func() (string, error) {
		reader := s.as(pgserver.Superuser)
		return wholeRead(t, s, reader, wholeQuery(reader, sql))
	}
	expect := func(result func() (string, error), want string) {
		t.Helper()
		if got, err := result(); got+database.ServerError(err).Code != want {
			t.Errorf("the read gave %q, error %v, want %s", got, err, want)
		}
	}

	// It may never be published, and reads go on meanwhile.
	rows, table := start(wholeSums), start(`SELECT count(*) FROM shard_1.refunds`)
	answer(200)
	expect(rows, "-5/5")
	expect(table, "42P01")

	rows, table = start(wholeSums), start(`SELECT count(*) FROM shard_1.refunds`)
	answer(300)
	unanswered := start(wholeSums)
	applier.run(`COMMIT PREPARED 'batch'`)
	expect(rows, "-7/5")
	expect(table, "40001")
	expect(unanswered, "-7/5")
	expect(start(`SELECT count(*) FROM shard_1.refunds`), "0")
}

func TestAStandbysLeaderListsEverySyncPointThatIsPublished(t *testing.T) {
	s, answer := readsOnlyServer(t)
	const newest = `SELECT max(u) FROM tidemark.sync_points`
	reader := s.as(pgserver.Superuser)
	reader.expect("200", newest) // it has sealed nothing more, and asks nobody
	s.apply(300, "shard_1.debits", change.Pair{New: rowsImage(2, 0)})
	s.run(`INSERT INTO tidemark.batches (u, resume_lsn, mark, mark_lsn) VALUES (300, '0/0', 300, '0/0')`)

	result := wholeRead(t, s, reader, wholeQuery(reader, newest))
	answer(200)
	if got, err := result(); got != "200" {
		t.Errorf("before the publication it gave %q, error %v", got, err)
	}
	result = wholeRead(t, s, reader, wholeQuery(reader, newest))
	answer(300)
	s.run(`INSERT INTO tidemark.markers VALUES (300, 1, 300, 301, now(), 1, '\x01ab', '')`)
	if got, err := result(); got != "300" {
		t.Errorf("after it, it gave %q, error %v", got, err)
	}
}

func TestANodeThatIsBeingCopiedDoesNotDenyATable(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	reader := s.as(pgserver.Superuser)
	reader.refuses("42P01", `TABLE shard_1.debits`)
	s.run(`INSERT INTO tidemark.copy (stage) VALUES ('clear')`)
	reader.refuses("55000", `TABLE shard_1.debits`)
}

// No later catalog would make a number of this text, so the error waits for nobody (T4800).
func TestAnErrorInAValueDoesNotWaitOnAServerThatIsBehind(t *testing.T) {
	s, leader, _ := commitPrimary(t)
	s.Exec(`CREATE FUNCTION to_int(text) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1::int; EXCEPTION WHEN invalid_text_representation THEN RETURN 0; END'`)
	s.Exec(`SET tidemark.internal = on; UPDATE tidemark.pins SET follows_ledger = true`)
	withoutAgent := commitReplica(t, s, leader).Connect("app")
	commitExpect(t, withoutAgent, `SELECT sum(to_int(amount)) FROM (VALUES ('5'), ('five')) v (amount)`, "5")
}

func TestAnOldSnapshotOnTheStandbyReadsNoTableThatHasBeenReplaced(t *testing.T) {
	w := startSchemaTwins(t)
	for i, c := range []struct{ migration, want string }{
		{`INSERT INTO {s}.t SELECT generate_series(2, 50000); TRUNCATE {s}.t`, "40001"},
		{`TRUNCATE {s}.t`, "1"}, // a small table's rows are deleted
		{`ALTER TABLE {s}.t ALTER id TYPE bigint`, "40001"},
		{`DROP TABLE {s}.t; CREATE TABLE {s}.t AS SELECT 1 AS id`, "40001"},
		{`INSERT INTO {s}.next VALUES (1); ALTER TABLE {s}.t RENAME TO former; ALTER TABLE {s}.next RENAME TO t`, "40001"},
		{`ALTER TABLE {s}.t ADD note text; GRANT SELECT ON {s}.t TO PUBLIC; CREATE INDEX ON {s}.t (id); GRANT USAGE ON SCHEMA {s} TO PUBLIC`, "1"},
	} {
		named := strings.NewReplacer("{s}", fmt.Sprint("x", i)).Replace
		w.replicates(named(`CREATE SCHEMA {s}; CREATE TABLE {s}.t AS SELECT 1 AS id; CREATE TABLE {s}.next (id int);
			CREATE FUNCTION {s}.total() RETURNS bigint STABLE PARALLEL SAFE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM {s}.t); END'`))
		report := w.standby.Connect(pgserver.Superuser)
		commitExpect(t, report, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; SAVEPOINT s`, "1")
		w.replicates(named(c.migration))
		for _, read := range []string{
			`SELECT count(*) FROM {s}.t`,
			`COPY {s}.t TO STDOUT; SELECT 1`,
			`SELECT set_config(name, 'on', false) FROM pg_settings WHERE name IN ('force_parallel_mode', 'debug_parallel_query'); SELECT {s}.total()`,
		} {
			if got := commitAsk(t, report, named(`ROLLBACK TO s; `+read)); got != c.want {
				t.Errorf("after %s, %s gave %s, want %s", c.migration, read, got, c.want)
			}
		}
		commitExpect(t, report, `ROLLBACK`, "")
	}
}
