package oracle

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
)

// OtherTable is a table whose rows do not follow from the record of transfers: one that a migration has made, or has given
// another column. Its entry in the checksum is worked out from what the standby gives at D.
type OtherTable struct {
	Node, Schema, Name string
	Rows               uint64
	Entry              [32]byte
}

// pastTable is one line of tidemark.tables_at.
type pastTable struct {
	Qualified  string
	Definition struct {
		Schema, Name string
		Parents      []string // every ancestor
		Columns      []pastColumn
	}
}

type pastColumn struct {
	ID   int
	Name string
}

// paymentsColumns are those that each table of a shard is made with.
var paymentsColumns = map[string][]pastColumn{
	"bounds":   {{1, "first_account"}, {2, "end_account"}},
	"accounts": {{1, "id"}, {2, "balance"}, {3, "holder"}},
	"ledger":   {{1, "id"}, {2, "account"}, {3, "counterparty"}, {4, "amount"}, {5, "created_at"}, {6, "memo"}},
}

// readOthers gives the tables of one node at D, less those that the snapshot has whole.
func (s *Snapshot) readOthers(ctx context.Context, conn *pgx.Conn, node string, d int64) ([]OtherTable, error) {
	rows, _ := conn.Query(ctx, "SELECT name, definition FROM tidemark.tables_at($1)", d)
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[pastTable])
	if err != nil {
		return nil, err
	}
	// A read of a table also gives the rows of its descendants, so those come first and are taken off.
	slices.SortFunc(tables, func(a, b pastTable) int { return len(b.Definition.Parents) - len(a.Definition.Parents) })
	type inherited struct{ table, row string }
	ofDescendants := map[inherited]int{}
	var others []OtherTable
	for _, table := range tables {
		is := table.Definition
		if len(is.Columns) == len(paymentsColumns[is.Name]) && slices.ContainsFunc(s.Shards, func(shard Shard) bool {
			return shard.Name == is.Schema && shard.Node == node
		}) {
			continue
		}
		slices.SortFunc(is.Columns, func(a, b pastColumn) int { return a.ID - b.ID })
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
			image, err := imageOf(row, is.Columns)
			sum.addImage(image)
			return err
		}); err != nil {
			return nil, fmt.Errorf("could not read %s on %s: %w", table.Qualified, node, err)
		}
		others = append(others, OtherTable{node, is.Schema, is.Name, sum.rows, sum.entry(is.Columns, is.Parents)})
	}
	return others, nil
}

func imageOf(row string, columns []pastColumn) (image []byte, err error) {
	var values map[string]*string
	err = json.Unmarshal([]byte(row), &values)
	for _, column := range columns {
		if value := values[column.Name]; value != nil {
			image = appendValue(image, column.ID, *value)
		}
	}
	return image, err
}
