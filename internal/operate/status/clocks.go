package status

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/timekeeper"
	"github.com/tidemark-db/tidemark/internal/truetime"
	"github.com/tidemark-db/tidemark/internal/wire"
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

// recentRuns leaves out those that a leader has not been able to extend for a while.
func recentRuns(db *wire.Database) fleet.Runs {
	return slices.DeleteFunc(fleet.DecodeRuns(db.GetSound()), func(r fleet.Run) bool { return fleet.Timestamp(db.GetResolved()).Sub(r.Through) > time.Second/2 })
}

// uncheckedClocks names the primary's leaders that find no lines sound against the timekeeper that serves the most nodes.
func (d *diagnosis) uncheckedClocks() (holdups []Holdup) {
	if len(d.pairs) < 2 {
		return nil
	}
	served, best := map[int64]int{}, int64(0)
	for _, p := range d.pairs {
		for _, run := range recentRuns(p.primary.database()) {
			if served[run.Life]++; served[run.Life] > served[best] {
				best = run.Life
			}
		}
	}
	for _, p := range d.pairs {
		db := p.primary.database()
		if db == nil || db.Sound == nil || slices.ContainsFunc(recentRuns(db), func(r fleet.Run) bool { return r.Life == best }) {
			continue
		}
		var names []string
		for _, keeper := range timekeeper.Of(d.Config, d.Role) {
			names = append(names, keeper.Name)
		}
		cause := "the server cannot check its clock against a timekeeper that all nodes reach (" + strings.Join(names, ", ") + ")"
		if ahead := millis(db.ClockAheadMs); ahead > time.Second {
			cause = "the server's timestamps are " + span(ahead) + " ahead of the time of day, and the other nodes' are not"
		}
		holdups = append(holdups, p.holdup(p.primary, StageMark, "clock_unchecked", cause, "See runbooks/wrong-clock.md."))
	}
	return holdups
}
