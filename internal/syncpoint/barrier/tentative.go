package barrier

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/try"
)

const aheadDepth = 5

// targetAhead names a line that three quarters of the nodes have. It spreads the targets over the time by which the last node is behind.
func (b *Barrier) targetAhead() (fleet.Timestamp, bool) {
	if !try.Ahead() || b.head == 0 || b.limit != 0 || b.order.closed || len(b.targets) >= MaxTargets-2 {
		return 0, false
	}
	last, base, inWorks := b.promised(), b.promised(), 0
	for _, t := range b.targets {
		if last = t.u; b.complete(t) {
			base = t.u
		} else {
			inWorks++
		}
	}
	var offers []fleet.Timestamp
	for _, m := range b.members {
		if m.Earliest == 0 || m.Earliest > last {
			return 0, false
		}
		offers = append(offers, m.Offer)
	}
	slices.Sort(offers)
	u := offers[max(len(offers)/4, 1)]
	return u, u > last && inWorks < aheadDepth && (inWorks == 0 || (u-last)*aheadDepth >= u-base)
}

func (b *Barrier) isSound(t target) bool {
	if !t.tentative {
		return true
	}
	sound := make([]fleet.Runs, len(b.members))
	for i, m := range b.members {
		sound[i] = m.Sound
	}
	return b.order.Highest(sound, t.u, t.u) == t.u
}
