package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Expected is what is known of an archive from outside it. Objects that are all sound prove nothing about those that are
// gone: without its newest segments, or without a node, an archive looks like that of a younger or a smaller deployment.
type Expected struct {
	// From and Through are sync points that it must reach back and forward to. Either is 0 if it is not known.
	From, Through uint64
	// Nodes is how many nodes Through covers, or 0 if only the archive's own marker can say.
	Nodes int
	// Members are the deployment's present nodes. They serve only to name one that is missing.
	Members []fleet.NodeName
	Holds   []Hold
	// HoldNames are holds that somebody knows to have been placed, and not released.
	HoldNames []string
	// Retention is how long sync points must be kept, or 0 if that is not known.
	Retention time.Duration
}

// Reaches reports whether every node of Through can be restored to it, by the objects' names.
func (v *View) Reaches(ctx context.Context, e Expected) bool {
	nodes := e.Nodes
	if nodes == 0 {
		m, err := v.Marker(ctx, e.Through)
		if err != nil {
			return false
		}
		nodes = m.Nodes
	}
	return len(v.nodesWith(e.Through)) >= nodes
}

func (v *View) nodesWith(number uint64) (nodes []fleet.NodeName) {
	for _, c := range v.Catalogs {
		if slices.ContainsFunc(c.Restorable(), func(r Run) bool { return r.Has(number) }) {
			nodes = append(nodes, c.Node)
		}
	}
	return nodes
}

// checkComplete finds what is missing at the archive's edges, where no neighbouring object shows the gap.
func (k *checker) checkComplete(ctx context.Context, e Expected) error {
	k.reportMissingHolds(e)
	span := k.Span()
	if span.To.Number == 0 {
		k.add(Finding{Detail: "The archive is empty.", First: max(e.From, 1), Last: max(e.Through, 1)})
		return nil
	}
	if e.From != 0 && !k.Reaches(ctx, Expected{Through: e.From}) {
		k.add(Finding{Detail: "The archive does not reach back to this sync point on every node.", First: e.From, Last: e.From})
	}
	if e.Through != 0 && !k.Reaches(ctx, e) {
		k.reportShortEnd(e)
	} else if err := k.checkNodeCounts(ctx, e.Through); err != nil {
		return err
	}
	for _, c := range k.Catalogs {
		// Expiry measures back from the time at which it runs, or from an earlier one. Its clock may be a little ahead of ours.
		if time.Since(c.Horizon.Time()) < e.Retention-time.Minute {
			own := c.Span()
			detail := fmt.Sprintf("Its horizon, %v, refuses sync points that are within retention.archive. Unless that setting has been raised, "+
				"no expiry wrote the file in its folder \"horizon\".", c.Horizon.Time().Format(time.RFC3339))
			k.add(Finding{Node: c.Node, Detail: detail, First: own.From.Number, Last: own.To.Number})
		}
		// Expiry keeps the newest base backup at or below its horizon.
		if c.Horizon > 0 && len(c.Bases) > 0 && c.Bases[0].At.U > c.Horizon {
			first := c.Bases[0].At.Number
			k.add(Finding{Node: c.Node, Detail: "Its oldest base snapshot is missing, and with it sync points that are within retention.", First: min(c.Span().From.Number, first-1), Last: first - 1})
		}
	}
	return k.checkHolds(ctx, e.Holds)
}

func (k *checker) reportShortEnd(e Expected) {
	have, named := k.nodesWith(e.Through), false
	for _, node := range e.Members {
		i := slices.IndexFunc(k.Catalogs, func(c *Catalog) bool { return c.Node == node && c.Span().To.Number != 0 })
		switch {
		case slices.Contains(have, node):
			continue
		case i < 0:
			k.add(Finding{Node: node, Detail: "The archive has nothing of this node.", First: k.Span().From.Number, Last: e.Through})
		case k.Catalogs[i].Span().To.Number < e.Through:
			k.add(Finding{Node: node, Detail: "These sync points were published, and the archive ends before them.", First: k.Catalogs[i].Span().To.Number + 1, Last: e.Through})
		case len(k.Catalogs[i].Bases) == 0:
			k.add(Finding{Node: node, Detail: "The archive has no base snapshot of this node.", First: k.Catalogs[i].Span().From.Number, Last: e.Through})
		default:
			k.add(Finding{Node: node, Detail: "No segments lead to this sync point from a base snapshot.", First: e.Through, Last: e.Through})
		}
		named = true
	}
	if !named {
		k.add(Finding{Detail: fmt.Sprintf("Only %d of its nodes can be restored to this sync point.", len(have)), First: e.Through, Last: e.Through})
	}
}

