package handoff

import (
	"context"
	"fmt"
	"strings"

	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// A node that goes back across a migration first rehearses its refill, in one transaction. If that cannot get its locks, the node stays
// closed, and the primary has been deposed by then. So the locks are counted before anything has changed.

// countLocks asks each node that is to be refilled for the sync point with this number.
func (s *scout) countLocks(ctx context.Context, ways Ways, point uint64) (err error) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	for i, w := range ways {
		if w.Source != FromArchive || w.silent || w.empty {
			continue // one that is silent is an objection of its own, and may come back with any disk
		}
		if err = s.connect(ctx, s.nodes[i]); err == nil {
			ways[i].locksWanted, err = restore.LocksWanted(ctx, s.nodes[i].conn, point)
		}
		if err != nil {
			return problem.New(problem.Unreachable, "could not count the locks that a refill of node %q needs: %w", w.Node, err).WithHint("Run this again.")
		}
	}
	return nil
}

func (f Facts) findTooFewLocks() *problem.Error {
	var lines []string
	nodes := f.ways.nodesWhere(func(w Way) bool {
		if w.locksWanted > 0 {
			lines = append(lines, fmt.Sprintf("%s needs max_locks_per_transaction = %d.", w.Node, w.locksWanted))
		}
		return w.locksWanted > 0
	})
	if len(nodes) == 0 {
		return nil
	}
	return refusal("cannot fail over: %s may lack the locks to rehearse a refill, and would then stay closed", NameNodes(nodes)).
		WithDetail("%s", strings.Join(lines, " ")).
		WithHint("Raise that setting, restart those servers, and run this again. To try it as it is, pass --accept-closed-nodes.")
}
