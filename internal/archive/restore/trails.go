package restore

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidemark-db/tidemark/internal/change"
)

// An update omits the large values that it left alone, so two images of a row with such values need not be equal. The sieve follows
// those rows by their outlines. A row of the result that omits a value waits until an older image of it carries that value.

// trail is what the sieve remembers of an old image that has large values.
type trail struct {
	values uint64 // their hash, or 0 if the image omits any
	// result is the row of the result that the image has become, if that still lacks a value.
	result row
}

// row is an image, and the files of the stand-ins in it.
type row struct {
	image change.Image
	long  longValues
}

// trailKey has the hash of a table and an outline, and the hash that decides its share.
type trailKey struct {
	table   change.TableID
	outline xxh3.Uint128
	place   uint64
}

// weight is a trail's memory, in units of goneBytes. If a table's key has been replaced by one of other columns, all its trails are in one
// share. More passes would then save nothing, so they do not count.
func (s *sieve) weight(key trailKey, t trail) int {
	if len(s.lineages[key.table].fixed) == 0 {
		return 0
	}
	return 3 + len(t.result.image)/goneBytes
}

// trailKeyOf is false for an image of another share. All the images that a waiting row goes through are in one share.
func (s *sieve) trailKeyOf(table change.TableID, image change.Image) (key trailKey, ours bool) {
	s.outline = image.AppendOutline(s.outline[:0])
	key = trailKey{table: table, outline: xxh3.Hash128Seed(s.outline, s.salt), place: tableOffset(table)}
	for e := range s.outline.Entries() {
		if slices.Contains(s.lineages[table].fixed, e.ID) {
			key.place += xxh3.HashSeed(e.Raw, s.salt)
		}
	}
	return key, s.low <= key.place && key.place <= s.high
}

func hashOfValues(r row) (hash uint64) {
	for e := range r.image.Entries() {
		if e.Kind == change.OmittedEntry {
			return 0
		} else if e.IsLarge() {
			digest := r.long.digest(e.Text)
			hash = xxh3.HashSeed(digest[:], hash)
		}
	}
	return hash | 1
}

// takeTrail finds what has become of a new image with large values. It gives the row of the result that this is, as whole as is
// known so far, or no image if there is nothing more to find out.
func (s *sieve) takeTrail(table change.TableID, r row) row {
	key, ours := s.trailKeyOf(table, r.image)
	if !ours {
		return row{}
	}
	trails := s.trails[key]
	if len(trails) == 0 {
		return r
	}
	// Several rows have one outline only at times when no image omits a value.
	values := hashOfValues(r)
	i := slices.IndexFunc(trails, func(t trail) bool { return values == 0 || t.values == values })
	if i < 0 {
		i = slices.IndexFunc(trails, func(t trail) bool { return t.values == 0 })
	}
	if i < 0 {
		return r
	}
	result := trails[i].result
	s.remembered -= s.weight(key, trails[i])
	if s.trails[key] = slices.Delete(trails, i, i+1); len(trails) == 1 {
		delete(s.trails, key)
	}
	result.image = result.image.Filled(r.image)
	result.long = result.long.with(r.long, result.image)
	return result
}

// leaveTrail remembers an old image with large values.
func (s *sieve) leaveTrail(table change.TableID, old, result row) {
	if key, ours := s.trailKeyOf(table, old.image); ours {
		t := trail{hashOfValues(old), row{slices.Clone(result.image), longValues(nil).with(result.long, result.image)}}
		s.trails[key] = append(s.trails[key], t)
		s.remembered += s.weight(key, t)
	}
}
