package verify

import "math/bits"

// sketch is an invertible Bloom lookup table: a multiset of row keys in a fixed number of buckets, each of which holds
// only sums. The difference of two sketches is the sketch of the difference, and a sketch of few keys can be listed. So
// the twins find the rows in which they differ with one scan each, however large the table.
//
// A cell is three numbers modulo a prime: the count, the sum of the keys, and the sum of their checks. With a prime, a
// cell that holds several copies of one key can be divided by its count. A table with no key needs that.
type sketch []uint64

const (
	prime     = 1<<61 - 1
	cellWords = 3
	// Each key goes into one cell of each of this many equal parts. Listing then works up to about 0.75 keys a cell.
	sketchParts = 4
)

func newSketch(cells int) sketch { return make(sketch, cells/sketchParts*sketchParts*cellWords) }

// add counts a key, which must be below the prime, n times.
func (s sketch) add(key uint64, n int64) {
	count := uint64(n%prime+prime) % prime
	amounts := [cellWords]uint64{count, multiply(key, count), multiply(check(key), count)}
	for part := range sketchParts {
		cell := s[s.cellOf(key, part)*cellWords:]
		for i, amount := range amounts {
			cell[i] = (cell[i] + amount) % prime
		}
	}
}

func (s sketch) cellOf(key uint64, part int) int {
	size := len(s) / cellWords / sketchParts
	return part*size + int(scramble(key+uint64(part+1)<<61)%uint64(size))
}

// subtract takes away a sketch of the same size.
func (s sketch) subtract(other sketch) {
	for i := range s {
		s[i] = (s[i] + prime - other[i]%prime) % prime
	}
}

// list takes out every key that it can, with its count. complete says that none is left.
func (s sketch) list() (counts map[uint64]int64, complete bool) {
	counts = map[uint64]int64{}
	cells := len(s) / cellWords
	todo := make([]int, cells)
	for i := range todo {
		todo[i] = i
	}
	// Each key that comes out empties a cell for good, unless the sketch is damaged.
	for budget := cells; len(todo) > 0 && budget > 0; {
		at := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		cell := s[at*cellWords:]
		if cell[0] == 0 {
			continue
		}
		key := multiply(cell[1], inverse(cell[0]))
		if multiply(check(key), cell[0]) != cell[2] {
			continue
		}
		n := int64(cell[0])
		if n > prime/2 {
			n -= prime
		}
		counts[key] += n
		s.add(key, -n)
		budget--
		for part := range sketchParts {
			todo = append(todo, s.cellOf(key, part))
		}
	}
	for _, word := range s {
		if word != 0 {
			return counts, false
		}
	}
	return counts, true
}

func check(key uint64) uint64 { return scramble(key) % prime }

// scramble is SplitMix64's finaliser. Keys are already salted hashes, so it only has to be far from linear.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func multiply(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return ((high<<3 | low>>61) + low&prime) % prime // 2^61 is 1
}

// inverse is a to the power prime-2, by Fermat's little theorem.
func inverse(a uint64) uint64 {
	if a == 1 || a == prime-1 {
		return a
	}
	result := uint64(1)
	for power := uint64(prime - 2); power > 0; power, a = power>>1, multiply(a, a) {
		if power&1 == 1 {
			result = multiply(result, a)
		}
	}
	return result
}
