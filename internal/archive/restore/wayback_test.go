package restore_test

import (
	"context"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestTheTimeThatTheWayBackGivesUpIsRefused(t *testing.T) {
	s := startSite(t, rig.Options{}, createOdd)
	ctx := t.Context()
	failOver := func() {
		pgtest.Must(t, trial.Until(ctx, pgtest.Patience, func(ctx context.Context) error {
			return s.Tidemark(ctx, "failover", "--yes", "--accept-loss", "--to", string(s.primary)).Run()
		}))
	}
	s.archived()
	pgtest.Must(t, s.load.Abort())

	t.Log("east has a commit above the last sync point, which it will keep")
	pgtest.Must(t, s.Kill(ctx, "agent:west"))
	s.write(`INSERT INTO odd.t (n) VALUES (1)`)
	pgtest.Must(t, s.Kill(ctx, "server:east"))
	pgtest.Must(t, s.Start(ctx, "agent:west"))
	s.primary = "west"
	failOver()
	lost := s.commit(s.connect(), `INSERT INTO odd.t (n) VALUES (2)`)[0]

	pgtest.Must(t, s.Kill(ctx, "server:west"))
	pgtest.Must(t, s.Start(ctx, "server:east"))
	s.primary = "east"
	failOver()
	pgtest.Must(t, s.Start(ctx, "server:west"))
	s.run(nil, "rejoin --yes")
	s.archived()

	s.fails(refused, "A failover gave up", "restore --at", lost.at, s.into())
	s.fails(refused, "A failover gave up", "proof --at", lost.at)
	s.fails(refused, "A failover gave up", "hold audit --at", lost.at)

	pgtest.Eventually(t, "the lost time is over", func() bool {
		return ask[bool](s, s.Leaders("west")[0], `SELECT max(u) > coalesce(max(abs(lost_until)), 0) FROM tidemark.sync_points`)
	})
	later := s.commit(s.connect(), `INSERT INTO odd.t (n) VALUES (3)`)[0]
	s.archived()
	s.expectAt(later)
	s.run(nil, "hold audit --at", later.at)
	s.run(nil, "archive check")
}
