package apply

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
)

// A rewrite that changes the text of a large table's values ends the table's id, and sends all rows under a new one. If the table has a
// shadow, a guess stores none of those rows. Its lanes only hash them, and stage them as history. Where the shadow has their checksum, the
// batch replays the statement, gives the table the shadow's files, and takes that history into its own transaction. The guess keeps the
// few other records of the transaction in memory, for the batch to apply before and after.

var errRewrites = errors.New("it rewrites a table")

// rewrite is what a guess knows of such a transaction.
type rewrite struct {
	others []change.Record // in log order
	room   int             // for more of them, in bytes
	// The rest is set at the first schema change.
	place    int // of that, among the others
	builds   []int64
	schema   *earlySchema                      // has only the new ids
	former   map[change.TableID]change.TableID // by the new ids
	isClosed bool                              // the rows that the statement has sent are over

	proved map[change.TableID]uint32 // the shadows' relations, by the new ids
}

// mayHaveShadows reports whether a schema change is such a rewrite, and was announced.
func mayHaveShadows(text []byte) bool {
	s, err := change.ParseSchemaChange(text)
	return err == nil && len(s.Builds) > 0 && !s.Truncates && slices.ContainsFunc(s.Discarded, func(g change.Generation) bool { return g.Next != 0 })
}

func (r *rewrite) begin(text []byte, before *earlySchema) error {
	s, err := change.ParseSchemaChange(text)
	r.place, r.builds = len(r.others), s.Builds
	r.schema, r.former = &earlySchema{map[change.TableID]change.Definition{}}, map[change.TableID]change.TableID{}
	for _, g := range s.Discarded {
		if i := slices.IndexFunc(s.Defined, func(d change.Definition) bool { return d.ID == g.Next }); i >= 0 {
			if !readsAlike(before.definitions[g.ID], s.Defined[i]) {
				return errors.New("it rewrites a table, and changes its columns or its key")
			}
			r.schema.definitions[g.Next], r.former[g.Next] = s.Defined[i], g.ID
		}
	}
	return err
}

func (r *rewrite) keep(record *change.Record) error {
	if r.room -= len(record.Raw) + rowOverhead; r.room < 0 {
		return errors.New("it rewrites a table, and writes many other rows")
	}
	r.others = append(r.others, change.Record{
		Kind: record.Kind, Table: record.Table, Schema: bytes.Clone(record.Schema),
		Row: change.Pair{Old: bytes.Clone(record.Row.Old), New: bytes.Clone(record.Row.New)},
	})
	return nil
}

// dealRewrite is dealMessage for such a transaction. Any lane will do for a row, so they take the messages in turn.
func (d *dealer) dealRewrite(message []byte) error {
	r := d.rewrite
	d.turn = (d.turn + 1) % len(d.hands)
	for _, former := range r.former {
		if shadow := d.Shadow(r.builds, former); shadow != nil && shadow.HasFailed() {
			return errors.New("it rewrites a table whose shadow has failed")
		}
	}
	return change.EachRecord(message, func(record *change.Record) error {
		switch record.Kind {
		case change.KindSchema:
			if r.isClosed = r.schema != nil; !r.isClosed {
				if err := r.begin(record.Schema, d.schema); err != nil {
					return err
				}
			}
			return errors.Join(d.log.addSchemaChange(record.Schema), r.keep(record))
		case change.KindRow:
			d.log.add(record.Raw)
			isRewritten := r.former[record.Table] != 0
			if r.isClosed = r.isClosed || isRewritten && record.Row.Old != nil; r.isClosed || !isRewritten {
				return r.keep(record)
			}
			d.hands[d.turn] = append(d.hands[d.turn], dealtRow{record.Table, record.Row})
		}
		return nil
	})
}

// proveShadows is called once the lanes have hashed every row.
func (g *guess) proveShadows(ctx context.Context) error {
	r, sums := g.rewrite, checksum.Tables{}
	for _, lane := range g.lanes {
		for id, effect := range lane.effects {
			sums.Of(id, effect.Table.Binding()).Add(effect.Table)
		}
	}
	r.proved = map[change.TableID]uint32{}
	for id, sum := range sums {
		shadow := g.Shadow(r.builds, r.former[id])
		if shadow == nil {
			return errors.New("it rewrites a table that has no shadow")
		}
		if err := shadow.Wait(ctx); err != nil {
			return err
		}
		relation, holds := shadow.Holding(sum)
		if !holds {
			return errors.New("it rewrites a table whose shadow has other rows")
		}
		r.proved[id] = relation
	}
	return nil
}

// requireNoSubscribers fails if anybody else decodes this server's log. They would see the table emptied, and no new row. A slot
// that is made after the batch's transaction has an id begins after that has ended.
func (b *batch) requireNoSubscribers(ctx context.Context) error {
	var found bool
	err := b.conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_replication_slots WHERE database = current_database() AND plugin <> 'tidemark'
		AND wal_status IS DISTINCT FROM 'lost')`).Scan(&found)
	if found {
		return errors.New("it rewrites a table, and another slot needs the rows")
	}
	return err
}

// finishRewrite applies what the guess has kept. A failure ends the session, and the next one has no shadow.
func (b *batch) finishRewrite(ctx context.Context, g *guess, commit change.Commit) error {
	for i, record := range g.rewrite.others {
		var err error
		if record.Commit = commit; record.Kind == change.KindRow {
			err = b.addRow(ctx, record.Table, record.Row)
		} else {
			b.schemaChanges.Change(b.schemaOrder.AsRow(&record))
			err = b.changeSchema(ctx, commit.Timestamp, record.Schema)
		}
		if err == nil && i == g.rewrite.place {
			if err = b.takeRewritten(ctx, g); err != nil {
				err = fmt.Errorf("could not adopt the shadow of a rewritten table: %w", err)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *batch) takeRewritten(ctx context.Context, g *guess) error {
	if err := b.requireNoSubscribers(ctx); err != nil {
		return err
	}
	var staged int64
	for _, lane := range g.lanes {
		staged += lane.deltas
	}
	filed, err := refile(ctx, b.conn, history.Staged(b.end.U), b.end.U, b.step, 0)
	if err != nil {
		return err
	}
	if filed != staged {
		return fmt.Errorf("%d of its %d deltas are left", filed, staged)
	}
	g.countIn(b)
	for id, relation := range g.rewrite.proved {
		if err := b.adoptShadow(ctx, id, relation, b.changed[id].Table.Rows()); err != nil {
			return err
		}
	}
	return nil
}

// filing gives the U and the step after which the lanes file their history.
func (g *guess) filing() (fleet.Timestamp, int32) {
	if g.rewrite != nil {
		return history.Staged(g.adopter.end.U), 0
	}
	return g.adopter.end.U, g.adopter.step
}
