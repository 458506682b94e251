package handoff

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
)

// An index that another version of a collation has sorted can miss rows, so no handoff promotes one without an operator's consent.
// The plan asks each node that answers, and refuses before anything is fenced. Each node looks again before it opens, and reads the
// consent from the handoff's record.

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
		WithDetail("%s Nothing was changed.", plan.OutdatedIndexes).
		WithHint("%s Or pass --accept-outdated-indexes, and do that on the new primary before applications rely on it.", database.RebuildIndexes)
}

// acceptingIndexes: the operator accepts outdated indexes, and whoever began the handoff did not.
func acceptingIndexes(s situation) (bool, string) {
	return s.Request.AcceptOutdatedIndexes && !s.Handoff.AcceptOutdatedIndexes, ""
}

func acceptIndexes(s situation, m *store.Move) {
	m.ChangesRole = false // that would start every node's work again
	m.Handoff.AcceptOutdatedIndexes = true
	note(m, s.By+" accepts outdated indexes as they are")
}
