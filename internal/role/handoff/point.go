package handoff

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/maxloss"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// Describe names a sync point for a person who has to choose one.
func Describe(m fleet.Marker) string {
	return fmt.Sprintf("sync point %d (%s)", m.Number, m.TrueU().Format("2006-01-02 15:04:05.000 MST"))
}

// choosePoint checks that every node of a cluster can reach the point that the failover would promote. If the operator named
// none and some node cannot reach the head, it takes the newest that all can. Nothing has been revoked yet, so a refusal here
// leaves the old primary as it is.
func (p Planner) choosePoint(ctx context.Context, plan *Plan, wish Wish, cluster fleet.ClusterName) error {
	s, err := p.newScout(ctx, plan.Role, cluster)
	if err != nil {
		return err
	}
	defer s.close()
	wanted, err := s.wanted(ctx, wish)
	if err != nil {
		return err
	}
	// A node that holds a later point now would give it up if it opened before the epoch is revoked.
	if origin := plan.Role.Origin(); plan.Course == fleet.Again && wanted.Number > origin.Number {
		return problem.New(problem.Refused, "cannot start again from sync point %d: the failover that is stuck has gone back to %d", wanted.Number, origin.Number).
			WithHint("Choose that point, or an earlier one.")
	}
	var ways Ways
	for giveUp := time.Now().Add(wish.Patience); ; {
		if wish.namesPoint() {
			ways = s.ways(ctx, wanted)
		} else {
			if ways, err = s.waysToHead(ctx); err != nil {
				return err
			}
			wanted = s.head
		}
		if len(ways.With(Unheard)) == 0 || wish.AcceptLoss || time.Now().After(giveUp) {
			break
		}
		if err := supervise.Pause(ctx, 5*lookEvery); err != nil {
			return err
		}
	}
	plan.Head = s.head
	if !wish.namesPoint() && plan.Course == fleet.Across {
		if ways, err = s.bySpools(ctx, ways); err != nil {
			return err
		}
	}

	plan.undecrypted = ways.undecrypted()
	point := wanted
	if len(ways.With(Nowhere)) > 0 {
		lacking := fmt.Sprintf("%s cannot reach %s.", ways.explain(Nowhere), Describe(wanted))
		if point, ways, err = s.newestCommon(ctx, wanted, ways); err != nil {
			return err
		}
		refusal := problem.New(problem.Refused, "cannot fail over to sync point %d: not every node of %q can reach it", wanted.Number, cluster)
		switch {
		case plan.undecrypted != nil && (point.Number == 0 || wish.namesPoint()):
			return refusal.WithDetail("%s Nothing was changed.", lacking).WithHint("%s", plan.undecrypted.Hint)
		case point.Number == 0:
			return refusal.WithDetail("%s Nor is there an earlier one that all can. Nothing was changed.", lacking).
				WithHint("Bring back the old primary. Or give that node what it lacks: its disk, a replica that holds the point, or the archive.")
		case wish.namesPoint():
			return refusal.WithDetail("%s The newest before it that all can reach is %s. Nothing was changed.", lacking, Describe(point)).
				WithHint("Pass --point %d for that one.", point.Number)
		case plan.Pulse.Alive():
			// To leave a living primary needs --accept-loss in any case, so the flag does not show that the operator knows of this.
			return refusal.WithDetail("%s The newest that all can reach is %s, and %s is alive. Nothing was changed.", lacking, Describe(point), plan.Role.Primary).
				WithHint(`Nothing is lost if that node is left to catch up. To give up the later sync points, run "tidemark failover --to %s --point %d --accept-loss".`,
					cluster, point.Number)
		}
		plan.Losses = append(plan.Losses, fmt.Sprintf("%s The newest that every node can reach is sync point %d. "+
			"Nothing would be lost if the old primary came back, or that node's disk, or a replica of it.", lacking, point.Number))
	}
	if point.Number < s.head.Number && !ways.addUpTo(point) {
		return problem.New(problem.Refused, "cannot fail over to sync point %d: the nodes do not add up to its checksum", point.Number).
			WithDetail("It covers %d nodes, and there are %d now. Nothing was changed.", point.Nodes, len(ways)).
			WithHint(`If a node has been added or retired since, choose a later point, or use "tidemark restore".`)
	}
	if point.Number < s.head.Number {
		if err := p.requireNoneReplaced(ctx, plan.Role, ways, point); err != nil {
			return err
		}
	}
	if len(ways.With(Unheard)) > 0 {
		plan.Losses = append(plan.Losses, fmt.Sprintf("Nothing shows that %s can reach sync point %d. It stays closed until it is back. If it comes back "+
			"without that point, the others must go back further, and lose what they have taken meanwhile. Start it first if you can.", ways.explain(Unheard), point.Number))
	}
	if nodes := ways.unreported(); len(nodes) > 0 {
		plan.Losses = append(plan.Losses, describeUnreported(nodes, cluster))
	}
	s.findUnreadMarkers(ctx, ways, point)
	plan.Ways = ways
	if plan.Course == fleet.Across {
		plan.FirstNumber = s.firstNumber(ctx, plan.Role)
	}
	if err := s.inspect(ctx, plan); err != nil {
		return err
	}
	p.findLackingKeys(ctx, plan.Ways, p.Config.Cluster(cluster))
	if wish.namesPoint() {
		if err := s.countLocks(ctx, plan.Ways, point.Number); err != nil {
			return err
		}
	}
	if wish.namesPoint() || point.Number < s.head.Number {
		s.noteEarlierSecrets(ctx, plan.Ways, point)
	}
	// A node that is refilled only once it is promoted applies nothing, so the standby cannot catch up either.
	if wish.namesPoint() || point.Number < s.head.Number || ways.needRefill() {
		plan.Target = point
		return p.countLoss(ctx, plan, wish)
	}
	return nil
}

