package extension_test

import (
	"fmt"
	"testing"
)

func TestACleanShutdownHandsTheLeaseAndTheClockOn(t *testing.T) {
	s, admin, app := commitPrimary(t)
	const written = `life = tidemark.incarnation() FROM tidemark.clock_ceiling`
	restart := func(end func()) {
		end()
		s.Boot()
		admin, app = s.Connect("postgres"), s.Connect("app")
		commitAwait(t, admin, written)
		s.Exec(fmt.Sprintf(commitGrant, 1, 600_000))
	}
	// This gives a question that is true if the next life starts above this one's last timestamp, and below its ceiling.
	handedOn := func() string {
		commitAwait(t, admin, written)
		s.Exec(`SET tidemark.internal = on; UPDATE tidemark.clock_ceiling SET ceiling = tidemark.clock() + 3600e6`)
		commitExpect(t, app, `INSERT INTO t VALUES (1)`, "")
		return fmt.Sprintf(`SELECT tidemark.handed_back_by() = %s AND boot_ceiling - %s BETWEEN 0 AND 600e6 FROM tidemark.state()`,
			commitAsk(t, admin, `SELECT tidemark.incarnation()`), commitAsk(t, admin, `SELECT tidemark.advance_clock(tidemark.clock() + 60000000)`))
	}
	question := handedOn()
	restart(s.Stop)
	commitExpect(t, admin, question, "t")

	// The record of one life does not speak for the next.
	const fromTheCeiling = `SELECT tidemark.handed_back_by() IS NULL AND boot_ceiling >= %s FROM tidemark.state()`
	ceiling := commitAsk(t, admin, `SELECT ceiling FROM tidemark.clock_ceiling`)
	restart(s.Crash)
	commitExpect(t, admin, fmt.Sprintf(fromTheCeiling, ceiling), "t")

	// A lock that outlasts every session does not hold the shutdown up.
	s.Exec(`SET tidemark.internal = on; BEGIN; LOCK tidemark.clock_ceiling IN ROW SHARE MODE; PREPARE TRANSACTION 'tidemark:n0:lock'`)
	restart(s.Stop)
	commitExpect(t, admin, fmt.Sprintf(fromTheCeiling, ceiling), "t", `ROLLBACK PREPARED 'tidemark:n0:lock'`, "")

	replica := commitReplica(t, s, admin)
	question = handedOn()
	s.Stop()
	commitExpect(t, replica.Connect("postgres"), `SELECT pg_promote()`, "t", question, "t")
}

func TestAShutdownNotesTheLogsEndOnlyIfTheSlotHasPassedEveryCommit(t *testing.T) {
	s, admin, app := commitPrimary(t)
	s.Exec(`SELECT pg_create_logical_replication_slot('tidemark', 'tidemark')`)
	s.Exec(`SELECT tidemark.track('t')`)
	const published = `SELECT tidemark.all_is_published()`
	const release = `SELECT count(pg_replication_slot_advance('tidemark', pg_current_wal_flush_lsn()))`
	commitExpect(t, admin, release, "1")
	commitAwait(t, admin, `tidemark.all_is_published()`)
	commitExpect(t, app, `INSERT INTO t VALUES (1)`, "")
	commitExpect(t, admin, published, "f", release, "1")
	commitExpect(t, app, `BEGIN; INSERT INTO t VALUES (2); PREPARE TRANSACTION 'tidemark:n0:a'`, "")
	commitExpect(t, admin, release, "1", published, "f", `ROLLBACK PREPARED 'tidemark:n0:a'`, "")
	commitAwait(t, admin, `tidemark.all_is_published()`)
	commitExpect(t, admin, `SET tidemark.internal = on; INSERT INTO t VALUES (3)`, "", published, "f")

	// The next life deletes the note, so a trigger keeps what it was.
	s.Exec(`SET tidemark.internal = on; CREATE TABLE notes (LIKE tidemark.log_end);
		CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.notes VALUES (OLD.*); RETURN OLD; END';
		CREATE TRIGGER keep BEFORE DELETE ON tidemark.log_end FOR EACH ROW EXECUTE FUNCTION keep(); ALTER TABLE tidemark.log_end ENABLE ALWAYS TRIGGER keep`)
	restart := func(notes string) {
		s.Stop()
		s.Boot()
		admin = s.Connect("postgres")
		commitExpect(t, admin, commitInspect, "")
		commitAwait(t, admin, `life = tidemark.incarnation() FROM tidemark.clock_ceiling`)
		commitExpect(t, admin, `SELECT count(*) FROM notes`, notes, `SELECT count(*) FROM tidemark.log_end`, "0", published, "f")
	}
	restart("0")
	commitExpect(t, admin, release, "1")
	restart("1")

	// This is what a server finds after pg_upgrade.
	grant := fmt.Sprintf(commitGrant, 1, 600_000)
	commitExpect(t, admin, `SET tidemark.internal = on; INSERT INTO tidemark.log_end VALUES ('0/1', 1, 1); SELECT tidemark.finish_pg_upgrade()`, "", grant, "f",
		`SELECT tidemark.join_logs()`, "", grant, "t")
}
