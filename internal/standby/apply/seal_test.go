package apply

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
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

func TestABatchIsSealedOnlyWithThePrimarysSchemaChanges(t *testing.T) {
	statement := func(at int, text string) change.Record {
		return change.Record{Commit: change.Commit{Timestamp: fleet.Timestamp(at), LSN: fleet.LSN(at)}, Schema: []byte(text)}
	}
	sum := func(records ...change.Record) (s checksum.Sum) {
		var order change.SchemaOrder
		for _, r := range records {
			s.Change(order.AsRow(&r))
		}
		return s
	}
	grant := statement(1, "GRANT")
	revoke := statement(1, "REVOKE")
	drop := statement(2, "DROP")
	primary := sum(grant, revoke, drop)
	for name, given := range map[string]checksum.Sum{
		"all of them":                primary,
		"none":                       sum(),
		"one too few":                sum(grant, drop),
		"one twice":                  sum(grant, revoke, drop, drop),
		"a commit's in other order":  sum(revoke, grant, drop),
		"the commits in other order": sum(drop, grant, revoke),
	} {
		b := &batch{Applier: &Applier{}, schemaChanges: given, expected: map[change.TableID]checksum.Tag{change.SchemaChanges: primary.Tag()}}
		if err := b.reconcile(); problem.Has(err, problem.Diverged) == (name == "all of them") {
			t.Errorf("given %s: %v", name, err)
		}
	}
}
