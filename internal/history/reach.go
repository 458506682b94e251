package history

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Reach is how near a node's own tables can come to some timestamp, by undoing history.
type Reach struct {
	// U is that of the newest batch at or below the timestamp. It is 0 if the tables cannot go back that far.
	U fleet.Timestamp
	// Digest is the node's digest at U. It is zero for a batch that is still prepared.
	Digest fleet.Digest
	// Why says what keeps the tables from the timestamp itself, if anything does.
	Why string
}

// ReachOf finds how near Settle could take the tables to u, and changes nothing.
func ReachOf(ctx context.Context, q database.Querier, u fleet.Timestamp) (Reach, error) {
	var prepared, empty bool
	if err := q.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM pg_prepared_xacts WHERE gid = $1 AND database = current_database()), NOT EXISTS (SELECT FROM tidemark.batches)`,
		HeldName(u)).Scan(&prepared, &empty); err != nil {
		return Reach{}, err
	}
	if prepared {
		return Reach{U: u}, nil
	}
	if empty {
		return Reach{Why: "it has no complete copy"}, nil
	}
	var r Reach
	var digest []byte
	var copied, broken, altered, damaged bool
	err := q.QueryRow(ctx, `
		SELECT u, digest, EXISTS (SELECT FROM tidemark.copy WHERE ready_at > b.u),
		       EXISTS (SELECT FROM tidemark.batches WHERE u > b.u AND opens),
		       EXISTS (SELECT FROM tidemark.history WHERE u > b.u AND table_id = 0),
		       EXISTS (SELECT FROM tidemark.quarantine JOIN tidemark.node USING (reign) WHERE damaged = 'history' AND below_u > b.u)
		FROM (SELECT u, digest FROM tidemark.batches WHERE u <= $1 ORDER BY u DESC LIMIT 1) b`, int64(u)).
		Scan(&r.U, &digest, &copied, &broken, &altered, &damaged)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return Reach{Why: "its history starts later"}, nil
	case err != nil:
		return Reach{}, err
	case copied:
		return Reach{Why: "it has been copied again since"}, nil
	case broken:
		return Reach{Why: "its history does not lead back across a handoff"}, nil
	case altered:
		return Reach{Why: "the schema has changed since, and history cannot undo that"}, nil
	case damaged:
		return Reach{Why: "its history since then is damaged"}, nil
	}
	r.Digest = fleet.DigestFrom(digest)
	if r.U != u {
		r.Why = fmt.Sprintf("its newest batch up to there is %v older", u.Sub(r.U).Round(time.Millisecond))
	}
	return r, nil
}

// FloorAbove gives the lowest U to which Settle could take the tables, if something that history cannot undo lies above u.
// Otherwise it gives 0. It looks for the same obstacles as ReachOf.
func FloorAbove(ctx context.Context, q database.Querier, u fleet.Timestamp) (floor fleet.Timestamp, err error) {
	err = q.QueryRow(ctx, `
		SELECT coalesce(max(u), 0) FROM (
			SELECT min(u) FROM tidemark.batches
			UNION ALL SELECT ready_at FROM tidemark.copy
			UNION ALL SELECT u FROM tidemark.batches WHERE u > $1 AND opens
			UNION ALL SELECT u FROM tidemark.history WHERE u > $1 AND table_id = 0
			UNION ALL SELECT below_u FROM tidemark.quarantine JOIN tidemark.node USING (reign) WHERE damaged = 'history') obstacles (u)
		WHERE u > $1`, int64(u)).Scan(&floor)
	return floor, err
}

// MarkerAt gives the newest of the node's markers whose U is at or below u, or zero.
func MarkerAt(ctx context.Context, q database.Querier, u fleet.Timestamp) (fleet.Marker, error) {
	var number uint64
	err := q.QueryRow(ctx, `SELECT coalesce((SELECT number FROM tidemark.markers WHERE u <= $1 ORDER BY number DESC LIMIT 1), 0)`, int64(u)).Scan(&number)
	if err != nil || number == 0 {
		return fleet.Marker{}, err
	}
	markers, err := Markers(ctx, q, number, 1)
	if err != nil || len(markers) == 0 || markers[0].Number != number {
		return fleet.Marker{}, err
	}
	return markers[0], nil
}

// WholeFrom gives the U of the first batch after the node's copy that is a true cut by timestamp. It is 0 if there is none yet, or
// if the node has had no copy in this reign. Until a sync point covers the copy, no sync point can be at or below this.
func WholeFrom(ctx context.Context, q database.Querier) (u fleet.Timestamp, err error) {
	err = q.QueryRow(ctx, `
		SELECT coalesce(min(u), 0) FROM tidemark.batches
		WHERE u >= (SELECT ready_at FROM tidemark.copy JOIN tidemark.node USING (reign))`).Scan(&u)
	return u, err
}
