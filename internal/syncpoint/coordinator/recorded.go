package coordinator

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// The coordinator writes each proposal to its own disk while the Listeners store it, so that a sync point waits for one flush and
// not for two. A proposal may be taken back after that. It is then erased with the next write, before its successor is sent.
// A rebuild that found both could not tell which of them was published, and would leave the sync point out.

// recorder writes one proposal at a time, in their order.
type recorder struct {
	busy      bool
	retracted []fleet.Marker // recorded, and never to be sent
}

// recordNext starts on the oldest proposal that has not been recorded, unless a write is under way.
func (r *round) recordNext() {
	i := slices.IndexFunc(r.unsent, func(p proposal) bool { return !p.recorded })
	if i < 0 || r.recorder.busy {
		return
	}
	previous, m, retracted := r.sent, r.unsent[i].marker, r.recorder.retracted
	if i > 0 {
		previous = r.unsent[i-1].marker
	}
	r.recorder = recorder{busy: true}
	go func() {
		if err := r.record(previous, m, retracted); err != nil {
			r.fail(err)
			return
		}
		r.post(func() { r.recorded(m) })
	}()
}

// record fails if the marker must not be sent. One that is refused is not written, since a rebuild might adopt it.
//
// An earlier round, here or in another coordinator, may have proposed a rival to the first marker, so that one is not sent unless it
// has been recorded. Nor is one whose rival has yet to be erased. The others can have no rival on any disk, so they go out even if this one hangs.
func (r *round) record(previous, m fleet.Marker, retracted []fleet.Marker) error {
	if r.vet != nil {
		if err := r.vet(r.ctx, previous, m); err != nil {
			return err
		}
	}
	if err := r.onPropose(m, retracted...); previous.Number == r.opening || len(retracted) > 0 {
		return err
	}
	return nil
}

// recorded follows a write, whose marker may have been taken back meanwhile.
func (r *round) recorded(m fleet.Marker) {
	r.recorder.busy = false
	if i := r.findUnsent(m.Hash()); i >= 0 {
		r.unsent[i].recorded = true
	} else {
		r.recorder.retracted = append(r.recorder.retracted, m)
	}
	r.recordNext()
	r.sendNoted()
}
