package handoff

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/audit/verify"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
)

// An index that another version of a collation has sorted can miss rows, so no handoff promotes one without an operator's consent.
// The plan asks each node that answers, and refuses before anything is fenced. Each node looks again before it opens, and reads the
// consent from the handoff's record. The same goes for partitions that have been found to be sorted otherwise than the primary's.

// findOutdatedCollations notes those of one node.
func (n *scouted) findOutdatedCollations(ctx context.Context) (err error) {
	n.outdated, err = database.OutdatedCollations(ctx, n.conn)
	return err
}

// describeOutdated names the nodes that have outdated collations, and a few of the first one's. It is empty if there are none.
func (s *scout) describeOutdated() string {
	const most = 3
	var nodes []fleet.NodeName
	var names []string
	for _, n := range s.nodes {
		if len(n.outdated) > 0 {
			nodes = append(nodes, n.node.Name)
		}
		for _, c := range n.outdated {
			if len(names) < most && !slices.Contains(names, c.String()) {
				names = append(names, c.String())
			}
		}
	}
	if len(nodes) == 0 {
		return ""
	}
	return fmt.Sprintf("The library has changed under the indexes of %s: %s. Queries by them can miss rows.", NameNodes(nodes), strings.Join(names, ", "))
}

func (plan Plan) requireSortedIndexes(wish Wish) error {
	if plan.OutdatedIndexes == "" || wish.AcceptOutdatedIndexes {
		return nil
	}
	return problem.New(problem.Refused, "cannot fail over: it would promote indexes that another version of a collation has sorted").
		WithDetail("%s Nothing was changed.", strings.TrimSpace(plan.OutdatedIndexes+" "+plan.Misplaced)).
		WithHint("%s Or pass --accept-outdated-indexes, and do that on the new primary before applications rely on it.", database.RebuildIndexes)
}

// findMisplacedRows notes what one node has found of its partitions, in apply or in its last scan.
func (n *scouted) findMisplacedRows(ctx context.Context) (err error) {
	n.misplaced, err = verify.DoubtedPlacement(ctx, n.conn)
	return err
}

// describeMisplaced names the nodes that findMisplacedRows has found, and the reason of the first. It is empty if there are none.
func (s *scout) describeMisplaced() string {
	var nodes []fleet.NodeName
	var first string
	for _, n := range s.nodes {
		if n.misplaced != "" {
			nodes = append(nodes, n.node.Name)
			first = cmp.Or(first, n.misplaced)
		}
	}
	if len(nodes) == 0 {
		return ""
	}
	return fmt.Sprintf("Queries by a partition key can miss rows on %s. On %s, %s.", NameNodes(nodes), nodes[0], first)
}

func (plan Plan) requirePlacedRows(wish Wish) error {
	if plan.Misplaced == "" || wish.AcceptOutdatedIndexes {
		return nil
	}
	return problem.New(problem.Refused, "cannot fail over: the standby may look for rows in the wrong partitions").
		WithDetail("%s Nothing was changed.", plan.Misplaced).
		WithHint(`If the primary can still be reached, "tidemark verify --deep" says what to do. If not, pass --accept-outdated-indexes. ` +
			`Then delete such rows from their partitions and insert them again, before applications rely on the new primary.`)
}

// acceptsIndexes reports whether the request consents to outdated indexes in this handoff.
func (r Request) acceptsIndexes(h fleet.Handoff) bool {
	return r.AcceptOutdatedIndexes || r.AcceptDifferences && h.Kind == fleet.Switchover
}

// acceptingIndexes: the operator accepts outdated indexes, and whoever began the handoff did not.
func acceptingIndexes(s situation) (bool, string) {
	return s.Request.acceptsIndexes(s.Handoff) && !s.Handoff.AcceptOutdatedIndexes, ""
}

func acceptIndexes(s situation, m *store.Move) {
	m.ChangesRole = false // that would start every node's work again
	m.Handoff.AcceptOutdatedIndexes = true
	note(m, s.By+" accepts outdated indexes as they are")
}
