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
	Definition pastDefinition
}

type pastDefinition struct {
	Schema, Name string
	Parents      []string // every ancestor
	Columns      []pastColumn
	Binding      []int
}

type pastColumn struct {
	ID    int
	Name  string
	Birth *string // in hexadecimal
}

// numbered gives columns with the ids 1, 2 and so on.
func numbered(names ...string) (columns []pastColumn) {
	for i, name := range names {
		columns = append(columns, pastColumn{ID: i + 1, Name: name})
	}
	return columns
}

// paymentsColumns are those that each table of a shard is made with.
var paymentsColumns = map[string][]string{
	"bounds":   {"first_account", "end_account"},
	"accounts": {"id", "balance", "holder"},
	"ledger":   {"id", "account", "counterparty", "amount", "created_at", "memo"},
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
		shard := slices.IndexFunc(s.Shards, func(shard Shard) bool { return shard.Name == is.Schema && shard.Node == node })
		if shard >= 0 && len(is.Columns) == len(paymentsColumns[is.Name]) {
			if s.Shards[shard].Bindings == nil {
				s.Shards[shard].Bindings = map[string][]int{}
			}
			s.Shards[shard].Bindings[is.Name] = is.Binding
			continue
		}
		slices.SortFunc(is.Columns, func(a, b pastColumn) int { return a.ID - b.ID })
		sum, keys := tableSum{definition: is}, map[string]bool{}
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
			values, err := valuesOf(row, is.Columns)
			if key := string(sum.addRow(values)); keys[key] {
				return fmt.Errorf("two rows have the key of %s, so the checksum does not prove them", row)
			} else if len(is.Binding) > 0 {
				keys[key] = true
			}
			return err
		}); err != nil {
			return nil, fmt.Errorf("could not read %s on %s: %w", table.Qualified, node, err)
		}
		others = append(others, OtherTable{node, is.Schema, is.Name, sum.rows, sum.entry()})
	}
	return others, nil
}

func valuesOf(row string, columns []pastColumn) (values []*string, err error) {
	var byName map[string]*string
	err = json.Unmarshal([]byte(row), &byName)
	for _, column := range columns {
		values = append(values, byName[column.Name])
	}
	return values, err
}
