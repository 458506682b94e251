// Package history keeps a standby node's books: its sealed batches, what it held at each, and the ledger's markers.
//
// The rows of a batch are applied on several connections, so the tables alone never say where a node is. Only a sealed
// batch does. Settle returns the tables to one.
package history

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Contents says what a node holds at one moment, without the rows themselves.
type Contents struct {
	Definitions map[change.TableID]change.Definition
	// Tables has the tables that are not empty.
	Tables map[change.TableID]Table
	// Sequences may run ahead of Definitions, because they are sampled a little after the moment.
	Sequences map[change.TableID]Range
}

// Table is the checksum of a table's rows.
type Table struct {
	Rows   int64
	Digest fleet.Digest
}

// NewContents gives the contents of an empty node.
func NewContents() Contents {
	return Contents{map[change.TableID]change.Definition{}, map[change.TableID]Table{}, map[change.TableID]Range{}}
}

// SetTable records a table's checksum.
func (c Contents) SetTable(id change.TableID, sum *checksum.Table) {
	if sum.IsEmpty() {
		delete(c.Tables, id)
	} else {
		c.Tables[id] = Table{sum.Rows(), sum.Digest()}
	}
}

// Matches reports whether a table has this checksum.
func (c Contents) Matches(id change.TableID, sum *checksum.Table) bool {
	table, hasRows := c.Tables[id]
	return !hasRows && sum.IsEmpty() || table == Table{sum.Rows(), sum.Digest()}
}

// Each column's share of a checksum takes 2 KiB, and a node may have ten thousand tables. Such a node keeps the shares only of
// its large tables. If a small one loses a column, its rows are read again.
const (
	ManyRows   = 10_000
	fewColumns = 16 << 10
)

// KeepsColumns reports whether the books should have a table's checksum by column.
func (c Contents) KeepsColumns(d change.Definition, rows int64) bool {
	return rows >= ManyRows || len(c.Definitions)*len(d.Columns) <= fewColumns
}

// BlankSum gives an empty checksum in the form that the books should have for a table.
func (c Contents) BlankSum(id change.TableID) *checksum.Table {
	d := c.Definitions[id]
	if len(d.Binding) > 0 && c.KeepsColumns(d, c.Tables[id].Rows) {
		return checksum.NewTableByColumn(d.Binding)
	}
	return checksum.NewTableFor(d)
}

// Redefine follows a schema change.
func (c Contents) Redefine(s change.SchemaChange) {
	for _, id := range s.Dropped {
		delete(c.Definitions, id)
		delete(c.Sequences, id)
	}
	for _, d := range s.Defined {
		c.Definitions[d.ID] = d
	}
}

// Schemas gives the digest of each schema that has rows.
func (c Contents) Schemas() []checksum.Part {
	tables := map[string][]checksum.Part{}
	for id, table := range c.Tables {
		d := c.Definitions[id]
		entry := checksum.NewHeading(d).Entry(table.Rows, table.Digest)
		tables[d.Schema] = append(tables[d.Schema], checksum.Part{Name: d.Name, Digest: entry})
	}
	schemas := make([]checksum.Part, 0, len(tables))
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		schemas = append(schemas, checksum.Part{Name: name, Digest: checksum.RollUp(checksum.Schema, tables[name])})
	}
	return schemas
}

// Digest is the node's digest, from which the marker's checksum is made.
func (c Contents) Digest() fleet.Digest { return checksum.RollUp(checksum.Node, c.Schemas()) }

// FullSummary encodes all of the contents.
func (c Contents) FullSummary() []byte {
	s := c.summary(slices.Collect(maps.Keys(c.Tables)), slices.Collect(maps.Keys(c.Sequences)))
	for _, d := range c.Definitions {
		s.Definitions = append(s.Definitions, d.JSON)
	}
	return encode(s)
}

// PartialSummary encodes only these tables and sequences. From format 4 on, its batch may also have defined and dropped some ids.
func (c Contents) PartialSummary(tables, sequences, defined, dropped []change.TableID) []byte {
	s := c.summary(tables, sequences)
	for _, id := range defined {
		if d, exists := c.Definitions[id]; exists {
			s.Definitions = append(s.Definitions, d.JSON)
		}
	}
	for _, id := range dropped {
		s.Dropped = append(s.Dropped, int64(id))
	}
	return encode(s)
}

func (c Contents) summary(tables, sequences []change.TableID) *wire.Summary {
	s := &wire.Summary{}
	for _, id := range tables {
		entry := &wire.TableSummary{Id: int64(id)}
		if table, ok := c.Tables[id]; ok {
			entry.Rows, entry.Digest = table.Rows, table.Digest[:]
		}
		s.Tables = append(s.Tables, entry)
	}
	for _, id := range sequences {
		if r, ok := c.Sequences[id]; ok {
			s.Sequences = append(s.Sequences, r.summary(id))
		}
	}
	return s
}

func encode(s *wire.Summary) []byte {
	b, err := proto.MarshalOptions{}.MarshalAppend([]byte{}, s)
	if err != nil {
		panic(err) // it has no field that can fail to encode
	}
	return b
}

// Advance moves the contents on to the next batch. It does not check them against the batch's digest.
func (c Contents) Advance(b Batch) error {
	var s wire.Summary
	if err := proto.Unmarshal(b.Summary, &s); err != nil {
		return problem.New(problem.Corrupt, "cannot parse the summary of batch %v: %w", b.U, err).WithHint(copyAgain)
	}
	if b.Full {
		clear(c.Definitions)
		clear(c.Tables)
		clear(c.Sequences)
	}
	for _, id := range s.Dropped {
		delete(c.Definitions, change.TableID(id))
		delete(c.Sequences, change.TableID(id))
	}
	for _, text := range s.Definitions {
		d, err := change.ParseDefinition(text)
		if err != nil {
			return err
		}
		c.Definitions[d.ID] = d
	}
	for _, t := range s.Tables {
		if len(t.Digest) == 0 {
			delete(c.Tables, change.TableID(t.Id))
		} else {
			c.Tables[change.TableID(t.Id)] = Table{t.Rows, fleet.DigestFrom(t.Digest)}
		}
	}
	for _, r := range s.Sequences {
		c.Sequences[change.TableID(r.Id)] = rangeOf(r)
	}
	return nil
}

const copyAgain = `The node's own records are damaged. Run "tidemark recopy" for this node.`
