package enrol

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/archiver"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// listEvery paces a removal's listings of the archive.
const listEvery = 500 * time.Millisecond

// debts are the last sync points of each history that a server holds. An archiver writes in order, so it has no earlier one left to write.
type debts struct {
	// head is owed by as many nodes of the standby as it counts. An emptied role record no longer says which those are.
	head fleet.Marker
	// promoted has, for each node of the primary, the end of the history that it kept from its time as the standby.
	promoted map[fleet.NodeName]archive.Point
	// retired has the last sync point of each retired node.
	retired map[fleet.NodeName]fleet.Marker
}

// awaitArchive waits until the agents have archived all the sync points that they hold.
func (r *Removal) awaitArchive(ctx context.Context, head fleet.Marker, waiting func()) error {
	if r.config.Archive.URL == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, archivePatience)
	defer cancel()
	var lacking error
	for {
		err := r.checkArchive(ctx, head)
		if err == nil {
			return nil
		}
		if lacking == nil {
			waiting()
		}
		if lacking == nil || ctx.Err() == nil {
			lacking = err
		}
		if supervise.Pause(ctx, listEvery) != nil {
			return problem.New(archive.NotYet, "could not finish the removal: some published sync points are not in the archive yet").
				WithDetail("%v. %s has been released, and takes writes.", lacking, r.Role.Primary).
				WithHint("Keep the agents running, mend what keeps them from archiving, and run this again. To give those sync points up, pass --accept-unarchived.")
		}
	}
}

// checkArchive names something that the archive lacks, or gives nil.
func (r *Removal) checkArchive(ctx context.Context, head fleet.Marker) error {
	kept, err := archive.Open(r.config)
	if err != nil {
		return err
	}
	owed, err := r.findDebts(ctx, head)
	if err != nil {
		return err
	}
	nodes := slices.Clone(r.Role.Retired)
	for _, node := range r.nodes {
		nodes = append(nodes, node.Name)
	}
	catalogs := make([]*archive.Catalog, len(nodes))
	if err := each(nodes, func(i int, node fleet.NodeName) (err error) {
		catalogs[i], err = kept.CatalogFrom(ctx, node, owed.oldest(node))
		return err
	}); err != nil {
		return err
	}
	return owed.check(catalogs, fleet.TimestampAt(time.Now().Add(-r.config.Retention.Archive)))
}

func (r *Removal) findDebts(ctx context.Context, head fleet.Marker) (owed debts, err error) {
	// The standby has had no part in a head from before this reign, nor in the record of a fork that began it.
	if head.Number > r.Role.Base.Number {
		owed.head = head
	}
	owed.promoted = map[fleet.NodeName]archive.Point{}
	for i, conn := range r.primaries {
		last, err := archiver.LastStop(ctx, conn)
		if code := database.ServerError(err).Code; code == "42P01" || code == "3F000" { // its history has gone with the extension
			continue
		} else if err != nil {
			return owed, err
		}
		first, err := archiver.FirstUnbroken(ctx, conn)
		if err != nil {
			return owed, err
		}
		// No segment can be written of a history that is one sync point long, such as the record of a fork.
		if first != last {
			owed.promoted[r.nodes[i].Name] = last
		}
	}
	owed.retired, err = r.store.LastPoints(ctx, r.Role)
	return owed, err
}

// oldest is the first sync point that check asks a node's catalog about.
func (owed debts) oldest(node fleet.NodeName) uint64 {
	return min(cmp.Or(owed.head.Number, archive.Newest), cmp.Or(owed.promoted[node].Number, archive.Newest), cmp.Or(owed.retired[node].Number, archive.Newest))
}

// check passes over sync points below expired, which the archive no longer has to keep.
func (owed debts) check(catalogs []*archive.Catalog, expired fleet.Timestamp) error {
	var lacksHead error
	haveHead := 0
	for _, c := range catalogs {
		if last := owed.promoted[c.Node]; last.U >= expired && !isWritten(c, last.Number) {
			return fmt.Errorf("the archive lacks sync point %d of node %q, which only the primary's server has", last.Number, c.Node)
		}
		last, retired := owed.retired[c.Node]
		if last.U >= expired {
			if _, err := c.RouteTo(last.Number); err != nil {
				return err
			}
		}
		if _, err := c.RouteTo(owed.head.Number); err == nil {
			haveHead++
		} else if !retired && len(c.Bases)+len(c.Segments) > 0 {
			lacksHead = err
		}
	}
	if owed.head.U < expired || haveHead >= owed.head.Nodes {
		return nil
	}
	return cmp.Or(lacksHead, fmt.Errorf("the archive has sync point %d of only %d of its %d nodes", owed.head.Number, haveHead, owed.head.Nodes))
}

// isWritten asks for no base snapshot, since a primary takes none.
func isWritten(c *archive.Catalog, number uint64) bool {
	return slices.ContainsFunc(slices.Concat(c.Runs(), c.Restorable()), func(run archive.Run) bool { return run.Has(number) })
}
