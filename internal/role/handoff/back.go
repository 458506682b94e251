package handoff

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/promote"
)

// This file plans a failover to an old primary that has not followed its successor. Either the successor could not open every
// node, or it was lost before the old primary had rejoined. The reign has no sync point then, so nothing that it committed has
// crossed the link. The old primary goes on from its last commit if every node of it still can, and else from a sync point.

// planUnfollowed is for a primary that has opened, and a standby with nodes that do not follow it.
func (p Planner) planUnfollowed(ctx context.Context, plan *Plan, wish Wish, unready []fleet.NodeName) error {
	role := plan.Role
	if role.Diverged && wish.To == "" {
		if err := p.feelPulse(ctx, plan); err != nil {
			return err
		}
		if plan.Pulse.Alive() && !wish.namesPoint() { // the same command again
			*plan = Plan{Role: role, Head: plan.Head, Epoch: role.Reign - 1, Begun: true}
			return nil
		}
		return problem.New(problem.Refused, "cannot fail over again without --to: %q became the primary by a failover, and %q has not rejoined", role.Primary, role.Standby).
			WithDetail("Nothing was changed.").
			WithHint(`If %s is lost, "tidemark failover --to %s" returns to the old primary.`, role.Primary, role.Standby)
	}
	whole := func(pulse lease.Pulse) bool { return len(pulse.Renewing) == len(role.Nodes) }
	if err := p.watchPulse(ctx, plan, whole); err != nil {
		return err
	}
	if whole(plan.Pulse) {
		return problem.New(problem.Refused, "cannot fail over to %q: it holds no sync point of %q, which is alive and whole", role.Standby, role.Primary).
			WithDetail("%s had not become the standby yet. Nothing was changed.", NameNodes(unready)).
			WithHint(`"tidemark status" says what it waits for. Once it follows, a switchover loses nothing.`)
	}
	unwatched, err := p.isUnwatched(ctx, *plan)
	if err != nil {
		return err
	}
	plan.unwatched = unwatched
	return p.planReturn(ctx, plan, wish)
}

// planBack is for a handoff that is stuck.
func (p Planner) planBack(ctx context.Context, plan *Plan, wish Wish) error {
	if wish.namesPoint() {
		return cannotReturn(plan.Role).WithDetail("It would go on from its last commit, so --point and --at cannot be used.")
	}
	if err := p.watchPulse(ctx, plan, lease.Pulse.Alive); err != nil {
		return err
	}
	return p.planReturn(ctx, plan, wish)
}

func cannotReturn(role fleet.Role) *problem.Error {
	return problem.New(problem.Refused, "cannot return to %q", role.Standby).
		WithHint(`Bring back what is missing. Or stay with %q: "tidemark failover --to %s --dry-run" names a point that it can reach.`, role.Primary, role.Primary)
}

// planReturn takes the course Back if it can. Every node must hold all that it committed for that, or a transaction across nodes
// could be left with one leg. Otherwise all nodes start from one sync point, as in any failover.
func (p Planner) planReturn(ctx context.Context, plan *Plan, wish Wish) error {
	role := plan.Role
	plan.Epoch = role.Epoch
	plan.Begun = false
	s, err := p.newScout(ctx, role, role.Standby)
	if err != nil {
		return err
	}
	defer s.close()
	ways, err := s.waysBack(ctx, role)
	if err != nil {
		return err
	}
	if len(ways.With(Unheard)) > 0 {
		return cannotReturn(role).WithDetail("Not every node is as it was: %s. Nothing was changed.", ways.explain(Unheard))
	}
	if len(ways.With(Nowhere)) == 0 && !wish.namesPoint() {
		plan.Course = fleet.Back
		plan.Losses = []string{fmt.Sprintf(`What the nodes of %s that have opened have committed since would be lost. "tidemark rejoin" then lists it, `+
			"and copies the nodes that could not open.", role.Primary)}
		return s.inspect(ctx, plan)
	}
	plan.Losses = []string{fmt.Sprintf(`All that %s has committed since it became the primary would be lost. "tidemark rejoin" then lists it.`, role.Primary)}
	if len(ways.With(Nowhere)) > 0 {
		plan.Losses = append(plan.Losses, fmt.Sprintf("%s cannot go on from its last commit, because not every node is as it was: %s.", role.Standby, ways.explain(Nowhere)))
	}
	if err := p.choosePoint(ctx, plan, wish, role.Standby); err != nil {
		return err
	}
	if plan.Target.Number == 0 {
		plan.Target = plan.Head // a standby that does not follow has nothing to catch up with
	}
	return nil
}

