package verify

import (
	"context"
	"fmt"
	"maps"
	"math"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const batchesPerQuery = 50

// walk goes back through history. It takes each batch's deltas out of the tables' sums, which must then have the digests
// that the batch before recorded. Where a table stops agreeing, or starts to, the delta in between is damaged.
type walk struct {
	sums        checksum.Tables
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
	w := &walk{sums: checksum.Tables{}, last: map[change.TableID]sighting{}, breaks: map[change.TableID]span{}}
	var top fleet.Timestamp
	if err := pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead, AccessMode: pgx.ReadOnly}, func(tx pgx.Tx) (err error) {
		top, err = w.start(ctx, tx)
		return err
	}); err != nil {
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
		bytes, err := w.back(ctx, conn, batches, min(below, top))
		if err == nil {
			err = a.meter.spend(ctx, bytes) // between queries, so that no snapshot is held meanwhile
		}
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
		if shard != "" && d.Schema != shard {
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
		// The walk says nothing of files that are set aside, or of dropped values.
		statements.Queue(`
			DELETE FROM tidemark.quarantine WHERE damaged = $1 AND $2 IN ('', shard) AND below_u <= $3
			AND (table_id, below_u) NOT IN (SELECT table_id, u FROM tidemark.discarded_tables UNION ALL `+keptColumns+`)`, InHistory, shard, int64(top))
		for _, r := range refusals {
			a.queueQuarantine(statements, r.Mismatch, r.below)
		}
	})
}

// start takes the sums from the checkpoint up to the newest marker, and gives the batch that they are then at.
func (w *walk) start(ctx context.Context, tx pgx.Tx) (top fleet.Timestamp, err error) {
	var checkpoint fleet.Timestamp
	if checkpoint, w.sums, err = history.ReadCheckpoint(ctx, tx); err != nil {
		return 0, err
	}
	if err := tx.QueryRow(ctx, `
		SELECT coalesce(max(u), $1) FROM tidemark.batches WHERE u BETWEEN $1 AND (SELECT u FROM tidemark.markers ORDER BY number DESC LIMIT 1)`,
		int64(checkpoint)).Scan(&top); err != nil {
		return 0, err
	}
	contents, err := history.ContentsAt(ctx, tx, top)
	if err != nil {
		return 0, err
	}
	state := history.State{Position: fleet.Position{U: top}, Contents: contents, Sums: w.sums}
	if err := state.CatchUp(ctx, tx, checkpoint, func(error) error { return nil }); err != nil { // a delta that cannot be parsed shows as a break
		return 0, err
	}
	w.definitions = contents.Definitions
	for id := range contents.Definitions {
		state.Sum(id).ForgetColumns() // an empty table has a history too
	}
	w.seeAll(top, contents)
	return top, nil
}

// back goes from the batch at from to the last of these batches, which are in falling order.
func (w *walk) back(ctx context.Context, conn *pgx.Conn, batches []history.Batch, from fleet.Timestamp) (bytes int, err error) {
	seeFrom := func(u fleet.Timestamp) (err error) {
		for ; err == nil && len(batches) > 0 && batches[0].U >= u; batches = batches[1:] {
			err = w.see(batches[0])
		}
		return err
	}
	var u fleet.Timestamp
	var id change.TableID
	var isTurn bool
	rows, _ := conn.Query(ctx, `
		SELECT u, table_id, is_turn, tidemark.pieces(delta) FROM (
			SELECT u, step, table_id, false AS is_turn, delta FROM tidemark.history WHERE `+history.Applied+`
			UNION ALL SELECT u, step, table_id, true, undo FROM tidemark.turns) steps
		WHERE u > $1 AND u <= $2 ORDER BY u DESC, step DESC`,
		int64(batches[len(batches)-1].U), int64(from))
	if err := database.EachDelta(rows, []any{&u, (*int64)(&id), &isTurn}, func(delta change.Flow) (err error) {
		if err := seeFrom(u); err != nil {
			return err
		}
		// A table that the walk has not met was gone by the end of this batch. It had no sum then, which is what was recorded.
		if _, met := w.last[id]; !met {
			w.last[id] = sighting{u, true}
		}
		after := w.sums.Of(id, nil)
		if isTurn {
			w.sums[id], err = history.TurnBack(after, delta.Head)
			return err
		}
		sum := after.Blank()
		counted := measured(&delta)
		_ = sum.ApplyFlow(delta) // as above
		after.Subtract(sum)
		bytes += counted.size
		return nil
	}); err != nil {
		return bytes, err
	}
	return bytes, seeFrom(math.MinInt64)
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
	for id, d := range contents.Definitions {
		if _, named := w.definitions[id]; !named {
			w.definitions[id] = d
		}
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
		w.sums.Of(id, nil)
	}
	for id := range w.sums {
		w.seeTable(u, contents, id)
	}
}

func (w *walk) seeTable(u fleet.Timestamp, contents history.Contents, id change.TableID) {
	now := sighting{u, w.sums.Of(id, nil).Digest() == recorded(contents, id)}
	before, seen := w.last[id]
	if _, known := w.breaks[id]; !known && seen && before.agreed != now.agreed {
		w.breaks[id] = span{u, before.u}
	}
	w.last[id] = now
}
