package spool

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// maxRuns bounds the verdicts in memory. A node begins a run only when its clock or a timekeeper's has a fault.
	maxRuns = 4096
	// reportedRuns is how many a report has from either end.
	reportedRuns = 16
)

// noteVerdicts keeps what a frame's cuts say of sound lines. That stays true if the frame is lost later.
func (s *Spool) noteVerdicts(frame *wire.Frame) {
	for _, cut := range frame.Cuts {
		for _, run := range fleet.DecodeRuns(cut.Sound) {
			s.sound = s.sound.With(run)
		}
	}
	if len(s.sound) > maxRuns {
		s.sound = slices.DeleteFunc(s.sound, func(r fleet.Run) bool { return r.Through <= s.final.U })
	}
	if len(s.sound) > maxRuns {
		slices.SortFunc(s.sound, func(a, b fleet.Run) int { return cmp.Compare(b.Through-b.From, a.Through-a.From) })
		s.sound = s.sound[:maxRuns/2]
	}
}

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
