// Package coordinator drives the barrier: it carries the agents' reports in, and orders and markers out.
package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/syncpoint/barrier"
	"github.com/tidemark-db/tidemark/internal/syncpoint/word"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Coordinator stands for election in its cluster. While it is elected and its cluster is the standby, it publishes.
type Coordinator struct {
	wire.UnimplementedBarrierServer
	// OnPublish is told of each marker once it is in the ledger, and of the one before. It must not block, or be changed after Run.
	OnPublish func(previous, m fleet.Marker)
	// OnTurn, if set, is told that the coordinator begins to publish after a head. It gives what to call when that ends.
	OnTurn func(role fleet.Role, head fleet.Marker) (end func())
	// OnPropose is told of each marker before it is first sent to the ledger, which waits for it. It must not be changed after Run.
	// It is also given earlier ones that will never be sent. An error says that the marker could not be recorded. See recorded.go.
	OnPropose func(m fleet.Marker, retracted ...fleet.Marker) error
	// Now gives the time of publication, from which D follows. D never goes back, so this should not be one machine's own.
	Now func() time.Time
	// Keys checks the primary's word. It is nil in plain text.
	Keys *identity.Keyring
	// Config, if it is set, leads to the servers in which the agents at the barrier must be at work.
	Config *config.Config
	// Transport, if it is set, leads to the other coordinators in Config, which can tell that the ledger has gone back.
	Transport *transport.Transport

	self  config.Coordinator
	store *store.Store
	log   *slog.Logger
	round atomic.Pointer[round] // nil unless publishing
	last  atomic.Pointer[round] // the newest that there has been

	ledgerChecked atomic.Pointer[time.Time] // when the others were last asked whether the ledger has gone back
	unheardAt     atomic.Int64              // the timestamp at which it did without some of the primary's agents, until they have been asked again

	mostSecured    highest       // see MostSecured
	securedStreams atomic.Uint64 // counts the calls of Secure
}

// New gives a coordinator that does nothing until Run.
func New(self config.Coordinator, s *store.Store, log *slog.Logger) *Coordinator {
	return &Coordinator{OnPublish: func(_, _ fleet.Marker) {}, OnPropose: func(fleet.Marker, ...fleet.Marker) error { return nil }, Now: time.Now, self: self, store: s, log: log}
}

// currentConfig reads the file again, since a node or a server may have been added.
func (c *Coordinator) currentConfig() *config.Config {
	if fresh, err := c.Config.Reload(); err == nil {
		return fresh
	}
	return c.Config
}

// Register adds the Barrier service to a gRPC server.
func (c *Coordinator) Register(server *grpc.Server) { wire.RegisterBarrierServer(server, c) }

// Run returns when ctx ends.
func (c *Coordinator) Run(ctx context.Context) error {
	go c.checkInAdvance(ctx)
	return supervise.Retry(ctx, c.log, "coordinating", func(ctx context.Context) error {
		return c.store.Campaign(ctx, c.self.Cluster, c.self.Name, func(ctx context.Context, term int64) error {
			c.log.Info("elected", "term", term)
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			go c.keepRoom(ctx)
			return supervise.Follow(ctx, c.store.WatchDuty(ctx), func(ctx context.Context, role fleet.Role) error {
				if role.Standby != c.self.Cluster || !role.Publishes() {
					return nil
				}
				role.Nodes = role.Covering()
				return c.publishBetweenTakeovers(ctx, store.Authority{Role: role, Term: term, Coordinator: c.self.Name})
			})
		})
	})
}

