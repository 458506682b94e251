package handoff

import (
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
)

// This file has the moves of a failover that does not simply promote the standby's last sync point. model/fork.pml checks them.

// chosen: the operator has said where the new reign starts. The standby then has nothing to catch up to, so both of a
// failover's fences close at once.
func chosen(s situation) (bool, string) {
	return s.Request.Kind == fleet.Failover && (s.Request.Target.Number != 0 || s.Request.Course != fleet.Across), ""
}

func choose(s situation, m *store.Move) {
	begin(s, m, fleet.Revoked)
	m.Role.CatchingUp = false
	m.Role.Aim = fleet.Aim{}
	h := &m.Handoff
	h.Damaged, h.Course, h.Target = s.Request.Damaged, s.Request.Course, s.Request.Target
	h.At = s.Request.At
	m.AtHead = s.Request.Basis.Head
	m.Rejoin = s.Request.Basis.Rejoin
	if h.Course == fleet.Again {
		h.To = s.Role.Primary
	}
}

// setOrigin is the part of a swap that says from which rows the new reign starts. If those are an earlier sync point's, it
// appends a record that names that point. The ledger is never shortened: its numbers have been seen, and may be in proofs.
func setOrigin(s situation, m *store.Move) {
	r, h := &m.Role, &m.Handoff
	// The last sync point that the old primary's commits led to. A handoff that got stuck may have appended a fork since.
	last := s.Head.Marker
	if h.Course != fleet.Across && s.Role.Forked() && s.Head.Epoch < s.Role.Reign {
		last = s.Role.Fork.From
	} else {
		r.Fork = fleet.Fork{}
	}
	switch {
	case h.Course == fleet.Back && r.Forked():
		r.Fork.To = last
	case h.Target.Number != 0 && h.Target.Number < s.Head.Number:
		r.Fork = fleet.Fork{To: h.Target, From: last}
		r.Base = s.Head.Fork(h.Target, r.Grid, s.now).NumberedFrom(s.Role.FirstNumber)
		h.Fork, m.Appends = r.Base.Number, true
	}
	r.Course, h.Point = h.Course, r.Origin()
	r.LostUntil = 0
	if r.Diverged {
		// This machine's clock may be behind the old primary's, which gave the lost commits their timestamps.
		last := s.renewals.Newest()
		if last.Revision != 0 && !last.HasTime() { // after a rebuild, only what the standby has shows that clock
			last.Ceiling = max(s.Head.U, s.Secured.Through)
		}
		lastLeaseEnd := last.Time().Time().Add(s.Role.Lease)
		r.LostUntil = max(fleet.TimestampAt(s.now), fleet.TimestampAt(lastLeaseEnd), s.Role.LostUntil, r.Base.U+1)
	}
	// Only the plan of a chosen point or course has shown the operator what these two give up.
	planned := h.Target.Number != 0 || h.Course != fleet.Across
	r.Discard, r.AcceptUnarchived = planned && h.Discard, planned && h.AcceptUnarchived
	// After a handoff that got stuck, the old primary's disks are still judged by the ceilings of its own reign.
	if h.Course == fleet.Across {
		m.Forget = s.Role.Reign
	}
}
