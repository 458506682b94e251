package resolver_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/primary/resolver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestMarksPassAClientThatPausesAtEachStepAndItStillCommits(t *testing.T) {
	p := startPair(t)
	defer p.start(resolver.Run)()
	admin := p.local.Connect("postgres")
	awaitMark := func() {
		now := p.lastValue(admin, `SELECT tidemark.clock()`)
		pgtest.Eventually(t, "a mark has passed", func() bool { return p.lastValue(admin, `SELECT resolved > %s FROM tidemark.state()`, now) == "t" })
	}
	var decided string
	// On a busy machine this can take so long that the client is taken to be gone.
	pgtest.Eventually(t, "the home commits after a mark has passed the part", func() bool {
		p.home.Exec(`SET tidemark.internal = on; DELETE FROM tidemark.decisions`)
		p.lastValue(admin, `ROLLBACK PREPARED '%s'`, gid)
		ticket := p.prepare()
		awaitMark()
		decided = p.decide(ticket)
		return decided != "40001"
	})
	awaitMark()
	if got := p.lastValue(p.local.Connect("app"), `COMMIT PREPARED '%s@%s'`, gid, decided); got != "" {
		t.Errorf("the client's own commit gave %s", got)
	}
	p.restart(p.local)
	if got := p.lastValue(p.local.Connect("app"), `COMMIT PREPARED '%s@%s'`, gid, decided); got != "" {
		t.Errorf("after a crash, the client's own commit gave %s", got)
	}
	p.expectRowsOnBoth("1")
}

// No resolver runs here, so the test is told what that would be.
func TestAHomeIsAskedWhileAMarkIsDueAndNotBefore(t *testing.T) {
	const grid = 2_000_000
	p := startPair(t)
	p.local.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, $1)`, grid)
	admin := p.local.Connect("postgres")
	isSlowWithin := func(ms int) bool {
		return p.lastValue(admin, `SELECT cardinality(tidemark.await_slow_parts(%d))`, ms) == "1"
	}
	pgtest.Eventually(t, "a line has just passed", func() bool { return p.lastValue(admin, `SELECT tidemark.clock() %% %d < %[1]d / 3`, grid) == "t" })
	p.prepare()
	pgtest.Eventually(t, "the part is found slow", func() bool { return isSlowWithin(1000) })
	p.lastValue(admin, `SELECT tidemark.raise_floor('%s', tidemark.clock())`, gid)
	pgtest.Eventually(t, "it is found slow again", func() bool { return isSlowWithin(1000) })
	if p.lastValue(admin, `SELECT tidemark.clock() / %d > floor / %[1]d FROM tidemark.prepared_part('%s')`, grid, gid) != "t" {
		t.Error("the home is asked before the line that its promise should pass")
	}
	// A pause is as long as the mark has been overdue, so on a stalled machine it may be a whole interval.
	overdue := p.lastValue(admin, `SELECT tidemark.clock() - floor / %d * %[1]d - %[1]d > %[1]d / 2 FROM tidemark.prepared_part('%s')`, grid, gid)
	if overdue == "f" && !isSlowWithin(grid*3/4/1000) {
		t.Error("after a promise that fell short, the mark waits for a whole interval")
	}
}
