package history

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// SaveMarkers copies an unbroken run of published markers into the node's table. Markers never change, so it needs no term.
// The same transaction notes the gap that they leave below them, and forgets any that is closed or pruned.
func SaveMarkers(ctx context.Context, q database.Querier, markers []fleet.Marker) error {
	if len(markers) == 0 {
		return nil
	}
	statements := insertMarkers(markers)
	statements.Queue(`
		WITH closed AS (
			DELETE FROM tidemark.marker_gaps
			WHERE (SELECT true FROM tidemark.markers WHERE number = (SELECT below - 1 - skipped FROM tidemark.markers WHERE number = below))
			   OR (SELECT true FROM tidemark.markers WHERE number = below) IS NULL)
		INSERT INTO tidemark.marker_gaps SELECT $1::bigint
		WHERE $2::bigint > 0 AND NOT EXISTS (SELECT FROM tidemark.markers WHERE number = $2) ON CONFLICT DO NOTHING`,
		int64(markers[0].Number), int64(markers[0].Predecessor()))
	return q.SendBatch(ctx, statements).Close()
}

// AppendMarkers is a cheaper SaveMarkers, for a caller who has just stored the marker before these on the same connection. So it leaves no gap.
func AppendMarkers(ctx context.Context, q database.Querier, markers []fleet.Marker) error {
	return q.SendBatch(ctx, insertMarkers(markers)).Close()
}

func insertMarkers(markers []fleet.Marker) *pgx.Batch {
	statements := &pgx.Batch{}
	for _, m := range markers {
		statements.Queue(`
			INSERT INTO tidemark.markers (number, epoch, u, d, time, nodes, checksum, previous, back_to, skipped, commits, lost_until)
			VALUES ($1, $2, $3, $4, $5, $6, $7, $8, nullif($9::bigint, 0), $10, $11, nullif($12::bigint, 0)) ON CONFLICT DO NOTHING`,
			int64(m.Number), int64(m.Epoch), int64(m.U), int64(m.D), m.Time, m.Nodes, m.Checksum[:], m.Previous[:], int64(m.BackTo), int64(m.Skipped),
			wire.NewMarker(m).Commits, int64(m.LostUntil))
		if m.Departs { // never so while a catalog may lack the column
			statements.Queue(`UPDATE tidemark.markers SET departs = true WHERE number = $1 AND departs IS NULL`, int64(m.Number))
		}
	}
	return statements
}

// NewestGap gives the first number that is missing in the node's newest gap, and the first that is there again; or zeros.
func NewestGap(ctx context.Context, q database.Querier) (from, below uint64, err error) {
	err = q.QueryRow(ctx, `
		SELECT coalesce((SELECT max(number) FROM tidemark.markers WHERE number < below) + 1, least(below, 1)), below
		FROM (SELECT coalesce(max(below), 0) AS below FROM tidemark.marker_gaps) newest`).Scan(&from, &below)
	return from, below, err
}

// Markers reads up to limit of the node's markers, from number from on. It needs only database.PeerLogin.
func Markers(ctx context.Context, q database.Querier, from uint64, limit int) ([]fleet.Marker, error) {
	rows, _ := q.Query(ctx, `
		SELECT number, epoch, u, d, time, nodes, checksum, previous, coalesce(back_to, 0), skipped, commits, coalesce(lost_until, 0), departs IS TRUE
		FROM tidemark.peer_markers($1, $2)`, int64(from), limit)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (m fleet.Marker, err error) {
		var checksum, previous, commits []byte
		err = row.Scan(&m.Number, &m.Epoch, &m.U, &m.D, &m.Time, &m.Nodes, &checksum, &previous, &m.BackTo, &m.Skipped, &commits, &m.LostUntil, &m.Departs)
		m.Commits = fleet.DigestFrom(commits)
		m.Time, m.Checksum, m.Previous = m.Time.In(time.UTC), fleet.DigestFrom(checksum), fleet.DigestFrom(previous)
		return m, err
	})
}

// LastMarker gives the number of the node's newest marker, or 0.
func LastMarker(ctx context.Context, q database.Querier) (number uint64, err error) {
	err = q.QueryRow(ctx, `SELECT coalesce(max(number), 0) FROM tidemark.markers`).Scan(&number)
	return number, err
}
