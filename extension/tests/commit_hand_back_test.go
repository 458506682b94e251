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
