package second

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// tendEvery is the longest that a reply to Tend waits for a new cut.
	tendEvery = 40 * time.Millisecond
	tidyEvery = time.Second
	// strayFor is how long a spool is kept for a node whose neighbours have changed. Its new partner needs seconds.
	strayFor = 10 * time.Minute
	// KeptForReport is how long a node that a failover has opened can still fetch the commits that were left out.
	KeptForReport = 30 * time.Second
)

// Env is what a process lends this package.
type Env struct {
	Config    *config.Config
	Name      string // of the process
	Cluster   fleet.ClusterName
	Node      fleet.NodeName // empty for a coordinator
	Store     *store.Store
	Transport *transport.Transport
	Log       *slog.Logger
}

// config reads the file again, since a node or a server may have been added.
func (e Env) config() *config.Config {
	if fresh, err := e.Config.Reload(); err == nil {
		return fresh
	}
	return e.Config
}

// Keeper has one process's second spools: that of an agent's own node, and those of the nodes whose partner it is, its wards.
type Keeper struct {
	wire.UnimplementedSecondSpoolServer
	Env
	opened  chan struct{} // closed once the spools of the process before have been read
	added   chan struct{} // holds a token when there is a new ward
	reigns  *reignMemory
	markers *markerFiles

	mu    sync.Mutex
	role  fleet.Role
	wards map[fleet.NodeName]*ward
}

// NewKeeper gives a Keeper that answers nobody until Run.
func NewKeeper(env Env) *Keeper {
	return &Keeper{Env: env, opened: make(chan struct{}), added: make(chan struct{}, 1), wards: map[fleet.NodeName]*ward{},
		reigns:  recallReign(filepath.Join(env.Config.StateDir, env.Name, "reign")),
		markers: &markerFiles{dir: filepath.Join(env.Config.StateDir, env.Name, "markers"), limit: int64(env.Config.Agent.SecondSpoolMiB) << 20}}
}

// Register adds the SecondSpool service to a gRPC server.
func (k *Keeper) Register(server *grpc.Server) { wire.RegisterSecondSpoolServer(server, k) }

func (k *Keeper) dir() string { return filepath.Join(k.Config.StateDir, k.Name, "second") }

// Run returns when ctx ends, or if a spool is of a later format.
func (k *Keeper) Run(ctx context.Context) error {
	found, _ := os.ReadDir(k.dir())
	for _, folder := range found {
		if _, err := k.open(fleet.NodeName(folder.Name())); problem.Has(err, problem.WrongFormat) {
			return err
		}
	}
	close(k.opened)
	var keeping sync.WaitGroup
	defer keeping.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	keeping.Go(func() { k.keepMarkers(ctx) })
	return supervise.Follow(ctx, k.Store.WatchDuty(ctx), k.serve)
}

func (k *Keeper) open(node fleet.NodeName) (*ward, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.wards[node] == nil {
		s, err := openShelf(filepath.Join(k.dir(), string(node)), node, int64(k.Config.Agent.SecondSpoolMiB)<<20)
		if err != nil {
			return nil, err
		}
		k.wards[node] = &ward{shelf: s, env: k.Env, reigns: k.reigns, tendedAt: time.Now()}
		select {
		case k.added <- struct{}{}:
		default:
		}
	}
	return k.wards[node], nil
}

