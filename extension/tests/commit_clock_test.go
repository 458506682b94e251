package extension_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const (
	clockWall = `(extract(epoch FROM clock_timestamp()) * 1e6)::bigint`
	clockDay  = `86400e6::bigint`
)

// clockLeadIsBounded compares the node's clock with the wall clock, which is read second. A slow machine can only hide a lead.
func clockLeadIsBounded() string {
	return fmt.Sprintf(`SELECT tidemark.clock() - %s <= %d`, clockWall, fleet.ClockBound.Microseconds())
}

func TestAnApplicationCannotMakeTheClockRunAhead(t *testing.T) {
	_, admin, app := commitPrimary(t)
	commitExpect(t, app,
		`SELECT count(tidemark.clock()) FROM generate_series(1, 10000) a, generate_series(1, 3000) b`, "30000000",
		clockLeadIsBounded(), "t",
		`SELECT count(tidemark.observe(tidemark.clock() + 900000)) FROM generate_series(1, 5)`, "5",
		clockLeadIsBounded(), "t",
		`SELECT tidemark.observe(tidemark.clock() + 9000000)`, "22008",
		`SELECT tidemark.set_time(0, 1)`, "42501")
	// An application's function may come to run in one of our own sessions.
	commitExpect(t, admin, `SET tidemark.internal = on; SELECT tidemark.observe(`+clockWall+` + `+clockDay+`)`, "22008")
}

func TestANodeFollowsAnotherOnlySoFar(t *testing.T) {
	_, admin, _ := commitPrimary(t)
	commitExpect(t, admin, `SELECT tidemark.follow_clock(`+clockWall+` + `+clockDay+`) > 0`, "t", clockLeadIsBounded(), "t")
}

func TestQuickRestartsDoNotAddUpToALead(t *testing.T) {
	s, _, _ := commitPrimary(t)
	for range 8 {
		s.Crash()
		s.Boot()
		admin := s.Connect("postgres")
		commitExpect(t, admin, `SELECT tidemark.set_time(tidemark.monotonic(), `+clockWall+`)`, "")
		commitExpect(t, admin, `SELECT tidemark.follow_clock(tidemark.clock()) > 0`, "t", clockLeadIsBounded(), "t")
	}
}

// To the server, an agreed time that is a day behind is the same as a wall clock that is a day ahead.
func TestAWallClockThatStraysFromTheAgreedTimeIsIgnored(t *testing.T) {
	t.Parallel()
	for _, agreed := range []string{clockWall + ` - ` + clockDay, clockWall + ` + ` + clockDay} {
		s := pgtest.Start(t)
		admin := s.Connect("postgres")
		tell := `SELECT tidemark.set_time(tidemark.monotonic(), ` + agreed + `)`
		near := fmt.Sprintf(`SELECT abs(tidemark.clock() - (%s)) < %d`, agreed, time.Hour.Microseconds())
		s.Exec(`SELECT tidemark.enrol('d', 'west', 'n0', 'standby', 1, 'shard_*', '{}')`)
		commitExpect(t, admin, `SELECT tidemark.clock() > 0`, "t", tell, "", near, "t",
			`SELECT tidemark.take_side('primary', 2)`, "", fmt.Sprintf(commitGrant, 2, 600_000), "t", near, "t")

		// A primary that starts believes nothing until it is told again.
		s.Crash()
		s.Boot()
		commitExpect(t, s.Connect("postgres"), `SELECT tidemark.agreed_time() IS NULL`, "t", near, "t", tell, "", near, "t")
	}
}
