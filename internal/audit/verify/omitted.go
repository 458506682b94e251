package verify

import (
	"context"
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Apply does not read a value that an update omits. So a row whose large value is damaged can go on changing on both twins, between the scan
// that finds its hash and the one that looks for its image, and again before the mend. Such a row is therefore also known by the part of it
// that cannot change unnoticed, and its mend says nothing of the rest.

// steadyPart is a row's key and its large values.
func steadyPart(binding []change.ColumnID, image change.Image) (part change.Image) {
	for e := range image.Entries() {
		if e.IsLarge() || slices.Contains(binding, e.ID) {
			part = append(part, e.Raw...)
		}
	}
	return part
}

// steadyMend replaces only the values that are large in either version of a row, and omits the others outside its key. That is fit only for
// a mend that leaves no history.
func steadyMend(binding []change.ColumnID, p change.Pair) (mend change.Pair) {
	old, new := entriesOf(p.Old), entriesOf(p.New)
	both := maps.Clone(old)
	maps.Copy(both, new)
	for _, id := range slices.Sorted(maps.Keys(both)) {
		switch was, had := old[id]; {
		case was.IsLarge() || new[id].IsLarge():
			mend.Old, mend.New = append(mend.Old, was.Raw...), append(mend.New, new[id].Raw...)
		case had && was.Kind == change.TextEntry && !slices.Contains(binding, id):
			mend.Old, mend.New = mend.Old.AppendOmitted(id), mend.New.AppendOmitted(id)
		default:
			mend.Old, mend.New = append(mend.Old, was.Raw...), append(mend.New, was.Raw...)
		}
	}
	return mend
}

func entriesOf(image change.Image) map[change.ColumnID]change.Entry {
	entries := map[change.ColumnID]change.Entry{}
	for e := range image.Entries() {
		entries[e.ID] = e
	}
	return entries
}

// filledAsStored gives an image the values that it omits from the next image of its row, even if damage has made them small.
func filledAsStored(image, next change.Image) (filled change.Image) {
	if !image.Omits() {
		return image
	}
	stored := entriesOf(next)
	for e := range image.Entries() {
		if e.Kind == change.OmittedEntry {
			e = stored[e.ID]
		}
		filled = append(filled, e.Raw...)
	}
	return filled
}

// keyForRow is what a scan is asked for, to give any version of the row that has an image's key. It is in no sketch.
func (t *tally) keyForRow(id change.TableID, image change.Image) uint64 {
	return t.keyFor(append(t.sums[id].AppendKey(nil, image), 0, 0))
}

// withoutRowsOf drops the moved rows that have been found whole too. If a row has changed only above the second scan's U, that scan meets both versions.
func (t *tally) withoutRowsOf(id change.TableID, whole, moved []change.Pair) []change.Pair {
	if len(moved) == 0 || len(t.sums[id].Binding()) == 0 {
		return nil
	}
	found := map[uint64]bool{}
	for _, p := range whole {
		if p.Old != nil && p.New != nil {
			found[t.keyForRow(id, p.New)] = true
		}
	}
	return slices.DeleteFunc(moved, func(p change.Pair) bool { return p.New != nil && found[t.keyForRow(id, p.New)] })
}

// findCutRows adds the standby's version to the pairs that lack it. A row that damage has left no large value has no steady part.
func (a *audit) findCutRows(ctx context.Context, id change.TableID, earlier *tally, moved []change.Pair) error {
	request := &wire.ScanRequest{Tables: []int64{int64(id)}, Salt: earlier.salt}
	for _, p := range moved {
		if p.Old == nil {
			request.Wanted = append(request.Wanted, earlier.keyForRow(id, p.New))
		}
	}
	if len(request.Wanted) == 0 {
		return nil
	}
	c, err := a.compare(ctx, request)
	for i, p := range moved {
		if err == nil && p.Old == nil {
			moved[i].Old = c.standby.images[earlier.keyForRow(id, p.New)]
		}
	}
	return err
}
