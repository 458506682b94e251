package handoff

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/syncpoint/coordinator"
	"github.com/tidemark-db/tidemark/internal/truetime"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A snapshot of etcd may have been taken amid a handoff that has long since ended. To finish that handoff again would start the
// reign a second time, without the sync points that were published in between. The command that began it had compared etcd with the
// servers, and that holds for any driver that saw etcd before the beginning and has made no connection to it since, because a restore
// ends all connections. Any other driver compares again before it closes the epoch or swaps the clusters.
//
// A snapshot from after the swap needs no driver, so the nodes guard against that one: see reign.RequireUnrestored.

// pinsAsker gives what the servers of a cluster remember, as far as they answer in time.
type pinsAsker func(context.Context, config.Cluster) map[fleet.ServerName]database.Pins

// compare refuses an etcd that knows less than the coordinators or the servers of a cluster. It passes over those that are silent.
// It gives etcd's records with the handoff that ends an epoch, and the node that is outvoted, if one is.
func (p Planner) compare(ctx context.Context, name fleet.ClusterName, epoch fleet.Epoch, ask pinsAsker, disbelieved fleet.NodeName) (store.Standing, *dissent, error) {
	cluster := p.Config.Cluster(name)
	overheard := make(chan coordinator.Overheard, 1)
	go func() { overheard <- coordinator.AskOverheard(ctx, p.Transport, cluster.Coordinators, nil) }()
	known := ask(ctx, cluster)
	seen := <-overheard
	// etcd is read after the servers, so it is behind them only if it has gone back.
	etcd, err := p.Store.Standing(ctx, epoch)
	if err != nil {
		return etcd, nil, err
	}
	outvoted, err := judgePins(cluster.Servers(), known, etcd, disbelieved, seen...)
	return etcd, outvoted, err
}

// pinsByServers is the pinsAsker of a command.
func pinsByServers(ctx context.Context, cluster config.Cluster) map[fleet.ServerName]database.Pins {
	return database.PinsOf(ctx, cluster.Servers())
}

// pinsByAgents is the pinsAsker of a coordinator, whose login may not read a server's records.
func (p Planner) pinsByAgents(ctx context.Context, cluster config.Cluster) map[fleet.ServerName]database.Pins {
	return pinsIn(p.askAgents(ctx, cluster))
}

func pinsIn(statuses map[fleet.ServerName]*wire.ProcessStatus) map[fleet.ServerName]database.Pins {
	known := map[fleet.ServerName]database.Pins{}
	for name, status := range statuses {
		said := status.GetDatabase().GetPins().Witness("", "")
		known[name] = database.Pins{Role: said.Pinned, Point: said.Point, Led: said.Led}
	}
	return known
}

// Recheck is one driver's guard against a restored etcd. It belongs to one goroutine. A nil one lets every move pass.
type Recheck struct {
	planner     Planner
	ask         pinsAsker
	disbelieved fleet.NodeName
	// soundAt is when etcd was last found to agree with the servers, or to have no handoff under way.
	soundAt time.Time
}

// Recheck gives the guard for a command. disbelieved is Wish.Disbelieve.
func (p Planner) Recheck(disbelieved fleet.NodeName) *Recheck {
	return &Recheck{planner: p, ask: pinsByServers, disbelieved: disbelieved}
}

// sawNoHandoff is called when a read of etcd has just shown that none is under way.
func (r *Recheck) sawNoHandoff() {
	if r != nil {
		r.soundAt = time.Now()
	}
}

// due reports whether etcd may have been restored since it was last found sound.
func (r *Recheck) due() bool { return r != nil && r.planner.Store.ConnectedSince(r.soundAt) }

// permit must pass before a move from one step is made. An abort needs no comparison, so nobody's claim can hold it up.
func (r *Recheck) permit(ctx context.Context, from fleet.Step, next fleet.Handoff) error {
	to := next.Step()
	promotes := from != fleet.Unbegun && to != from && (to == fleet.Closed || to == fleet.Swapped)
	if !promotes || !r.due() {
		return nil
	}
	asked, planner := time.Now(), r.planner
	if current, err := planner.Config.Reload(); err == nil { // a node or a server may be new
		planner.Config = current
	}
	if _, _, err := planner.compare(ctx, next.To, next.Epoch, r.ask, r.disbelieved); err != nil {
		return err
	}
	r.soundAt = asked
	return nil
}

// firstNumber is the lowest that the new reign's sync points may take, or 0 if they simply go on. A coordinator skips the numbers that
// a restored etcd may have used, if the standby's first nodes have all restarted too (coordinator/gap.go). A failover that comes
// before it has done so must do the same.
func (s *scout) firstNumber(ctx context.Context, role fleet.Role) uint64 {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	for _, n := range s.nodes {
		if !slices.Contains(coordinator.Listeners(role), n.node.Name) {
			continue
		}
		if n.conn == nil {
			return 0 // if it knows more, it refuses to open
		}
		if kept, err := history.Remembers(ctx, n.conn, role, s.head); kept || err != nil && !isEmptyServer(err) {
			return 0
		}
	}
	now, agreed := truetime.New(s.Config, s.Transport).Ask(ctx)
	if !agreed {
		now = time.Now()
	}
	return s.numberAfterRestart(context.WithoutCancel(ctx), role, s.head, now)
}

// numberAfterRestart is above all that etcd may have lost. It is 0 if etcd has run without a restart since it published a head.
func (p Planner) numberAfterRestart(ctx context.Context, role fleet.Role, head fleet.Marker, now time.Time) uint64 {
	ctx, cancel := context.WithTimeout(ctx, forecastTimeout)
	defer cancel()
	if p.Store.HasRunSince(ctx, role, head, now) {
		return 0
	}
	return role.UnusedNumber(head, 0, now)
}
