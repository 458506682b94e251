package history

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Roller gives the same digest as Contents.Digest, but works only on the schemas that have changed. A node seals fifty
// batches a second, and may have ten thousand tables.
type Roller struct {
	contents Contents
	schemas  []*rolledSchema // by name
	schemaOf map[change.TableID]*rolledSchema
	parts    []checksum.Part // scratch
}

type rolledSchema struct {
	name   string
	tables []namedTable // by name, the empty ones too
	stale  bool
	digest *fleet.Digest // nil if it has no rows
}

type namedTable struct {
	id      change.TableID
	name    string
	heading checksum.Heading
	// entry was worked out when the table held entryOf.
	entry   fleet.Digest
	entryOf Table
}

// NewRoller follows contents, which the caller goes on changing. Every table with rows must have a definition.
func NewRoller(contents Contents) *Roller {
	r := &Roller{contents: contents, schemaOf: map[change.TableID]*rolledSchema{}}
	r.Redefine(slices.Collect(maps.Keys(contents.Definitions)))
	return r
}

// Redefine must be told of every id whose definition has come, changed or gone since the last call.
func (r *Roller) Redefine(ids []change.TableID) {
	listed := map[change.TableID]bool{}
	touched := map[*rolledSchema]bool{}
	for _, id := range ids {
		listed[id] = true
		if s := r.schemaOf[id]; s != nil {
			touched[s] = true
			delete(r.schemaOf, id)
		}
	}
	for s := range touched {
		s.tables = slices.DeleteFunc(s.tables, func(t namedTable) bool { return listed[t.id] })
	}
	for id := range listed {
		if d, exists := r.contents.Definitions[id]; exists {
			s := r.schema(d.Schema)
			s.tables = append(s.tables, namedTable{id: id, name: d.Name, heading: checksum.NewHeading(d)})
			r.schemaOf[id], touched[s] = s, true
		}
	}
	for s := range touched {
		s.stale = true
		slices.SortFunc(s.tables, func(a, b namedTable) int { return cmp.Compare(a.name, b.name) })
	}
	r.schemas = slices.DeleteFunc(r.schemas, func(s *rolledSchema) bool { return len(s.tables) == 0 })
}

func (r *Roller) schema(name string) *rolledSchema {
	i, found := slices.BinarySearchFunc(r.schemas, name, func(s *rolledSchema, name string) int { return cmp.Compare(s.name, name) })
	if !found {
		r.schemas = slices.Insert(r.schemas, i, &rolledSchema{name: name})
	}
	return r.schemas[i]
}

// Digest must be told of every table that has changed since the last call.
func (r *Roller) Digest(changed []change.TableID) fleet.Digest {
	for _, id := range changed {
		if s := r.schemaOf[id]; s != nil { // else it has just been dropped
			s.stale = true
		}
	}
	schemas := make([]checksum.Part, 0, len(r.schemas))
	for _, s := range r.schemas {
		if s.stale {
			s.digest, s.stale = r.roll(s), false
		}
		if s.digest != nil {
			schemas = append(schemas, checksum.Part{Name: s.name, Digest: *s.digest})
		}
	}
	return checksum.RollUp(checksum.Node, schemas)
}

func (r *Roller) roll(s *rolledSchema) *fleet.Digest {
	r.parts = r.parts[:0]
	for i := range s.tables {
		t := &s.tables[i]
		table, hasRows := r.contents.Tables[t.id]
		if !hasRows {
			continue
		}
		if table != t.entryOf {
			t.entry = t.heading.Entry(table.Rows, table.Digest)
			t.entryOf = table
		}
		r.parts = append(r.parts, checksum.Part{Name: t.name, Digest: t.entry})
	}
	if len(r.parts) == 0 {
		return nil
	}
	digest := checksum.RollUp(checksum.Schema, r.parts)
	return &digest
}
