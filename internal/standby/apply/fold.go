package apply

import (
	"bytes"
	"hash/maphash"
	"slices"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
)

// fold joins a run of changes to one table into a delta, in which each row appears once.
//
// It needs no keys. A change whose old image is the new image of an earlier one continues that row's story. In a table
// with no key several rows may have that image, and then any of them will do.
type fold struct {
	changes int64 // that went into it
	rows    []foldedRow
	// byImage gives, for each image that some row now has, that row's index.
	byImage map[string]int32
	// byOutline gives, for each outline of an image with large values, the row that last got it.
	byOutline map[string]int32
}

type foldedRow struct {
	change.Pair
	twin int32 // another row with the same new image, or -1
}

// rowOverhead is roughly the memory that a fold uses for each change, besides its images.
const rowOverhead = 128

// add keeps pointers into the pair's images, which must not change afterwards.
//
// Where one change omits a value that another change to the row carries, their join has images that neither had. The result is what
// the delta's tag thereby lacks, to equal the primary's.
func (f *fold) add(p change.Pair) (lacking checksum.Tag) {
	i, continues := int32(0), false
	if p.Old != nil {
		i, continues = f.byImage[string(p.Old)]
	}
	if !continues && len(f.byOutline) > 0 && p.Old.HasLarge() {
		var joined change.Pair
		if i, continues = f.byOutline[string(p.Old.AppendOutline(nil))]; continues {
			joined, continues = f.rows[i].Then(p)
		}
		if continues {
			lacking = checksum.TagOf(f.rows[i].Pair).Plus(checksum.TagOf(p)).Plus(checksum.TagOf(change.Pair{Old: joined.New, New: joined.Old}))
			f.rows[i].Old, p = joined.Old, change.Pair{Old: f.rows[i].New, New: joined.New}
		}
	}
	if !continues {
		i = int32(len(f.rows))
		f.rows = append(f.rows, foldedRow{Pair: change.Pair{Old: p.Old}})
	} else if twin := f.rows[i].twin; twin >= 0 {
		f.byImage[view(p.Old)] = twin
	} else {
		delete(f.byImage, view(p.Old))
	}
	row := &f.rows[i]
	row.New, row.twin = p.New, -1
	if p.New != nil {
		if twin, ok := f.byImage[string(p.New)]; ok {
			row.twin = twin
		}
		f.byImage[view(p.New)] = i
	}
	if p.New.HasLarge() {
		if f.byOutline == nil {
			f.byOutline = map[string]int32{}
		}
		f.byOutline[view(p.New.AppendOutline(nil))] = i
	}
	return lacking
}

// Fold joins changes to one table, given in log order, into a delta.
func Fold(changes []change.Pair) change.Delta {
	f := fold{byImage: make(map[string]int32, len(changes))}
	for _, p := range changes {
		f.add(p)
	}
	return f.delta()
}

// view is the image as a map key, without a copy.
func view(im change.Image) string { return unsafe.String(unsafe.SliceData(im), len(im)) }

func (r foldedRow) unchanged() bool {
	return (r.Old == nil) == (r.New == nil) && bytes.Equal(r.Old, r.New)
}

// replaced counts the old rows of the delta.
func (f *fold) replaced() (n int64) {
	for _, r := range f.rows {
		if r.Old != nil && !r.unchanged() {
			n++
		}
	}
	return n
}

// size is about the length of the delta.
func (f *fold) size() (n int) {
	for _, r := range f.rows {
		n += len(r.Old) + len(r.New) + 4
	}
	return n
}

func (f *fold) delta() change.Delta {
	d := make(change.Delta, 0, f.size()+8)
	for _, r := range f.rows {
		if !r.unchanged() {
			d = d.Append(r.Pair)
		}
	}
	return d
}

// independent reports whether the rows can be applied in any order, and on any connections. They can unless a unique
// value might pass from one to another, or two might go for the same stored row. guarded lists the columns of the
// table's unique and exclusion indexes, and is nil if no index leads to exactly one row.
func (f *fold) independent(guarded []change.ColumnID) bool {
	var frees, takes bool
	for _, r := range f.rows {
		switch {
		case r.unchanged():
		case r.Old == nil:
			takes = true
		case guarded == nil:
			return false
		case r.New == nil:
			frees = true
		case !agree(r.Old, r.New, guarded):
			return false
		}
	}
	return !(frees && takes)
}

// agree reports whether two images have the same entries for some columns, or both lack them.
func agree(a, b change.Image, columns []change.ColumnID) bool {
	find := func(im change.Image, wanted change.ColumnID) []byte {
		for e := range im.Entries() {
			if e.ID == wanted {
				return e.Raw
			}
		}
		return nil
	}
	return !slices.ContainsFunc(columns, func(id change.ColumnID) bool { return !bytes.Equal(find(a, id), find(b, id)) })
}

// runs cuts independent rows into n deltas of neighbours in the log. Those tend to be neighbours on disk too, so that
// connections do not queue for the same pages.
func (f *fold) runs(n int) (parts []change.Delta) {
	for rows := range slices.Chunk(f.rows, (len(f.rows)+n-1)/n) {
		parts = append(parts, (&fold{rows: rows}).delta())
	}
	return parts
}

// split gives n deltas that share no key, so that they can be applied at the same time. A row whose key changes leaves
// one delta and enters another.
func (f *fold) split(n int, key []change.ColumnID) []change.Delta {
	seed := maphash.MakeSeed()
	partOf := func(im change.Image) uint64 {
		var h uint64
		for id, value := range im.Columns() {
			if slices.Contains(key, id) {
				h = 31*h + maphash.Bytes(seed, value)
			}
		}
		return h % uint64(n)
	}
	parts := make([]change.Delta, n)
	for _, r := range f.rows {
		switch from, to := partOf(r.Old), partOf(r.New); {
		case r.unchanged():
		case r.New == nil:
			parts[from] = parts[from].Append(r.Pair)
		case r.Old == nil || from == to:
			parts[to] = parts[to].Append(r.Pair)
		default:
			parts[from] = parts[from].Append(change.Pair{Old: r.Old})
			parts[to] = parts[to].Append(change.Pair{New: r.New})
		}
	}
	return parts
}
