package truetime

import (
	"slices"
	"time"
)

// sameWithin is how far two clocks may differ and still agree, beyond what the delays of the network could explain.
const sameWithin = 100 * time.Millisecond

// reading is what one process's wall clock showed.
type reading struct {
	name string
	// machine is the same for processes that share a wall clock. They have one vote together.
	machine string
	// zero is what that clock would have shown when our monotonic clock began, give or take doubt.
	zero  time.Time
	doubt time.Duration
}

func (r reading) agrees(other reading) bool {
	return r.zero.Sub(other.zero).Abs() <= sameWithin+r.doubt+other.doubt
}

// vote gives the most exact reading that at least needed machines agree with, its own included.
func vote(readings []reading, needed int) (winner reading, found bool) {
	for _, r := range readings {
		backers := slices.DeleteFunc(slices.Clone(readings), func(other reading) bool { return !r.agrees(other) })
		if machines(backers) >= needed && (!found || r.doubt < winner.doubt) {
			winner, found = r, true
		}
	}
	return winner, found
}

// majority is how many of the machines that answered must agree. One alone cannot show that it is right, unless the
// deployment has no other.
func majority(answered, asked int) int { return max(answered/2+1, min(asked, 2)) }

func machines(readings []reading) int {
	seen := map[string]bool{}
	for _, r := range readings {
		seen[r.machine] = true
	}
	return len(seen)
}
