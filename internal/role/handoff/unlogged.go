package handoff

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// UnloggedTables names some, each as "SCHEMA.TABLE on NODE". Their rows are in no log, so a handoff leaves them behind, as a crash would.
type UnloggedTables []string

// The first parameter leaves out the tables that have no pages. pg_relation_size would wait for a migration's lock.
const selectUnlogged = `
	SELECT ARRAY(
		SELECT format('%I.%I', nspname, relname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, tidemark.node
		WHERE relpersistence = 'u' AND relkind = 'r' AND nspname <> 'tidemark' AND nspname <> ALL (excluded_schemas)
		  AND CASE WHEN $1 THEN (pg_stat_file(pg_relation_filepath(c.oid), true)).size > 0 ELSE true END ORDER BY 1)`

// unloggedTables asks the primary in a switchover, and gives those that may have rows. In a failover it asks the standby, and gives all.
// A node that does not answer is passed over, since other checks deal with that.
func (p Planner) unloggedTables(ctx context.Context, plan Plan) UnloggedTables {
	cluster, ofPrimary := plan.promoted(), plan.Kind == fleet.Switchover
	if ofPrimary {
		cluster = plan.Role.Primary
	} else if plan.Course == fleet.Back {
		return nil
	}
	found := make([][]string, len(plan.Role.Nodes))
	var group errgroup.Group
	group.SetLimit(parallelChecks)
	for i, node := range plan.Role.Nodes {
		if slices.ContainsFunc(plan.Ways, func(w Way) bool { return w.Node == node && w.silent }) {
			continue
		}
		group.Go(func() error {
			_ = withLeader(ctx, p.Config.Cluster(cluster).Node(node), func(ctx context.Context, conn *pgx.Conn) error {
				return conn.QueryRow(ctx, selectUnlogged, ofPrimary).Scan(&found[i])
			})
			for j := range found[i] {
				found[i][j] += " on " + string(node)
			}
			return nil
		})
	}
	_ = group.Wait() // none fails
	return slices.Concat(found...)
}

// Describe prints a line of the plan, unless there are none.
func (tables UnloggedTables) Describe(w io.Writer) {
	if len(tables) == 0 {
		return
	}
	named := strings.Join(tables[:min(len(tables), mostNamed)], ", ")
	if more := len(tables) - mostNamed; more > 0 {
		named += fmt.Sprintf(" and %d more", more)
	}
	fmt.Fprintf(w, "The rows of unlogged tables are not replicated, so these will be empty: %s.\n", named)
}
