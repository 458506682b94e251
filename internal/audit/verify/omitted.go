package verify

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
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

// steadyMend replaces only a row's large values, and omits the small ones outside its key. That is fit only for a mend that leaves no history.
func steadyMend(binding []change.ColumnID, p change.Pair) change.Pair {
	var outline change.Image
	for e := range p.Old.Entries() {
		if e.Kind == change.TextEntry && !slices.Contains(binding, e.ID) {
			outline = outline.AppendOmitted(e.ID)
		} else {
			outline = append(outline, e.Raw...)
		}
	}
	return change.Pair{Old: outline.Filled(p.Old), New: outline.Filled(p.New)}
}
