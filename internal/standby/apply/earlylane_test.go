package apply

import (
	"errors"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/config"
)

func TestALaneGivesUpBeforeItsChecksumsOutgrowTheirRoom(t *testing.T) {
	const columns, tables = 150, 10
	lane := newEarlyLane(tables * (1 + columns) * checksum.SumSize)
	schema := &earlySchema{map[change.TableID]change.Definition{}}
	row := change.Image{1, 1, '7'}
	for id := change.TableID(1); id <= tables+1; id++ {
		schema.definitions[id] = change.Definition{ID: id, Binding: []change.ColumnID{1}, Columns: make([]change.Column, columns)}
		// The two changes cancel each other, so no server is needed.
		step := earlyStep{rows: []dealtRow{{id, change.Pair{New: row}}, {id, change.Pair{Old: row}}}, schema: schema}
		var want error
		if id > tables {
			want = errTooManyColumns
		}
		if err := lane.apply(t.Context(), config.Server{}, 1, step); !errors.Is(err, want) {
			t.Fatalf("table %d gave %v", id, err)
		}
	}
}
