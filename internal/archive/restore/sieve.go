package restore

import (
	"math"

	"github.com/zeebo/xxh3"

	"github.com/tidemark-db/tidemark/internal/change"
)

// goneBytes is about what the sieve needs to remember one row.
const goneBytes = 64

// sieve finds the rows that are left after a run of deltas, which it is shown newest first.
//
// Going back in time, a row's removal comes before its creation. So an old image is remembered, and cancels the next equal
// new image. A new image that nothing cancels is a row of the result, and can be stored at once. Memory goes with the
// rows that were changed or deleted, however often, and not with those that were only inserted.
//
// If even that is too much, the hashes overflow into a file. The trails of rows with large values cannot. If they are too much, the
// sieve gives up half of its range of hashes, and notes that as a share for a later pass over the same deltas.
// Its output depends only on its input, its salt and its limit, which is what lets a restore resume.
type sieve struct {
	salt     uint64
	limit    int
	lineages map[change.TableID]*lineage
	// overflows is false in a restore that the former release began, whose loads were numbered by the passes of its hashes too.
	overflows bool
	overflow  overflow

	share
	later []share
	seen  int64 // deltas in this pass
	// gone has a map for each table, so that the lookups of one delta stay in the processor's cache.
	gone       map[change.TableID]copies
	trails     map[trailKey][]trail
	remembered int          // entries in gone, and the weight of the trails
	outline    change.Image // scratch
}

// share is the work of one pass: the images whose hashes lie in a range, bounds included. Those in the first deltas have
// been given out by an earlier pass.
type share struct {
	low, high uint64
	given     int64
}

// copies counts images by their hashes.
type copies map[xxh3.Uint128]int

func newSieve(salt uint64, limit int) *sieve {
	return &sieve{salt: salt, limit: limit, later: []share{{high: math.MaxUint64}}}
}

// part narrows a new sieve to one of several equal ranges of hashes.
func (s *sieve) part(i, of int) *sieve {
	first, width := &s.later[0], math.MaxUint64/uint64(of)
	if first.low = uint64(i) * width; i+1 < of {
		first.high = first.low + width - 1
	}
	return s
}

// nextPass is false when no share is left.
func (s *sieve) nextPass() bool {
	if s.overflow.close(); len(s.later) == 0 {
		return false
	}
	s.share, s.later = s.later[len(s.later)-1], s.later[:len(s.later)-1]
	s.seen, s.gone, s.remembered = 0, map[change.TableID]copies{}, 0
	s.trails = map[trailKey][]trail{}
	return true
}

// hash is false for an image of another share. The table is not mixed into the seed: for short input, two seeds give related
// hashes.
func (s *sieve) hash(table change.TableID, image change.Image) (xxh3.Uint128, bool) {
	h := xxh3.Hash128Seed(image, s.salt)
	h.Hi += tableOffset(table)
	return h, s.low <= h.Hi && h.Hi <= s.high
}

// tableOffset lets one image in many tables be divided among shares.
func tableOffset(table change.TableID) uint64 { return uint64(table) * 0x9e3779b97f4a7c15 }

// sift gives out the rows of a delta that are in the result, and those that it completes.
func (s *sieve) sift(table change.TableID, delta change.Delta, long longValues, give func(row)) error {
	s.seen++
	whole, giving, gone := s.low == 0 && s.high == math.MaxUint64, s.seen > s.given, s.gone[table]
	lineage, overflown := s.lineages[table], s.overflow.live[table] > 0
	s.remembered -= len(gone)
	err := delta.Each(func(p change.Pair) {
		if lineage != nil {
			p = p.Without(lineage.dropped)
		}
		result := row{p.New, long}
		var waiting row
		if lineage != nil && p.New.HasLarge() {
			if result = s.takeTrail(table, result); result.image.Omits() {
				result, waiting = row{}, result
			}
		} else if p.New != nil && (len(gone) > 0 || overflown || !whole) {
			if h, ours := s.hash(table, p.New); !ours || gone.cancel(h) || overflown && s.overflow.cancel(table, h) {
				result = row{}
			}
		}
		if result.image != nil && giving {
			give(result)
		}
		if lineage != nil && p.Old.HasLarge() {
			s.leaveTrail(table, row{p.Old, long}, waiting)
		} else if p.Old != nil {
			if h, ours := s.hash(table, p.Old); ours {
				if gone == nil {
					gone = copies{}
					s.gone[table] = gone
				}
				gone[h]++
			}
		}
	})
	if len(gone) == 0 {
		delete(s.gone, table) // a map never gives its memory back
	}
	if s.remembered += len(gone); s.remembered > s.limit && s.overflows && err == nil {
		count := 0
		for _, gone := range s.gone {
			count += len(gone)
		}
		if err := s.overflow.take(s.gone, count); err != nil {
			return err
		}
		s.remembered -= count
	}
	for s.remembered > s.limit && s.low < s.high {
		s.halve()
	}
	return err
}

func (c copies) cancel(h xxh3.Uint128) bool {
	n := c[h]
	if n > 1 {
		c[h] = n - 1
	} else if n == 1 {
		delete(c, h)
	}
	return n > 0
}

func (s *sieve) halve() {
	middle := s.low + (s.high-s.low)/2
	s.later = append(s.later, share{middle + 1, s.high, max(s.given, s.seen)})
	s.high = middle
	s.overflow.dropAbove(middle)
	for key, trails := range s.trails {
		if key.place > middle {
			delete(s.trails, key)
			for _, t := range trails {
				s.remembered -= s.weight(key, t)
			}
		}
	}
	for _, gone := range s.gone {
		for h := range gone {
			if h.Hi > middle {
				delete(gone, h)
				s.remembered--
			}
		}
	}
}

// unexplained names a table from which the pass saw a row removed that was never created.
func (s *sieve) unexplained() (change.TableID, bool) {
	for table, gone := range s.gone {
		if len(gone) > 0 {
			return table, true
		}
	}
	for table := range s.overflow.live {
		return table, true
	}
	for key := range s.trails {
		return key.table, true
	}
	return 0, false
}
