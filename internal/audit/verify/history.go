package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/replicate/scan"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	batchesPerQuery = 50
	deltasPerQuery  = 128
)

// walk goes back through history. It takes each batch's deltas out of the tables' sums, which must then have the digests
// that the batch before recorded. Where a table stops agreeing, or starts to, the delta in between is damaged.
type walk struct {
	// discarded has the ids whose sums were thrown away, so that there is nothing to walk back from.
	discarded   []change.TableID
	sums        checksum.Sums
	definitions map[change.TableID]change.Definition
	last        map[change.TableID]sighting
	breaks      map[change.TableID]span // the newest of each table
}

// sighting is a comparison of a table's sum with a batch's summary.
type sighting struct {
	u      fleet.Timestamp
	agreed bool
}

// span is the history above one batch, through another.
type span struct{ above, through fleet.Timestamp }

// checkHistory walks all of this reign's history that has been published, and refuses reads that need a damaged part.
func (a *audit) checkHistory(ctx context.Context, conn *pgx.Conn, shard string) error {
	w := &walk{sums: checksum.Sums{}, last: map[change.TableID]sighting{}, breaks: map[change.TableID]span{}}
	top, err := w.start(ctx, conn)
	if err != nil {
		return err
	}
	for below := top + 1; ; {
		batches, err := history.Before(ctx, conn, below, a.role.Base.U, batchesPerQuery)
		if err != nil {
			return err
		}
		if len(batches) == 0 {
			break
		}
		lowest := batches[len(batches)-1].U
		err = w.back(ctx, conn, batches, min(below, top), &a.meter)
		if isDamage(err) {
			a.report(Mismatch{In: InHistory, Detail: fmt.Sprintf("The history between U = %v and %v cannot be read: %v.", lowest, below, err)})
			return nil
		} else if err != nil {
			return err
		}
		below = lowest
	}

	type refusal struct {
		Mismatch
		below fleet.Timestamp
	}
	var refusals []refusal
	for id, seen := range w.last {
		d := w.definitions[id]
		if shard != "" && d.Schema != shard || slices.Contains(w.discarded, id) {
			continue
		}
		s, broken := w.breaks[id]
		if !broken {
			if !seen.agreed {
				a.report(inTable(d, InRecords, "Its checkpoint in tidemark.sums is not the recorded checksum."))
			}
			continue
		}
		m := inTable(d, InHistory, fmt.Sprintf("The history of batch U = %v is not what was applied, so earlier sync points read wrongly.", s.through))
		var kept bool // else pruning overtook the walk
		if err := conn.QueryRow(ctx, `
			SELECT EXISTS (SELECT FROM tidemark.batches WHERE u = $1), coalesce((SELECT number FROM tidemark.markers WHERE d > $2 AND u >= $2 ORDER BY d LIMIT 1), 0)`,
			int64(s.above), int64(s.through)).Scan(&kept, &m.First); err != nil {
			return err
		}
		if m.Last = m.First; kept {
			a.report(m)
			refusals = append(refusals, refusal{m, s.through})
		}
	}
	return a.amendQuarantine(ctx, func(statements *pgx.Batch) {
		statements.Queue(`DELETE FROM tidemark.quarantine WHERE damaged = $1 AND $2 IN ('', shard) AND below_u <= $3`, InHistory, shard, int64(top))
		for _, r := range refusals {
			a.queueQuarantine(statements, r.Mismatch, r.below)
		}
	})
}

// start takes the sums from the checkpoint up to the newest marker, and gives the batch that they are then at.
func (w *walk) start(ctx context.Context, conn *pgx.Conn) (top fleet.Timestamp, err error) {
	tx, err := conn.BeginTx(ctx, pgx.TxOptions{IsoLevel: pgx.RepeatableRead, AccessMode: pgx.ReadOnly})
	if err != nil {
		return 0, err
	}
	defer func() { _ = tx.Rollback(ctx) }()
	var checkpoint fleet.Timestamp
	if checkpoint, w.sums, err = history.ReadCheckpoint(ctx, tx); err != nil {
		return 0, err
	}
	if err := tx.QueryRow(ctx, `
		SELECT coalesce(max(u), $1) FROM tidemark.batches WHERE u BETWEEN $1 AND (SELECT u FROM tidemark.markers ORDER BY number DESC LIMIT 1)`,
		int64(checkpoint)).Scan(&top); err != nil {
		return 0, err
	}
	adjustments, err := history.Adjustments(ctx, tx, checkpoint, top)
	if err != nil {
		return 0, err
	}
	for id, sum := range adjustments {
		w.sums.Of(id).Add(sum)
	}
	if err := tx.QueryRow(ctx, `SELECT ARRAY(SELECT table_id FROM tidemark.discarded_tables WHERE u <= $1)`, int64(top)).Scan(&w.discarded); err != nil {
		return 0, err
	}
	contents, err := history.ContentsAt(ctx, tx, top)
	if err = cmp.Or(err, tx.Rollback(ctx)); err != nil {
		return 0, err
	}
	if err := eachDeltaBack(ctx, conn, checkpoint, top, &meter{}, func(_ fleet.Timestamp, id change.TableID, delta change.Flow) error {
		_ = w.sums.Of(id).ApplyFlow(delta) // a delta that cannot be parsed shows as a break
		return nil
	}); err != nil {
		return 0, err
	}
	// A newer checkpoint may have let that history be pruned meanwhile.
	err = scan.RequireHistory(ctx, conn, checkpoint)
	w.definitions = contents.Definitions
	for id := range contents.Definitions {
		w.sums.Of(id) // an empty table has a history too
	}
	w.seeAll(top, contents)
	return top, err
}

