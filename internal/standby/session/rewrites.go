package session

import (
	"bytes"
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
)

// A statement that rewrites a large table does not log the old rows. It ends the table's id, and logs all the new rows under the next.
// The old ones can often be worked out from those, by leaving out the added columns and casting the retyped ones back. A rewind guesses
// them so, and keeps them as if the statement had logged them as deleted. The guess counts only if it gives the checksum that the table had.

// guessBytes is about how many bytes of rows are cast back together.
const guessBytes = 1 << 20

// castable matches types that only PostgreSQL can define, so that a cast between two of them runs none of an application's code.
var castable = regexp.MustCompile(`^(smallint|integer|bigint|numeric|real|double precision|boolean|uuid|jsonb?|text|character( varying)?|date|time(stamp)?)` +
	`(\([0-9,]+\))?( with(out)? time zone)?(\[\])?$`)

// rewrites follows the stream from an outline on. The zero value reverses nothing.
type rewrites struct {
	held        history.Contents // at the outline
	definitions map[change.TableID]change.Definition
	// ended has the tables with rows in held whose ids end. filling has those whose new rows are coming, by their next ids.
	ended, filling map[change.TableID]*endedTable
}

type endedTable struct {
	rows int64           // where the stream has got to
	sum  *checksum.Table // of the inverse of its changes, which in the end is its rows at the outline
	at   fleet.Timestamp // when its id ended

	before, after change.Definition
	pending       []change.Image
	pendingBytes  int
}

func newRewrites(held history.Contents, discarded []change.Generation) *rewrites {
	r := &rewrites{held: held, definitions: maps.Clone(held.Definitions), ended: map[change.TableID]*endedTable{}, filling: map[change.TableID]*endedTable{}}
	for _, g := range discarded {
		if rows := held.Tables[g.ID].Rows; rows > 0 {
			r.ended[g.ID] = &endedTable{rows: rows, sum: checksum.NewTableFor(held.Definitions[g.ID])}
		}
	}
	return r
}

// follow takes a schema change. copyLacks says whether the copy has a table as it was before that.
func (r *rewrites) follow(c change.SchemaChange, at fleet.Timestamp, copyLacks func(change.TableID) bool) {
	if len(r.ended) == 0 {
		return
	}
	for _, d := range c.Defined {
		r.definitions[d.ID] = d
	}
	for _, g := range c.Discarded {
		if t := r.ended[g.ID]; t != nil {
			t.at, t.before, t.after = at, r.definitions[g.ID], r.definitions[g.Next]
			if g.Next != 0 && !c.Truncates && t.rows > 0 && !copyLacks(g.ID) {
				r.filling[g.Next] = t
			}
		}
	}
}

// count takes each change that is kept.
func (r *rewrites) count(table change.TableID, row change.Pair) {
	if t := r.ended[table]; t != nil && row.Old == nil {
		t.rows++
	} else if t != nil && row.New == nil {
		t.rows--
	}
}

// takeBack takes the same changes, once they are folded.
func (r *rewrites) takeBack(table change.TableID, delta change.Delta) {
	if t := r.ended[table]; t != nil {
		effect := t.sum.Blank()
		_ = effect.Apply(delta) // if this fails, the sum does not match
		t.sum.Subtract(effect)
	}
}

// takeRow is for a record of a table that is filling. The statement's own rows come first, and are as many as the table had.
func (r *rewrites) takeRow(ctx context.Context, kept *keptChanges, record *change.Record) error {
	t := r.filling[record.Table]
	t.pending = append(t.pending, bytes.Clone(record.Row.New))
	t.pendingBytes += pairBytes + len(record.Row.New)
	if int64(len(t.pending)) == t.rows {
		delete(r.filling, record.Table)
	} else if t.pendingBytes < guessBytes {
		return nil
	}
	old, err := guessOldRows(ctx, kept.tx, t.before, t.after, t.pending)
	t.pending, t.pendingBytes = nil, 0
	for i := 0; i < len(old) && err == nil; i++ {
		err = kept.add(ctx, record.Commit, t.before.ID, change.Pair{Old: old[i]})
	}
	return err
}

// lastIrreversible gives the timestamp of the last statement whose old rows are not known, or 0. All changes must have been taken back.
func (r *rewrites) lastIrreversible() (at fleet.Timestamp) {
	for id, t := range r.ended {
		if !r.held.Matches(id, t.sum) {
			at = max(at, t.at)
		}
	}
	return at
}

func guessOldRows(ctx context.Context, tx pgx.Tx, before, after change.Definition, rows []change.Image) (old []change.Image, err error) {
	texts := map[change.ColumnID][]*string{} // of each row, or nil for NULL
	for _, c := range after.Columns {
		texts[c.ID] = make([]*string, len(rows))
	}
	for i, row := range rows {
		old = append(old, change.Image{})
		for id, text := range after.Values(row) {
			if column := texts[id]; column != nil {
				column[i] = new(string(text))
			}
		}
	}
	for _, was := range before.Columns {
		// A statement that rewrites a table renames no column.
		column := make([]*string, len(rows))
		if i := slices.IndexFunc(after.Columns, func(c change.Column) bool { return c.Name == was.Name }); i >= 0 {
			if column, err = castBack(ctx, tx, texts[after.Columns[i].ID], after.Columns[i].Type, was.Type); err != nil {
				return nil, err
			}
		}
		for i, text := range column {
			old[i] = old[i].AppendValue(was, text)
		}
	}
	return old, nil
}

// castBack leaves the texts as they are if it knows no better.
func castBack(ctx context.Context, tx pgx.Tx, texts []*string, from, to string) ([]*string, error) {
	if from == to || !castable.MatchString(from) || !castable.MatchString(to) {
		return texts, nil
	}
	var cast []*string
	err := pgx.BeginFunc(ctx, tx, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, `SET LOCAL TimeZone = 'UTC'`); err != nil {
			return err
		}
		// Unlike a cast to text, format gives what the type's output function does.
		return tx.QueryRow(ctx, `
			SELECT array_agg(CASE WHEN v IS NOT NULL THEN format('%s', v::`+from+`::`+to+`) END ORDER BY n)
			FROM unnest($1::text[]) WITH ORDINALITY AS t(v, n)`, texts).Scan(&cast)
	})
	if code := database.ServerError(err).Code; strings.HasPrefix(code, "22") || code == "42846" { // a value does not fit, or there is no such cast
		return texts, nil
	}
	return cast, err
}
