package witness

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestARevokedMemberLosesItsClientsAndItsPeers(t *testing.T) {
	t.Parallel()
	cfg := newConfig(t)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, member := range cfg.Etcd {
		running.Go(func() {
			if err := Run(t.Context(), cfg, member, false, slog.New(slog.DiscardHandler)); err != nil && t.Context().Err() == nil {
				t.Error(problem.Render(err))
			}
		})
	}
	await := func(what string, condition func(context.Context) bool) {
		t.Helper()
		pgtest.Eventually(t, what, func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			return condition(ctx)
		})
	}
	s := openStore(t, cfg, "operator")
	servedBy := func(names ...string) func(context.Context) bool {
		return func(ctx context.Context) bool {
			return !slices.ContainsFunc(s.Members(ctx), func(m store.MemberHealth) bool { return slices.Contains(names, m.Name) != (m.Err == nil) })
		}
	}
	// This client does not care who answers, so it can still ask the revoked member what it has.
	east := rawClient(t, cfg, presenting(t, identity.File(cfg.TLS.Dir, "operator")))
	hasLeader := func(want bool) func(context.Context) bool {
		return func(ctx context.Context) bool {
			reply, err := pb.NewMaintenanceClient(east.ActiveConnection()).Status(ctx, &pb.StatusRequest{})
			return err == nil && (reply.Leader != 0) == want
		}
	}
	await("all members serve", servedBy("east", "west", "north"))
	await("east has a leader", hasLeader(true))
	keys, err := identity.Open(cfg.TLS.Dir, "north")
	pgtest.Must(t, err)
	await("west's certificate does not pass for east's", func(ctx context.Context) bool {
		err := checkCertificateAt(ctx, keys, "https://"+cfg.Etcd[1].Peer, "east")
		return err != nil && strings.Contains(err.Error(), "in place of")
	})

	authority, err := identity.OpenAuthority(cfg.TLS.Dir, cfg.Deployment)
	pgtest.Must(t, err)
	pgtest.Must(t, authority.Revoke("east"))
	await("an open connection to east is refused", func(ctx context.Context) bool {
		return slices.ContainsFunc(s.Members(ctx), func(m store.MemberHealth) bool {
			return m.Name == "east" && m.Err != nil && strings.Contains(m.Err.Error(), "revoked")
		})
	})
	await("east hears from no leader", hasLeader(false))
	await("the others serve", servedBy("west", "north"))

	pgtest.Must(t, authority.Issue(identity.Processes(cfg)[0], time.Hour))
	await("east serves with its new certificate", servedBy("east", "west", "north"))
	await("east has a leader again", hasLeader(true))
}
