package oracle

import (
	"slices"

	"github.com/tidemark-db/tidemark/lab/payments"
)

// lastMoment, in microseconds, is about how long a reply waits for the secured watermark.
const lastMoment = 500_000

// judgeProtected checks that no failover left behind a transfer which was acknowledged under tidemark.max_loss = 0, unless it admitted
// to going below the secured watermark. That the rows at or below a failover's point are there is the rule MissingWrite.
func judgeProtected(v *Verdict, h History, rs reigns, points map[int64]Point) {
	for i := range h.Transfers {
		t := &h.Transfers[i]
		if !t.Protected || t.Outcome != payments.Acknowledged {
			continue
		}
		v.Tried["protected_writes"]++
		n := rs.of(t)
		if n < 0 || n == len(h.Handoffs) {
			continue
		}
		if !rs[n].endsAsPlanned && t.Timestamp > rs[n].keptThrough-lastMoment {
			v.Tried["protected_writes_just_before_a_failover"]++
		}
		givenUp := func(later Handoff) bool { return later.Accepted && points[later.Point].U < t.Timestamp }
		if t.Timestamp > rs[n].keptThrough && !slices.ContainsFunc(h.Handoffs[n:], givenUp) {
			v.Add(LostProtected, "%s had tidemark.max_loss = 0, and the handoff to epoch %d kept only what lay at or below %d", t, h.Handoffs[n].Epoch, rs[n].keptThrough)
		}
	}
}
