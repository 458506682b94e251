package session

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/primary/ship"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/second"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// serversEvery is how soon an agent notices that the configuration lists other servers for its node.
const serversEvery = time.Second

// Receiver fills one server's spool for as long as its agent runs. It needs neither the server nor a coordinator.
//
// On the server that etcd names as the leader of a standby node, it receives from the twin. On the node's other servers it
// receives from the leader, so that a leader move loses nothing. A session only tells it which tables the frames are for, and
// which frames are no longer needed.
type Receiver struct {
	wire.UnimplementedSpoolServer
	config    *config.Config // as it was at the start
	server    config.Server
	store     *store.Store
	transport *transport.Transport
	log       *slog.Logger
	monitor   *Monitor
	spool     *spool.Spool
	keeper    *second.Keeper
	spacing   spacing

	mu        sync.Mutex
	reign     fleet.Epoch      // the newest that has been heard of; sessions of earlier ones are ignored
	leader    fleet.ServerName // of this node
	peers     map[fleet.ServerName]spool.Holding
	checked   bool            // a session has set the spool's lineage since this server became the leader
	overlap   *wire.Overlap   // of that lineage's copy
	confirm   holdback        // says which commits the twin may forget
	refusals  chan error      // to the session that is following, if one is
	paused    bool            // a copy is using the twin's slot, and will replace the spool
	disowned  bool            // the server has no tables for the frames to lead on from
	refilling bool            // and is getting some from the archive
	copies    *second.Copies  // nil unless the server leads a node that has second spools
	alone     fleet.Timestamp // see noteAlone
	hangUp    func()          // ends the present stream from the twin
}

// NewReceiver opens the server's spool. It does nothing more until Sync and Serve.
func NewReceiver(cfg *config.Config, server config.Server, s *store.Store, t *transport.Transport, log *slog.Logger, monitor *Monitor) (*Receiver, error) {
	frames, err := spool.Open(filepath.Join(cfg.StateDir, string(server.Name), "spool"), int64(cfg.Agent.SpoolMiB)<<20)
	if err != nil {
		return nil, err
	}
	if cfg.Format != 0 {
		frames.BarFormerAgents()
	}
	r := &Receiver{config: cfg, server: server, store: s, transport: t, log: log, monitor: monitor, spool: frames, hangUp: func() {}}
	r.keeper = second.NewKeeper(second.Env{Config: cfg, Name: string(server.Name), Cluster: server.Cluster, Node: server.Node, Store: s, Transport: t, Log: log})
	r.confirm.partners = r.standing
	monitor.receiver = r
	return r, nil
}

// Register adds the Spool service to a gRPC server.
func (r *Receiver) Register(server *grpc.Server) { wire.RegisterSpoolServer(server, r) }

// Sync keeps making the spool durable until ctx ends.
func (r *Receiver) Sync(ctx context.Context) error {
	return r.spool.KeepSynced(ctx, r.log, r.store.Awaited)
}

// Keeper has the agent's second spools. The agent must register it and run it.
func (r *Receiver) Keeper() *second.Keeper { return r.keeper }

// Serve receives under one role record until ctx ends. It returns at once if that record leaves it nothing to receive.
func (r *Receiver) Serve(ctx context.Context, role fleet.Role) error {
	r.gatherUnapplied(ctx, role)
	if err := r.enterReign(role); err != nil {
		return err
	}
	if role.Standby != r.server.Cluster || !role.Publishes() {
		return nil
	}
	if !slices.Contains(role.Nodes, r.server.Node) {
		return r.serveAhead(ctx, role)
	}
	var following sync.WaitGroup
	defer following.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	following.Go(func() { r.spool.FollowEnded(ctx, r.store.WatchEnded(ctx, role, r.server.Node)) })
	return supervise.Follow(ctx, r.leaderChanges(ctx), func(ctx context.Context, leader fleet.ServerName) error {
		return supervise.Follow(ctx, r.serverChanges(ctx), func(ctx context.Context, cfg *config.Config) error {
			return r.serveUnder(ctx, cfg, role, leader)
		})
	})
}

// serveUnder receives for as long as the node has the same leader and the same servers.
func (r *Receiver) serveUnder(ctx context.Context, cfg *config.Config, role fleet.Role, leader fleet.ServerName) error {
	r.mu.Lock()
	r.leader = leader
	r.peers = map[fleet.ServerName]spool.Holding{}
	for _, server := range cfg.Cluster(r.server.Cluster).Node(r.server.Node).Servers {
		if leader == r.server.Name && server.Name != leader {
			r.peers[server.Name] = spool.Holding{}
		}
	}
	if leader != r.server.Name { // what a session had found out may not hold when this server leads again
		r.checked = false
		r.disowned = false
		r.refilling = false
		r.paused = false
	}
	r.copies = nil
	if leader == r.server.Name && (r.config.Archive.URL != "" || len(r.peers) > 0) {
		r.copies = r.keeper.Copies(role, r.spool, func() second.Need { return r.need(role) })
	}
	copies := r.copies
	r.mu.Unlock()
	if leader == r.server.Name {
		return r.lead(ctx, cfg, role, copies)
	}
	return supervise.Retry(ctx, r.log, "copying the leader's spool", func(ctx context.Context) error { return r.mirror(ctx, cfg, role, leader) })
}

