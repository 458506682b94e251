package feed

import (
	"iter"
	"strconv"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/commits"
)

// Commit is one transaction, with its parts on all nodes. It is good only until the next event.
type Commit struct {
	// Timestamp is what tidemark.last_commit_ts() gave, in microseconds since 1970. Two transactions may share one.
	Timestamp int64
	// Home is the node that took the timestamp. It is empty for commits from before release 0.4.0, of which all that share a
	// timestamp come as one.
	Home string

	transaction *commits.Transaction
	filter      *filter
}

// ID is the same each time that the transaction is read, and no other has it.
func (c *Commit) ID() string { return string(c.appendID(nil)) }

func (c *Commit) appendID(b []byte) []byte {
	if b = strconv.AppendInt(b, c.Timestamp, 10); c.Home != "" {
		b = append(append(b, '-'), c.Home...)
	}
	return b
}

// The values of Change.Op.
const (
	Insert = "insert"
	Update = "update"
	Delete = "delete"
	// Truncate removes all rows of a table. A small table's are deleted one by one instead.
	Truncate = "truncate"
	// Schema is one statement that changes the schema.
	Schema = "schema"
)

// Change is one thing that a transaction did. Its rows are good only until the next Change.
type Change struct {
	Node, Op string
	// Schema and Table are the table's names at that moment. A schema change has them if it concerns one table.
	Schema, Table string
	// An insert has no Before, and a delete no After.
	Before, After Row
	// SQL is the statement of a schema change, without its secrets.
	SQL string
	// Tables says what became of those that a schema change concerns. If it runs as several statements, the last one has them.
	Tables []Table
}

// Table is a table after a schema change.
type Table struct {
	Schema string `json:"schema"`
	Name   string `json:"table"`
	// FormerSchema and FormerName are set if it was renamed.
	FormerSchema string   `json:"former_schema,omitempty"`
	FormerName   string   `json:"former_table,omitempty"`
	Created      bool     `json:"created,omitempty"`
	Dropped      bool     `json:"dropped,omitempty"`
	Columns      []Column `json:"columns,omitempty"`
}

// Column is one of a table's columns.
type Column struct {
	Name string `json:"name"`
	Type string `json:"type"`
	// Key says that it is part of the primary key.
	Key bool `json:"key,omitempty"`
	// FormerName is set if it was renamed.
	FormerName string `json:"former_name,omitempty"`
	// Filled is the value that the existing rows got, if the column is new and that is not NULL.
	Filled *string `json:"filled,omitempty"`
}

// Row is a row before or after a change, or none.
type Row struct {
	table *change.Definition
	image change.Image
}

// Value is one column of a row.
type Value struct {
	Column, Type string
	// Key says that the column is part of the primary key.
	Key bool
	// Text is as PostgreSQL prints it, in UTC and ISO style. It is nil for NULL, and if the value is Unchanged.
	Text []byte
	// Unchanged says that the value is left out, because it is over 512 bytes and the update left it alone.
	Unchanged bool
}

// Exists is false for the row before an insert or after a delete.
func (r Row) Exists() bool { return r.image != nil }

// Values gives every column, in the table's order.
func (r Row) Values() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		if !r.Exists() {
			return
		}
		for f := range r.table.Fields(r.image) {
			if !yield(Value{f.Name, f.Type, isKey(r.table, f.ID), f.Text, f.Omitted}) {
				return
			}
		}
	}
}

func isKey(d *change.Definition, column change.ColumnID) bool {
	for _, id := range d.Key {
		if id == column {
			return true
		}
	}
	return false
}

// Changes gives them node by node, and on each in the order in which they were made. It holds only a few in memory, and can be used again.
func (c *Commit) Changes() iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		for made, err := range c.filter.narrow(c.transaction) {
			if err != nil {
				yield(Change{}, err)
				return
			} else if made.Schema == nil {
				d := made.Table
				row := Change{Node: string(made.Node), Op: made.Row.Operation(), Schema: d.Schema, Table: d.Name, Before: Row{d, made.Row.Old}, After: Row{d, made.Row.New}}
				if !yield(row, nil) {
					return
				}
				continue
			}
			for _, step := range describeSchemaChange(string(made.Node), made.Schema) {
				if !yield(step, nil) {
					return
				}
			}
		}
	}
}

func describeSchemaChange(node string, s *commits.SchemaChange) (changes []Change) {
	var tables []Table
	for _, r := range s.Tables {
		if r.Discarded && r.Was != nil {
			changes = append(changes, Change{Node: node, Op: Truncate, Schema: r.Was.Schema, Table: r.Was.Name})
		}
		tables = append(tables, describeTable(r.Was, r.Is))
	}
	for i, sql := range s.Statements {
		c := Change{Node: node, Op: Schema, SQL: sql}
		if len(tables) == 1 {
			c.Schema, c.Table = tables[0].Schema, tables[0].Name
		}
		if i == len(s.Statements)-1 {
			c.Tables = tables
		}
		changes = append(changes, c)
	}
	return changes
}

func describeTable(was, is *change.Definition) Table {
	if is == nil {
		return Table{Schema: was.Schema, Name: was.Name, Dropped: true}
	}
	t := Table{Schema: is.Schema, Name: is.Name, Created: was == nil}
	former := map[change.ColumnID]string{}
	if was != nil {
		if nameOf(was) != nameOf(is) {
			t.FormerSchema, t.FormerName = was.Schema, was.Name
		}
		for _, c := range was.Columns {
			former[c.ID] = c.Name
		}
	}
	for _, c := range is.Columns {
		column := Column{Name: c.Name, Type: c.Type, Key: isKey(is, c.ID)}
		if name, existed := former[c.ID]; existed && name != c.Name {
			column.FormerName = name
		} else if !existed && was != nil && c.Birth.Valid {
			column.Filled = &c.Birth.Text
		}
		t.Columns = append(t.Columns, column)
	}
	return t
}
