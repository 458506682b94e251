package apply

import "time"

// The primary lets a large statement end only when early apply has little of it left, so that no sync point waits long for its
// commit. See extension/src/capture/pace.c.

const (
	// littleLeft is about what early apply gets done while the report travels to the primary, and the commit comes back.
	littleLeft = 200 * time.Millisecond
	// stalledAfter is how long early apply may go without dealing a piece, and still be waited for.
	stalledAfter = time.Second
)

// earlyProgress is how far a guess has come.
type earlyProgress struct {
	xid     uint32 // on the primary
	pieces  int
	took    time.Duration // to deal those, with the waits for the lanes
	dealtAt time.Time
}

// isWorthAwaiting reports whether the guess is moving, and will need long for the pieces that have arrived.
func (p *earlyProgress) isWorthAwaiting(arrived int, now time.Time) bool {
	if p == nil || now.Sub(p.dealtAt) >= stalledAfter {
		return false
	}
	// The lanes take their first steps at once, so the wait that is going on may be the only sign of how slow they are.
	each := (p.took + now.Sub(p.dealtAt)) / time.Duration(p.pieces)
	return each*time.Duration(arrived-p.pieces) > littleLeft
}

// Backlog gives the primary's ids of the open transactions that should wait for early apply. It is safe to call at any time.
func (a *Applier) Backlog() (xids []int64) {
	a.early.mu.Lock()
	defer a.early.mu.Unlock()
	for _, g := range a.early.guesses {
		if p := g.progress.Load(); p.isWorthAwaiting(g.source.Pieces(), time.Now()) {
			xids = append(xids, int64(p.xid))
		}
	}
	return xids
}
