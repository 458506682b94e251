package change

import (
	"encoding/hex"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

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
	// Binding lists, in rising order, the columns of the key by which the checksum ties each value to its row. Without one the
	// checksum is over whole rows.
	Binding []ColumnID `json:"binding,omitempty"`

	// JSON is the definition as the extension wrote it, which may say more than the fields above.
	JSON []byte `json:"-"`
	// Format0 says that the table is hashed as in format 0. Only a reader that was asked for that format sets it.
	Format0 bool `json:"-"`
}

// Column is one column of a definition.
type Column struct {
	ID    ColumnID `json:"id"`
	Name  string   `json:"name"`
	Type  string   `json:"type"`
	Birth Birth    `json:"birth,omitzero"`
}

// Birth is the value that a table's rows got when a column was added, if that was not NULL. In JSON it is hexadecimal, because
// the text need not be valid UTF-8.
type Birth struct {
	Text  string
	Valid bool
}

// MarshalText implements encoding.TextMarshaler.
func (b Birth) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, []byte(b.Text)), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Birth) UnmarshalText(digits []byte) error {
	text, err := hex.AppendDecode(nil, digits)
	*b = Birth{string(text), true}
	return err
}

// HasColumn reports whether the table has a column with this id.
func (d Definition) HasColumn(id ColumnID) bool {
	return slices.ContainsFunc(d.Columns, func(c Column) bool { return c.ID == id })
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
	Then    []string // the further statements, if it travels as several
	Defined []Definition
	Dropped []TableID
	Emptied []TableID // they hold no rows when it runs, and all their rows are logged as inserted after it
	// UnloggedDrops has, for each table, the columns that it loses although no record removes their values.
	UnloggedDrops map[TableID]map[ColumnID]bool
	// Discarded are those of the dropped ids whose rows were not logged as deleted.
	Discarded []Generation
	// Builds has the numbers of the index builds and rewrites that were going on when it was logged, its own among them.
	Builds []int64
	// Truncates says that it has no statement to replay: it only discards rows.
	Truncates bool
	// Schemas are all that it has changed or copied definitions from. It is nil if they are not known, and empty for a change to roles.
	Schemas []string
	// Renames says that a name in those may now mean another object.
	Renames bool
	// KeepsRoles says that it is known to have altered or dropped no role, membership or user mapping.
	KeepsRoles bool
	// ByHand says that it ran with tidemark.internal on, and IsDump that it carries the primary's whole schema. Only a restore uses either.
	ByHand, IsDump bool
	// Remedies are schema changes that an operator had run by hand on the standby, before it replayed this one.
	Remedies [][]byte
}

// OnlyForRestores reports whether the standby stores the change without running it.
func (s SchemaChange) OnlyForRestores() bool { return s.ByHand || s.IsDump }

// Generation is an id that ends without its rows being logged. Next is the id under which its table goes on, or 0.
type Generation struct {
	ID   TableID `json:"id"`
	Next TableID `json:"next,omitempty"`
}

// Discards reports whether the change ends an id without its rows being logged.
func (s SchemaChange) Discards(id TableID) bool {
	return slices.ContainsFunc(s.Discarded, func(g Generation) bool { return g.ID == id })
}

// Turns reports whether the change, in giving a table its next definition, alters the checksum of the rows that it has.
func (s SchemaChange) Turns(was, next Definition) bool {
	return len(s.UnloggedDrops[next.ID]) > 0 || !slices.Equal(was.Binding, next.Binding)
}

// UnloggedDrop is one of SchemaChange.UnloggedDrops, as the JSON has it.
type UnloggedDrop struct {
	ID     TableID  `json:"id"`
	Column ColumnID `json:"column,string"`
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
		Format  int                    `json:"format"` // absent in format 1
		SQL     string                 `json:"sql"`
		Then    []struct{ SQL string } `json:"then"`
		Defined []json.RawMessage      `json:"defined"`
		Dropped []TableID              `json:"dropped"`
		Emptied []TableID              `json:"emptied"`

		Discarded []Generation `json:"discarded"`
		Builds    string       `json:"builds"`
		Truncates bool         `json:"truncates,string"`
		Schemas   []string     `json:"schemas"`
		Renames   bool         `json:"renames,string"`

		KeepsRoles bool `json:"keeps_roles,string"`

		UnloggedDrops []UnloggedDrop `json:"unlogged_drops"`

		ByHand   bool              `json:"by_hand,string"`
		Dump     json.RawMessage   `json:"schema_dump"`
		Remedies []json.RawMessage `json:"remedies"`
	}
	if err := json.Unmarshal(text, &raw); raw.Format > release.FileFormat {
		return SchemaChange{}, problem.Newer("a schema change").WithDetail("It has format %d, and this release has %d.", raw.Format, release.FileFormat)
	} else if err != nil {
		return SchemaChange{}, malformed("schema change", len(text))
	}
	s := SchemaChange{SQL: raw.SQL, Dropped: raw.Dropped, Emptied: raw.Emptied, Discarded: raw.Discarded, Truncates: raw.Truncates}
	s.Schemas, s.Renames = raw.Schemas, raw.Renames
	s.KeepsRoles = raw.KeepsRoles || raw.Truncates || len(raw.Schemas) > 0 // before format 5 only the other two show it
	for word := range strings.FieldsSeq(raw.Builds) {
		number, err := strconv.ParseInt(word, 10, 64)
		if err != nil {
			return SchemaChange{}, malformed("schema change", len(text))
		}
		s.Builds = append(s.Builds, number)
	}
	s.ByHand, s.IsDump = raw.ByHand, raw.Dump != nil
	for _, remedy := range raw.Remedies {
		s.Remedies = append(s.Remedies, remedy)
	}
	for _, next := range raw.Then {
		s.Then = append(s.Then, next.SQL)
	}
	s.UnloggedDrops = map[TableID]map[ColumnID]bool{}
	for _, drop := range raw.UnloggedDrops {
		if s.UnloggedDrops[drop.ID] == nil {
			s.UnloggedDrops[drop.ID] = map[ColumnID]bool{}
		}
		s.UnloggedDrops[drop.ID][drop.Column] = true
	}
	for _, text := range raw.Defined {
		d, err := ParseDefinition(text)
		if err != nil {
			return SchemaChange{}, err
		}
		s.Defined = append(s.Defined, d)
	}
	return s, nil
}
