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
