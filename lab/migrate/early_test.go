package migrate_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// The standby stores a large transaction's rows before it commits. Whatever then happens, the twins must end up equal.
func TestALargeTransactionIsAppliedWhileItRuns(t *testing.T) {
	t.Parallel()
	f := &fleet{t: t, primary: "east", standby: "west", Lab: labtest.Start(t, rig.Options{
		Nodes: 1, RTT: 20 * time.Millisecond, Settings: []string{"logical_decoding_work_mem = 64kB"},
	})}
	primary, standby := f.Leaders(f.primary)[0], f.Leaders(f.standby)[0]
	large, other, watcher := f.connect(primary.Conninfo), f.connect(primary.Conninfo), f.connect(standby.AdminConninfo)
	run := func(sql string) {
		t.Helper()
		_, err := large.Exec(t.Context(), sql)
		pgtest.Must(t, err)
	}
	beside := func(sql string) {
		t.Helper()
		_, err := other.Exec(t.Context(), sql)
		pgtest.Must(t, err)
		f.catchUp()
	}
	earlyXids := func() (xids []string) {
		pgtest.Must(t, watcher.QueryRow(t.Context(), `SELECT ARRAY(SELECT backend_xid::text FROM pg_stat_activity
			WHERE application_name = 'tidemark early apply' AND backend_xid IS NOT NULL AND state = 'idle in transaction' AND backend_xmin IS NULL)`).Scan(&xids))
		return xids
	}
	// begin gives the xids that it saw. A second look may find none, since a lane that is at work is not listed.
	begin := func(sql string) (xids []string) {
		t.Helper()
		f.catchUp()
		pgtest.Eventually(t, "no transaction is being applied early", func() bool { return len(earlyXids()) == 0 })
		run("BEGIN; " + sql)
		pgtest.Eventually(t, "the open transaction is applied, with no snapshot held", func() bool {
			xids = earlyXids()
			return len(xids) > 0
		})
		return xids
	}
	count := func(sql string, args ...any) (n int64) {
		t.Helper()
		pgtest.Must(t, watcher.QueryRow(t.Context(), sql, args...).Scan(&n))
		return n
	}
	beside(`CREATE SCHEMA shard_1; CREATE TABLE shard_1.items (id int PRIMARY KEY, n int); CREATE TABLE shard_1.events (kind int);
		INSERT INTO shard_1.events SELECT 1 FROM generate_series(1, 4000)`)

	// Sync points go on meanwhile, and show none of it. The commit keeps what was stored early, and reads of the past take it back.
	begin(`INSERT INTO shard_1.items SELECT i, 0 FROM generate_series(1, 20000) i; UPDATE shard_1.items SET n = 1`)
	beside(`INSERT INTO shard_1.items VALUES (0, 0)`)
	before := count(`SELECT max(d) FROM tidemark.sync_points`)
	var xids []string
	pgtest.Eventually(t, "every lane has begun", func() bool { xids = earlyXids(); return len(xids) == 8 })
	if n := count(`SELECT count(*) FROM shard_1.items`); n != 1 {
		t.Fatalf("the standby shows %d rows before the commit", n)
	}
	run("COMMIT")
	f.catchUp()
	if n := count(`SELECT count(*) FROM shard_1.items WHERE xmin::text = ANY ($1)`, xids); n != 20000 {
		t.Fatalf("%d rows were stored by the transactions that were open before the commit", n)
	}
	if n := count(fmt.Sprintf(`SELECT count(*) FROM tidemark.at(NULL::shard_1.items, %d)`, before)); n != 1 {
		t.Fatalf("a read before the commit gives %d rows", n)
	}
	f.compare()

	begin(`UPDATE shard_1.items SET n = 2`)
	run("ROLLBACK")
	begin(`UPDATE shard_1.items SET n = 3 WHERE id > 10000; SAVEPOINT s; DELETE FROM shard_1.items`)
	run("ROLLBACK TO s; UPDATE shard_1.items SET n = 4 WHERE id < 100; COMMIT")

	// The standby takes the first of the equal rows for both transactions, so a batch comes to wait for the open one.
	begin(`DELETE FROM shard_1.events WHERE ctid > '(3,0)'`)
	beside(`DELETE FROM shard_1.events WHERE ctid < '(1,0)'`)
	run("COMMIT")

	// A new session of the agent, and a new stream, which reads the transaction again from its start.
	for _, server := range []rig.Server{standby, primary} {
		xids = begin(`UPDATE shard_1.items SET n = n + 1`)
		pgtest.Must(t, f.Kill(t.Context(), "agent:"+server.Name))
		pgtest.Must(t, f.Mend(t.Context()))
		pgtest.Eventually(t, "the early apply is rolled back", func() bool { return !slices.Contains(earlyXids(), xids[0]) })
		run("UPDATE shard_1.items SET n = n + 1 WHERE id > 15000; COMMIT")
	}
	f.compare()

	// The agent has forgotten the tags of so many subtransactions. It sends that transaction again after its commit, and later
	// ones while they run.
	sender := func() int64 {
		pid, err := trial.Ask[int64](t.Context(), primary.AdminConninfo, `SELECT coalesce(active_pid, 0) FROM pg_replication_slots WHERE slot_name = 'tidemark'`)
		pgtest.Must(t, err)
		return pid
	}
	streaming := sender()
	begin(`INSERT INTO shard_1.events VALUES (2); SAVEPOINT s;
		DO $$ BEGIN FOR i IN 1 .. 18000 LOOP BEGIN INSERT INTO shard_1.events VALUES (3); EXCEPTION WHEN OTHERS THEN END; END LOOP; END $$`)
	run("ROLLBACK TO s; COMMIT")
	f.catchUp()
	if sender() == streaming {
		t.Fatal("the stream did not start again")
	}

	// Rows that are too long to be held, one of which is taken back.
	beside(`CREATE TABLE shard_1.files (id int PRIMARY KEY, body text, n int); ALTER TABLE shard_1.files ALTER body SET STORAGE EXTERNAL`)
	run(`BEGIN; INSERT INTO shard_1.files VALUES (1, repeat('a', 5000000)); SAVEPOINT s; INSERT INTO shard_1.files VALUES (2, repeat('b', 5000000))`)
	f.catchUp()
	run(`ROLLBACK TO s; INSERT INTO shard_1.files VALUES (2, 'short'); COMMIT`)

	// The update leaves out the large values that the insert has, and the two are folded.
	begin(`DO $$ BEGIN FOR i IN 10 .. 999 LOOP INSERT INTO shard_1.files VALUES (i, repeat('c', 600)); UPDATE shard_1.files SET n = 1 WHERE id = i; END LOOP; END $$`)
	term := count(`SELECT apply_term FROM tidemark.node`)
	run("COMMIT")
	f.catchUp()
	if count(`SELECT apply_term FROM tidemark.node`) != term {
		t.Fatal("the adoption has ended the session")
	}

	// A part of a transaction across nodes has the timestamp that its home decides on.
	xids = begin(`UPDATE shard_1.items SET n = 5`)
	run(`PREPARE TRANSACTION 'tidemark:n1:large'; SELECT tidemark.ticket()`) // marks pass a part until its ticket is out
	decided, err := trial.Ask[int64](t.Context(), primary.Conninfo, `SELECT tidemark.clock() + 1`)
	pgtest.Must(t, err)
	beside(fmt.Sprintf(`COMMIT PREPARED 'tidemark:n1:large@%d'`, decided))
	if count(`SELECT count(*) FROM shard_1.items WHERE n = 5 AND xmin::text = ANY ($1)`, xids) == 0 {
		t.Fatal("the prepared transaction's rows were not stored early")
	}

	// A schema change needs its table to itself, and the standby's lanes must not stand in its way for good.
	begin(`UPDATE shard_1.items SET n = 0`)
	run("ALTER TABLE shard_1.items ADD extra int; COMMIT")
	f.compare()
	pgtest.Must(t, trial.Exec(t.Context(), standby.AdminConninfo, `DO $$ BEGIN ASSERT NOT EXISTS (SELECT FROM tidemark.history WHERE u < 0); END $$`))
}