// checkNodeCounts finds a node that is no longer a member, and whose objects are gone or end too early. Each marker says
// how many nodes it covers. That can exceed the nodes that reach so far only from where some node's objects begin or end.
func (k *checker) checkNodeCounts(ctx context.Context, through uint64) error {
	var edges []uint64
	for _, c := range k.Catalogs {
		if span := c.Span(); span.To.Number != 0 {
			edges = append(edges, span.From.Number, span.To.Number+1)
		}
	}
	slices.Sort(edges)
	for _, number := range slices.Compact(edges) {
		if number > through {
			break
		}
		m, err := k.Marker(ctx, number)
		if problem.Has(err, Unavailable) {
			return err
		}
		reaching := len(slices.DeleteFunc(slices.Clone(k.Catalogs), func(c *Catalog) bool { return c.Span().To.Number < number }))
		if err == nil && m.U > k.Horizon() && reaching < m.Nodes {
			k.add(Finding{Detail: fmt.Sprintf("This sync point covers %d nodes, and the objects of only %d reach it. A retired node's are missing.", m.Nodes, reaching), First: number, Last: number})
		}
	}
	return nil
}

// reportMissingHolds finds the holds that were deleted. One whose copy went with it can be known only by its name, from outside.
func (k *checker) reportMissingHolds(e Expected) {
	live := slices.DeleteFunc(slices.Clone(e.Holds), func(h Hold) bool { return h.Lapsed(time.Now()) })
	for _, h := range live {
		if h.Missing {
			k.add(Finding{Object: h.key(), First: h.Point.Number, Last: h.Point.Number, Detail: fmt.Sprintf(
				`The hold %q was deleted, and not released. Its copy still keeps the sync point. "tidemark hold %s --point %d" puts it back.`, h.Name, h.Name, h.Point.Number)})
		}
	}
	for _, name := range e.HoldNames {
		if !slices.ContainsFunc(live, func(h Hold) bool { return h.Name == name }) {
			k.add(Finding{Detail: fmt.Sprintf("There is no hold %q. It was released or deleted, or has lapsed.", name)})
		}
	}
}

// checkHolds follows every node's route to each held sync point, and the markers from there on. Nothing else is expected below the horizon.
func (k *checker) checkHolds(ctx context.Context, holds []Hold) error {
	var reached fleet.Marker
	for _, h := range holds {
		if h.Earlier || h.Lapsed(time.Now()) { // the first is a running restore's
			continue
		}
		var err error
		// Expiry moves markers from segments into the chain meanwhile, so only what a new listing lacks as well is missing.
		for view, before := k.View, ""; ; before = err.Error() {
			if reached, err = view.followHold(ctx, h, reached); err == nil || err.Error() == before || problem.Has(err, Unavailable) {
				break
			}
			var listErr error
			if view, listErr = k.Archive.View(ctx); listErr != nil {
				return listErr
			}
		}
		if err == nil {
			continue
		} else if problem.Has(err, Unavailable) || ctx.Err() != nil {
			return err
		}
		now, listErr := k.Holds(ctx)
		if listErr != nil {
			return listErr
		}
		if slices.ContainsFunc(now, h.Same) { // or else it was released, and has expired since the listing
			k.add(Finding{Detail: fmt.Sprintf("It is held as %q, and %v.", h.Name, err), First: h.Point.Number, Last: h.Point.Number})
		}
	}
	return nil
}
