package fleet

import "time"

// WasProposed reports whether the present standby's nodes stored a head as a proposal. They did not if it comes from an earlier reign
// or from a rebuild, or if the ledger is empty.
func (r Role) WasProposed(head Marker) bool {
	return head.Number > r.FirstNumber && head.Epoch >= r.Reign && head.Number != r.Base.Number
}

// UnusedNumber lies above every number that can have been published after a head, by a ledger that has since been lost. Each sync point
// takes a line of the grid, and none can lie above both the present and u. Timestamps may run ahead of the present.
func (r Role) UnusedNumber(head Marker, u Timestamp, now time.Time) uint64 {
	// The clock of the operator who ran "tidemark init" may have been ahead of the servers'.
	const clockDoubt = time.Hour
	since := r.Identity.At - Timestamp(clockDoubt.Microseconds())
	if head.Number != 0 {
		since = head.U
		now = now.Add(max(head.U.Time().Sub(head.Time), 0))
	}
	lines := max(u, TimestampAt(now), since).Sub(since) / time.Duration(r.Grid)
	return max(head.Number, r.FirstNumber) + uint64(lines) + 1
}
