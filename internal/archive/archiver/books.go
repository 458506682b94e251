package archiver

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const booksEvery = time.Second

// A stop is a sync point for which the node has both the marker and a sealed batch. Such a batch is never undone. A node that was copied ahead
// of its joining also has batches at sync points that did not cover it, which lie below its copy's ready_at.
const stops = `tidemark.markers m JOIN (SELECT u FROM tidemark.batches WHERE u >= (SELECT coalesce(max(ready_at), 0) FROM tidemark.copy)) b USING (u)`

// firstStop gives the node's oldest stop at or above a U, or zero.
func firstStop(ctx context.Context, q database.Querier, u fleet.Timestamp) (archive.Point, error) {
	// Every marker's D is above its U, and D has an index.
	return onePoint(q.QueryRow(ctx, `
		SELECT number, u FROM `+stops+` WHERE d > greatest($1, (SELECT min(u) FROM tidemark.batches)) AND u >= $1 ORDER BY d LIMIT 1`, int64(u)))
}

// FirstUnbroken gives the oldest sync point from which the node's history leads to its newest, or zero if it has none. A copy
// and a handoff each break the history.
func FirstUnbroken(ctx context.Context, q database.Querier) (archive.Point, error) {
	var floor fleet.Timestamp
	if err := q.QueryRow(ctx, `
		SELECT greatest(0, (SELECT max(u) FROM tidemark.batches WHERE opens), (SELECT ready_at FROM tidemark.copy))`).Scan(&floor); err != nil {
		return archive.Point{}, err
	}
	return firstStop(ctx, q, floor)
}

// noteBased records that a base snapshot at u has been stored, for whoever must know that while the archive or the agent is away.
func noteBased(ctx context.Context, q database.Querier, u fleet.Timestamp) error {
	_, err := q.Exec(ctx, `
		UPDATE tidemark.batches SET based = true
		WHERE u = (SELECT max(u) FROM tidemark.batches WHERE opens AND u <= $1) AND NOT based
		  AND NOT EXISTS (SELECT FROM tidemark.copy WHERE ready_at > $1)`, int64(u))
	return err
}

// UnbasedFrom is for a node whose history begins with a copy or with the record of a fork, to which no segment can lead. If the node has
// stored no base snapshot since, it gives the lowest U that a sync point of that history can have. Otherwise it gives 0. Such a
// beginning is not pruned before it has a base snapshot.
func UnbasedFrom(ctx context.Context, q database.Querier, role fleet.Role) (fleet.Timestamp, error) {
	var opening fleet.Timestamp
	var based, rewound, copied bool
	err := q.QueryRow(ctx, `
		SELECT u, based, u IS NOT DISTINCT FROM `+initcopy.RewoundTo+`, u = 0 OR EXISTS (SELECT FROM tidemark.copy WHERE ready_at > u)
		FROM tidemark.batches WHERE opens ORDER BY u DESC LIMIT 1`).Scan(&opening, &based, &rewound, &copied)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return 0, nil
	case err != nil || based:
		return 0, err
	case copied:
		return history.WholeFrom(ctx, q)
	case rewound:
		return opening, nil
	case role.Forked() && opening == role.Base.U:
		return opening + 1, nil
	}
	return 0, nil
}

// AnnounceNeed tells etcd whether the node's history still needs a base snapshot. A session calls it before it joins the barrier, so
// etcd knows of a copy before any sync point covers that copy, and a failover can know of it while the node is silent.
// alone is the node's newest batch if no sync point covers it yet, and else 0. The twin then gets the outline of that batch.
func (a *Archiver) AnnounceNeed(ctx context.Context, conn *pgx.Conn, role fleet.Role, alone fleet.Timestamp) error {
	needed, err := UnbasedFrom(ctx, conn, role)
	if err != nil {
		return err
	}
	if needed != 0 && alone != 0 && a.leavesOutlines() {
		if err := a.leaveOutline(ctx, conn, role, needed, 0, alone); err != nil {
			return err
		}
	}
	if role.Forked() && needed == role.Base.U+1 {
		needed = role.Base.U // the snapshot is taken at the record of the fork
	}
	return a.ledger.NoteBase(ctx, a.server.Cluster, a.server.Node, store.BaseNote{Reign: role.Reign, Needed: needed})
}

