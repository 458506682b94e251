package restore

import (
	"bytes"

	"github.com/tidemark-db/tidemark/internal/change"
)

// rowKey names a row that has large values.
type rowKey struct {
	table change.TableID
	key   string
}

// partialRow is what the sieve has found so far of a row of the result, whose elements lie in several deltas. Most often
// it is a row that an update wrote, waiting for the values that an older delta inserted.
type partialRow struct {
	change.Wide
	place   uint64 // in the range of hashes
	weight  int    // in entries of goneBytes
	doubled bool   // two rows had its key, so it can never be given out
}

// siftWide sifts each element of a new image that has large values, and gives out the row once all of its own are there.
func (s *sieve) siftWide(table change.TableID, image change.Image, survives func(change.Image) bool, give func(change.Image)) {
	var kept []change.Image
	parts := 0
	for part := range image.Parts() {
		if parts++; survives(part) {
			kept = append(kept, part)
		}
	}
	if len(kept) == 0 {
		return
	}
	w, _ := image.Widen()
	key := rowKey{table, string(w.Key)}
	row, waiting := s.partial[key]
	if !waiting && len(kept) == parts && isWhole(w) {
		give(image)
		return
	}
	s.forget(key)
	row.Key = bytes.Clone(w.Key)
	for _, part := range kept {
		element, _ := part.Widen()
		if len(element.Row) > 0 {
			row.doubled = len(row.Row) > 0
			row.Row = bytes.Clone(element.Row) // a part that is the whole image points into the delta
		}
		for _, v := range element.Values {
			row.Add(change.Value{ID: v.ID, Text: bytes.Clone(v.Text)})
		}
	}
	if !row.doubled && isWhole(row.Wide) {
		give(row.Image())
		return
	}
	size := 3*goneBytes + 2*len(row.Key) + len(row.Row)
	for _, v := range row.Values {
		size += len(v.Text)
	}
	// No share could be small enough for one row that outweighs the limit.
	row.weight = min(size/goneBytes, s.limit/4+1)
	h, _ := s.hash(table, kept[0])
	row.place = h.Hi
	s.partial[key] = row
	s.remembered += row.weight
}

// isWhole reports whether a row has exactly one value for each of its large entries, and no other.
func isWhole(w change.Wide) bool {
	found := 0
	for e := range w.Row.Entries() {
		if e.Kind != change.LargeEntry {
			continue
		}
		if found == len(w.Values) || w.Values[found].ID != e.ID {
			return false
		}
		found++
	}
	return found > 0 && found == len(w.Values)
}

func (s *sieve) forget(key rowKey) {
	s.remembered -= s.partial[key].weight
	delete(s.partial, key)
}

// unpaired names a table in which the pass left a row without one of its large values, or a value without a row. That is
// also how a repeated value shows, which the checksum alone would miss if there were 65,536 of it.
func (s *sieve) unpaired() (change.TableID, bool) {
	for key := range s.partial {
		return key.table, true
	}
	return 0, false
}
