package trial

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/rig"
)

func (t *Trial) cluster(name string) oracle.Cluster {
	cluster := oracle.Cluster{}
	for _, server := range t.Lab.Leaders(name) {
		cluster[server.Node] = server.AdminConninfo
	}
	return cluster
}

// Capture reads the standby at a sync point, once, and adds what it read to the record.
func (t *Trial) Capture(ctx context.Context, at oracle.Sighting) error {
	snapshot, err := oracle.ReadAt(ctx, t.standbyAt(at.Number), t.Layout, at)
	if err != nil {
		return fmt.Errorf("could not read the standby at sync point %d: %w", at.Number, err)
	}
	return t.Record.SaveSnapshot(snapshot)
}

// CaptureTables adds a cluster's tables to the record, with the claim that they are the snapshot at u.
func (t *Trial) CaptureTables(ctx context.Context, cluster string, u int64) error {
	return Until(ctx, Patience, func(ctx context.Context) error {
		snapshot, err := oracle.ReadTables(ctx, "the tables of "+cluster, t.cluster(cluster), t.Layout, u)
		if err != nil {
			return err
		}
		return t.Record.SaveSnapshot(snapshot)
	})
}

// everyLeader waits until a condition holds on the leader of each node of the primary.
func (t *Trial) everyLeader(ctx context.Context, condition, otherwise string) error {
	return Until(ctx, Patience, func(ctx context.Context) error {
		for _, server := range t.Lab.Leaders(t.Primary()) {
			if holds, err := Ask[bool](ctx, server.AdminConninfo, "SELECT "+condition); err != nil {
				return err
			} else if !holds {
				return errors.New(server.Name + " " + otherwise)
			}
		}
		return nil
	})
}

// AwaitFresh waits until every node of the primary takes writes, and a sync point covers all that they have committed.
func (t *Trial) AwaitFresh(ctx context.Context) (oracle.Sighting, error) {
	if err := t.everyLeader(ctx, "writable FROM tidemark.state()", "does not take writes"); err != nil {
		return oracle.Sighting{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	var highest int64
	err := Until(ctx, Patience, func(ctx context.Context) error {
		for _, server := range t.Lab.Leaders(t.Primary()) {
			clock, err := Ask[int64](ctx, server.Conninfo, "SELECT tidemark.clock()")
			if err != nil {
				return err
			}
			highest = max(highest, clock)
		}
		return nil
	})
	if err != nil {
		return oracle.Sighting{}, err
	}
	return t.Points.Await(ctx, highest)
}

// Quiesce stops the loads, and waits until every transfer of unknown outcome has one.
func (t *Trial) Quiesce(ctx context.Context) error {
	if err := t.StopLoads(); err != nil {
		return err
	}
	// In this order, because a session that is still at work may yet prepare.
	if err := t.everyLeader(ctx, `NOT EXISTS (SELECT FROM pg_stat_activity
		WHERE backend_type = 'client backend' AND state <> 'idle' AND usename <> '`+pgserver.Superuser+`')`, "still runs a transaction"); err != nil {
		return err
	}
	return t.everyLeader(ctx, "NOT EXISTS (SELECT FROM pg_prepared_xacts)", "still has a prepared transaction")
}

// Conclude ends the load on a healthy lab, and records the final state: both clusters' tables, the standby at its
// last sync point, and every standby node's table of sync points.
func (t *Trial) Conclude(ctx context.Context) error {
	if err := t.Quiesce(ctx); err != nil {
		return err
	}
	last, err := t.AwaitFresh(ctx)
	if err != nil {
		return err
	}
	for _, server := range t.Lab.Leaders(t.Standby()) {
		if err := t.keepListings(ctx, server, last.Number); err != nil {
			return err
		}
	}
	// Nothing has been written since, so this point must hold exactly what the primary does.
	last.U = oracle.Everything
	return errors.Join(
		t.Capture(ctx, last),
		t.CaptureTables(ctx, t.Primary(), oracle.Everything),
		t.CaptureTables(ctx, t.Standby(), oracle.Everything),
	)
}

// keepListings records the first listing in which a node has the last sync point. That may start late, while the node
// fetches what it has missed, but must have no gap. It then records one that must start at the first sync point too.
func (t *Trial) keepListings(ctx context.Context, server rig.Server, last int64) error {
	for _, whole := range []bool{false, true} {
		var listing oracle.Listing
		err := Until(ctx, Patience, func(ctx context.Context) (err error) {
			listing, err = oracle.ReadListing(ctx, "tidemark.sync_points on "+server.Name, server.AdminConninfo)
			switch n := len(listing.Points); {
			case err != nil:
			case n == 0 || listing.Points[n-1].Number < last:
				err = fmt.Errorf("%s does not list sync point %d", server.Name, last)
			case whole && listing.Points[0].Number != 1:
				err = fmt.Errorf("%s does not list the sync points before %d", server.Name, listing.Points[0].Number)
			}
			return err
		})
		listing.Whole, listing.Through = whole || len(listing.Points) > 0 && listing.Points[0].Number == 1, last
		t.mu.Lock()
		t.listings = append(t.listings, listing)
		t.mu.Unlock()
		if err != nil || listing.Whole {
			return err
		}
	}
	return nil
}
