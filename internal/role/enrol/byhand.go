package enrol

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// A schema change that was made by hand is in no segment. The sync points that rest on it can be restored only from a newer base snapshot,
// even if the segments lead to them from an older one. So a removal, which ends the archivers, has to wait for that snapshot.

// requireSharedChangesArchived refuses to begin while a change by hand on both twins is in no base snapshot. Any later row may rest on it.
// This cannot wait until after the release, since the agents start that snapshot by comparing the twins, and do not during a removal.
func (r *Removal) requireSharedChangesArchived(ctx context.Context) error {
	return each(r.nodes, func(i int, node config.Node) error {
		if !slices.Contains(r.Role.Nodes, node.Name) {
			return nil
		}
		if hand, err := history.ReadHandChanges(ctx, r.primaries[i]); err != nil || len(hand.Pending) == 0 {
			return err
		}
		conn, err := r.connectStandby(ctx, node.Name)
		if err != nil {
			return nil // requireStandby decides about a node that does not answer
		}
		defer database.Close(conn)
		if hand, err := history.ReadHandChanges(ctx, conn); err != nil || len(hand.Pending) == 0 {
			return err
		}
		return problem.New(archive.NotYet, "cannot remove Tidemark yet: both twins of node %q were changed by hand, and no base snapshot has that", node.Name).
			WithDetail("The sync points since may never be restored without one. Nothing was changed.").
			WithHint(`One is taken as soon as the twins are alike, which "tidemark verify --schemas" checks. Run this again once it is stored. ` +
				`To give those sync points up, pass --accept-unarchived.`)
	})
}

// checkHandChanges fails while a node's archiver owes a base snapshot for a change by hand that a statement or a failed row may rest on.
// It goes by the rule of an archiver that has just started, as each has when the role record is emptied.
func (r *Removal) checkHandChanges(ctx context.Context, c *archive.Catalog, head fleet.Marker) error {
	// Without a base snapshot the node has no part in the head. After one at the head, there is no sync point left for another.
	if base, found := c.BaseFor(head.Number); !found || base.At.Number >= head.Number || slices.Contains(r.Role.Retired, c.Node) {
		return nil
	}
	conn, err := r.connectStandby(ctx, c.Node)
	if err != nil {
		if r.WithoutStandby != nil {
			return nil
		}
		return err
	}
	defer database.Close(conn)
	hand, err := history.ReadHandChanges(ctx, conn)
	if err != nil || len(hand.Pending) == 0 {
		return err
	}
	var owed bool
	if err := conn.QueryRow(ctx, `
		SELECT coalesce((SELECT min(u) FROM tidemark.hand_dumps WHERE covers && $1),
		                (SELECT min(u) - 1 FROM tidemark.history WHERE table_id = 0), $2) < $2`, hand.Pending, int64(head.U)).Scan(&owed); err != nil || !owed {
		return err
	}
	return fmt.Errorf("node %q was changed by hand, and no base snapshot has that yet", c.Node)
}

// connectStandby takes whichever server leads a node of the standby, since etcd admits no new one during a removal.
func (r *Removal) connectStandby(ctx context.Context, node fleet.NodeName) (*pgx.Conn, error) {
	conn, _, err := database.ConnectLeader(ctx, r.config.Cluster(r.Role.Standby).Node(node), "remove")
	return conn, err
}
