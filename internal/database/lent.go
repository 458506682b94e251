package database

import (
	"context"
	"crypto/rand"
	"strings"
)

// A copy holds the commits that its snapshots saw. If the primary then comes back with an old disk, or a replica that lags is
// promoted, its log goes on without some of those. The stream would notice that by the mark on which the twin's position rests, but
// a copy has no such mark yet. So the primary records each snapshot in its log, and the twin names its last one whenever it goes on.

// lentKept bounds that record. A twin asks only for the last snapshot that it has stored.
const lentKept = 1000

// recorded begins the handle of each snapshot that is in the record. A catalog of format 4 has none, and a twin may name such a
// snapshot after the upgrade too.
const recorded = "lent-"

// NoteLent gives the handle for a snapshot that has just been taken. It is random, since two runs from one disk can read the same
// clock and give out the same transaction ids.
func NoteLent(ctx context.Context, q Querier) (handle string, err error) {
	if updated, err := Updated(ctx, q); err != nil || !updated {
		return rand.Text(), err
	}
	handle = recorded + rand.Text()
	_, err = q.Exec(ctx, `
		WITH older AS (DELETE FROM tidemark.lent_snapshots WHERE handle IN (SELECT handle FROM tidemark.lent_snapshots ORDER BY clock DESC OFFSET $2))
		INSERT INTO tidemark.lent_snapshots VALUES ($1, tidemark.clock())`, handle, lentKept)
	return handle, err
}

// LacksLent reports whether the server's log may lack commits that a snapshot saw. It gives false for one that was never recorded.
func LacksLent(ctx context.Context, q Querier, handle string) (lacks bool, err error) {
	if strings.HasPrefix(handle, recorded) {
		err = q.QueryRow(ctx, `SELECT NOT EXISTS (SELECT FROM tidemark.lent_snapshots WHERE handle = $1)`, handle).Scan(&lacks)
	}
	return lacks, err
}
