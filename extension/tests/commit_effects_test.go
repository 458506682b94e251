package extension_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAProcedureThatHasCommittedIsNeverToldThatNothingWasWritten(t *testing.T) {
	s := startLossServer(t)
	s.Exec(`CREATE UNLOGGED TABLE staged (a int); GRANT ALL ON staged TO PUBLIC`)
	for _, refused := range []string{`SET LOCAL tidemark.epoch = 99`, `SET LOCAL tidemark.max_loss = 0`} {
		commitExpect(t, s.session(anyLoss), `DO $$BEGIN INSERT INTO staged VALUES (1); COMMIT; `+refused+`; `+payment+`; END$$`, "cut off")
		commitExpect(t, s.session(anyLoss), `DO $$BEGIN `+payment+`; COMMIT; `+refused+`; `+payment+`; END$$`, "cut off")
	}
	// An earlier statement has had its own answer, and an empty transaction has no effect.
	commitExpect(t, s.session(anyLoss), `BEGIN; `+payment+`; COMMIT; SET LOCAL tidemark.epoch = 99; `+payment, "25006",
		`DO $$BEGIN COMMIT; SET LOCAL tidemark.epoch = 99; `+payment+`; END$$`, "25006", `SELECT count(*) FROM t`, "3", `SELECT pay(1)`, "")

	// A tail that only reads waits for the watermark.
	app := s.session(anyLoss)
	answer := commitStart(t, app, `DO $$BEGIN `+payment+`; COMMIT; SET LOCAL tidemark.max_loss = 0; PERFORM pay(1); COMMIT; SET application_name = 'past'; END$$`)
	pgtest.Eventually(t, "the tail has ended", func() bool {
		return len(answer) > 0 || commitAsk(t, s.admin, `SELECT count(*) FROM pg_stat_activity WHERE application_name = 'past'`) == "1"
	})
	s.tell(0)
	if got := <-answer; got != "" {
		t.Errorf("the procedure got %q", got)
	}
}

func TestARefusedTransactionHasNotCommittedOnAForeignServer(t *testing.T) {
	s := startLossServer(t)
	bank := commitPlainServer(t)
	bank.Exec(`CREATE TABLE payouts (a int); INSERT INTO payouts VALUES (0);
		CREATE FUNCTION pause() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END$$;
		CREATE CONSTRAINT TRIGGER pause AFTER INSERT ON payouts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION pause()`)
	s.Exec(`CREATE EXTENSION postgres_fdw`)
	s.Exec(fmt.Sprintf(`CREATE SERVER bank FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%d', dbname 'postgres');
		CREATE USER MAPPING FOR postgres SERVER bank; CREATE TABLE routed (a int) PARTITION BY LIST (a);
		CREATE FOREIGN TABLE payouts PARTITION OF routed DEFAULT SERVER bank`, bank.Port))
	teller := bank.Connect("postgres")
	for _, write := range []string{`INSERT INTO payouts VALUES (1)`, `INSERT INTO routed VALUES (2)`, `UPDATE payouts SET a = 3`,
		`COPY routed FROM PROGRAM 'echo 4'`, `TRUNCATE payouts`} {
		commitExpect(t, s.Connect("postgres"), `BEGIN; `+write+`; SET LOCAL tidemark.epoch = 99; COMMIT`, "25006",
			`BEGIN; `+write+`; SET LOCAL tidemark.max_loss = 0; COMMIT`, "TM001")
		commitExpect(t, teller, `SELECT string_agg(a::text, ' ') FROM payouts`, "0")
	}

	// The fence closes while the foreign server commits.
	commitExpect(t, teller, `SELECT pg_advisory_lock(1)`, "")
	answer := commitStart(t, s.Connect("postgres"), `INSERT INTO payouts VALUES (5)`)
	commitAwait(t, teller, `EXISTS (SELECT FROM pg_locks WHERE NOT granted)`)
	commitExpect(t, s.admin, `SELECT tidemark.void_lease(false)`, "")
	commitExpect(t, teller, `SELECT pg_advisory_unlock(1)`, "t")
	if got := <-answer; got != "cut off" {
		t.Errorf("the foreign server has committed, and the client got %q", got)
	}
	commitExpect(t, teller, `SELECT max(a) FROM payouts`, "5")
}

