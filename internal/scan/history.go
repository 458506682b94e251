package scan

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
)

// A standby's table at a batch is its rows, less its history since. That may be hours of history. But most of it is published, and so
// is the same under any snapshot. Only the rest has to be read under the scan's own.

const (
	// littleHistory, in microseconds, is not worth leaving for later.
	littleHistory = 1_000_000
	// One query looks through so many microseconds of history, and reads about so many deltas.
	querySpan   = 30_000_000
	queryDeltas = 128
)

// Backlog is the history of some tables that Since has left unread. It goes through a published batch.
type Backlog struct {
	Tables  []int64         `json:"tables"`
	Through fleet.Timestamp `json:"through"`
}

// Since follows Finish on a standby. It visits the changes above u that the snapshot has in some of its tables, oldest first, but for the
// backlog. whole asks for images that omit no value.
func (r *Reader) Since(ctx context.Context, tables []int64, u fleet.Timestamp, whole bool, visit func(change.TableID, change.Flow) error) (b Backlog, err error) {
	asStored, asWhole, err := history.SplitByRebinding(ctx, r, u, tables)
	if err != nil {
		return b, err
	} else if whole {
		asStored, asWhole = nil, tables
	}
	var table change.TableID
	read := func(sql string, args ...any) error {
		rows, _ := r.Query(ctx, sql, args...)
		return database.EachDelta(rows, []any{(*int64)(&table)}, func(delta change.Flow) error { return visit(table, delta) })
	}
	for _, id := range asWhole {
		if r.Has(change.TableID(id)) {
			if err := r.hold(ctx, change.TableID(id), false); err != nil {
				return b, err
			}
		}
		if err := read(history.NetSince, int64(u), []int64{id}); err != nil {
			return b, err
		}
	}
	if err := r.release(ctx); err != nil {
		return b, err
	}
	// The values of a dropped column and the rows of files that are set aside get into the history of their batch at any later time.
	if err := r.QueryRow(ctx, `
		SELECT coalesce(max(u), 0), ARRAY(SELECT unnest($2::bigint[]) EXCEPT SELECT table_id FROM tidemark.dropped_columns WHERE u > $1
		                                  EXCEPT SELECT table_id FROM tidemark.discarded_tables)
		FROM tidemark.batches WHERE u <= (SELECT u FROM tidemark.markers ORDER BY number DESC LIMIT 1)`, int64(u), asStored).Scan(&b.Through, &b.Tables); err != nil {
		return b, err
	}
	if b.Through-u < littleHistory {
		b = Backlog{}
	}
	const above = `SELECT table_id, tidemark.pieces(delta) FROM tidemark.history WHERE u > $1 AND table_id = ANY ($2) ORDER BY u, step`
	if others := slices.DeleteFunc(asStored, func(id int64) bool { return slices.Contains(b.Tables, id) }); len(others) > 0 {
		err = read(above, int64(u), others)
	}
	if err == nil && len(b.Tables) > 0 {
		err = read(above, int64(b.Through), b.Tables)
	}
	return b, err
}

// ReadBacklogs visits those above u, oldest first. conn is in no transaction, and rest is called between its queries. History is pruned
// together with the batch before it, so the caller must see afterwards that the batch at u is still there.
func ReadBacklogs(ctx context.Context, conn *pgx.Conn, u fleet.Timestamp, backlogs []Backlog, visit func(change.TableID, change.Flow) error, rest func() error) error {
	const wanted = `FROM tidemark.history WHERE u >= $1 AND (u, step) > ($1, $2) AND table_id = ANY ($3) AND u <= $4`
	for step := math.MaxInt32; ; {
		tables, through := []int64{}, u+querySpan
		for _, b := range backlogs {
			if len(b.Tables) > 0 && (b.Through > u || b.Through == u && step < math.MaxInt32) {
				tables, through = append(tables, b.Tables...), min(through, b.Through)
			}
		}
		if len(tables) == 0 {
			return nil
		}
		lastStep := math.MaxInt32
		err := conn.QueryRow(ctx, `SELECT u, step `+wanted+` ORDER BY u, step OFFSET $5 LIMIT 1`, int64(u), step, tables, int64(through), queryDeltas).Scan(&through, &lastStep)
		if err != nil && !errors.Is(err, pgx.ErrNoRows) {
			return err
		}
		var table change.TableID
		rows, _ := conn.Query(ctx, `SELECT table_id, tidemark.pieces(delta) `+wanted+` AND (u, step) <= ($4, $5) ORDER BY u, step`, int64(u), step, tables, int64(through), lastStep)
		if err := database.EachDelta(rows, []any{(*int64)(&table)}, func(delta change.Flow) error { return visit(table, delta) }); err != nil {
			return err
		}
		if err := rest(); err != nil {
			return err
		}
		u, step = through, lastStep
	}
}