// requireNoneReplaced is for an earlier sync point that a silent node cannot vouch for. That the point covers as many nodes as there are
// members then proves nothing: the silent one may have taken the place of a node that held shards, and halves of transactions, at that point.
func (p Planner) requireNoneReplaced(ctx context.Context, role fleet.Role, ways Ways, point fleet.Marker) error {
	newcomers := slices.DeleteFunc(ways.With(Unheard), func(node fleet.NodeName) bool { return !slices.Contains(role.Added, node) })
	if len(newcomers) == 0 {
		return nil
	}
	last, err := p.Store.LastPoints(ctx, role)
	if err != nil {
		return err
	}
	for _, retired := range slices.Sorted(maps.Keys(last)) {
		if number := last[retired].Number; number == 0 || number >= point.Number { // a rebuild of etcd loses the number
			return problem.New(problem.Refused, "cannot fail over to sync point %d: nothing shows that it covers %s", point.Number, NameNodes(newcomers)).
				WithDetail("That node was added to the deployment and does not answer, and %s has been retired since that point, or at a time that is not known. Nothing was changed.", retired).
				WithHint(`Start that node, choose a later point, or use "tidemark restore".`)
		}
	}
	return nil
}

// unreported lists the nodes that would be restored although their tables may be the only record of acknowledged writes.
func (ws Ways) unreported() (nodes []fleet.NodeName) {
	for _, w := range ws {
		if w.own {
			nodes = append(nodes, w.Node)
		}
	}
	return nodes
}

func describeUnreported(nodes []fleet.NodeName, cluster fleet.ClusterName) string {
	return fmt.Sprintf("%s of %s would be restored from the archive. That destroys what it had committed as the primary after that point, "+
		"and no report will list it.", NameNodes(nodes), cluster)
}

func (ws Ways) needRefill() bool {
	for _, w := range ws {
		if w.Source == FromArchive && !w.silent && !w.catchesUp() {
			return true
		}
	}
	return false
}

