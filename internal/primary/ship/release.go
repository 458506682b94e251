package ship

import (
	"math"
	"sync"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// maxUnreleased bounds the interval ends that are remembered while no sync point covers them.
const maxUnreleased = 4096

const endOfTime = fleet.Timestamp(math.MaxInt64)

// release decides how far one stream may move the slot.
//
// The twin confirms the position up to which it needs the log no more. A slot never moves back, so a false position would
// cost a new copy of the node, and the list of lost writes after a failover. The twin's word is therefore only an upper
// limit. The slot moves no further than an interval end that this stream has itself sent, and that the ledger covers.
type release struct {
	mu        sync.Mutex
	sent      []fleet.Position // not yet covered, by rising U
	covered   fleet.LSN        // where the log resumes after the newest interval end that is
	confirmed fleet.LSN        // by the twin
	skipped   fleet.Timestamp  // no commit between the slot and the stream's start lies above this
}

// noteSkipped sets the bound on the commits that the stream has skipped.
func (r *release) noteSkipped(bound fleet.Timestamp) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.skipped = bound
}

// isFree reports whether a head covers every commit that the stream has skipped.
func (r *release) isFree(head fleet.Marker) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return head.Number == 0 || head.U >= r.skipped
}

// noteSent records an interval end.
func (r *release) noteSent(p fleet.Position) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.sent) == maxUnreleased {
		// Every other one is dropped. After a long stall the slot then moves in larger steps.
		for i := range maxUnreleased / 2 {
			r.sent[i] = r.sent[2*i+1]
		}
		r.sent = r.sent[:maxUnreleased/2]
	}
	r.sent = append(r.sent, p)
}

// noteConfirmed records what the twin says.
func (r *release) noteConfirmed(lsn fleet.LSN) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.confirmed = max(r.confirmed, lsn)
}

// position says how far the slot may move, given a head that the ledger has had.
//
// While the ledger is empty, all that was sent counts as covered. No sync point can be harmed yet, and the primary need
// not keep its log until the slowest node has its copy.
func (r *release) position(head fleet.Marker) fleet.LSN {
	if !r.isFree(head) {
		return 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.sent) > 0 && (head.Number == 0 || r.sent[0].U <= head.U) {
		r.covered = r.sent[0].Resume
		r.sent = r.sent[1:]
	}
	return min(r.covered, r.confirmed)
}
