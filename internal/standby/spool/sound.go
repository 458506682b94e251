package spool

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

const (
	// maxRuns bounds the verdicts in memory. A node begins a run only when its clock or a timekeeper's has a fault.
	maxRuns = 4096
	// reportedRuns is how many a report has from either end.
	reportedRuns = 16
)

// noteVerdicts keeps what the twin says of sound lines. That stays true if the frame that brought it is lost later.
func (s *Spool) noteVerdicts(runs fleet.Runs) {
	known := len(s.sound)
	for _, run := range runs {
		s.sound = s.sound.With(run)
	}
	if len(s.sound) > known {
		s.sound = slices.DeleteFunc(s.sound, func(r fleet.Run) bool { return r.Through <= s.final.U })
	}
	if len(s.sound) > maxRuns {
		slices.SortFunc(s.sound, func(a, b fleet.Run) int { return cmp.Compare(b.Through-b.From, a.Through-a.From) })
		s.sound = s.sound[:maxRuns/2]
	}
}

// NoteVerdicts takes some that did not come in a frame.
func (s *Spool) NoteVerdicts(reign fleet.Epoch, runs fleet.Runs) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if reign != s.lineage.Reign {
		return
	}
	if s.noteVerdicts(runs); s.reader != nil {
		s.reader.offered()
	}
}

// WantsVerdicts reports whether the next target may have to be a line that has not been received.
func (s *Spool) WantsVerdicts() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reader != nil && (s.full() || s.diskFull || s.reader.ahead > s.last.U)
}

// MayWantVerdicts yields when WantsVerdicts may have become true. It is for one goroutine at a time.
func (s *Spool) MayWantVerdicts() <-chan struct{} { return s.wanting }

// Sound gives the node's verdicts that reach above a timestamp: those that begin first, and those that end last.
func (s *Spool) Sound(after fleet.Timestamp) fleet.Runs {
	s.mu.Lock()
	runs := slices.DeleteFunc(slices.Clone(s.sound), func(r fleet.Run) bool { return r.Through <= after })
	s.mu.Unlock()
	if len(runs) <= 2*reportedRuns {
		return runs
	}
	slices.SortFunc(runs, func(a, b fleet.Run) int { return cmp.Compare(a.From, b.From) })
	slices.SortFunc(runs[reportedRuns:], func(a, b fleet.Run) int { return cmp.Compare(b.Through, a.Through) })
	return runs[:2*reportedRuns]
}

// Sound is the spool's.
func (r *Reader) Sound(after fleet.Timestamp) fleet.Runs { return r.spool.Sound(after) }
