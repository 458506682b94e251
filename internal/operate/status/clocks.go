package status

import (
	"maps"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/truetime"
)

// ThisMachine is the subject of a warning about the clock of whoever asked.
const ThisMachine = "this machine"

// serverClockWrongBy leaves room above truetime.Tolerance, at which a wall clock is ignored, for a busy server's doubt.
const serverClockWrongBy = 2 * truetime.Tolerance

func (s *Survey) answers() []Answer {
	return slices.Concat(slices.Collect(maps.Values(s.Agents)), slices.Collect(maps.Values(s.Coordinators)))
}

// correctOwnClock moves the survey's times to the time that the processes agree on, if this machine's clock is far from it.
// Every age in a report would be wrong by as much otherwise.
func (s *Survey) correctOwnClock() {
	var errors []time.Duration
	for _, a := range s.answers() {
		if agreed := a.Status.GetAgreedTime(); agreed != 0 {
			errors = append(errors, a.At.Sub(fleet.Timestamp(agreed).Time()))
		}
	}
	slices.Sort(errors)
	// An answer takes time to arrive, and that looks like an error too.
	if len(errors) == 0 || errors[len(errors)/2].Abs() <= fleet.ClockBound {
		return
	}
	s.OwnClockError = errors[len(errors)/2]
	s.At = s.At.Add(-s.OwnClockError)
	for name, a := range s.Agents {
		a.At = a.At.Add(-s.OwnClockError)
		s.Agents[name] = a
	}
	for name, a := range s.Coordinators {
		a.At = a.At.Add(-s.OwnClockError)
		s.Coordinators[name] = a
	}
}

// WrongClocks says by how much each wall clock that is wrong is ahead, by the name of its server or process.
func (s *Survey) WrongClocks() map[string]time.Duration {
	wrong := map[string]time.Duration{}
	for _, a := range s.answers() {
		for name, ms := range a.Status.GetWrongClocksMs() {
			wrong[name] = millis(ms)
		}
	}
	for name, a := range s.Agents {
		if off := millis(a.Status.GetDatabase().GetWallClockErrorMs()); off.Abs() > serverClockWrongBy {
			wrong[string(name)] = off
		}
	}
	if s.OwnClockError != 0 {
		wrong[ThisMachine] = s.OwnClockError
	}
	return wrong
}

func (d *diagnosis) checkClocks() {
	wrong := d.WrongClocks()
	for _, name := range slices.Sorted(maps.Keys(wrong)) {
		fact := "a wall clock is " + span(wrong[name].Abs().Round(100*time.Millisecond)) + " ahead of the time that the others agree on"
		if wrong[name] < 0 {
			fact = "a wall clock is " + span(wrong[name].Abs().Round(100*time.Millisecond)) + " behind the time that the others agree on"
		}
		d.warn("wrong_clock", name, fact, "Mend NTP there. Tidemark ignores that clock meanwhile, but now() in SQL does not.")
	}
	if d.Head.ClockAhead() != 0 {
		d.warn("clock_ahead", "sync points", `U is ahead of the time of day, so "restore --at" is refused`, "See runbooks/wrong-clock.md.")
	}
}