// serverChanges yields the configuration at once, and again whenever the file lists other servers for this node. A replica that
// has been added must get a spool, and the watermark must not wait for one that has been taken out.
func (r *Receiver) serverChanges(ctx context.Context) <-chan *config.Config {
	addresses := func(cfg *config.Config) map[fleet.ServerName]string {
		byName := map[fleet.ServerName]string{}
		for _, server := range cfg.Cluster(r.server.Cluster).Node(r.server.Node).Servers {
			byName[server.Name] = server.Address
		}
		return byName
	}
	changes := make(chan *config.Config)
	cfg := r.config
	var last map[fleet.ServerName]string
	go supervise.Every(ctx, serversEvery, func(ctx context.Context) error {
		// A file that is being written may be cut short. The duty warns of one that stays unreadable.
		if fresh, err := cfg.Reload(); err == nil && addresses(fresh)[r.server.Name] != "" {
			cfg = fresh
		}
		if last != nil && maps.Equal(addresses(cfg), last) {
			return nil
		}
		last = addresses(cfg)
		return offer(ctx, changes, cfg)
	})
	return changes
}

// leaderChanges yields the name of the node's leader, but not again when the same server restarts.
func (r *Receiver) leaderChanges(ctx context.Context) <-chan fleet.ServerName {
	names := make(chan fleet.ServerName)
	go func() {
		var last fleet.ServerName
		for leaders := r.store.WatchLeader(ctx, r.server.Cluster, r.server.Node); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case leader := <-leaders:
				if leader.Server != last && leader.Server != "" {
					last = leader.Server
					_ = offer(ctx, names, last) // fails only when ctx ends
				}
			}
		}
	}()
	return names
}

// enterReign clears away the spool of an earlier reign. If a failover has promoted this server's cluster, the spool may hold
// commits that exist nowhere else, so it is kept for the report of unapplied changes.
func (r *Receiver) enterReign(role fleet.Role) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if role.Reign != r.reign {
		r.disowned, r.refilling, r.copies = false, false, nil
	}
	r.reign, r.leader = role.Reign, ""
	held := r.spool.Holding().Reign
	retired := slices.Contains(role.Retired, r.server.Node)
	if held == 0 || held >= role.Reign && !retired {
		return nil
	}
	r.checked = false
	r.confirm.forget()
	if role.Diverged && role.Primary == r.server.Cluster && held < role.Reign {
		return r.spool.MoveTo(UnappliedSpool(r.config, r.server, role.Reign))
	}
	r.spool.Release(spool.Lineage{}, fleet.Position{})
	return nil
}

// lead is the work of the node's leader.
func (r *Receiver) lead(ctx context.Context, cfg *config.Config, role fleet.Role, copies *second.Copies) error {
	peers := slices.DeleteFunc(slices.Clone(cfg.Cluster(r.server.Cluster).Node(r.server.Node).Servers),
		func(s config.Server) bool { return s.Name == r.server.Name })
	group, ctx := errgroup.WithContext(ctx)
	var tried sync.WaitGroup
	try := func() (done func()) {
		tried.Add(1)
		done = sync.OnceFunc(tried.Done)
		time.AfterFunc(firstCompareTimeout, done)
		return done
	}
	for _, peer := range peers {
		done := try()
		group.Go(func() error { return r.compareWith(ctx, peer, done) })
	}
	if copies != nil {
		done := try()
		group.Go(func() error { return copies.Run(ctx, done) })
	}
	tried.Wait()
	group.Go(func() error { return r.keepFetching(ctx, cfg, role) })
	if role.CatchingUp {
		group.Go(func() error {
			return supervise.Retry(ctx, r.log, "reporting to the failover", func(ctx context.Context) error { return r.reportHolding(ctx, role) })
		})
	} else {
		group.Go(func() error { return r.reportSecured(ctx, cfg, role) })
	}
	return group.Wait()
}

func (r *Receiver) keepFetching(ctx context.Context, cfg *config.Config, role fleet.Role) error {
	return supervise.Retry(ctx, r.log, "replication", func(ctx context.Context) error {
		err := r.fetch(ctx, cfg, role)
		if errors.Is(err, context.Canceled) {
			err = nil // it was hung up on, in order to start elsewhere
		}
		r.monitor.streamEnded(err)
		return err
	})
}

