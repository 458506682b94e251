package handoff

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/standby/second"
	"github.com/tidemark-db/tidemark/internal/standby/session"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A node that has lost its disk lacks more than the archive has. Its second spools lead on from there, to the ledger's head and as a rule
// to the secured watermark.

// secondSpools asks a node's agents and partners what they keep of its stream around a sync point.
func (s *scout) secondSpools(ctx context.Context, n *scouted, m fleet.Marker) (all second.Sources) {
	holders := partner.Keepers(s.Config, n.role, s.cluster, n.node.Name)
	for _, server := range n.node.Servers {
		// A replica's agent may have one from its time as the leader, but no other agent would ask it.
		if server.Name == n.leader {
			holders = append(holders, partner.Candidate{Name: string(server.Name), Address: server.Address})
		}
	}
	all = s.askHolders(ctx, holders, n.node.Name)
	if s.standby {
		return all.Of(n.role.Reign)
	}
	return all.During(m.Epoch)
}

func (p Planner) askHolders(ctx context.Context, holders []partner.Candidate, node fleet.NodeName) (all second.Sources) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, holder := range holders {
		asking.Go(func() {
			status := p.askProcess(ctx, holder.Address)
			mu.Lock()
			defer mu.Unlock()
			if status == nil {
				all = append(all, second.Source{Candidate: holder, Silent: true})
			}
			for _, kept := range status.GetSecondSpools() {
				if fleet.NodeName(kept.Node) == node {
					all = append(all, second.Source{Candidate: holder, Kept: second.KeptOf(kept)})
				}
			}
		})
	}
	asking.Wait()
	return all
}

// expectFetches makes the answers of the nodes that have just come back include what their partners received meanwhile, which they
// will fetch. If that falls short while a partner is silent, it says so.
func (p Planner) expectFetches(ctx context.Context, now store.Overview, ways Ways, statuses map[fleet.ServerName]*wire.ProcessStatus) (advice string) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, node := range now.Role.Nodes {
		a := statuses[now.Leader(now.Role.Standby, node)].GetApplying()
		received := fleet.Timestamp(a.GetReceived())
		// Between the end of a refill and its first session, a node has its tables and no spool yet.
		if a != nil && received == 0 && slices.Contains(ways.With(FromTables), node) {
			received = now.Head.U
		}
		if received == 0 || max(received, now.Head.U) >= now.Secured || a.Stage == string(session.Copying) {
			continue
		}
		asking.Go(func() {
			all := p.askHolders(ctx, partner.Keepers(p.Config, now.Role, now.Role.Standby, node), node)
			reach := all.Of(now.Role.Reign).Reach(received)
			a.Received = int64(reach)
			if i := slices.IndexFunc(all, func(s second.Source) bool { return s.Silent }); i >= 0 && reach < now.Secured {
				mu.Lock()
				defer mu.Unlock()
				advice = fmt.Sprintf("%s may have what %s lacks in its second spool, and does not answer. Start it if you can.", all[i].Name, node)
			}
		})
	}
	asking.Wait()
	return advice
}

// askProcess gives nil if it does not answer in time.
func (p Planner) askProcess(ctx context.Context, address string) *wire.ProcessStatus {
	ctx, cancel := context.WithTimeout(ctx, forecastTimeout)
	defer cancel()
	conn, err := p.Transport.Shared(address)
	if err != nil {
		return nil
	}
	status, _ := wire.NewStatusClient(conn).Describe(ctx, &wire.StatusRequest{})
	return status
}

// expectRefills makes the agents' answers say what the nodes that are being refilled will hold afterwards.
func (ws Ways) expectRefills(standby config.Cluster, now store.Overview, statuses map[fleet.ServerName]*wire.ProcessStatus) {
	for _, w := range ws {
		if status := statuses[now.Leader(standby.Name, w.Node)]; status != nil && w.catchesUp() {
			status.Applying = &wire.Applying{Received: int64(w.secondReach), CatchUpMs: w.refill.Milliseconds()}
		}
	}
}

// catchesUp reports whether the node is refilled as a standby, and so can apply what lies above the head.
func (w Way) catchesUp() bool { return w.Source == FromArchive && w.salvages && w.secondReach != 0 }

// describeAwaited says what would be lost by going on without the nodes that do not answer, or is empty. Their partners may have
// received for them for long.
func (ws Ways) describeAwaited(f Forecast) string {
	if !slices.ContainsFunc(ws, func(w Way) bool { return w.Source == Unheard }) || f.Secured.Sub(f.Applied) <= unaskedLoss {
		return ""
	}
	return fmt.Sprintf("To go on without %s gives up the secured commits above that sync point, on every node. An empty server in its place, "+
		"with its agent, is refilled from the archive and its second spool, if those reach.", NameNodes(ws.With(Unheard)))
}
