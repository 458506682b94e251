package barrier

import (
	"math"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Order says which grid lines keep the commits of different nodes in order. With the zero Order all do.
type Order struct {
	grid fleet.Grid
	// given are lines that need no verdict.
	given fleet.Runs
	// closed says that nothing more may be received, as in a failover.
	closed bool
}

// OrderOf gives the rule under a role record. A stored watermark was sound when it was stored, though a spool may have lost the verdict since.
func OrderOf(role fleet.Role, watermark fleet.Timestamp) Order {
	if len(role.Covering()) <= 1 {
		return Order{}
	}
	return Order{role.Grid, fleet.Runs{{Through: role.GossipedThrough}, {From: watermark - 1, Through: watermark}}, role.CatchingUp}
}

// sound gives the lines that suit all of these nodes.
func (o Order) sound(ofNodes []fleet.Runs) (common fleet.Runs) {
	for i, runs := range ofNodes {
		if i == 0 {
			common = append(common, runs...)
		} else {
			common = common.Common(runs)
		}
	}
	return append(common, o.given...)
}

// Highest gives the highest sound line from earliest to through, or 0.
func (o Order) Highest(ofNodes []fleet.Runs, earliest, through fleet.Timestamp) fleet.Timestamp {
	switch {
	case through < earliest:
		return 0
	case o.grid == 0:
		return through
	}
	return o.sound(ofNodes).Highest(o.grid, earliest-1, through)
}

// Near gives the highest sound line from earliest to wanted. If there is none it gives the lowest up to furthest, or 0.
func (o Order) Near(ofNodes []fleet.Runs, earliest, wanted, furthest fleet.Timestamp) fleet.Timestamp {
	if line := o.Highest(ofNodes, earliest, wanted); line != 0 || o.grid == 0 {
		return line
	}
	return o.sound(ofNodes).Lowest(o.grid, earliest-1, min(furthest, math.MaxInt64/2))
}

// doubter gives the place of a node that has not found a line sound against the life that most of them have.
func doubter(ofNodes []fleet.Runs, line fleet.Timestamp) int {
	has := func(r fleet.Run) bool { return r.From < line && line <= r.Through }
	served, best := map[int64]int{}, int64(0)
	for _, run := range slices.Concat(ofNodes...) {
		if has(run) {
			if served[run.Life]++; served[run.Life] > served[best] {
				best = run.Life
			}
		}
	}
	return max(0, slices.IndexFunc(ofNodes, func(runs fleet.Runs) bool {
		return !slices.ContainsFunc(runs, func(r fleet.Run) bool { return r.Life == best && has(r) })
	}))
}