func TestAClientThatDoesNotReadItsRefusalHoldsNoMarkBack(t *testing.T) {
	_, admin, app := commitPrimary(t, "log_min_messages = fatal")
	// The error repeats the identifier, and so fills the socket.
	app.PgConn().Frontend().Send(&pgproto3.Query{String: `COMMIT PREPARED '` + strings.Repeat("x", 48<<20) + `'`})
	pgtest.Must(t, app.PgConn().Frontend().Flush())
	defer app.PgConn().Conn().Close()
	commitAwait(t, admin, fmt.Sprintf(`wait_event = 'ClientWrite' FROM pg_stat_activity WHERE pid = %d`, app.PgConn().PID()))
	commitAwait(t, admin, `resolved > `+commitAsk(t, admin, `SELECT tidemark.clock()`)+` FROM tidemark.state()`)
	callOnWire(t, app, &pgproto3.Flush{}).expect(t, "42704")
}

func TestAWriteThatIsRefusedAtItsCommitLeavesNoTimestamp(t *testing.T) {
	commitExpect(t, startLossServer(t).session(anyLoss), payment, "", noLoss, "", payment, "TM001", `SELECT tidemark.last_commit_ts() IS NULL`, "t")
}

func TestAProceduresCommitCountsUntilItsLastTransactionHasEnded(t *testing.T) {
	s := startLossServer(t)
	const call = `DO $$BEGIN ` + payment + `; COMMIT; ` + payment + `; SET LOCAL tidemark.epoch = %d; END$$`
	callOnWire(t, s.session(anyLoss), extendedQueries(&pgproto3.Sync{}, fmt.Sprintf(call, 99))...).expect(t, "cut off")
	callOnWire(t, s.session(anyLoss), extendedQueries(&pgproto3.Sync{}, fmt.Sprintf(call, 99), `SELECT`)...).expect(t, "cut off")
	app := s.session(anyLoss)
	callOnWire(t, app, extendedQueries(&pgproto3.Sync{}, fmt.Sprintf(call, 1))...).expect(t, "")
	commitExpect(t, app, `SET LOCAL tidemark.epoch = 99; `+payment, "25006")
}

func TestPostgresFdwSplitsNoTransactionWithinTheDeployment(t *testing.T) {
	s := startLossServer(t)
	s.Exec(`CREATE EXTENSION postgres_fdw; CREATE TABLE routed (a int) PARTITION BY LIST (a); CREATE TABLE own PARTITION OF routed FOR VALUES IN (0)`)
	servers := map[string]*pgtest.Server{"peer": pgtest.Start(t), "stranger": pgtest.Start(t), "stock": commitPlainServer(t)}
	for _, server := range servers {
		server.Exec(`CREATE TABLE far (a int)`)
	}
	for name, deployment := range map[string]string{"peer": "d", "stranger": "another"} {
		servers[name].Exec(`SELECT tidemark.enrol('` + deployment + `', 'east', 'n1', 'primary', 1, 'shard_*', '{}')`)
		servers[name].Exec(fmt.Sprintf(commitGrant, 1, 600_000))
	}
	servers["again"] = servers["peer"]
	for name, server := range servers {
		s.Exec(fmt.Sprintf(`CREATE SERVER %[1]s FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%[2]d', dbname 'postgres');
			CREATE USER MAPPING FOR postgres SERVER %[1]s; CREATE FOREIGN TABLE %[1]s (a int) SERVER %[1]s OPTIONS (table_name 'far')`, name, server.Port))
	}
	s.Exec(`ALTER TABLE routed ATTACH PARTITION peer DEFAULT; CREATE VIEW lent AS TABLE routed; GRANT ALL ON lent TO app`)
	const remote = `INSERT INTO peer VALUES (1)`
	for _, split := range []string{payment + `; ` + remote, remote + `; TRUNCATE t`, payment + `; TRUNCATE peer`, payment + `; UPDATE peer SET a = 2`,
		remote + `; INSERT INTO again VALUES (1)`, `INSERT INTO routed VALUES (0), (1)`, `COPY routed FROM PROGRAM 'seq 0 1'`} {
		commitExpect(t, s.admin, split, "0A000")
	}
	commitExpect(t, s.session(anyLoss), `INSERT INTO lent VALUES (0), (1)`, "0A000")
	commitExpect(t, s.admin, `SELECT count(*) FROM (TABLE t UNION ALL TABLE routed) written`, "0")

	for _, whole := range []string{remote + `; INSERT INTO routed VALUES (1)`, `INSERT INTO t TABLE peer`, `COPY routed FROM PROGRAM 'echo 0'`,
		`CREATE TEMP TABLE staged AS SELECT 1; INSERT INTO peer TABLE staged`,
		`BEGIN; ` + payment + `; SAVEPOINT a; ` + remote + `; ROLLBACK TO a; COMMIT`,
		payment + `; INSERT INTO stock VALUES (1); INSERT INTO stranger VALUES (1)`, remote + `; INSERT INTO stock VALUES (1)`} {
		commitExpect(t, s.admin, whole, "")
	}
	commitExpect(t, s.admin, `SELECT count(*) FROM peer`, "4", `SELECT count(*) FROM stock`, "2", `SELECT count(*) FROM stranger`, "1")

	// Each of these is the first use of the wrapper in its session.
	for _, pruned := range []string{`UPDATE routed SET a = 0 WHERE a = current_setting('app.key')::int`, `UPDATE routed SET a = 0 WHERE a = (SELECT 0)`,
		`LOCK routed; COPY routed FROM PROGRAM 'echo 0'`} {
		commitExpect(t, s.Connect("postgres"), `SET app.key = 0; `+pruned, "", remote, "", pruned, "")
	}
	for _, split := range []string{remote + `; DROP TABLE own`, payment + `; ` + remote + `; DROP SERVER peer CASCADE`,
		payment + `; ` + remote + `; CREATE TEMP TABLE gone (); DROP TABLE gone`, `WITH sent AS (UPDATE peer SET a = 2) ` + payment} {
		commitExpect(t, s.admin, split, "0A000")
	}
	commitExpect(t, s.Connect("postgres"), `CREATE FOREIGN TABLE pg_temp.near (a int) SERVER peer OPTIONS (schema_name 'public', table_name 'far')`, "",
		`INSERT INTO near VALUES (1); `+payment, "0A000", `INSERT INTO near VALUES (1)`, "")
	commitExpect(t, s.admin, payment+`; INSERT INTO stock VALUES (1); DROP FOREIGN TABLE stock`, "",
		payment+`; INSERT INTO stranger VALUES (1); DROP USER MAPPING FOR postgres SERVER stranger`, "", remote+`; CREATE TEMP TABLE gone (); DROP TABLE gone`, "")
}

