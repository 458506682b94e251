package crowd

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/operate/probe"
	"github.com/tidemark-db/tidemark/internal/primary/resolver"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/syncpoint/coordinator"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// standIn is an agent without a database. It has its own certificate and its own connections, and asks of etcd and of
// the coordinator what internal/agent asks, in the same order. Keep the two in step.
type standIn struct {
	config    *config.Config
	server    config.Server
	transport *transport.Transport
	store     *store.Store
	log       *slog.Logger
	journal   *journal
	status    *probe.Service
	twin      *identity.Keyring // signs what the twin's stream would carry

	// These belong to the duty.
	leader store.Leader
	reign  fleet.Epoch // the last that it took a side in
	stored uint64      // the newest marker that it has
}

func newStandIn(cfg *config.Config, server config.Server, j *journal, log *slog.Logger) (*standIn, error) {
	a := &standIn{config: cfg, server: server, journal: j, log: log.With("server", server.Name), reign: 1}
	var err error
	if a.transport, err = transport.New(cfg, string(server.Name)); err != nil {
		return nil, err
	}
	for _, cluster := range cfg.Clusters {
		if cluster.Name != server.Cluster && !cfg.TLS.Disabled {
			if a.twin, err = identity.Open(cfg.TLS.Dir, string(cluster.Node(server.Node).Servers[0].Name)); err != nil {
				return nil, err
			}
		}
	}
	a.store, err = store.Open(cfg, server.Cluster, a.transport)
	return a, err
}

// run ends with ctx, or if the stand-in cannot listen.
func (a *standIn) run(ctx context.Context) error {
	defer a.store.Close()
	group, ctx := errgroup.WithContext(ctx)
	// Coordinators ask an agent for the last sync point that it has seen, and wait for a silent one.
	server := a.transport.NewServer()
	a.status = probe.New(a.transport, func(context.Context, *wire.ProcessStatus) {})
	a.status.Register(server)
	group.Go(func() error { return transport.Serve(ctx, server, a.server.Listen) })
	group.Go(func() error { return a.status.Run(ctx, a.store) })
	// Backups ask nothing of etcd but the role record while their wards are well.
	group.Go(func() error {
		return lease.BackUp(ctx, lease.Env{Config: a.config, Store: a.store, Log: a.log, Memory: new(lease.Memory)},
			func(*config.Config) []config.Server { return nil })
	})
	group.Go(func() error {
		return supervise.Follow(ctx, a.store.WatchRole(ctx), func(ctx context.Context, role fleet.Role) error {
			return supervise.Retry(ctx, a.log, "the duty", func(ctx context.Context) error { return a.serve(ctx, role) })
		})
	})
	return group.Wait()
}

func (a *standIn) serve(ctx context.Context, role fleet.Role) error {
	if a.leader.Term == 0 {
		incumbent, err := a.store.Incumbent(ctx, role, a.server.Cluster, a.server.Node)
		if err != nil {
			return err
		}
		self := store.Leader{Server: a.server.Name, System: "7400000000000000000", Timeline: 1, Incarnation: "1800000000000000"}
		if a.leader, err = a.store.Replace(ctx, role, a.server.Cluster, a.server.Node, incumbent, self); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	a.store.WatchLeader(ctx, a.server.Cluster, a.server.Node)
	switch primary := role.Primary == a.server.Cluster; {
	case role.Phase == fleet.Revoked && primary:
	case role.CatchingUp:
		group.Go(func() error {
			return a.store.Report(ctx, role.Epoch, store.Holding, a.server.Node, store.Report{Server: a.server.Name})
		})
	case role.Phase == fleet.Revoked:
		group.Go(func() error { _, err := a.store.FinalHead(ctx, role); return err })
	case primary:
		a.startPrimary(ctx, group, role)
	default:
		a.startStandby(ctx, group, role)
	}
	a.reign = role.Reign
	group.Go(func() error { <-ctx.Done(); return nil })
	return group.Wait()
}

func (a *standIn) startPrimary(ctx context.Context, group *errgroup.Group, role fleet.Role) {
	if slices.Contains(coordinator.Listeners(role), a.server.Node) {
		group.Go(func() error { return a.status.KeepRecentPoints(ctx, a.store) })
	}
	leased := make(chan struct{})
	group.Go(func() error { return a.renew(ctx, role, leased) })
	group.Go(func() error {
		return supervise.Every(ctx, resolver.ForgetEvery, func(ctx context.Context) error { _, err := a.store.Head(ctx); return err })
	})
	group.Go(func() error {
		if role.Phase == fleet.Draining {
			return a.seal(ctx, role)
		}
		if _, err := receive(ctx, leased); err != nil || role.Epoch == 1 {
			return err
		}
		return a.store.Report(ctx, role.Epoch, store.Opened, a.server.Node, store.Report{Server: a.server.Name})
	})
}

// renew closes leased at the first grant.
func (a *standIn) renew(ctx context.Context, role fleet.Role, leased chan struct{}) error {
	renewal := store.Renewal{Role: role, Node: a.server.Node, Leader: a.leader}
	for {
		asked := time.Now()
		renewal.Ceiling, renewal.Sealed = fleet.TimestampAt(asked), role.Phase == fleet.Draining
		verdict, err := a.store.Renew(ctx, renewal)
		if err != nil {
			return err
		}
		news := verdict.Holder != renewal.Holder
		if renewal.Holder = verdict.Holder; verdict.Allowed {
			a.journal.granted(role, a.server.Node, asked)
			if leased != nil {
				close(leased)
				leased = nil
			}
		} else if news {
			continue
		}
		if err := sleep(ctx, role.Lease/lease.RenewalsPerLease); err != nil {
			return err
		}
	}
}

func (a *standIn) seal(ctx context.Context, role fleet.Role) error {
	for handoffs, h := a.store.WatchHandoff(ctx, role.Epoch), (fleet.Handoff{}); h.Step() != fleet.Sealing; {
		var err error
		if h, err = receive(ctx, handoffs); err != nil {
			return err
		}
	}
	clock := a.journal.stopWrites()
	_, err := a.store.ReportSeal(ctx, role, a.server.Node, a.leader, clock)
	return err
}

func (a *standIn) startStandby(ctx context.Context, group *errgroup.Group, role fleet.Role) {
	if a.reign != role.Reign {
		stepDown, cancel := context.WithCancel(ctx)
		defer cancel()
		a.store.WatchRejoin(stepDown, role.Reign)
		_, _ = a.store.Incumbent(ctx, role, a.server.Cluster, a.server.Node) // only its cost matters
	}
	group.Go(func() error {
		return supervise.Retry(ctx, a.log, "replication", func(ctx context.Context) error { return a.session(ctx, role) })
	})
	if role.Reign > 1 {
		group.Go(func() error {
			return a.store.Report(ctx, role.Reign, store.Following, a.server.Node, store.Report{Server: a.server.Name})
		})
	}
}

func receive[T any](ctx context.Context, values <-chan T) (value T, err error) {
	select {
	case value = <-values:
		return value, nil
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	_, err := receive(ctx, time.After(d))
	return err
}
