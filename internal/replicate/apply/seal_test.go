package apply

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
)

func TestADivergenceNamesItsTableOrTheSchema(t *testing.T) {
	for _, c := range []struct{ table, fact, hint string }{
		{"accounts", "table accounts of shard s differs", "tidemark repair"},
		{"", "the schema differs", "tidemark recopy"},
	} {
		var got *problem.Error
		err := new(batch).explain(&pgconn.PgError{Code: database.RowDiverged, SchemaName: "s", TableName: c.table})
		if !errors.As(err, &got) || !strings.Contains(got.Error(), c.fact) || !strings.Contains(got.Hint, c.hint) {
			t.Errorf("table %q: got %+v", c.table, err)
		}
	}
}
