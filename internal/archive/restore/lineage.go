package restore

import (
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
)

// lineage says how to read the deltas of a table that has a binding somewhere on a route.
type lineage struct {
	// fixed has the columns that are in all of those bindings. An update that omits a value has changed none of them.
	fixed []change.ColumnID
	// rebound says that one of them is not the sync point's.
	rebound bool
	// dropped has the columns that older images have, and that no delta removes.
	dropped map[change.ColumnID]bool
}

// lineagesOf leaves out the tables that never have a binding.
func lineagesOf(it *archive.Itinerary) (map[change.TableID]*lineage, error) {
	lineages := map[change.TableID]*lineage{}
	see := func(d change.Definition) {
		if len(d.Binding) == 0 {
			return
		}
		l := lineages[d.ID]
		if l == nil {
			l = &lineage{fixed: slices.Clone(d.Binding), dropped: map[change.ColumnID]bool{}}
			lineages[d.ID] = l
		}
		l.fixed = slices.DeleteFunc(l.fixed, func(id change.ColumnID) bool { return !slices.Contains(d.Binding, id) })
		l.rebound = l.rebound || !slices.Equal(d.Binding, it.Contents.Definitions[d.ID].Binding)
	}
	for _, d := range it.Manifest.Contents.Definitions {
		see(d)
	}
	for _, text := range it.ChangesSinceBase() {
		s, err := change.ParseSchemaChange(text)
		if err != nil {
			return nil, err
		}
		for id, columns := range s.UnloggedDrops {
			if l := lineages[id]; l != nil {
				maps.Copy(l.dropped, columns)
			}
		}
		for _, d := range s.Defined {
			see(d)
		}
	}
	return lineages, nil
}
