package oracle

import "github.com/tidemark-db/tidemark/lab/payments"

// fork checks the record of a failover to an earlier sync point, and notes which commits it gave up. It may reach back
// into earlier reigns than the one that it ends.
func (rs reigns) fork(v *Verdict, h History, handoff Handoff, points map[int64]Point) {
	v.Tried["forks"]++
	to, record, head := points[handoff.Point], points[handoff.Fork], points[handoff.Fork-1]
	if record.Checksum != to.Checksum || record.Epoch >= handoff.Epoch {
		v.Add(WrongHandover, "the failover to epoch %d went back to %+v, and its record is %+v", handoff.Epoch, to, record)
	}
	if !handoff.Accepted {
		v.Add(WrongHandover, "the handoff to epoch %d went back to sync point %d, and nobody had consented", handoff.Epoch, handoff.Point)
	}
	for _, listing := range h.Listings {
		for i, link := range listing.Links {
			if listing.Points[i].Number == handoff.Fork && link.BackTo != handoff.Point {
				v.Add(WrongHandover, "in %s, the record of the fork to sync point %d names %d", listing.Source, handoff.Point, link.BackTo)
			}
		}
	}
	rs[len(rs)-1].publishedThrough = head.U
	for i := range rs[:len(rs)-1] {
		if r := &rs[i]; r.keptThrough > to.U {
			r.publishedThrough, r.keptThrough = max(r.publishedThrough, min(r.keptThrough, head.U)), to.U
		}
	}
}

// abandonedAt reports whether u is that of a sync point which a later failover gave up, in the reign of a transfer.
func (b *book) abandonedAt(t *payments.Transfer, u int64) bool {
	n := b.reigns.of(t)
	return n >= 0 && b.reigns[n].keptThrough < u && u <= b.reigns[n].publishedThrough
}