// linkTo makes a node of the same deployment, and a foreign server of that name for it.
func linkTo(t *testing.T, from *pgtest.Server, name string) *pgtest.Server {
	to := pgtest.Start(t)
	to.Exec(`CREATE TABLE far (a int); CREATE VIEW paying AS SELECT 1 AS a; CREATE EXTENSION postgres_fdw;
		CREATE FUNCTION pay() RETURNS int LANGUAGE sql AS 'INSERT INTO public.far VALUES (1) RETURNING a'`)
	to.Exec(`SELECT tidemark.enrol('d', 'east', $1, 'primary', 1, 'shard_*', '{}')`, name)
	to.Exec(fmt.Sprintf(commitGrant, 1, 600_000))
	to.Exec(`CREATE OR REPLACE VIEW paying AS SELECT pay() AS a`)
	from.Exec(fmt.Sprintf(`CREATE SERVER %[1]s FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%[2]d', dbname 'postgres');
		CREATE USER MAPPING FOR postgres SERVER %[1]s; CREATE FOREIGN TABLE %[1]s (a int) SERVER %[1]s OPTIONS (table_name 'far');
		CREATE FOREIGN TABLE %[1]s_paying (a int) SERVER %[1]s OPTIONS (table_name 'paying')`, name, to.Port))
	return to
}

