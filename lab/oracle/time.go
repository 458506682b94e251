package oracle

import (
	"sort"

	"github.com/tidemark-db/tidemark/lab/payments"
)

// clockBound, in microseconds, is how far from true time the documents allow a timestamp to be.
const clockBound = 3_000_000

// judgeTime checks timestamps against the clock of the clients, which the lab never sets. An auditor chooses a sync
// point by the time of day, so a timestamp that is far off would put a payment into the wrong day's figures. A sync
// point that admits to a wrong clock is excused, and so are the commits that it is the first to hold.
func judgeTime(v *Verdict, h History) {
	for _, s := range h.Sightings {
		v.Tried["point_times"]++
		if s.ClockAhead == 0 && s.U > s.Seen+clockBound {
			v.Add(WrongTime, "sync point %d was seen at %d, and its U is %d", s.Number, s.Seen, s.U)
		}
	}
	for i := range h.Transfers {
		t := &h.Transfers[i]
		if t.Outcome != payments.Acknowledged || t.Timestamp >= t.Sent-clockBound && t.Timestamp <= t.Ended+clockBound {
			continue
		}
		first := sort.Search(len(h.Sightings), func(i int) bool { return h.Sightings[i].U >= t.Timestamp })
		if first < len(h.Sightings) && h.Sightings[first].ClockAhead == 0 {
			v.Add(WrongTime, "%s is more than 3 s from true time, and sync point %d does not say so", t, h.Sightings[first].Number)
		}
	}
}
