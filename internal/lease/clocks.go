package lease

import (
	"time"

	"golang.org/x/sys/unix"
)

// To correct the time, chrony makes the monotonic clock run up to a twelfth fast or slow, for as long as that takes. Go's
// time.Now reads that clock. A wait for a lease's end that was timed on it could be over before the lease. So servers time their
// leases on the raw clock, which nothing adjusts, and whoever waits for one reads the raw clock too, or takes away the Slew.

// Outlast is how long to wait, on any machine's raw clock, to be sure that a lease has ended. It allows two oscillators to
// differ in rate by 5%.
func Outlast(lease time.Duration) time.Duration { return lease + lease/20 }

func readClock(id int32) time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(id, &now); err != nil {
		panic(err) // every Linux since 2.6.39 has the clocks that we read
	}
	return time.Duration(now.Nano())
}

// sinceBoot reads a monotonic clock that, unlike Go's, goes on while the machine is suspended.
func sinceBoot() time.Duration { return readClock(unix.CLOCK_BOOTTIME) }

// steadyNow reads the raw clock. Its readings can be compared only with each other.
func steadyNow() time.Time { return time.Unix(0, int64(readClock(unix.CLOCK_MONOTONIC_RAW))) }

// Slew adds up how far Go's clock has run ahead of the raw one. The zero Slew begins at its first measurement.
type Slew struct {
	// Gained is at least what Go's clock gained between any two measurements.
	Gained time.Duration

	least time.Duration // the lowest lead so far
	begun bool
}

// Measure brings Gained up to date.
func (s *Slew) Measure() {
	// The process may be held up between two readings, which would look like slew.
	for {
		before, slewed, after := readClock(unix.CLOCK_MONOTONIC_RAW), readClock(unix.CLOCK_MONOTONIC), readClock(unix.CLOCK_MONOTONIC_RAW)
		if after-before < time.Millisecond {
			s.note(slewed - before)
			return
		}
	}
}

// note takes the lead that Go's clock now has over the raw one.
func (s *Slew) note(lead time.Duration) {
	if !s.begun || lead < s.least {
		s.least, s.begun = lead, true
	}
	s.Gained = max(s.Gained, lead-s.least)
}
