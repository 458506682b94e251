package database

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// A copy holds the commits that its snapshots saw. If the primary then comes back with an old disk, or a replica that lags is
// promoted, its log goes on without some of those. The stream would notice that by the mark on which the twin's position rests, but
// a copy has no such mark yet. So the primary records each snapshot in its log, and the twin names its last one whenever it goes on.

// lentKept bounds that record. A twin asks only for the last snapshot that it has stored.
const lentKept = 1000

// NoteLent records a snapshot by the clock just after it was taken. It does nothing before the catalog has format 5.
func NoteLent(ctx context.Context, q Querier, clock fleet.Timestamp) error {
	if updated, err := Updated(ctx, q); err != nil || !updated {
		return err
	}
	_, err := q.Exec(ctx, `
		WITH older AS (DELETE FROM tidemark.lent_snapshots WHERE last_clock IN (SELECT last_clock FROM tidemark.lent_snapshots ORDER BY 1 DESC OFFSET $2))
		INSERT INTO tidemark.lent_snapshots VALUES ($1, $1) ON CONFLICT DO NOTHING`, int64(clock), lentKept)
	return err
}

// LacksLent reports whether the server's log may lack commits that such a snapshot saw. The clock 0 names no snapshot.
// Before the catalog has format 5 there is no record to go by, and it gives false.
func LacksLent(ctx context.Context, q Querier, clock fleet.Timestamp) (lacks bool, err error) {
	if clock == 0 {
		return false, nil
	}
	if updated, err := Updated(ctx, q); err != nil || !updated {
		return false, err
	}
	err = q.QueryRow(ctx, `SELECT NOT EXISTS (SELECT FROM tidemark.lent_snapshots WHERE $1 BETWEEN first_clock AND last_clock)`, int64(clock)).Scan(&lacks)
	return lacks, err
}