// A batch replays a function's new body in its own open transaction, where the lanes of a large transaction that follows cannot see it.
func TestALargeTransactionIsIndexedByTheFunctionOfItsTime(t *testing.T) {
	t.Parallel()
	f := &fleet{t: t, primary: "east", standby: "west", Lab: labtest.Start(t, rig.Options{
		Nodes: 1, RTT: 20 * time.Millisecond, Settings: []string{"logical_decoding_work_mem = 64kB"},
	})}
	primary, standby := f.Leaders(f.primary)[0], f.Leaders(f.standby)[0]
	large := f.connect(primary.Conninfo)
	run := func(sql string) {
		t.Helper()
		_, err := large.Exec(t.Context(), sql)
		pgtest.Must(t, err)
	}
	const known = `CREATE OR REPLACE FUNCTION shard_1.known(currency text) RETURNS boolean IMMUTABLE LANGUAGE sql RETURN currency IN `
	run(`CREATE SCHEMA shard_1;` + known + `('EUR'); CREATE TABLE shard_1.payments (id int PRIMARY KEY, currency text);
		CREATE INDEX ON shard_1.payments (id) WHERE shard_1.known(currency); CREATE TABLE shard_1.other (id int)`)
	f.catchUp()

	// One batch is kept waiting, so that the next one has both the function and the load.
	blocker := f.connect(standby.AdminConninfo)
	await := func(server rig.Server, what, sql string, args ...any) {
		t.Helper()
		pgtest.Eventually(t, what, func() bool {
			done, err := trial.Ask[bool](t.Context(), server.AdminConninfo, sql, args...)
			pgtest.Must(t, err)
			return done
		})
	}
	_, err := blocker.Exec(t.Context(), `SET tidemark.internal = on; BEGIN READ WRITE; LOCK shard_1.other`)
	pgtest.Must(t, err)
	run(`INSERT INTO shard_1.other VALUES (1)`)
	await(standby, "a batch waits", `SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'shard_1.other'::regclass AND NOT granted)`)
	run(known + `('EUR', 'CHF')`)
	run(`BEGIN; INSERT INTO shard_1.payments SELECT generate_series(1, 20000), 'CHF'`)
	await(standby, "the load is to be applied early", `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'tidemark early watch')`)
	run(`COMMIT`)
	committed, err := trial.Ask[string](t.Context(), primary.AdminConninfo, `SELECT pg_current_wal_flush_lsn()::text`)
	pgtest.Must(t, err)
	await(primary, "the commit has been decoded", `SELECT EXISTS (SELECT FROM pg_stat_replication JOIN pg_replication_slots ON active_pid = pid
		WHERE slot_name = 'tidemark' AND sent_lsn > $1::text::pg_lsn)`, committed)
	pgtest.Must(t, blocker.Close(t.Context()))
	f.catchUp()

	reader := f.connect(standby.AdminConninfo)
	_, err = reader.Exec(t.Context(), `SET enable_seqscan = off`)
	pgtest.Must(t, err)
	var found int
	pgtest.Must(t, reader.QueryRow(t.Context(), `SELECT count(*) FROM shard_1.payments WHERE shard_1.known(currency)`).Scan(&found))
	if found != 20000 {
		t.Fatalf("the standby's index has %d of the rows", found)
	}
}
