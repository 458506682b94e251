package apply

import (
	"bytes"
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/history"
)

// Override names the tables whose damage must not stop a batch. It is for a failover that has accepted that damage, and it must come
// before the first batch.
func (a *Applier) Override(damaged func(change.Definition) bool) {
	for id, d := range a.state.Definitions {
		if d.IsTable() && damaged(d) {
			a.overridden = append(a.overridden, id)
		}
	}
}

// overrideDamage gives those tables the rows that the chunk is about to replace, in place of whatever they hold under the same keys.
// A change says what its row must have been, so this is a repair that needs no primary. Like any repair it leaves no history.
//
// The table's other rows stay as they are. So does a table with no primary key, whose damage still stops the batch.
func (b *batch) overrideDamage(ctx context.Context) error {
	for _, id := range b.overridden {
		f, binding := b.chunk.tables[id], b.state.Definitions[id].Binding
		if f == nil || len(binding) == 0 {
			continue
		}
		if err := b.join(); err != nil {
			return err
		}
		keyOf := func(image change.Image) string {
			return string(image.Row().Project(func(column change.ColumnID) bool { return slices.Contains(binding, column) }))
		}
		expected := map[string]change.Image{} // nil where no row may be
		for _, r := range f.rows {
			if _, known := expected[keyOf(r.New)]; r.New != nil && !r.unchanged() && !known {
				expected[keyOf(r.New)] = nil
			}
			if r.Old != nil && !r.unchanged() {
				expected[keyOf(r.Old)] = r.Old
			}
		}
		stored, err := b.storedUnder(ctx, id, expected, keyOf)
		if err != nil {
			return err
		}
		var repair change.Delta
		for key, want := range expected {
			if want = withValuesOf(stored[key], want); !bytes.Equal(stored[key], want) {
				repair = repair.Append(change.Pair{Old: stored[key], New: want})
			}
		}
		if len(repair) == 0 {
			continue
		}
		statements := b.term.Statements()
		history.NoteUnrecorded(statements)
		statements.Queue(`SELECT tidemark.apply($1, NULL, 0, ARRAY[$2::bigint], ARRAY[$3::bytea])`, int64(b.term), int64(id), []byte(repair))
		if err := b.conn.SendBatch(ctx, statements).Close(); err != nil {
			return err
		}
	}
	return nil
}

func (b *batch) storedUnder(ctx context.Context, table change.TableID, keys map[string]change.Image, keyOf func(change.Image) string) (map[string]change.Image, error) {
	var wanted [][]byte
	for key := range keys {
		wanted = append(wanted, []byte(key))
	}
	stored := map[string]change.Image{}
	var delta []byte
	rows, _ := b.conn.Query(ctx, `SELECT tidemark.key_images($1, coalesce($2::bytea[], '{}'))`, int64(table), wanted)
	_, err := pgx.ForEachRow(rows, []any{&delta}, func() error {
		return change.Delta(bytes.Clone(delta)).Each(func(p change.Pair) { stored[keyOf(p.New)] = p.New })
	})
	return stored, err
}

// withValuesOf fills in the large values that an update's old image has left out, as far as the stored row has them.
func withValuesOf(stored, image change.Image) change.Image {
	want, isWide := image.Widen()
	if !isWide {
		return image
	}
	has, _ := stored.Widen()
	for e := range want.Row.Entries() {
		if e.Kind == change.LargeEntry && want.Text(e.ID) == nil && has.Text(e.ID) != nil {
			want.Add(change.Value{ID: e.ID, Text: has.Text(e.ID)})
		}
	}
	return want.Image()
}
