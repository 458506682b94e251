package oracle

import (
	"sort"

	"github.com/tidemark-db/tidemark/lab/payments"
)

// clockBound, in microseconds, is how far from true time the documents allow a timestamp to be.
const clockBound = 3_000_000

// judgeTime checks timestamps against the clock of the clients, which the lab never sets. An auditor chooses a sync
// point by the time of day, so a timestamp that is far off would put a payment into the wrong day's figures.
//
// The lab sets only a minority of the wall clocks, which must move no timestamp. So it is no excuse that a sync point admits
// to a lead, unless the scenario has pushed the timestamps themselves that far. Then every sync point must admit to it.
func judgeTime(v *Verdict, h History) {
	for _, s := range h.Sightings {
		v.Tried["point_times"]++
		switch lead := s.U - s.Seen; {
		case lead > clockBound+h.ClockLead:
			v.Add(WrongTime, "sync point %d was seen at %d, and its U is %d", s.Number, s.Seen, s.U)
		case lead > clockBound+s.ClockAhead*1000:
			v.Add(WrongTime, "sync point %d was seen at %d, its U is %d, and it admits to only %d ms", s.Number, s.Seen, s.U, s.ClockAhead)
		}
	}
	for i := range h.Transfers {
		t := &h.Transfers[i]
		if t.Outcome != payments.Acknowledged {
			continue
		}
		if t.Timestamp < t.Sent-clockBound || t.Timestamp > t.Ended+clockBound+h.ClockLead {
			v.Add(WrongTime, "%s is more than 3 s from true time", t)
			continue
		}
		if t.Timestamp <= t.Ended+clockBound {
			continue
		}
		first := sort.Search(len(h.Sightings), func(i int) bool { return h.Sightings[i].U >= t.Timestamp })
		if first < len(h.Sightings) && h.Sightings[first].ClockAhead == 0 {
			v.Add(WrongTime, "%s is more than 3 s ahead of true time, and sync point %d does not say so", t, h.Sightings[first].Number)
		}
	}
}
