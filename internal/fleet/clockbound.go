package fleet

import "time"

// ClockBound is how far a commit's timestamp may be from the true time of the commit, while most of the deployment's wall
// clocks are right. It is the sum of a wall clock's tolerance, the default of tidemark.max_clock_skew, the lead that a
// restart gives a node's clock, and the doubt in comparing clocks across a link.
const ClockBound = 3 * time.Second

// ClockAhead is how far U lies beyond the agreed time of its own publication, if that is more than ClockBound, and
// otherwise 0. Such a sync point is as consistent as any other, but its U says nothing about the time of day.
func (m Marker) ClockAhead() time.Duration {
	if ahead := m.U.Time().Sub(m.Time); m.Number != 0 && ahead > ClockBound {
		return ahead
	}
	return 0
}

// TrueU is the latest time of day at which the sync point's last commit can have been made.
func (m Marker) TrueU() time.Time {
	if m.U.Time().After(m.Time) {
		return m.Time
	}
	return m.U.Time()
}
