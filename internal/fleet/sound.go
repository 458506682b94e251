package fleet

import (
	"encoding/binary"
	"slices"
)

// Run says that a node has found the grid lines above From, up to Through, sound against one life of a timekeeper. A sync point on a line
// that all members have found sound against the same life keeps their commits in order. See journal/the-timekeeper.md.
type Run struct {
	Life    int64     `json:"life"`
	From    Timestamp `json:"from"`
	Through Timestamp `json:"through"`
}

// Runs are facts about the past, so any part of them may be left out.
type Runs []Run

const runSize = 3 * 8

// DecodeRuns reads them as marks, cuts and reports have them: three big-endian numbers for each.
func DecodeRuns(text []byte) (runs Runs) {
	for ; len(text) >= runSize; text = text[runSize:] {
		field := func(i int) int64 { return int64(binary.BigEndian.Uint64(text[8*i:])) }
		runs = append(runs, Run{field(0), Timestamp(field(1)), Timestamp(field(2))})
	}
	return runs
}

// Encode is the reverse of DecodeRuns.
func (r Runs) Encode() (text []byte) {
	for _, run := range r {
		for _, field := range []int64{run.Life, int64(run.From), int64(run.Through)} {
			text = binary.BigEndian.AppendUint64(text, uint64(field))
		}
	}
	return text
}

// With adds a run, and joins it with those of its life that it touches.
func (r Runs) With(run Run) Runs {
	r = slices.DeleteFunc(r, func(known Run) bool {
		touches := known.Life == run.Life && known.From <= run.Through && run.From <= known.Through
		if touches {
			run.From, run.Through = min(run.From, known.From), max(run.Through, known.Through)
		}
		return touches
	})
	return append(r, run)
}

// Common gives the lines that both have found sound against the same life.
func (r Runs) Common(other Runs) (both Runs) {
	for _, a := range r {
		for _, b := range other {
			if from, through := max(a.From, b.From), min(a.Through, b.Through); a.Life == b.Life && from < through {
				both = both.With(Run{a.Life, from, through})
			}
		}
	}
	return both
}

// Highest gives the highest line of any run that lies above after, and at or below through. It gives 0 if there is none.
func (r Runs) Highest(grid Grid, after, through Timestamp) (line Timestamp) {
	for _, run := range r {
		if top := grid.Floor(min(run.Through, through)); top > max(run.From, after) {
			line = max(line, top)
		}
	}
	return line
}

// Lowest is Highest for the lowest such line.
func (r Runs) Lowest(grid Grid, after, through Timestamp) (line Timestamp) {
	for _, run := range r {
		if bottom := grid.Ceil(max(run.From, after) + 1); bottom <= min(run.Through, through) && (line == 0 || bottom < line) {
			line = bottom
		}
	}
	return line
}