// publish runs a barrier for as long as the authority holds.
func (c *Coordinator) publish(ctx context.Context, authority store.Authority) error {
	// Once the head moves on, nothing shows which sync point was the last to cover a node that has just been retired.
	if _, err := c.store.LastPoints(ctx, authority.Role); err != nil {
		return err
	}
	head, err := c.checkedHead(ctx, authority)
	var frozen store.Secured // a failover must reach it, though a spool may have lost the verdict on its line
	if err == nil && authority.Role.CatchingUp {
		frozen, err = c.store.Secured(ctx)
	}
	if err == nil {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		r := newRound(ctx, c.store, c.log, authority, head)
		r.barrier.KeepOrder(barrier.OrderOf(authority.Role, frozen.Through))
		if c.OnTurn != nil {
			defer c.OnTurn(authority.Role, head)()
		}
		published := head
		r.onPublish = func(m fleet.Marker) {
			c.OnPublish(published, m)
			published = m
		}
		r.onPropose = c.OnPropose
		r.vet = func(ctx context.Context, previous, m fleet.Marker) error {
			return c.askUnheard(ctx, authority.Role, previous, m)
		}
		r.now = c.Now
		r.mostSecured = &c.mostSecured
		c.round.Store(r)
		c.last.Store(r)
		defer c.round.Store(nil)
		if authority.Role.Phase == fleet.Open {
			go c.keepEtcdNear(ctx, authority.Role, r.flowing)
		}
		if !authority.Role.CatchingUp {
			go r.keepSecured(ctx)
			go r.keepSecuredTwice(ctx)
		}
		err = r.run()
	}
	if problem.Has(err, problem.Superseded) {
		// A watch is about to say what changed. Giving up the seat now would only add an election to a handoff.
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
	return err
}

// keepRoom keeps an etcd that nobody else compacts from filling up.
func (c *Coordinator) keepRoom(ctx context.Context) {
	const every = 10 * time.Second
	var revision int64
	_ = supervise.Every(ctx, every, func(ctx context.Context) (err error) {
		if revision, err = c.store.KeepRoom(ctx, revision); err != nil && ctx.Err() == nil {
			c.log.Warn("etcd is filling up, and could not be compacted; turn on its automatic compaction", "error", err)
		}
		return nil
	})
}

// keepEtcdNear keeps etcd's leader where store.PlaceLeader wants it.
func (c *Coordinator) keepEtcdNear(ctx context.Context, role fleet.Role, flowing <-chan struct{}) {
	const every = 5 * time.Second
	// A site that was slow a moment ago is likely to be slow again.
	const afterSlowness = 30 * time.Second
	// etcd drops requests while its leader moves. Just after a handoff, those would be the new primary's first leases. A
	// large fleet takes seconds over them, so the wait starts only once every node is in a sync point.
	select {
	case <-ctx.Done():
		return
	case <-flowing:
	}
	select {
	case <-ctx.Done():
		return
	case <-time.After(2 * time.Second):
	}
	_ = supervise.Every(ctx, every, func(ctx context.Context) error {
		if c.store.Announced(role).Phase != fleet.Open {
			return nil
		}
		switch err := c.store.PlaceLeader(ctx, role); {
		case errors.Is(err, store.ErrSiteIsSlow):
			c.log.Info("etcd is slow from this site, so its leader stays elsewhere")
			return supervise.Pause(ctx, afterSlowness)
		case err != nil:
			c.log.Debug("could not move etcd's leader", "error", err)
		}
		return nil
	})
}

// Publishing reports whether this coordinator is running the barrier.
func (c *Coordinator) Publishing() bool { return c.round.Load() != nil }

func (c *Coordinator) idle() error {
	return problem.New(problem.Unreachable, "could not use coordinator %q: it is not running the barrier", c.self.Name).
		WithHint("This passes by itself after an election or a handoff.")
}

// awaitRound gives the round of a term, or nil. Agents hear of an election as soon as its winner does, so they come before that has
// read the head. If they were turned away, the last of them would be back only after its longest pause.
func (c *Coordinator) awaitRound(ctx context.Context, term int64) *round {
	const patience, every = 500 * time.Millisecond, 5 * time.Millisecond
	for giveUp := time.Now().Add(patience); ; {
		if r := c.round.Load(); r != nil && r.authority.Term == term {
			return r
		}
		if time.Now().After(giveUp) || supervise.Pause(ctx, every) != nil {
			return nil
		}
	}
}

// Attend implements wire.BarrierServer.
func (c *Coordinator) Attend(stream wire.Barrier_AttendServer) error {
	hello, err := stream.Recv()
	if err == nil {
		err = transport.RequireAgentOf(stream.Context(), fleet.NodeName(hello.Node))
	}
	if err != nil {
		return err
	}
	r := c.awaitRound(stream.Context(), hello.Term)
	if r == nil || !slices.Contains(r.authority.Role.Nodes, fleet.NodeName(hello.Node)) {
		return c.idle()
	}
	// One of the two has yet to hear of a takeover.
	if hello.Ended != r.authority.Takeovers.Ended[fleet.NodeName(hello.Node)] {
		return c.idle()
	}
	if hello.Withdraws {
		if err := r.withdraw(stream.Context(), fleet.NodeName(hello.Node), c.securedStreams.Load()); err != nil {
			return err
		}
	}
	ctx, end := context.WithCancelCause(r.ctx)
	defer end(nil)
	a := &attendee{node: fleet.NodeName(hello.Node), outbox: make(chan *wire.Directive, outboxSize), end: end}
	a.notes = hello.NotesProposals && slices.Contains(Listeners(r.authority.Role), a.node)
	r.post(func() { r.join(a) })
	defer r.post(func() { r.leave(a) })
	go func() {
		if err := c.requirePresence(ctx, a.node, hello.Presence); err != nil {
			end(err)
			return
		}
		words := word.Checker{Keys: c.Keys, Role: r.authority.Role, Node: a.node}
		for {
			report, err := stream.Recv()
			for _, seal := range report.GetSeals() {
				if err == nil {
					err = words.Require(fleet.Timestamp(seal.U), seal.Word)
				}
			}
			if err != nil {
				end(err)
				return
			}
			r.post(func() { r.report(a, report) })
		}
	}()
	for {
		select {
		case <-ctx.Done():
			return errors.Join(errors.New("the coordinator ended the session"), context.Cause(ctx))
		case directive := <-a.outbox:
			if err := stream.Send(directive); err != nil {
				return err
			}
		}
	}
}
