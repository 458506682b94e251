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
	schemas  []checksum.Part // by name
	tables   map[change.TableID]rolledTable
}

type rolledSchema struct {
	part   *checksum.Part  // in Roller.schemas
	tables []checksum.Part // by name, so that RollUp leaves each where it is
}

type rolledTable struct {
	schema *rolledSchema
	index  int // in schema.tables
	shape  fleet.Digest
}

// NewRoller follows contents, which the caller goes on changing.
func NewRoller(contents Contents) *Roller {
	r := &Roller{contents: contents, tables: map[change.TableID]rolledTable{}}
	bySchema := map[string][]change.TableID{}
	for id, d := range contents.Definitions {
		if d.IsTable() {
			bySchema[d.Schema] = append(bySchema[d.Schema], id)
		}
	}
	r.schemas = make([]checksum.Part, len(bySchema))
	for i, name := range slices.Sorted(maps.Keys(bySchema)) {
		ids := bySchema[name]
		slices.SortFunc(ids, func(a, b change.TableID) int {
			return cmp.Compare(contents.Definitions[a].Name, contents.Definitions[b].Name)
		})
		r.schemas[i].Name = name
		schema := &rolledSchema{part: &r.schemas[i], tables: make([]checksum.Part, len(ids))}
		for index, id := range ids {
			d := contents.Definitions[id]
			schema.tables[index].Name = d.Name
			r.tables[id] = rolledTable{schema, index, checksum.Shape(d)}
		}
	}
	r.refresh(slices.Collect(maps.Keys(r.tables)))
	return r
}

// Digest must be told of every table that has changed since the last call.
func (r *Roller) Digest(changed []change.TableID) fleet.Digest {
	r.refresh(changed)
	return checksum.RollUp(checksum.Node, r.schemas)
}

func (r *Roller) refresh(changed []change.TableID) {
	stale := map[*rolledSchema]bool{}
	for _, id := range changed {
		if t, exists := r.tables[id]; exists { // else it has just been dropped
			t.schema.tables[t.index].Digest = checksum.Table(r.contents.RowsDigest(id), t.shape)
			stale[t.schema] = true
		}
	}
	for schema := range stale {
		schema.part.Digest = checksum.RollUp(checksum.Schema, schema.tables)
	}
}
