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
// If even that is too much, the sieve gives up half of its range of hashes, and notes that as a share for a later pass
// over the same deltas. Its output depends only on its input, its salt and its limit, which is what lets a restore resume.
type sieve struct {
	salt  uint64
	limit int

	share
	later   []share
	seen    int64 // deltas in this pass
	gone    map[row]int
	goneFor map[change.TableID]int
}

// share is the work of one pass: the images whose hashes lie in a range, bounds included. Those in the first deltas have
// been given out by an earlier pass.
type share struct {
	low, high uint64
	given     int64
}

// row stands for an image. The table is not mixed into the hash's seed: for short input, two seeds give related hashes.
type row struct {
	table change.TableID
	hash  xxh3.Uint128
}

func newSieve(salt uint64, limit int) *sieve {
	return &sieve{salt: salt, limit: limit, later: []share{{high: math.MaxUint64}}}
}

// nextPass is false when no share is left.
func (s *sieve) nextPass() bool {
	if len(s.later) == 0 {
		return false
	}
	s.share, s.later = s.later[len(s.later)-1], s.later[:len(s.later)-1]
	s.seen, s.gone, s.goneFor = 0, map[row]int{}, map[change.TableID]int{}
	return true
}

// hash is false for an image of another share.
func (s *sieve) hash(table change.TableID, image change.Image) (row, bool) {
	h := xxh3.Hash128Seed(image, s.salt)
	h.Hi += uint64(table) * 0x9e3779b97f4a7c15 // so that one image in many tables can be divided among shares
	return row{table, h}, s.low <= h.Hi && h.Hi <= s.high
}

// sift gives out the rows of a delta that are in the result.
func (s *sieve) sift(table change.TableID, delta change.Delta, give func(change.Image)) error {
	s.seen++
	whole, giving, gone := s.low == 0 && s.high == math.MaxUint64, s.seen > s.given, s.goneFor[table]
	err := delta.Each(func(p change.Pair) {
		if keep := p.New != nil; keep {
			if gone > 0 || !whole {
				var h row
				if h, keep = s.hash(table, p.New); keep && s.cancel(h) {
					keep, gone = false, gone-1
				}
			}
			if keep && giving {
				give(p.New)
			}
		}
		if p.Old != nil {
			if h, ours := s.hash(table, p.Old); ours {
				s.gone[h]++
				gone++
			}
		}
	})
	for s.goneFor[table] = gone; len(s.gone) > s.limit && s.low < s.high; {
		s.halve()
	}
	return err
}

func (s *sieve) cancel(r row) bool {
	copies := s.gone[r]
	if copies > 1 {
		s.gone[r]--
	} else if copies == 1 {
		delete(s.gone, r)
	}
	return copies > 0
}

func (s *sieve) halve() {
	middle := s.low + (s.high-s.low)/2
	s.later = append(s.later, share{middle + 1, s.high, max(s.given, s.seen)})
	s.high = middle
	for r, copies := range s.gone {
		if r.hash.Hi > middle {
			delete(s.gone, r)
			s.goneFor[r.table] -= copies
		}
	}
}

// unexplained names a table from which the pass saw a row removed that was never created.
func (s *sieve) unexplained() (change.TableID, bool) {
	for r := range s.gone {
		return r.table, true
	}
	return 0, false
}