// LastStop gives the newest sync point of which the node has the history, or zero.
func LastStop(ctx context.Context, q database.Querier) (archive.Point, error) {
	return onePoint(q.QueryRow(ctx, `SELECT number, u FROM `+stops+` ORDER BY number DESC LIMIT 1`))
}

func onePoint(row pgx.Row) (p archive.Point, err error) {
	if err = row.Scan(&p.Number, &p.U); errors.Is(err, pgx.ErrNoRows) {
		return archive.Point{}, nil
	}
	return p, err
}

// keepBooks does what a standby's session would, for a node that has none: it stores the last markers when the primary
// is lost or the reign has ended, and prunes an ended reign's history.
func (a *Archiver) keepBooks(ctx context.Context, role fleet.Role) error {
	promoted := role.SideOf(a.server.Cluster) == fleet.Primary
	if promoted && role.Base.Number == 0 {
		<-ctx.Done()
		return nil
	}
	conn, err := database.ConnectUnsynced(ctx, a.server, "archive books")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	var previous archive.Point
	quiet := true
	return supervise.Every(ctx, booksEvery, func(ctx context.Context) error {
		if quiet {
			if err := a.storeLastMarkers(ctx, conn, role); err != nil {
				return err
			}
		}
		oldest, err := firstStop(ctx, conn, 0)
		if err != nil {
			return err
		}
		newest, err := LastStop(ctx, conn)
		quiet, previous = newest == previous, newest
		if a.update(func(p *Progress) { p.oldest, p.Newest = oldest.U, newest }); err != nil || !promoted {
			return err
		}
		// No one applies on a primary, so its term is free to use. Stepping down takes a new one, and ends this.
		var term history.Term
		err = conn.QueryRow(ctx, `SELECT apply_term FROM tidemark.node WHERE side = 'primary' AND reign = $1`, int64(role.Reign)).Scan(&term)
		if errors.Is(err, pgx.ErrNoRows) {
			return nil
		} else if err != nil {
			return err
		}
		return a.Retention().Enforce(ctx, conn, term, fleet.TimestampAt(time.Now()))
	})
}

// storeLastMarkers fetches the markers of batches that the node sealed just before its last session ended. etcd keeps
// them, because no new ones are published while this agent is away.
func (a *Archiver) storeLastMarkers(ctx context.Context, conn *pgx.Conn, role fleet.Role) error {
	var stored uint64
	var storedU, sealed fleet.Timestamp
	if err := conn.QueryRow(ctx, `
		SELECT coalesce((SELECT max(number) FROM tidemark.markers), 0), coalesce((SELECT u FROM tidemark.markers ORDER BY number DESC LIMIT 1), 0),
		       coalesce((SELECT max(u) FROM tidemark.batches), 0)`).Scan(&stored, &storedU, &sealed); err != nil || sealed <= storedU {
		return err
	}
	if stored == 0 {
		// Its batches may be those of a copy that was still catching up. Only a base is certain to include it.
		if role.SideOf(a.server.Cluster) != fleet.Primary {
			return nil
		}
		stored = role.Base.Number - 1
	}
	if role.SideOf(a.server.Cluster) == fleet.Primary {
		if stored >= role.Base.Number {
			return nil
		}
		sealed = min(sealed, role.Base.U)
	}
	markers, err := a.ledger.Markers(ctx, stored+1, archive.MaxSegmentMarkers)
	if markers = slices.DeleteFunc(markers, func(m fleet.Marker) bool { return m.U > sealed }); err != nil || len(markers) == 0 {
		return err
	}
	// A sync point without a retired node may have the U of a batch that it sealed, and this agent may not have heard yet.
	if role.SideOf(a.server.Cluster) == fleet.Standby {
		if now, err := a.ledger.Role(ctx); err != nil || slices.Contains(now.Retired, a.server.Node) {
			return err // StoreMarkersThrough knows where to stop
		}
	}
	return history.SaveMarkers(ctx, conn, markers)
}
