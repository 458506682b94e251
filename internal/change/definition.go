package change

import (
	"encoding/json"
	"strconv"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/release"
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
	// Parents are the qualified names of all the tables that it inherits from or is a partition of, directly or not.
	Parents []string `json:"parents,omitempty"`

	// JSON is the definition as the extension wrote it, which may say more than the fields above.
	JSON []byte `json:"-"`
}

// Column is one column of a definition.
type Column struct {
	ID   ColumnID `json:"id"`
	Name string   `json:"name"`
	Type string   `json:"type"`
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
}

// SchemaChangeLocks gives about how many locks the standby needs for a schema change, or 0 if the change does not say.
func SchemaChangeLocks(text []byte) uint32 {
	var raw struct {
		Locks uint32 `json:"locks"`
	}
	_ = json.Unmarshal(text, &raw) // the standby reports one that is malformed
	return raw.Locks
}

// ParseSchemaChange reads a schema change's JSON. The result does not point into text.
func ParseSchemaChange(text []byte) (SchemaChange, error) {
	var raw struct {
		Format  int               `json:"format"` // absent in format 1
		SQL     string            `json:"sql"`
		Defined []json.RawMessage `json:"defined"`
		Dropped []TableID         `json:"dropped"`
		Emptied []TableID         `json:"emptied"`
	}
	if err := json.Unmarshal(text, &raw); raw.Format > release.Format {
		return SchemaChange{}, problem.Newer("a schema change").WithDetail("It has format %d, and this release has %d.", raw.Format, release.Format)
	} else if err != nil {
		return SchemaChange{}, malformed("schema change", len(text))
	}
	s := SchemaChange{SQL: raw.SQL, Dropped: raw.Dropped, Emptied: raw.Emptied}
	for _, text := range raw.Defined {
		d, err := ParseDefinition(text)
		if err != nil {
			return SchemaChange{}, err
		}
		s.Defined = append(s.Defined, d)
	}
	return s, nil
}
