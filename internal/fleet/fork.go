package fleet

import "time"

// Fork describes a reign that starts from the rows of another sync point than the ledger's head.
//
// The ledger is never shortened. A failover that goes back appends one record, made by Marker.Fork, and that record is the
// reign's base. The sync points in between stay listed, and the archive still restores what they held.
type Fork struct {
	// To is the sync point whose rows the reign starts from.
	To Marker `json:"to"`
	// From is the last sync point that the old primary's commits led to.
	From Marker `json:"from"`
}

// Course says where a failover leads, if the handoff before it could not open every node.
type Course string

// The courses.
const (
	// Across is the ordinary one: the standby becomes the primary.
	Across Course = ""
	// Back returns to the old primary, which goes on with all that it had committed.
	Back Course = "back"
	// Again keeps the same primary, and starts it anew from an earlier sync point.
	Again Course = "again"
)

// Forked reports whether the reign starts from other rows than those of the sync point before its base.
func (r Role) Forked() bool { return r.Fork.To.Number != 0 }

// Origin is the sync point whose rows both clusters must hold when the reign starts.
func (r Role) Origin() Marker {
	if r.Forked() {
		return r.Fork.To
	}
	return r.Base
}

// FirstWithoutPoint is the lowest number that a reign can have, if it began after the base was published. Each of those up to the
// present one ended with no sync point, so all that it had committed is among the lost writes.
func (r Role) FirstWithoutPoint() Epoch { return min(r.Base.Epoch+1, r.Reign) }

// Unsampled is how many primaries have come and gone between the base and this reign. No sync point shows the sequence values and
// transaction ids that they gave out. A record of format 2 has no count, and shows at most that there was one.
func (r Role) Unsampled() int {
	if r.Course == Back || r.Course == Across && r.Diverged && r.EarlierLoss.Through > r.Base.Epoch {
		return max(r.Reversals, 1)
	}
	return r.Reversals
}

// ReversalsAfter gives Reversals for the reign that follows this one by a course, from a head of the ledger.
func (r Role) ReversalsAfter(head Marker, course Course) int {
	switch {
	case head.Epoch >= r.Reign:
		return 0
	case course == Again:
		return r.Unsampled()
	}
	return r.Unsampled() + 1
}

// FurthestPoint is how far the sync point that stands for a time may lie before it. They normally come many times a second.
const FurthestPoint = 3 * time.Second

// RecordsForkAfter reports whether m is the record of a fork that was made after a time. Its U lies just above the last sync point
// before the fork, however much later that came, so it does not say what the rows were at that time. The sync point before it does.
func (m Marker) RecordsForkAfter(t time.Time) bool { return m.BackTo != 0 && m.Time.After(t) }

// Fork builds the record that follows m, and that says that the rows are again those of an earlier sync point. It reads as a
// sync point after one transaction that undid all since then. Its U and D lie just above m's and come from no wall clock,
// because the new primary's clock starts above them.
func (m Marker) Fork(to Marker, grid Grid, now time.Time) Marker {
	u := grid.Ceil(m.U + 1)
	if now.Before(m.Time) {
		now = m.Time // the driver may be an operator's machine, whose clock has not been checked
	}
	next := m.Next(m.Epoch, u, to.Nodes, to.Checksum, now)
	next.D, next.BackTo = max(m.D, u)+1, to.Number
	return next
}
