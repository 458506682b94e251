package extension_test

import (
	"fmt"
	"testing"
)

func TestASessionUsesNoCachedValueOfAnEarlierReign(t *testing.T) {
	s, admin, app := commitPrimary(t)
	commitExpect(t, admin, `ALTER SEQUENCE q CACHE 20; CREATE TABLE ids (id int GENERATED ALWAYS AS IDENTITY (CACHE 20)); GRANT ALL ON ids TO app`, "")
	const insert = `INSERT INTO ids DEFAULT VALUES RETURNING id`
	commitExpect(t, app, `SELECT nextval('q')`, "1", insert, "1", `SELECT nextval('q')`, "2")
	s.Exec(`SET tidemark.internal = on; SELECT tidemark.take_side('standby', 2)`)
	s.Exec(`SET tidemark.internal = on; SELECT setval('q', 500), setval('ids_id_seq', 700), tidemark.take_side('primary', 3)`)
	s.Exec(fmt.Sprintf(commitGrant, 3, 600_000))
	commitExpect(t, app, insert, "701", `SELECT nextval('q')`, "501")
}

// Under remote_apply a commit is on the replica, and can be shipped, long before it is visible. The agent reads sequences, and verify
// reads the schema, with a snapshot that they take to cover all that the newest mark does.
func TestMarksWaitUntilARestartOrASchemaChangeIsVisible(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	s.Exec(`CREATE TABLE ids (id serial)`)
	onReplica := commitReplica(t, s, admin).Connect("postgres")
	writer := s.Connect("postgres")
	pid := commitAsk(t, writer, `SELECT pg_backend_pid()`)
	for _, c := range []struct {
		statement       string
		prepared, waits bool
	}{
		{`TRUNCATE ids RESTART IDENTITY`, false, true},
		{`CREATE SEQUENCE fresh`, false, true},
		{`INSERT INTO ids DEFAULT VALUES`, false, false},
		{`TRUNCATE ids RESTART IDENTITY`, true, true},
	} {
		commitExpect(t, writer, `SET synchronous_commit = on`, "", `BEGIN; `+c.statement, "")
		finish, ts := `COMMIT`, ""
		if c.prepared {
			commitExpect(t, writer, `PREPARE TRANSACTION 'tidemark:n0:a'`, "")
			ts = commitAsk(t, admin, `SELECT tidemark.clock()`)
			finish = `COMMIT PREPARED 'tidemark:n0:a@` + ts + `'`
			// The flight of that statement holds marks back too, but only from its own beginning.
			commitAwait(t, admin, `tidemark.clock() > `+ts+` + 100000`)
		}
		commitExpect(t, writer, `SET synchronous_commit = remote_apply`, "")
		commitExpect(t, onReplica, `SELECT pg_wal_replay_pause()`, "")
		commitAwait(t, onReplica, `pg_get_wal_replay_pause_state() = 'paused'`)
		answer := commitStart(t, writer, finish)
		commitAwait(t, admin, `EXISTS (SELECT FROM pg_stat_activity WHERE pid = `+pid+` AND wait_event = 'SyncRep')`)
		if !c.prepared {
			ts = commitAsk(t, admin, `SELECT tidemark.clock()`)
		}
		passed := `resolved >= ` + ts + ` FROM tidemark.state()`
		if c.waits {
			// The marker has had many turns by the time that the commit counts as slow.
			commitAwait(t, admin, `tidemark.mark_stall() LIKE 'the commit of process `+pid+` %' OR `+passed)
			if commitAsk(t, admin, `SELECT `+passed) != "f" {
				t.Errorf("%+v: a mark has passed the commit before it is visible", c)
			}
		} else {
			commitAwait(t, admin, passed)
		}
		commitExpect(t, onReplica, `SELECT pg_wal_replay_resume()`, "")
		if got := <-answer; got != "" {
			t.Fatalf("%+v: the commit gave %q", c, got)
		}
		commitAwait(t, admin, passed)
	}
}

