package extension_test

import (
	"strconv"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestNoReplyComesJustAfterTheGridLineBelowItsCommit(t *testing.T) {
	_, _, app := commitPrimary(t)
	const commit = `BEGIN; INSERT INTO t VALUES (1); COMMIT;
		SELECT tidemark.clock() - (tidemark.last_commit_ts() - 1) / 20000 * 20000`
	for range 500 {
		// A clock that has been raised runs at 99%.
		if pastLine := commitNumber(t, app, commit); pastLine < 2970 {
			t.Fatalf("a reply came %d microseconds after its grid line", pastLine)
		}
	}
}

func TestAReaderIsNotShownACommitWhileItsReplyIsHeldAtAGridLine(t *testing.T) {
	s, admin, app := commitPrimary(t)
	reader := s.Connect("app")
	commitExpect(t, admin, `SELECT tidemark.hold_replies(0, 0, 0, 500000, false)`, "")
	answer := commitStart(t, app, `INSERT INTO t VALUES (1); COMMIT; SELECT tidemark.last_commit_ts()`)
	commitAwait(t, reader, `count(*) = 1 FROM t`)
	shownAt := commitNumber(t, reader, `SELECT tidemark.clock()`)
	committedAt, err := strconv.ParseInt(<-answer, 10, 64)
	pgtest.Must(t, err)
	// Less the grid's interval, and the 1% by which a clock may run slow.
	if shownAt-committedAt < 470_000 {
		t.Errorf("a commit was shown after %d microseconds, while other clocks may be 500000 behind", shownAt-committedAt)
	}
}

func TestObserveWaitsAndDoesNotPushTheClock(t *testing.T) {
	_, _, app := commitPrimary(t)
	commitExpect(t, app, `SELECT tidemark.clock() >= ahead
		FROM (SELECT ahead, tidemark.observe(ahead) FROM (SELECT tidemark.clock() + 800000 OFFSET 0) a(ahead) OFFSET 0) observed`, "t")
	commitExpect(t, app, `SELECT tidemark.clock() - `+clockWall+` < 100000`, "t")
}

// The server starts with a wall clock that is 200 ms ahead of the agreed time. Then the agreed time follows that clock. To the
// server, that is the same as a step of its wall clock.
func TestAPrimaryDoesNotFollowAStepOfItsWallClock(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	admin := s.Connect("postgres")
	tell := func(behind string) {
		s.Exec(`SELECT tidemark.set_time(tidemark.monotonic(), ` + clockWall + ` - ` + behind + `)`)
	}
	s.Exec(`SELECT tidemark.enrol('d', 'west', 'n0', 'standby', 1, 'shard_*', '{}')`)
	tell("200000")
	s.Exec(`SELECT tidemark.take_side('primary', 2)`)
	// The keeper raises the ceiling once in each of its rounds.
	keeperHasRun := func() {
		for range 3 {
			commitAwait(t, admin, `ceiling > `+commitAsk(t, admin, `SELECT ceiling FROM tidemark.clock_ceiling`)+` FROM tidemark.clock_ceiling`)
		}
	}
	keeperHasRun()
	tell("0")
	keeperHasRun()
	commitExpect(t, admin, `SELECT tidemark.believed_time() - `+clockWall+` < -150000`, "t")
}

func TestAPrimarySlewsBackOnlyWhileItsPeersAreHeard(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	admin := s.Connect("postgres")
	s.Exec(`SELECT tidemark.enrol('d', 'west', 'n0', 'standby', 1, 'shard_*', '{}')`)
	s.Exec(`SELECT tidemark.set_time(tidemark.monotonic(), ` + clockWall + ` + 200000)`)
	s.Exec(`SELECT tidemark.hold_replies(0, 0, 0, 0, true), tidemark.take_side('primary', 2)`)
	const silent, heard = ` FROM tidemark.hold_replies(0, 0, 0, 0, true)`, ` FROM tidemark.hold_replies(0, 0, 0, 0, false)`
	// The clocks are read in such an order that a delay between them cannot fail the test.
	lead := commitAsk(t, admin, `SELECT tidemark.believed_time() - tidemark.monotonic()`)
	const fallen = `-tidemark.monotonic() + tidemark.believed_time() < `
	until := commitAsk(t, admin, `SELECT tidemark.monotonic() + 2000000`)
	commitAwait(t, admin, `tidemark.monotonic() > `+until+silent)
	commitExpect(t, admin, `SELECT `+fallen+lead+` - 100`, "f")
	commitAwait(t, admin, fallen+lead+` - 100`+heard)
}