// back goes from the batch at from to the last of these batches, which are in falling order.
func (w *walk) back(ctx context.Context, conn *pgx.Conn, batches []history.Batch, from fleet.Timestamp, m *meter) error {
	seeFrom := func(u fleet.Timestamp) (err error) {
		for ; err == nil && len(batches) > 0 && batches[0].U >= u; batches = batches[1:] {
			err = w.see(batches[0])
			for id, sum := range batches[0].Adjustments {
				w.sums.Of(id).Subtract(sum)
			}
		}
		return err
	}
	if err := eachDeltaBack(ctx, conn, batches[len(batches)-1].U, from, m, func(u fleet.Timestamp, id change.TableID, delta change.Flow) error {
		if err := seeFrom(u); err != nil {
			return err
		}
		var sum checksum.Sum
		_ = sum.ApplyFlow(delta) // as above
		w.sums.Of(id).Subtract(&sum)
		return nil
	}); err != nil {
		return err
	}
	return seeFrom(math.MinInt64)
}

// eachDeltaBack visits the deltas above one batch and through another, newest first. One batch may be as large as a table, so
// each query reads only a few steps, and the meter sleeps between the queries.
func eachDeltaBack(ctx context.Context, conn *pgx.Conn, above, through fleet.Timestamp, m *meter,
	visit func(fleet.Timestamp, change.TableID, change.Flow) error) error {
	const wanted = `FROM tidemark.history WHERE u > $1 AND (u, step) < ($2, $3) AND table_id <> 0`
	for doneU, doneStep := int64(through), math.MaxInt32; doneU > int64(above); {
		lastU, lastStep := int64(above), 0
		err := conn.QueryRow(ctx, `SELECT u, step `+wanted+` ORDER BY u DESC, step DESC OFFSET $4 LIMIT 1`, int64(above), doneU, doneStep, deltasPerQuery).Scan(&lastU, &lastStep)
		if err != nil && !errors.Is(err, pgx.ErrNoRows) {
			return err
		}
		var u, id int64
		bytes := 0
		rows, _ := conn.Query(ctx, `SELECT u, table_id, tidemark.pieces(delta) `+wanted+` AND (u, step) >= ($4, $5) ORDER BY u DESC`, int64(above), doneU, doneStep, lastU, lastStep)
		err = database.EachDelta(rows, []any{&u, &id}, func(delta change.Flow) error {
			counted := measured(&delta)
			err := visit(fleet.Timestamp(u), change.TableID(id), delta)
			bytes += counted.size
			return err
		})
		if err == nil {
			err = m.spend(ctx, bytes)
		}
		if err != nil {
			return err
		}
		doneU, doneStep = lastU, lastStep
	}
	return nil
}

// see compares the sums with all that a batch recorded.
func (w *walk) see(b history.Batch) error {
	contents := history.NewContents()
	if err := contents.Advance(b); err != nil {
		return err
	}
	if b.Full {
		maps.Copy(contents.Definitions, w.definitions) // the newest name of a table is the most useful
		w.definitions = contents.Definitions
		w.seeAll(b.U, contents)
		return nil
	}
	var summary wire.Summary // contents leaves out a table that the batch emptied
	if err := proto.Unmarshal(b.Summary, &summary); err != nil {
		return err
	}
	for _, table := range summary.Tables {
		w.seeTable(b.U, contents, change.TableID(table.Id))
	}
	return nil
}

func (w *walk) seeAll(u fleet.Timestamp, contents history.Contents) {
	for id := range contents.Tables {
		w.sums.Of(id)
	}
	for id := range w.sums {
		w.seeTable(u, contents, id)
	}
}

func (w *walk) seeTable(u fleet.Timestamp, contents history.Contents, id change.TableID) {
	now := sighting{u, contents.Records(id, w.sums.Of(id))}
	before, seen := w.last[id]
	if _, known := w.breaks[id]; !known && seen && before.agreed != now.agreed {
		w.breaks[id] = span{u, before.u}
	}
	w.last[id] = now
}
