package timekeeper

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// A server has one clock, so all its timekeepers must show nearly the same time. They do not talk to each other. Every server goes by the
// oldest that is not the odd one out, and tells the others how far they are from that one. They follow what most servers say, and the one that
// is told nothing follows the agreed time. A mistake here can delay sync points, but puts no commit out of order.

const (
	steerEvery = second / 10
	// together is how far a timekeeper may be from the others, and still slew towards them.
	together = 2_000
	// furthestBehind is truetime's tolerance.
	furthestBehind = second / 4
	// idleAfter is how long a life lasts without a question. The clock has drifted meanwhile, and should not be the oldest.
	idleAfter = 10 * second
	// mostAdvice bounds what is kept between two steerings.
	mostAdvice = 1 << 13

	// Slews are in parts of a million. The timekeeper that the others follow leaves them some to spare.
	mostSlew    = 1000
	leadersSlew = 800
)

// clock is a timekeeper's. It reads no clock itself, and belongs to one goroutine at a time.
type clock struct {
	// life is random, but for its high bits: those are the time of its start, so an older one has a lower number. It is 0 at first.
	life int64
	// The clock showed base at the raw time since, and has gained slew from then on.
	base, since, slew fleet.Timestamp
	// advice is what the servers have said since then: by how much to move. room is the furthest step ahead that they would all follow.
	advice []fleet.Timestamp
	room   fleet.Timestamp
}

func (c *clock) at(raw fleet.Timestamp) fleet.Timestamp {
	return c.base + raw - c.since + (raw-c.since)*c.slew/1e6
}

func (c *clock) hear(life int64, advice, room fleet.Timestamp) {
	const sane = 1 << 58
	if life == c.life && len(c.advice) < mostAdvice {
		c.advice, c.room = append(c.advice, max(-sane, min(sane, advice))), max(-sane, min(c.room, room))
	}
}

// steer acts on the advice, if that is due.
func (c *clock) steer(raw, agreed fleet.Timestamp) {
	idle := c.life == 0 || raw-c.since > idleAfter
	if !idle && raw-c.since < steerEvery {
		return
	}
	slices.Sort(c.advice)
	now := c.at(raw)
	goal := now + c.step()
	if idle || goal < agreed-furthestBehind {
		goal = agreed
	}
	c.base, c.since, c.slew = now, raw, 0
	if idle || max(goal-now, now-goal) > together {
		c.base, c.life = goal, int64(agreed)>>17<<28|rand.Int64N(1<<28)
	} else if near := slices.DeleteFunc(c.advice, func(by fleet.Timestamp) bool { return by == 0 || max(by, -by) > furthestBehind }); len(near) > 0 {
		c.slew = slewFor(near[len(near)/2], mostSlew)
	} else {
		c.slew = slewFor(agreed-now, leadersSlew)
	}
	c.advice, c.room = c.advice[:0], math.MaxInt64
}

// step is how far a clear majority of the sorted advice wants the clock to move. But no sync point comes while any one server finds the
// clock too far ahead to follow, so it gives way to that one.
func (c *clock) step() fleet.Timestamp {
	n := len(c.advice)
	switch {
	case n == 0:
		return 0
	case c.room < 0:
		return c.room - second
	}
	if low := c.advice[n*3/8]; low > 0 {
		return max(min(low, c.room-furthestBehind), 0)
	}
	return min(c.advice[n-1-n*3/8], 0)
}

// slewFor makes up a difference in half a second, or as fast as it may.
func slewFor(difference, most fleet.Timestamp) fleet.Timestamp {
	return max(-most, min(most, 2*difference))
}
