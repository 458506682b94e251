package verify

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Both twins must hash a table under the binding that it had at U. Only the standby's books know that binding, and the primary
// chooses U only once it is asked. So the standby asks with the bindings that it saw last, and asks again if those were not U's.

// expectBindings puts the bindings into a request.
func (a *audit) expectBindings(ctx context.Context, request *wire.ScanRequest) error {
	if a.definitions == nil {
		if err := a.connected(ctx, func(conn *pgx.Conn) error {
			_, contents, err := newestPublished(ctx, conn)
			a.definitions = contents.Definitions
			return err
		}); err != nil && !problem.Has(err, problem.NoSuchPoint) {
			return err
		}
	}
	request.Bindings = map[int64]*wire.Binding{}
	for _, id := range request.Tables {
		request.Bindings[id] = &wire.Binding{}
		for _, column := range a.definitions[change.TableID(id)].Binding {
			request.Bindings[id].Columns = append(request.Bindings[id].Columns, uint64(column))
		}
	}
	return nil
}

// requestedBinding is the inverse, for one table.
func requestedBinding(request *wire.ScanRequest, id int64) (binding []change.ColumnID) {
	for _, column := range request.Bindings[id].GetColumns() {
		binding = append(binding, change.ColumnID(column))
	}
	return binding
}

// confirmBindings takes the definitions at U, and fails if the tally was made for others.
func (a *audit) confirmBindings(t *tally, definitions map[change.TableID]change.Definition) error {
	a.definitions = definitions
	for id, sum := range t.sums {
		if d, exists := definitions[id]; exists && !slices.Equal(d.Binding, sum.Binding()) {
			return problem.New(Interrupted, "could not scan %v: its key has changed", d).WithHint(afterMigration)
		}
	}
	return nil
}

// Overtaken is the code for a table that the primary cannot take back to the newest sync point.
const Overtaken problem.Code = "scan_overtaken"

const afterCatchingUp = `Try again when the standby has caught up. If it cannot, run "tidemark recopy" for its node.`

// checkSchemaChange fails if the snapshot lacks a column or the rows that a table had at U, and the log lacks them too.
func (c correction) checkSchemaChange(r *change.Record) error {
	s, err := change.ParseSchemaChange(r.Schema)
	for _, generation := range s.Discarded {
		if wrong, _ := c.judge(r.Commit, generation.ID); wrong {
			return problem.New(Overtaken, "it has emptied a large table since the newest sync point").WithHint(afterCatchingUp)
		}
	}
	for table := range s.UnloggedDrops {
		if wrong, _ := c.judge(r.Commit, table); wrong {
			return problem.New(Overtaken, "it has dropped a column that the newest sync point still has").WithHint(afterCatchingUp)
		}
	}
	return err
}
