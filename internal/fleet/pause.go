package fleet

import "time"

// Pause is an operator's order to hold the standby at the ledger's head. It is zero if there is none.
type Pause struct {
	By string    `json:"by"`
	At time.Time `json:"at"`
}

// Paused reports whether the standby is held. It still receives then, but no sync point is published.
func (r Role) Paused() bool { return !r.Pause.At.IsZero() }

// WithPause gives the record that is to replace this one. The zero Pause resumes.
func (r Role) WithPause(p Pause) Role {
	r.Pause = p
	r.PauseChanges++
	return r
}
