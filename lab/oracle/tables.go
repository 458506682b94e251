package oracle

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
)

// Table is one table of a sync point.
type Table struct {
	Node, Schema, Name string
	Shape              [32]byte
	// Rows is the digest of its rows, worked out from what the standby gives at D. It is nil if they follow from the record
	// of transfers, as they do unless a migration has made the table or given it another column.
	Rows *[32]byte
}

// pastTable is one line of tidemark.tables_at.
type pastTable struct {
	Qualified  string
	Definition struct {
		Schema, Name string
		shape
	}
}

// paymentsColumns is how many columns each table of a shard is made with.
var paymentsColumns = map[string]int{"bounds": 2, "accounts": 3, "ledger": 6}

// readTables gives the tables of one node at D. It reads the rows of those that the snapshot does not have whole.
func (s *Snapshot) readTables(ctx context.Context, conn *pgx.Conn, node string, d int64) ([]Table, error) {
	rows, _ := conn.Query(ctx, "SELECT name, definition FROM tidemark.tables_at($1)", d)
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[pastTable])
	if err != nil {
		return nil, err
	}
	// A read of a table also gives the rows of its descendants, so those come first and are taken off.
	slices.SortFunc(tables, func(a, b pastTable) int { return len(b.Definition.Parents) - len(a.Definition.Parents) })
	type inherited struct{ table, row string }
	ofDescendants := map[inherited]int{}
	var listed []Table
	for _, table := range tables {
		is := table.Definition
		slices.SortFunc(is.Columns, func(a, b column) int { return a.ID - b.ID })
		if len(is.Columns) == paymentsColumns[is.Name] && slices.ContainsFunc(s.Shards, func(shard Shard) bool {
			return shard.Name == is.Schema && shard.Node == node
		}) {
			listed = append(listed, Table{node, is.Schema, is.Name, is.digest(), nil})
			continue
		}
		var sum tableSum
		var row string
		rows, _ := conn.Query(ctx, "SELECT tidemark.rows_at($1, $2)::text", table.Qualified, d)
		if _, err := pgx.ForEachRow(rows, []any{&row}, func() error {
			if key := (inherited{table.Qualified, row}); ofDescendants[key] > 0 {
				ofDescendants[key]--
				return nil
			}
			for _, parent := range is.Parents {
				ofDescendants[inherited{parent, row}]++
			}
			var values map[string]*string
			err := json.Unmarshal([]byte(row), &values)
			sum.addRow(is.shape, values)
			return err
		}); err != nil {
			return nil, fmt.Errorf("could not read %s on %s: %w", table.Qualified, node, err)
		}
		listed = append(listed, Table{node, is.Schema, is.Name, is.digest(), new(sum.digest())})
	}
	return listed, nil
}
