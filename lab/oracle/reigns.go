package oracle

import (
	"math"
	"slices"

	"github.com/tidemark-db/tidemark/lab/payments"
)

// reign is the span in which one cluster was the primary.
type reign struct {
	cluster string
	started int64 // nothing could be acknowledged in this reign before then
	base    int64 // the U that it started from
	// keptThrough is the U that the next reign started from. Later commits of this reign are gone.
	keptThrough int64
	// publishedThrough is above keptThrough if a failover went back to an earlier sync point. The sync points up to it were
	// published, and hold the commits that the later ones lack.
	publishedThrough int64
	// over is the earliest time at which a later reign was known to be open. Nothing sent after it may succeed here.
	over          int64
	endsAsPlanned bool
}

type reigns []reign

// promptReply, in microseconds, is a reply fast enough that its timestamp tells how its server's clock stood.
const promptReply = 100_000

// judgeHandoffs checks what handoffs reported against the ledger, and cuts the run into reigns.
func judgeHandoffs(v *Verdict, h History, points map[int64]Point) reigns {
	rs := reigns{{cluster: h.FirstPrimary, keptThrough: math.MaxInt64, over: math.MaxInt64}}
	for _, handoff := range h.Handoffs {
		base, ok := points[handoff.Point]
		last := max(handoff.Point, handoff.Fork)
		next, followed := points[last+1]
		for _, r := range h.Rebuilds {
			if after, ok := points[r.FirstNumber]; ok && !followed && after.predecessor() == last {
				next, followed = after, true
			}
		}
		switch {
		case !ok:
			v.Add(WrongHandover, "the handoff to epoch %d reported sync point %d, which nobody lists", handoff.Epoch, handoff.Point)
		case base.Epoch >= handoff.Epoch:
			v.Add(WrongHandover, "the handoff to epoch %d reported sync point %d, of epoch %d", handoff.Epoch, base.Number, base.Epoch)
		// If a handoff gets stuck, the next record may be the fork of the failover that takes its place.
		case followed && next.Epoch < handoff.Epoch && !slices.ContainsFunc(h.Handoffs, func(later Handoff) bool { return later.Fork == next.Number }):
			v.Add(WrongHandover, "the handoff to epoch %d reported sync point %d, but epoch %d also published %d",
				handoff.Epoch, base.Number, next.Epoch, next.Number)
		}
		old := &rs[len(rs)-1]
		old.keptThrough, old.over, old.endsAsPlanned = base.U, handoff.Finished, handoff.Planned
		if handoff.Fork != 0 {
			rs.fork(v, h, handoff, points)
			base = points[handoff.Fork]
		}
		if handoff.Back && len(rs) > 1 {
			rs[len(rs)-2].keptThrough = math.MaxInt64
		}
		rs = append(rs, reign{cluster: handoff.Primary, started: handoff.Started, base: base.U, keptThrough: math.MaxInt64, over: math.MaxInt64})
	}
	return rs
}

// of finds the reign in which a transfer committed, or could have: the last that fits its cluster, time and timestamp.
// It gives -1 if its cluster had not been the primary yet.
func (rs reigns) of(t *payments.Transfer) int {
	for i := len(rs) - 1; i >= 0; i-- {
		r := rs[i]
		if (t.Cluster == r.cluster || t.Cluster == "") && r.started <= t.Ended && (t.Outcome != payments.Acknowledged || t.Timestamp > r.base) {
			return i
		}
	}
	return -1
}

// judgeWriters checks that the sides never overlapped, and that switchovers kept everything.
//
// A reply may be slow, so an old primary's acknowledgement may well arrive after the new one's. But a commit happens
// after it is sent and before it is acknowledged. So one that was sent after a later reign had acknowledged a write, or
// had been reported open, proves that both sides were writable.
//
// That misses a transfer which was sent in time, waited in a paused server, and ran when that woke. Its timestamp gives
// it away, once the most by which any clock ran ahead of the clients' is allowed for.
func (rs reigns) judgeWriters(v *Verdict, transfers []payments.Transfer, clockLead int64) {
	for i := range transfers {
		if t := &transfers[i]; t.Outcome == payments.Acknowledged {
			if t.Ended-t.Sent <= promptReply {
				clockLead = max(clockLead, t.Timestamp-t.Sent)
			} else {
				clockLead = max(clockLead, t.Timestamp-t.Ended)
			}
			for earlier := range rs.of(t) {
				rs[earlier].over = min(rs[earlier].over, t.Ended)
			}
		}
	}
	for i := range transfers {
		t := &transfers[i]
		if t.Outcome != payments.Acknowledged {
			continue
		}
		switch n := rs.of(t); {
		case n < 0:
			v.Add(StaleWrite, "%s: %s was not the primary", t, t.Cluster)
		case t.Sent > rs[n].over:
			v.Add(StaleWrite, "%s: the other side was open by %d", t, rs[n].over)
		case t.Timestamp-clockLead > rs[n].over:
			v.Add(StaleWrite, "%s: the other side was open by %d, and no clock was more than %d ahead", t, rs[n].over, clockLead)
		case rs[n].endsAsPlanned && t.Timestamp > rs[n].keptThrough:
			v.Add(LostWrite, "%s: the switchover kept only what lay at or below %d", t, rs[n].keptThrough)
		}
	}
}