// fetch runs one stream into the leader's spool. It first takes what other spools of the node hold beyond it, as after a leader
// move or a loss of power, because the twin may be gone.
func (r *Receiver) fetch(ctx context.Context, cfg *config.Config, role fleet.Role) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		own := r.spool.Holding()
		if name, ahead := r.peerAhead(own); ahead > own.Received {
			if err := r.receiveFromPeer(ctx, cfg, role, name, ahead); err != nil {
				r.forgetPeer(name) // until it answers again, so that the twin gets its turn
				r.logFailedFetch(ctx, string(name), err)
			}
		}
		r.fetchFromSecondSpools(ctx, role)
		r.mu.Lock()
		into := r.spool.Begin()
		overlap := r.overlap
		refusals := r.refusals
		if into.From.U >= into.Lineage.Copy {
			overlap = nil
		}
		ready := !r.paused && into.Lineage.Reign == role.Reign && r.knowsStart(into)
		r.hangUp = cancel
		changed := r.spool.Changed()
		r.mu.Unlock()
		if ready {
			err := r.receiveFromTwin(ctx, cfg, role, into, overlap)
			// After a loss of power the spool can end before the slot does. So a gap counts only if the stream started from
			// where a session had put it.
			if problem.Has(err, problem.StreamGap) || problem.Has(err, ship.Forked) {
				select {
				case refusals <- err:
				default:
				}
			}
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-changed:
		case <-time.After(holdingEvery): // a peer may have answered
		}
	}
}

// knowsStart reports whether the receiver knows where in the twin's log a stream must start, and which commits it must leave out. It is
// called with the lock held.
func (r *Receiver) knowsStart(into *spool.Stream) bool {
	return into.From.Resume != 0 && (r.checked || into.From.U >= into.Lineage.Copy)
}

// attachment is a session's hold on the spool.
type attachment struct {
	*spool.Reader
	receiver *Receiver
	lineage  spool.Lineage
	// refusals yields the twin's word that its log does not continue from the spool: it has a gap, or has forked.
	refusals <-chan error
}

// attach is for a session whose node has been rolled back to a position that is final.
func (r *Receiver) attach(role fleet.Role, overlap *wire.Overlap, at fleet.Position, rules holdRules, offered func()) (*attachment, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if role.Reign < r.reign {
		return nil, errors.New("the reign has ended")
	}
	grid := role.Grid
	if role.CatchingUp {
		grid = 0 // the rest of a large transaction may never come, and a target that needs it would block the ones that can be reached
	}
	a := &attachment{receiver: r, lineage: spool.Lineage{Reign: role.Reign, Copy: fleet.Timestamp(overlap.GetReadyAt())}}
	before := r.spool.Holding()
	a.Reader = r.spool.Follow(a.lineage, at, grid, offered)
	if after := r.spool.Holding(); after.Lineage != before.Lineage || after.Received < before.Received {
		r.hangUp() // it would notice only at its next frame
	}
	r.checked = true
	r.overlap = overlap
	if before.Lineage != a.lineage {
		r.confirm.forget()
	}
	r.confirm.resume(at.U)
	r.confirm.holdRules = rules
	r.paused = false
	r.disowned = false
	r.refilling = false
	r.refusals = make(chan error, 1)
	a.refusals = r.refusals
	return a, nil
}

// release says that the batch at a position is final. With confirm, the primary may forget its commits too.
func (a *attachment) release(at fleet.Position, confirm bool) {
	r := a.receiver
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.spool.Holding().Lineage != a.lineage {
		return
	}
	r.spool.Release(a.lineage, at)
	if confirm {
		r.confirm.add(at)
	}
}

// confirmable is the LSN before which the primary may forget its commits.
func (r *Receiver) confirmable() fleet.LSN {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.confirm.confirmable()
}

func (r *Receiver) withHoldback(use func(*holdback)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	use(&r.confirm)
}

// pause leaves the twin's slot to a copy, until the next attach. The spool does not count as secured meanwhile.
func (r *Receiver) pause() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.paused = true
	r.hangUp()
}

// disown is for a server that has no tables, or too old ones. Its frames lead nowhere, but they are kept for now: if the primary is
// lost, they are the only trace of their commits, and the server's disk may yet come back.
func (r *Receiver) disown() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.disowned = true
}

// setRefilling says whether the node is on its way to tables that its second spools continue. Its partner receives meanwhile.
func (r *Receiver) setRefilling(refilling bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.refilling = refilling
}

// prime lets a spool that holds nothing receive from a position that is final, before any session has attached.
func (r *Receiver) prime(lineage spool.Lineage, at fleet.Position) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if lineage.Reign >= r.reign && r.spool.Holding().Reign == 0 {
		r.spool.Release(lineage, at)
	}
}

// discard empties the spools of a node whose tables a copy is replacing.
func (r *Receiver) discard() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.checked = true
	r.disowned = true
	r.confirm.forget()
	if r.spool.Holding().Reign != 0 {
		r.spool.Release(spool.Lineage{}, fleet.Position{})
		r.hangUp()
	}
}

// usable is what the spool holds for the server's tables.
func (r *Receiver) usable() spool.Holding {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.disowned {
		return spool.Holding{}
	}
	return r.spool.Holding()
}
