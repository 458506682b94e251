package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/stale"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// The standby's servers hear of a sync point late and store it unsynced, and may have lost their disks. So they may not show
// that a restored etcd lacks some. The coordinators of both clusters and the agents of some of the primary's leaders follow the ledger and
// store its end, and any one of them does show it.

const (
	// overheardTimeout leaves time for a TLS handshake across an ocean.
	overheardTimeout = 1500 * time.Millisecond
	// unheardPatience is how long sync points wait for an agent of the primary that has just sent changes, and yet does not answer.
	unheardPatience = 20 * time.Second
	unheardEvery    = 100 * time.Millisecond
	// maxListeners spares etcd a watch for every node of a large fleet.
	maxListeners = 5
)

// Listeners are the nodes whose agents follow the ledger while they lead on the primary's side, and store each proposal on the standby's.
func Listeners(role fleet.Role) []fleet.NodeName {
	return role.Nodes[:min(maxListeners, len(role.Nodes))]
}

// Overheard has the word of each process that has answered: the newest sync point that it has seen in etcd.
type Overheard []stale.Witness

// AskOverheard asks these coordinators and the agents of these servers, and passes over those that do not answer in time.
func AskOverheard(ctx context.Context, t *transport.Transport, coordinators []config.Coordinator, servers []config.Server) Overheard {
	ctx, cancel := context.WithTimeout(ctx, overheardTimeout)
	defer cancel()
	var overheard Overheard
	var mu sync.Mutex
	var all sync.WaitGroup
	ask := func(name string, node fleet.NodeName, address string) {
		conn, err := t.Shared(address)
		if err != nil {
			return
		}
		status, err := wire.NewStatusClient(conn).Describe(ctx, &wire.StatusRequest{})
		if err != nil {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		overheard = append(overheard, stale.Witness{Name: name, Node: node, Overheard: status.GetOverheardPoint().Value()})
	}
	for _, coordinator := range coordinators {
		all.Go(func() { ask(fmt.Sprintf("coordinator %q", coordinator.Name), "", coordinator.Address) })
	}
	for _, server := range servers {
		all.Go(func() { ask(agentName(server), server.Node, server.Address) })
	}
	all.Wait()
	slices.SortFunc(overheard, func(a, b stale.Witness) int { return cmp.Compare(a.Name, b.Name) })
	return overheard
}

func agentName(server config.Server) string { return fmt.Sprintf("the agent of %q", server.Name) }

// lacksListener reports whether no agent of some listening node of the primary has answered. A node that the configuration does not
// list cannot be asked, so waiting for it would be in vain.
func (o Overheard) lacksListener(cfg *config.Config, role fleet.Role) bool {
	return slices.ContainsFunc(Listeners(role), func(node fleet.NodeName) bool {
		answered := slices.ContainsFunc(o, func(w stale.Witness) bool { return w.Node == node })
		return !answered && len(cfg.Cluster(role.Primary).Node(node).Servers) > 0
	})
}

// listeningServers are those of the primary's Listeners. A failover must not depend on the primary, one of whose machines may have
// been stolen, so it has none.
func listeningServers(cfg *config.Config, role fleet.Role) (servers []config.Server) {
	if role.CatchingUp {
		return nil
	}
	for _, node := range Listeners(role) {
		servers = append(servers, cfg.Cluster(role.Primary).Node(node).Servers...)
	}
	return servers
}

// Check refuses a ledger that lacks one of the sync points. The head must have been read after the processes were asked.
func (o Overheard) Check(role fleet.Role, head fleet.Marker) error {
	return stale.Judge(stale.Etcd{Role: role, Head: head}, stale.Anyone(), o...).Err()
}

// checkedHead is Store.HeadUnder, with a check that the ledger has not gone back. A restore restarts etcd's members, so after the
// first time the others are asked only if this process has had to connect to one of them again.
func (c *Coordinator) checkedHead(ctx context.Context, authority store.Authority) (fleet.Marker, error) {
	head, err := c.store.HeadUnder(ctx, authority)
	if err != nil || c.Transport == nil || !c.ledgerInDoubt() {
		return head, err
	}
	asked := time.Now()
	cfg := c.currentConfig()
	servers := listeningServers(cfg, authority.Role)
	overheard := AskOverheard(ctx, c.Transport, allCoordinators(cfg), servers)
	if overheard.Check(authority.Role, head) != nil { // a successor may have published it just now
		if head, err = c.store.HeadUnder(ctx, authority); err != nil {
			return head, err
		}
	}
	if err := overheard.Check(authority.Role, head); err != nil {
		return head, err
	}
	if len(servers) > 0 && overheard.lacksListener(cfg, authority.Role) {
		c.unheardAt.Store(int64(fleet.TimestampAt(c.Now())))
	}
	if ctx.Err() == nil {
		c.ledgerChecked.Store(&asked)
	}
	return head, context.Cause(ctx)
}

func (c *Coordinator) ledgerInDoubt() bool {
	checked := c.ledgerChecked.Load()
	return checked == nil || c.store.ConnectedSince(*checked)
}

// checkInAdvance makes the check of checkedHead while this coordinator waits for its turn. Otherwise it would begin by waiting for the
// very machine whose death has elected it. A check counts here only if everybody has answered.
func (c *Coordinator) checkInAdvance(ctx context.Context) {
	_ = supervise.Every(ctx, time.Second, func(ctx context.Context) error {
		if c.Transport == nil || !c.ledgerInDoubt() {
			return nil
		}
		role, err := c.store.Role(ctx)
		if err != nil || role.CatchingUp {
			return nil
		}
		asked, cfg := time.Now(), c.currentConfig()
		overheard := AskOverheard(ctx, c.Transport, allCoordinators(cfg), listeningServers(cfg, role))
		coordinators := slices.DeleteFunc(slices.Clone(overheard), func(w stale.Witness) bool { return w.Node != "" })
		if len(coordinators) < len(allCoordinators(cfg)) || overheard.lacksListener(cfg, role) {
			return nil
		}
		if head, err := c.store.Head(ctx); err == nil && overheard.Check(role, head) == nil {
			c.ledgerChecked.Store(&asked)
		}
		return nil
	})
}

func allCoordinators(cfg *config.Config) []config.Coordinator {
	return slices.Concat(cfg.Clusters[0].Coordinators, cfg.Clusters[1].Coordinators)
}

// askUnheard must pass before next is published after head. It asks the primary's agents again if checkedHead had to do without some,
// once next has changes from after that time. Only those agents can have sent them, so they are back.
func (c *Coordinator) askUnheard(ctx context.Context, role fleet.Role, head, next fleet.Marker) error {
	unheardAt := c.unheardAt.Load()
	if unheardAt == 0 || next.U <= fleet.Timestamp(unheardAt) || role.CatchingUp {
		return nil
	}
	for giveUp := time.Now().Add(unheardPatience); ; {
		cfg := c.currentConfig()
		overheard := AskOverheard(ctx, c.Transport, nil, listeningServers(cfg, role))
		if err := cmp.Or(overheard.Check(role, head), context.Cause(ctx)); err != nil {
			return err
		}
		if !overheard.lacksListener(cfg, role) || time.Now().After(giveUp) {
			c.unheardAt.CompareAndSwap(unheardAt, 0)
			return nil
		}
		if err := supervise.Pause(ctx, unheardEvery); err != nil {
			return err
		}
	}
}
