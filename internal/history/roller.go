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
// batches a second, and may have ten thousand tables. It is good until a definition changes.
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
	byName := map[string]*rolledSchema{}
	for id, d := range contents.Definitions {
		s := byName[d.Schema]
		if s == nil {
			s = &rolledSchema{name: d.Schema, stale: true}
			byName[d.Schema] = s
		}
		s.tables = append(s.tables, namedTable{id: id, name: d.Name, heading: checksum.NewHeading(d)})
		r.schemaOf[id] = s
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		slices.SortFunc(byName[name].tables, func(a, b namedTable) int { return cmp.Compare(a.name, b.name) })
		r.schemas = append(r.schemas, byName[name])
	}
	return r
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
