package change

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"
)

// TableID identifies a table or a sequence on both twins, across renames. In JSON it is a decimal string.
type TableID int64

// MarshalText implements encoding.TextMarshaler.
func (id TableID) MarshalText() ([]byte, error) { return strconv.AppendInt(nil, int64(id), 10), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *TableID) UnmarshalText(text []byte) error {
	n, err := strconv.ParseInt(string(text), 10, 64)
	*id = TableID(n)
	return err
}

// Definition names a table or a sequence, and a table's columns.
type Definition struct {
	ID         TableID    `json:"id"`
	Kind       string     `json:"kind"`
	Schema     string     `json:"schema"`
	Name       string     `json:"name"`
	Columns    []Column   `json:"columns"`
	Key        []ColumnID `json:"key"`
	Splittable bool       `json:"splittable"`
	// Binding lists the columns that tie a large value to its row, in rising order. A table without one has no large values.
	Binding []ColumnID `json:"binding"`
	// Parents are the qualified names of the tables that it inherits from or is a partition of, at any depth.
	Parents []string `json:"parents"`

	// Follows is set only in the schema change that begins a new generation of a table. A later definition of the same id lacks it.
	Follows *Follows `json:"follows"`

	// JSON is the definition as the extension wrote it, which may say more than the fields above.
	JSON []byte `json:"-"`
}

// Follows names the id that a table had before its images changed wholesale.
type Follows struct {
	ID   TableID   `json:"id"`
	Rows FirstRows `json:"rows"`
	// Rebinds says that the rows which it kept have their large values bound to another key.
	Rebinds bool `json:"rebinds"`
}

// FirstRows says what a table's new generation starts with.
type FirstRows string

// The values of FirstRows.
const (
	RowsNone FirstRows = "none" // nothing
	RowsSent FirstRows = "sent" // nothing, and its rows follow as inserts in the same transaction
	RowsKept FirstRows = "kept" // the former generation's last rows, imaged under the new definition
)

// Column is one column of a definition.
type Column struct {
	ID   ColumnID `json:"id"`
	Name string   `json:"name"`
	Type string   `json:"type"`
	// Birth is the text that the rows which already existed held when the column was added, or nil if they held NULL.
	// An image has no entry for a column that equals it. It is not always valid UTF-8, so JSON has it in Base64.
	Birth *[]byte `json:"birth,omitempty"`
}

// SameColumns reports whether two definitions agree in their columns' ids, names, types and birth values.
func (d Definition) SameColumns(other Definition) bool {
	return slices.EqualFunc(d.Columns, other.Columns, func(a, b Column) bool {
		return a.ID == b.ID && a.Name == b.Name && a.Type == b.Type &&
			(a.Birth == nil) == (b.Birth == nil) && (a.Birth == nil || bytes.Equal(*a.Birth, *b.Birth))
	})
}

// IsTable tells a table from a sequence.
func (d Definition) IsTable() bool { return d.Kind == "table" }

func (d Definition) String() string { return d.Schema + "." + d.Name }

// ParseDefinition reads a definition's JSON, and keeps it.
func ParseDefinition(text []byte) (Definition, error) {
	d := Definition{JSON: text}
	if err := json.Unmarshal(text, &d); err != nil || d.ID == 0 {
		return Definition{}, malformed("definition", len(text))
	}
	return d, nil
}

// SchemaChange is what the agent needs to know of a schema change. Only the extension reads the rest.
type SchemaChange struct {
	SQL     string
	Defined []Definition
	Dropped []TableID
	Emptied []TableID // all their rows are logged as deleted before it, and as inserted after it
	// Discarded are the dropped ids whose rows were not logged as deleted. Their sums are thrown away.
	Discarded []TableID
}

// ParseSchemaChange reads a schema change's JSON. The result does not point into text.
func ParseSchemaChange(text []byte) (SchemaChange, error) {
	var raw struct {
		SQL       string            `json:"sql"`
		Defined   []json.RawMessage `json:"defined"`
		Dropped   []TableID         `json:"dropped"`
		Emptied   []TableID         `json:"emptied"`
		Discarded []TableID         `json:"discarded"`
	}
	if err := json.Unmarshal(text, &raw); err != nil {
		return SchemaChange{}, malformed("schema change", len(text))
	}
	s := SchemaChange{SQL: raw.SQL, Dropped: raw.Dropped, Emptied: raw.Emptied, Discarded: raw.Discarded}
	for _, text := range raw.Defined {
		d, err := ParseDefinition(text)
		if err != nil {
			return SchemaChange{}, err
		}
		s.Defined = append(s.Defined, d)
	}
	return s, nil
}