func TestARestartOrADropKeepsTheFormerPosition(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	s.Exec(`SELECT pg_create_logical_replication_slot('tidemark', 'pgoutput')`)
	const kept = `SELECT coalesce(string_agg(value::text, ' ' ORDER BY clock), '') FROM tidemark.former_positions`
	commitExpect(t, admin,
		`CREATE TABLE p (id int GENERATED ALWAYS AS IDENTITY) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF p DEFAULT`, "",
		`SELECT setval('p_id_seq', 10)`, "10", `TRUNCATE p`, "", `ALTER SEQUENCE p_id_seq RENAME TO r`, "",
		`BEGIN; SAVEPOINT a; ALTER SEQUENCE r RESTART; ROLLBACK TO a; COMMIT`, "", `BEGIN; DROP TABLE p; ROLLBACK`, "", kept, "",
		`TRUNCATE p RESTART IDENTITY`, "", kept, "10",
		`SELECT setval('r', 20)`, "20", `ALTER TABLE p ALTER id RESTART WITH 5`, "", kept, "10 20",
		`SELECT setval('r', 30)`, "30", `DROP TABLE p`, "", kept, "10 20 30",
		// Once the slot has passed a position, the next one takes its place.
		`SELECT slot_name FROM pg_replication_slot_advance('tidemark', pg_current_wal_insert_lsn())`, "tidemark",
		`CREATE SEQUENCE last; SELECT setval('last', 40)`, "40", `DROP SEQUENCE last`, "", kept, "40")
}

func TestASequenceThatIsSetBackKeepsItsFormerPosition(t *testing.T) {
	s, admin, app := commitPrimary(t)
	s.Exec(`SELECT pg_create_logical_replication_slot('tidemark', 'pgoutput')`)
	s.Exec(`CREATE SEQUENCE up; CREATE SEQUENCE down INCREMENT -1; CREATE SEQUENCE closed; GRANT ALL ON up, down TO app;
		CREATE FUNCTION inlined(v bigint) RETURNS bigint LANGUAGE sql AS $$ SELECT setval('up', v) $$;
		CREATE FUNCTION parsed(v bigint) RETURNS bigint RETURN setval('up', v, true);
		CREATE PROCEDURE nothing(v bigint) LANGUAGE sql AS ''`)
	kept := func(sequence string) string {
		return `SELECT coalesce(string_agg(value::text, ' ' ORDER BY clock), '') FROM tidemark.former_positions JOIN tidemark.tables USING (id)
			WHERE relid = '` + sequence + `'::regclass`
	}
	commitExpect(t, app,
		`SELECT setval('up', 500)`, "500", `SELECT setval('up', 1, false)`, "1", `SELECT nextval('up')`, "1",
		`SELECT setval('up', 400)`, "400", `BEGIN; SELECT setval('up', 2); ROLLBACK`, "2",
		`DO $$ DECLARE v bigint; BEGIN v := setval('up', 300); v := setval('up', 3); END $$`, "",
		`SELECT setval('down', -50)`, "-50", `SELECT (SELECT setval('down', -5))`, "-5",
		`SELECT setval('closed', 1, false)`, "42501")
	commitExpect(t, admin, kept("up"), "500 400 300", kept("down"), "-50", kept("closed"), "")
	commitExpect(t, app, `SELECT inlined(200)`, "200", `SELECT parsed(100)`, "100")
	commitExpect(t, admin, kept("up"), "500 400 300 200", kept("down"), "-50")
	commitExpect(t, app, `CALL nothing(setval('up', 4))`, "")
	commitExpect(t, admin, kept("up"), "500 400 300 200 100", `REVOKE ALL ON FUNCTION pg_catalog.setval(regclass, bigint) FROM PUBLIC`, "")
	commitExpect(t, app, `SELECT setval('up', 9)`, "42501", `SELECT tidemark.setval('up', 9)`, "42501")

	s.Exec(`SELECT tidemark.void_lease(false)`)
	commitExpect(t, app, `SELECT setval('up', 9, true)`, "25006", `SELECT tidemark.setval('up', 9, true)`, "25006", commitInspect, "", `SELECT last_value FROM up`, "4")
}
