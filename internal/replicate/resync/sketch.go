package resync

import (
	"encoding/binary"
	"math"
)

// A sketch is a rateless invertible Bloom lookup table (Yang, Gilad and Alizadeh, 2024): an endless row of cells, each the
// exclusive or of some of a set's symbols. A symbol is in cell i with a chance of 1/(1+i/2). Two sets that differ in d symbols are
// told apart by about the first 1.35 d cells of each, so nobody has to guess d, and no cell that was sent is wasted.
//
// A cell has no count, because the standby can look up whether a symbol is its own.
type cell struct {
	symbols uint64
	checks  uint32
}

const cellSize = 12

func (c *cell) toggle(symbol uint64, check uint32) {
	c.symbols, c.checks = c.symbols^symbol, c.checks^check
}

func checkOf(symbol uint64) uint32 { return uint32(scramble(^symbol)) }

// eachCell visits the numbers of a symbol's cells that are below an end.
func eachCell(symbol uint64, end int, visit func(int)) {
	for i, state := 0.0, symbol; i < float64(end); {
		visit(int(i))
		state += 0x9e3779b97f4a7c15
		uniform := float64(scramble(state)>>11+1) / (1 << 53)
		// The conversion keeps a compiler from fusing operations, which twins on different processors would round differently.
		i += max(1, math.Ceil(float64((i+1.5)*(1/math.Sqrt(uniform)-1))))
	}
}

// toggleAll puts symbols into some cells, or takes them out. The first of those has the number from.
func toggleAll(cells []cell, from int, symbols []uint64) {
	for _, symbol := range symbols {
		check := checkOf(symbol)
		eachCell(symbol, from+len(cells), func(i int) {
			if i >= from {
				cells[i-from].toggle(symbol, check)
			}
		})
	}
}

// encodeCells gives a part of a set's sketch.
func encodeCells(symbols []uint64, from, to int) []byte {
	cells := make([]cell, to-from)
	toggleAll(cells, from, symbols)
	b := make([]byte, 0, len(cells)*cellSize)
	for _, c := range cells {
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, c.symbols), c.checks)
	}
	return b
}

// decoder finds the symbols that are in only one of two sets: its own, and one whose sketch it is given.
type decoder struct {
	own   []uint64
	cells []cell // of the difference, less what has been found
	found []uint64
}

// extend takes the other set's next cells, and reports whether the whole difference has been found.
func (d *decoder) extend(encoded []byte) bool {
	from := len(d.cells)
	var todo []int
	for ; len(encoded) >= cellSize; encoded = encoded[cellSize:] {
		todo = append(todo, len(d.cells))
		d.cells = append(d.cells, cell{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint32(encoded[8:])})
	}
	toggleAll(d.cells[from:], from, d.own)
	toggleAll(d.cells[from:], from, d.found)
	// Each symbol that comes out empties a cell for good, unless the sketch is damaged.
	for len(todo) > 0 && len(d.found) < len(d.cells) {
		c := d.cells[todo[len(todo)-1]]
		todo = todo[:len(todo)-1]
		if c == (cell{}) || checkOf(c.symbols) != c.checks {
			continue
		}
		d.found = append(d.found, c.symbols)
		eachCell(c.symbols, len(d.cells), func(i int) {
			d.cells[i].toggle(c.symbols, c.checks)
			todo = append(todo, i)
		})
	}
	return len(d.cells) > 0 && d.cells[0] == cell{} // every symbol is in the first cell
}

// scramble is SplitMix64's finaliser. Keys are already salted hashes, so it only has to be far from linear.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
