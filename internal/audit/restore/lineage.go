package restore

import (
	"context"
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/audit/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// DROP COLUMN gives a large table a new id and logs no rows, so the rows that it kept are in the archive only under the former
// id, with the column. A restore takes the column out of the former id's deltas, and counts them for the new one.

// generation is one of the ids under which a table's present rows are in the archive.
type generation struct {
	id change.TableID
	// columns are those that it kept of the generation before.
	columns map[change.ColumnID]bool
	rebinds bool // it began with a new binding; see rebinding.go
	binding []change.ColumnID
	present change.TableID // the last of the lineage
}

// lineage is a table's generations since the base, oldest first. Each kept the rows of the one before.
type lineage []generation

// lineages has each table of a sync point that has several generations, under all of their ids.
type lineages map[change.TableID]lineage

func lineagesOf(it *archive.Itinerary) (lineages, error) {
	begun := map[change.TableID]change.Definition{}
	for _, text := range it.SchemaChanges[len(it.Manifest.SchemaChanges):] {
		s, err := change.ParseSchemaChange(text)
		if err != nil {
			return nil, err
		}
		for _, d := range s.Defined {
			if d.Follows != nil && d.Follows.Rows == change.RowsKept {
				begun[d.ID] = d
			}
		}
	}
	all := lineages{}
	for id, present := range it.Contents.Definitions {
		var l lineage
		for d, follows := begun[id]; follows; d, follows = begun[id] {
			// The checksum vouches for the present columns, so no archived schema change can take the values of one away.
			columns := map[change.ColumnID]bool{}
			for _, c := range slices.Concat(d.Columns, present.Columns) {
				columns[c.ID] = true
			}
			delete(begun, id) // so that even a forged chain ends
			l, id = append(l, generation{id, columns, d.Follows.Rebinds, d.Binding, present.ID}), d.Follows.ID
		}
		if l != nil {
			l = append(l, generation{id: id})
			slices.Reverse(l)
			for _, g := range l {
				all[g.id] = l
			}
		}
	}
	return all, nil
}

func (l lineage) last() change.TableID { return l[len(l)-1].id }

// after gives the generations that followed one.
func (l lineage) after(id change.TableID) lineage {
	return l[1+slices.IndexFunc(l, func(g generation) bool { return g.id == id }):]
}

// inherit gives a delta of the generation before as this one would have had it.
func (g generation) inherit(delta change.Delta) (change.Delta, error) {
	keep := func(id change.ColumnID) bool { return g.columns[id] }
	projected := make(change.Delta, 0, len(delta))
	err := delta.Each(func(p change.Pair) {
		// An image that was only a large value of a dropped column has nothing left.
		if p = (change.Pair{Old: p.Old.Project(keep), New: p.New.Project(keep)}); p.Old != nil || p.New != nil {
			projected = projected.Append(p)
		}
	})
	return projected, err
}

// bringForward makes an archived change one of its table's present generation.
func (all lineages) bringForward(c *wire.ArchivedChange) (err error) {
	l := all[change.TableID(c.Table)]
	if l == nil {
		return nil
	}
	for _, g := range l.after(change.TableID(c.Table)) {
		if g.rebinds {
			c.Delta = nil // openingRows stands for it
		}
		if c.Delta, err = g.inherit(c.Delta); err != nil {
			return err
		}
	}
	c.Table = int64(l.last())
	return nil
}

// presentSources is sourcesOf, with every change brought forward.
func presentSources(it *archive.Itinerary) ([]source, error) {
	all, err := lineagesOf(it)
	return all.sources(it), err
}

func (all lineages) sources(it *archive.Itinerary) []source {
	sources := sourcesOf(it)
	for _, id := range slices.Sorted(maps.Keys(all)) {
		if l := all[id]; id == l.last() && l.lastRebinding() > 0 {
			sources = append(sources, l.openingRows(it, l.lastRebinding()))
		}
	}
	for i := 0; len(all) > 0 && i < len(sources); i++ {
		s := &sources[i]
		s.adapt, s.tables = all.bringForward, slices.Clone(s.tables)
		for j, id := range s.tables {
			if l := all[change.TableID(id)]; l != nil {
				s.tables[j] = int64(l.last())
			}
		}
	}
	return sources
}

// provisionalSums is what the archive proves of the tables that were provisional at the sync point.
type provisionalSums struct {
	rows     checksum.Sums // of all of a table's rows
	recorded checksum.Sums // of the changes since its generation began, with the count of all its rows
}

// wanted gives what a scan of a table's rows must find.
func (p provisionalSums) wanted(contents history.Contents, id change.TableID) history.Table {
	if rows := p.rows[id]; rows != nil {
		return history.Table{Rows: rows.Rows, Digest: rows.Digest()}
	}
	return contents.Tables[id]
}

// proveProvisional needs no opening sum. A provisional digest covers the digest of the former generation and the changes since,
// and the archive has both, so it fixes every row. It costs one more reading of the route, unless no table is provisional.
func (n *node) proveProvisional(ctx context.Context, a *archive.Archive) (provisionalSums, error) {
	proved := provisionalSums{checksum.Sums{}, checksum.Sums{}}
	provisional := n.Contents.ProvisionalTables()
	if len(provisional) == 0 {
		return proved, nil
	}
	all, err := lineagesOf(n.Itinerary)
	if err != nil {
		return proved, err
	}
	wanted := func(id int64) bool {
		l := all[change.TableID(id)]
		return l != nil && n.Contents.Provisional(l.last())
	}
	own, inherited := checksum.Sums{}, checksum.Sums{}
	// count adds a change to its generation's sum, and to what the later ones inherit, up to one that rebinds.
	count := func(sums checksum.Sums, c *wire.ArchivedChange) error {
		id, delta := change.TableID(c.Table), change.Delta(c.Delta)
		err := sums.Of(id).Apply(delta)
		for _, g := range all[id].after(id) {
			if err != nil || g.rebinds {
				break
			}
			if delta, err = g.inherit(delta); err == nil {
				err = inherited.Of(g.id).Apply(delta)
			}
		}
		if err != nil {
			return n.inconsistent(all[id].last(), "A delta cannot be parsed.")
		}
		return nil
	}
	sources := slices.DeleteFunc(sourcesOf(n.Itinerary), func(s source) bool { return s.tables != nil && !slices.ContainsFunc(s.tables, wanted) })
	if err := fetch(ctx, a, sources, func(b block) error {
		for _, c := range b.changes {
			if !wanted(c.Table) {
				continue
			}
			if err := count(own, c); err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		return proved, err
	}
	for _, id := range provisional {
		for i, g := range all[id] {
			if !g.rebinds {
				continue
			}
			if err := all[id].openingRows(n.Itinerary, i).derive(ctx, a, func(c *wire.ArchivedChange) error { return count(inherited, c) }); err != nil {
				return proved, err
			}
		}
	}

	for _, id := range provisional {
		// Each former generation ended either with its opening sum known, or still provisional.
		var digests []fleet.Digest
		for _, g := range all[id] {
			rows, recorded := inherited.Of(g.id), own.Of(g.id)
			rows.Add(recorded)
			recorded.Rows = rows.Rows
			for i, origin := range digests {
				digests[i] = recorded.ProvisionalDigest(origin)
			}
			digests = append(digests, rows.Digest())
		}
		if !slices.Contains(digests, n.Contents.RowsDigest(id)) {
			return proved, n.inconsistent(id, "Its archived rows from before a column was dropped or its key changed, and the changes since, do not give its checksum.")
		}
		proved.rows[id], proved.recorded[id] = inherited[id], own[id]
	}
	return proved, nil
}
