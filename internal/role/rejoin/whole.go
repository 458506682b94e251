package rejoin

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/role/promote"
)

// A node that shows no lost writes may have none. But it may also have a new disk, or not have begun to save them, or have been taken
// past that step. Its tables look the same in all these cases. So a node records for which reigns it has accounted, in tidemark.listings:
//
//   - With its list, and in the same transaction, it stores the reigns that it has led and the span of its log that it has read for them.
//   - When it leaves reigns in which it is known to have taken no writes, it stores those, with no span.
//
// A report is whole only if those records leave no reign out. listedAll is the one place that decides it. A catalog of 4.0 has no
// records, so no report is whole that was made before "tidemark upgrade".

// listedAll reports whether a node's list has all that it lost in the handoffs which began the reigns from since to through. What such a
// handoff gives up was committed in the reign before it.
//
// A record can be overruled. The scan that follows a save may find rows that the log did not show, so it must have ended, and without a doubt.
func listedAll(ctx context.Context, q database.Querier, since, through fleet.Epoch) (whole bool, err error) {
	if updated, err := database.Updated(ctx, q); err != nil || !updated {
		return false, err
	}
	err = q.QueryRow(ctx, `
		SELECT (SELECT range_agg(int8range(first_reign, last_reign, '[]')) @> int8range($1::bigint - 1, $2) FROM tidemark.listings) IS TRUE
		   AND NOT EXISTS (SELECT FROM tidemark.reigns r, tidemark.node n
		                   WHERE r.reign BETWEEN $1 AND $2 AND (incomplete OR r.reign = n.reign AND todo IN ('save', 'rewind', 'compare')))`,
		int64(since), int64(through)).Scan(&whole)
	return whole, err
}

// LackReport names the nodes that cannot show a whole list for the handoffs which began the reigns from since to through. If those went back
// to an earlier sync point, and the nodes are the ones that undid the later ones, they must also have saved all that history.
func LackReport(ctx context.Context, nodes []config.Node, since, through fleet.Epoch, undone fleet.Fork) (names []fleet.NodeName, err error) {
	isWhole := func(node config.Node) (bool, error) {
		conn, _, err := database.ConnectLeader(ctx, node, "lost writes")
		if err != nil {
			return false, err
		}
		defer database.Close(conn)
		if whole, err := listedAll(ctx, conn, since, through); err != nil || !whole || undone.To.Number == 0 {
			return whole, err
		}
		extent, err := promote.ExtentOf(ctx, conn, since)
		return extent.Covers(undone), err
	}
	for _, node := range nodes {
		if whole, err := isWhole(node); err != nil {
			return nil, err
		} else if !whole {
			names = append(names, node.Name)
		}
	}
	return names, nil
}

// recordListed says that the node has listed all that it lost up to the end of a reign, and that its log has been read to the end for that.
// The log goes back to the node's last promotion. A node that has gone on with all its commits since has kept its slot too.
func recordListed(ctx context.Context, q database.Querier, last fleet.Epoch) error {
	if updated, err := database.Updated(ctx, q); err != nil || !updated {
		return err
	}
	log, err := database.ReadLog(ctx, q)
	if err != nil {
		return err
	}
	_, err = q.Exec(ctx, `
		INSERT INTO tidemark.listings
		SELECT coalesce(max(reign) FILTER (WHERE NOT resumed), 1), greatest(max(reign), $1), greatest(pg_lsn($2::bigint), max(pin)), pg_current_wal_insert_lsn()
		FROM tidemark.reigns WHERE pin IS NOT NULL
		ON CONFLICT DO NOTHING`, int64(last), int64(log.Start()))
	return err
}

// recordIdle is for a node that is about to enter the role's reign. It records the reigns since its last in which it took no writes. If it may
// have taken some, on a disk that it no longer has, it records nothing.
func (f *follower) recordIdle(ctx context.Context, o lease.Observation) error {
	if updated, err := database.Updated(ctx, f.conn); err != nil || !updated {
		return err
	}
	since, first := f.role.FirstWithoutPoint(), o.Reign
	var led, emptied bool
	if err := f.conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.reigns WHERE reign = $1 AND pin IS NOT NULL), emptied_in >= $2 FROM tidemark.pins`,
		int64(o.Reign), int64(since)).Scan(&led, &emptied); err != nil {
		return err
	}
	var idle bool
	var err error
	if led = led || o.Side == fleet.Primary; emptied && !led {
		// An empty server is enrolled as a standby whatever its node has been, so only etcd can tell.
		first = since - 1
		idle, err = f.Store.NeverLeasedFrom(ctx, f.role, first, f.Server.Cluster, f.Server.Node)
	} else {
		var leased bool
		leased, err = f.Store.LeasedBetween(ctx, o.Reign, f.role.Reign, f.Server.Cluster, f.Server.Node)
		if idle = !leased; led {
			first++
		}
	}
	if err != nil || !idle || first >= f.role.Reign {
		return err
	}
	_, err = f.conn.Exec(ctx, `INSERT INTO tidemark.listings VALUES ($1, $2) ON CONFLICT DO NOTHING`, int64(first), int64(f.role.Reign-1))
	return err
}