// waysBack asks each node of the old primary whether it could go on from its last commit. FromTables says that it can.
func (s *scout) waysBack(ctx context.Context, role fleet.Role) (Ways, error) {
	if err := s.addDropped(ctx, role); err != nil {
		return nil, err
	}
	ways := make(Ways, len(s.nodes))
	reigns := make([]fleet.Epoch, len(s.nodes))
	var asking sync.WaitGroup
	for i, n := range s.nodes {
		asking.Go(func() {
			ways[i] = Way{Node: n.node.Name, Source: FromTables}
			why, err := s.whyNotBack(ctx, n, role, &reigns[i])
			if code := database.ServerError(err).Code; code == "3F000" || code == "42P01" { // no such schema, no such table
				why = "its server is empty"
			} else if err != nil {
				ways[i].Source = Unheard
				ways[i].Why = err.Error()
			}
			if why != "" {
				ways[i].Source = Nowhere
				ways[i].Why = why
			}
		})
	}
	asking.Wait()
	for i := range ways {
		if role.Course == fleet.Back && ways[i].Source == FromTables && reigns[i] != slices.Max(reigns) {
			ways[i].Source = Nowhere
			ways[i].Why = "it did not open when the others last did"
		}
	}
	return ways, nil
}

// addDropped has the scout ask the nodes that the way back would reinstate, too.
func (s *scout) addDropped(ctx context.Context, role fleet.Role) error {
	for _, name := range role.Dropped {
		leader, err := s.Store.Leader(ctx, role.Standby, name)
		if err != nil {
			return err
		}
		node := s.Config.Cluster(role.Standby).Node(name)
		node.Name = name // the configuration may not list it any more
		s.nodes = append(s.nodes, &scouted{node: node, leader: leader.Server})
	}
	return nil
}

// whyNotBack is empty if the node is fit for the course Back. It notes the reign that the node is in.
func (s *scout) whyNotBack(ctx context.Context, n *scouted, role fleet.Role, inReign *fleet.Epoch) (string, error) {
	if len(n.node.Servers) == 0 && slices.Contains(role.Dropped, n.node.Name) {
		return "it was retired, and has been taken out of the configuration", nil
	}
	if s.connect(ctx, n) != nil {
		return "", fmt.Errorf("its server does not answer")
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	state, err := database.ReadState(ctx, n.conn)
	if err != nil {
		return "", err
	}
	*inReign = state.Reign
	// This reign itself came back from that cluster. A node there that is not on the primary side may never have opened, and after
	// a fork the two clusters do not share the base.
	if role.Course == fleet.Back && (state.Side != fleet.Primary || role.Forked()) {
		return "the last failover returned from there", nil
	}
	server := n.node.Servers[max(0, slices.IndexFunc(n.node.Servers, func(c config.Server) bool { return c.Name == n.leader }))]
	intact, why, err := promote.Intact(ctx, lease.Env{Config: s.Config, Server: server, Store: s.Store, Transport: s.Transport}, n.conn, role)
	switch {
	case err != nil || intact || why != "":
		return why, err
	case role.Diverged:
		return "it has undone its commits, or has a new disk", nil
	}
	// After a switchover no node has commits above the base, so one that follows its twin already is as good.
	reach, err := history.ReachOf(ctx, n.conn, role.Base.U)
	return reach.Why, err
}