// find gives nil if nothing has ever been kept for the node.
func (k *Keeper) find(ctx context.Context, node fleet.NodeName) (*ward, fleet.Role, error) {
	select {
	case <-k.opened:
	case <-ctx.Done():
		return nil, fleet.Role{}, context.Cause(ctx)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.wards[node], k.role, nil
}

func (k *Keeper) currentRole() fleet.Role {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.role
}

func (k *Keeper) all() []*ward {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Collect(maps.Values(k.wards))
}

// serve works under one role record.
func (k *Keeper) serve(ctx context.Context, role fleet.Role) error {
	if err := k.reigns.note(role); err != nil {
		k.Log.Warn("could not store the newest reign", "error", err)
	}
	k.mu.Lock()
	k.role = role
	k.mu.Unlock()
	var working sync.WaitGroup
	defer working.Wait()
	for started := map[*ward]bool{}; ; {
		for _, w := range k.all() {
			if started[w] {
				continue
			}
			started[w] = true
			working.Go(func() {
				_ = supervise.Retry(ctx, k.Log, "clearing a second spool", func(ctx context.Context) error {
					return supervise.Every(ctx, tidyEvery, func(ctx context.Context) error { return k.tidy(ctx, role, w) })
				})
			})
			if w.node != k.Node {
				working.Go(func() { _ = w.frames.KeepSynced(ctx, k.Log, k.Store.Awaited) })
			}
			if role.Standby == k.Cluster {
				working.Go(func() { w.frames.FollowEnded(ctx, k.Store.WatchEnded(ctx, role, w.node)) })
			}
			if w.node != k.Node && role.Standby == k.Cluster && role.Publishes() {
				working.Go(func() { w.fill(ctx, role) })
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-k.added:
		}
	}
}

// tidy clears a spool that nobody will ask for. After a handoff that is so only once the node has opened, since it may have to be refilled first.
// A node that has been promoted or retired may also owe the archive those commits, until it says otherwise or they would have expired.
func (k *Keeper) tidy(ctx context.Context, role fleet.Role, w *ward) error {
	holding := w.frames.Holding()
	mayOwe := k.Config.Archive.URL != "" && !role.Removed() && time.Since(holding.Received.Time()) < k.Config.Retention.Archive
	switch held := holding.Reign; {
	case held == 0 || held > role.Reign || mayOwe && hasEnded(role, w.node, held):
		return nil
	case !slices.Contains(role.Nodes, w.node) || role.Removed():
	case held == role.Reign:
		if w.node == k.Node || w.silence() < strayFor || k.keepsFor(role, w.node) {
			return nil
		}
	case role.Primary == k.Cluster:
		opened, err := k.Store.Reports(ctx, role.Epoch, store.Opened)
		if err != nil || len(opened.Missing([]fleet.NodeName{w.node})) > 0 || role.Diverged && supervise.Pause(ctx, KeptForReport) != nil {
			return nil
		}
	default:
		return nil // its leader starts it afresh, or has it dropped
	}
	return w.clear()
}

// hasEnded reports whether a node has stopped following the stream of a reign for good.
func hasEnded(role fleet.Role, node fleet.NodeName, reign fleet.Epoch) bool {
	return reign != 0 && (reign < role.Reign || role.Keepers[node] != "")
}

func (k *Keeper) keepsFor(role fleet.Role, node fleet.NodeName) bool {
	return slices.Contains(role.Nodes, node) &&
		slices.ContainsFunc(partner.Keepers(k.config(), role, k.Cluster, node), func(c partner.Candidate) bool { return c.Name == k.Name })
}

// Describe is for the process's status.
func (k *Keeper) Describe() (all []*wire.Kept) {
	select {
	case <-k.opened:
	default:
		return nil
	}
	for _, w := range k.all() {
		kept := w.describe().message()
		if kept.MostSecured = w.mostSecured.Load(); kept.Reign != 0 || kept.MostSecured != 0 {
			all = append(all, kept)
		}
	}
	return all
}

// Tend implements wire.SecondSpoolServer.
func (k *Keeper) Tend(ctx context.Context, request *wire.TendRequest) (*wire.Kept, error) {
	node := fleet.NodeName(request.Node)
	if err := transport.RequireAgentOf(ctx, node); err != nil {
		return nil, err
	}
	w, role, err := k.find(ctx, node)
	switch {
	case err != nil:
		return nil, err
	case request.Order == wire.TendRequest_LOOK:
	case request.Order == wire.TendRequest_DROP && hasEnded(role, node, fleet.Epoch(request.Reign)):
		if w != nil && w.frames.Holding().Reign == fleet.Epoch(request.Reign) {
			err = w.clear()
		}
	case fleet.Epoch(request.Reign) != role.Reign || role.Standby != k.Cluster || node == k.Node || w == nil && !k.keepsFor(role, node):
		return nil, problem.New(problem.Unreachable, "could not keep the second spool of node %q: %q is not its partner in reign %d", node, k.Name, request.Reign).
			WithHint("This passes by itself after a start or a handoff. If not, give every process the same configuration.")
	case request.Order == wire.TendRequest_FOLLOW:
		if w, err = k.open(node); err == nil {
			err = w.tend(ctx, request)
		}
	case w != nil:
		err = w.clear()
	}
	if err != nil || w == nil {
		return &wire.Kept{}, err
	}
	return w.describe().message(), nil
}

// Read implements wire.SecondSpoolServer.
func (k *Keeper) Read(request *wire.ReadRequest, stream wire.SecondSpool_ReadServer) error {
	ctx, node := stream.Context(), fleet.NodeName(request.Node)
	w, role, err := k.find(ctx, node)
	if err != nil {
		return err
	}
	if err := transport.RequireAgentOf(ctx, node); err != nil && !partner.IsFromKeeper(ctx, k.Config, role, k.Cluster, node) {
		return err
	}
	if w == nil {
		return errors.New("it has no second spool of that node")
	}
	return w.frames.Relay(ctx, spool.Lineage{Reign: fleet.Epoch(request.Reign)}, fleet.Timestamp(request.After), spool.Numbered(stream.Send))
}
