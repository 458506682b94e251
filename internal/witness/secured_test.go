package witness

import (
	"log/slog"
	"sync"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// seatedCoordinator gives a coordinator's store and an operator's, on an etcd of their own.
func seatedCoordinator(t *testing.T) (*store.Store, *store.Store, store.Authority) {
	cfg, ctx := newConfig(t), t.Context()
	cfg.Etcd = cfg.Etcd[:1]
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = Run(ctx, cfg, cfg.Etcd[0], false, slog.New(slog.DiscardHandler)) })
	s, operator := openStore(t, cfg, "coordinator"), openStore(t, cfg, "operator")
	var authority store.Authority
	pgtest.Eventually(t, "the role record is written", func() (ok bool) {
		var err error
		authority.Role, err = operator.SwapRole(ctx, fleet.Role{Epoch: 1, Reign: 1, Phase: fleet.Open, Primary: "west", Standby: "east"})
		return err == nil
	})
	// The seat is taken for good. An elected coordinator would lose it if the disk stalled for 2 s, and the requests below would
	// then be refused for that reason, and not for those that this test is about.
	client := rawClient(t, cfg, presenting(t, identity.File(cfg.TLS.Dir, "coordinator")))
	pgtest.Eventually(t, "the seat is taken", func() bool {
		seated, err := client.Put(ctx, "/tidemark/d/coordinators/east", "coordinator")
		if err == nil {
			authority.Term = seated.Header.Revision
		}
		return err == nil
	})
	return s, operator, authority
}

func TestTheSecuredWatermarkNeverGoesBackAndAFailoverFreezesIt(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	s, operator, authority := seatedCoordinator(t)
	secure := func(last store.Secured, through, want fleet.Timestamp) store.Secured {
		t.Helper()
		now, err := s.Secure(ctx, authority, last, through, false)
		if err != nil || now.Through != want {
			t.Fatalf("after a request for %v the watermark is %v (%v), not %v", through, now.Through, err, want)
		}
		return now
	}
	first := secure(store.Secured{}, 100, 100)
	second := secure(first, 300, 300)
	secure(first, 200, 300) // a late copy of an earlier request
	last := secure(second, 250, 300)
	authority.Term--
	secure(last, 400, 300) // from the coordinator before
	authority.Term++

	fenced := authority.Role
	fenced.Phase, fenced.CatchingUp = fleet.Revoked, true
	fenced, err := operator.SwapRole(ctx, fenced)
	pgtest.Must(t, err)
	secure(last, 400, 300) // from a coordinator that has not heard of the fence

	fenced.Epoch, fenced.Reign = 2, 2
	_, err = operator.SwapRole(ctx, fenced)
	pgtest.Must(t, err)
	if now, err := s.Secured(ctx); err != nil || now.Through != 0 {
		t.Fatalf("the next primary inherits the watermark %v (%v)", now.Through, err)
	}
}

func TestWritesOfTheWatermarkOnTheirWayTakeEffectInOrderOrNotAtAll(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	s, operator, authority := seatedCoordinator(t)
	holds := func(when string, want fleet.Timestamp) store.Secured {
		t.Helper()
		now, err := s.Secured(ctx)
		if err != nil || now.Through != want {
			t.Fatalf("%s the watermark is %v (%v), not %v", when, now.Through, err, want)
		}
		return now
	}
	start, err := s.Secure(ctx, authority, store.Secured{}, 100, false)
	pgtest.Must(t, err)
	first, sendFirst := s.SecureNext(authority, start, 200)
	second, sendSecond := s.SecureNext(authority, first, 300)
	_, sendThird := s.SecureNext(authority, second, 400)
	sendFirst(ctx)
	sendSecond(ctx)
	sendFirst(ctx)
	holds("after a late copy", 300)

	pgtest.Must(t, s.VoidSecuring(ctx, authority))
	sendThird(ctx)
	_, sendFourth := s.SecureNext(authority, holds("after a node's withdrawal", 300), 500)

	fenced := authority.Role
	fenced.Phase, fenced.CatchingUp = fleet.Revoked, true
	_, err = operator.SwapRole(ctx, fenced)
	pgtest.Must(t, err)
	sendFourth(ctx)
	holds("after the fence", 300)
}