// countLoss says what a chosen point gives up of the commits that had crossed the link.
func (p Planner) countLoss(ctx context.Context, plan *Plan, wish Wish) error {
	now, err := p.Store.Standing(ctx, plan.Role.Epoch)
	if err != nil {
		return err
	}
	losses := lossesAt(plan.Target, plan.Course, now)
	plan.Losses = append(plan.Losses, losses...)
	if wish.namesPoint() && plan.Pulse.Alive() && plan.Course == fleet.Across {
		plan.ofLeaving = append(plan.ofLeaving, losses...)
	}
	return nil
}

// lossesAt is for a failover that promotes a point without catching up. foresee has the same for one that does catch up.
func lossesAt(target fleet.Marker, course fleet.Course, now store.Standing) (losses []string) {
	if now.Secured.Through > target.U {
		points := fmt.Sprintf("%d published sync points", now.Head.Number-target.Number)
		if target.Number < min(now.Role.FirstNumber, now.Head.Number) { // a rebuild's gap may lie between them
			points = fmt.Sprintf("the published sync points up to %d", now.Head.Number)
		}
		losses = append(losses, fmt.Sprintf("Going to %s gives up %v of commits that had crossed the link, even those with tidemark.max_loss, and %s.",
			Describe(target), now.Secured.Through.Sub(target.U).Round(time.Millisecond), points))
	}
	if course != fleet.Across {
		return losses
	}
	if lost := now.Role.LostWatermark; lost > max(now.Secured.Through, target.U) {
		losses = append(losses, fmt.Sprintf("The secured watermark was lost with etcd, and may have been up to %v above that sync point. "+
			"This failover cannot catch up, so it may leave secured changes behind. %s", lost.Sub(target.U).Round(time.Millisecond), maxloss.MayBeLost))
	}
	if joining := now.Role.Uncovered(now.Head.Marker, now.Head.Under); len(joining) > 0 {
		losses = append(losses, fmt.Sprintf("%s is still being added, and would be retired with all that it holds. "+
			"The other nodes would give up all that they have received since it joined.", NameNodes(joining)))
	}
	return losses
}

// wanted finds the sync point that the operator named, or else gives the head.
func (s *scout) wanted(ctx context.Context, wish Wish) (m fleet.Marker, err error) {
	const hint = `"tidemark points --last 10" lists the newest sync points, and "tidemark archive list" the oldest that are kept.`
	switch {
	case wish.Point != 0:
		if m = s.firstFrom(ctx, wish.Point); m.Number != wish.Point || m.Number > s.head.Number {
			return m, problem.New(problem.NoSuchPoint, "cannot find sync point %d: the newest is %d", wish.Point, s.head.Number).WithHint(hint)
		}
	case !wish.At.IsZero():
		m, err = s.markerAt(ctx, fleet.TimestampAt(wish.At))
		for err == nil && m.RecordsForkAfter(wish.At) {
			m, err = s.markerAt(ctx, m.U-1)
		}
		if err == nil && m.Number == 0 {
			err = problem.New(problem.NoSuchPoint, "cannot find a sync point at or before %s", wish.At.UTC().Format(time.RFC3339Nano)).WithHint(hint)
		} else if err == nil && (m.ClockAhead() > 0 || s.firstFrom(ctx, m.Number+1).ClockAhead() > 0) {
			err = problem.New(problem.Refused, "cannot tell which sync point that time means: the timestamps ran ahead of the true time then").
				WithHint(`"tidemark points" says when each was published. Choose one, and pass --point.`)
		} else if before := wish.Time().Sub(m.U); err == nil && before > fleet.FurthestPoint {
			err = problem.New(problem.Refused, "cannot find a sync point near that time: the newest before it is %s, which is %v earlier", Describe(m), before.Round(time.Millisecond)).
				WithHint("Pass --point %d for that one.", m.Number)
		}
	default:
		m = s.head
	}
	return m, err
}
