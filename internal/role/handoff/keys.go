package handoff

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/sealing"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A failover needs keys only for a node that comes from the archive. The planner must read what the archive has of it, and its agent the rows
// and the secrets. A key can be handed out in a moment, so the lack of one is an objection before anything has changed.

// findLackingKeys asks the agents of the nodes that are to be refilled.
func (p Planner) findLackingKeys(ctx context.Context, ways Ways, cluster config.Cluster) {
	var refilled config.Cluster
	for _, w := range ways {
		if len(w.keysNeeded) > 0 {
			refilled.Nodes = append(refilled.Nodes, cluster.Node(w.Node))
		}
	}
	statuses := p.askAgents(ctx, refilled)
	for i, w := range ways {
		if len(w.keysNeeded) > 0 {
			ways[i].noteKeys(refilled.Node(w.Node), statuses)
		}
	}
}

// noteKeys takes in what a node's agents have said. One that is silent may lack a key as well as any.
func (w *Way) noteKeys(node config.Node, statuses map[fleet.ServerName]*wire.ProcessStatus) {
	var leaderAnswered, anySilent bool
	for _, server := range node.Servers {
		status := statuses[server.Name]
		if status == nil {
			anySilent = true
			continue
		}
		db := status.GetDatabase()
		leaderAnswered = leaderAnswered || !db.GetReplica() && db.GetFailure().GetCode() != string(problem.Unreachable)
		if slices.ContainsFunc(w.keysNeeded, func(id string) bool { return !slices.Contains(status.NodeKeys, id) }) {
			w.LacksKey = append(w.LacksKey, server.Name)
			w.leaderLacksKey = w.leaderLacksKey || !db.GetReplica()
		}
	}
	w.keysUnknown = anySilent && !leaderAnswered
}

func (ws Ways) keyless() []fleet.NodeName {
	return ws.nodesWhere(func(w Way) bool { return w.leaderLacksKey || w.keysUnknown })
}

// undecrypted says why the planner could not read the archive of a node that has no other way. It is nil if no key was lacking.
func (ws Ways) undecrypted() *problem.Error {
	for _, w := range ws {
		if w.Source == Nowhere && problem.Has(w.archiveErr, sealing.KeyMissing) {
			return problem.From(w.archiveErr)
		}
	}
	return nil
}

func (ws Ways) describeLackingKeys() (lines []string) {
	for _, w := range ws {
		if w.keysUnknown {
			lines = append(lines, fmt.Sprintf("The agent of %s does not answer, so nothing shows that it has the keys to refill it from the archive.", w.Node))
		}
		for _, server := range w.LacksKey {
			lines = append(lines, fmt.Sprintf(`The agent of %s lacks a key to the archive of %s, and cannot refill it. Run "tidemark certs", and copy %[1]s.pem to its machine.`,
				server, w.Node))
		}
	}
	return lines
}

func (f Facts) findKeylessNodes() *problem.Error {
	nodes := f.ways.keyless()
	if len(nodes) == 0 {
		return nil
	}
	if !slices.ContainsFunc(f.ways, func(w Way) bool { return w.leaderLacksKey }) {
		return refusal("cannot fail over: %s would stay closed if its agent lacks a key", NameNodes(nodes)).
			WithDetail("%s", strings.Join(f.ways.describeLackingKeys(), " ")).
			WithHint("Start that agent, and run this again. To open the other nodes first, pass --accept-closed-nodes.")
	}
	return refusal("cannot fail over: %s would stay closed until its agent has a key", NameNodes(nodes)).
		WithDetail("%s", strings.Join(f.ways.describeLackingKeys(), " ")).
		WithHint("Hand out that file, and run this again. To open the other nodes first, pass --accept-closed-nodes.")
}

func (f Facts) findUndecrypted() *problem.Error {
	if f.undecrypted == nil {
		return nil
	}
	return refusal("cannot fail over: the archive may have a later sync point than this command can read").WithDetail("It %v.", f.undecrypted).
		WithHint("%s If every copy of the key is lost, pass --accept-unarchived.", f.undecrypted.Hint)
}