func TestEveryCommitThatATransactionCausesInTheDeploymentCounts(t *testing.T) {
	s := startLossServer(t)
	s.Exec(`CREATE EXTENSION postgres_fdw; CREATE TABLE old (); CREATE MATERIALIZED VIEW totals AS SELECT 1 a`)
	peer := linkTo(t, s.Server, "peer")
	third := linkTo(t, peer, "third")
	s.Exec(`CREATE FOREIGN TABLE relayed (a int) SERVER peer OPTIONS (table_name 'third_paying');
		CREATE FOREIGN TABLE relayed_rows (a int) SERVER peer OPTIONS (table_name 'third')`)
	const remote, function = `INSERT INTO peer VALUES (1)`, `CREATE FUNCTION made() RETURNS int RETURN 1`

	part := third.Connect("postgres")
	commitExpect(t, part, `BEGIN; PREPARE TRANSACTION 'tidemark:n0:x'`, "")
	decide := `SELECT tidemark.decide('tidemark:n0:x', '` + commitAsk(t, part, `SELECT tidemark.ticket()`) + `')`
	for _, split := range []string{remote + `; ` + decide, function + `; ` + remote, `DROP TABLE old; ` + remote,
		payment + `; TABLE peer_paying`, `INSERT INTO t TABLE peer_paying`, payment + `; SELECT count(*) FROM peer_paying a, peer_paying b`,
		payment + `; TABLE peer_paying; DROP FOREIGN TABLE peer_paying`, payment + `; TABLE relayed`, payment + `; INSERT INTO relayed_rows VALUES (1)`} {
		commitExpect(t, s.admin, split, "0A000")
	}
	for _, server := range []*pgtest.Server{peer, third} {
		commitExpect(t, server.Connect("postgres"), `SELECT count(*) FROM far`, "0")
	}

	for _, whole := range []string{remote + `; REFRESH MATERIALIZED VIEW totals`, `BEGIN; SAVEPOINT a; ` + function + `; ROLLBACK TO a; ` + remote + `; COMMIT`,
		`TABLE peer_paying; ` + remote, `INSERT INTO t TABLE relayed_rows`, `INSERT INTO t TABLE peer; DROP FOREIGN TABLE peer`,
		`BEGIN; ` + payment + `; TABLE relayed_rows; SAVEPOINT a; TABLE peer_paying; ROLLBACK TO a; COMMIT`} {
		commitExpect(t, s.admin, whole+`; SELECT 'done'`, "done")
	}
	commitExpect(t, peer.Connect("postgres"), `SELECT count(*) FROM far`, "4")
}

// Such a trigger fires only as the wrapper commits, which is after the server has been asked.
func TestAForeignServersDeferredTriggerCountsAsAWrite(t *testing.T) {
	s := startLossServer(t)
	s.Exec(`CREATE EXTENSION postgres_fdw`)
	peer := linkTo(t, s.Server, "peer")
	peer.Exec(`CREATE UNLOGGED TABLE inbox (a int); CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM public.pay(); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER post AFTER INSERT ON inbox INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.a > 0) EXECUTE FUNCTION post()`)
	s.Exec(`CREATE FOREIGN TABLE inbox (a int) SERVER peer`)
	commitExpect(t, s.admin, payment+`; INSERT INTO inbox VALUES (1)`, "0A000", payment+`; INSERT INTO inbox VALUES (0)`, "", `INSERT INTO inbox VALUES (1)`, "")
	commitExpect(t, peer.Connect("postgres"), `SELECT count(*) FROM far`, "1")
}

func TestTheQuestionToAForeignServerNeedsNoRights(t *testing.T) {
	s := startLossServer(t)
	s.Exec(`CREATE EXTENSION postgres_fdw`)
	linkTo(t, s.Server, "peer").Exec(`CREATE ROLE guest LOGIN; GRANT ALL ON far TO guest; REVOKE SELECT ON pg_locks FROM PUBLIC`)
	s.Exec(`ALTER USER MAPPING FOR postgres SERVER peer OPTIONS (user 'guest')`)
	commitExpect(t, s.admin, `INSERT INTO peer VALUES (1); CREATE TEMP TABLE gone (); DROP TABLE gone`, "", payment+`; INSERT INTO peer VALUES (1)`, "0A000")
}

func TestTheSettingsCanBeListedWithoutTheExtension(t *testing.T) {
	t.Parallel()
	commitExpect(t, pgtest.Start(t).Connect("postgres"), `SET tidemark.internal = on; DROP EXTENSION tidemark`, "",
		`SELECT count(*) > 0 FROM pg_settings`, "t", `SHOW tidemark.deployment`, "")
}

// No rollback undoes setval.
func TestARefusedTransactionHasSetNoSequence(t *testing.T) {
	s := startLossServer(t)
	s.Exec(`CREATE PROCEDURE nothing(bigint) LANGUAGE sql AS ''; SELECT setval('q', 100)`)
	commitExpect(t, s.session(noLoss), `DELETE FROM t; SELECT setval('q', 1)`, "TM001", `CALL nothing(setval('q', 2))`, "TM001")
	commitExpect(t, s.admin, `SELECT last_value FROM q`, "100")
	for _, refused := range []string{`SET LOCAL tidemark.epoch = 99`, `SET LOCAL tidemark.max_loss = 0`} {
		commitExpect(t, s.session(anyLoss), `BEGIN; SELECT setval('q', 3)`, "3", `SELECT 1`, "1", refused+`; COMMIT`, "cut off")
	}
	// The next transaction has had no effect.
	commitExpect(t, s.session(anyLoss), `BEGIN; SELECT setval('q', 4); ROLLBACK`, "4", `SELECT setval('q', 5)`, "5", `SET LOCAL tidemark.epoch = 99; `+payment, "25006")
}
