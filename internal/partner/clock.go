package partner

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// leastStep is more than NTP's slewing moves the wall clock between two readings, which come five times a second.
const leastStep = 250 * time.Millisecond

// stopwatch runs on the raw monotonic clock, which NTP does not slow. But that stands still while the machine is suspended or
// frozen, and then only the wall clock shows the pause. So each step ahead of the wall clock is added. A false one costs a renewal.
type stopwatch struct {
	mu          sync.Mutex
	lead, steps time.Duration // of the wall clock
}

func (s *stopwatch) read(raw, wall time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if step := wall - raw - s.lead; s.lead != 0 && step >= leastStep {
		s.steps += step
	}
	s.lead = wall - raw
	return raw + s.steps
}

var own stopwatch

// clock is the partner's, in microseconds.
func clock() int64 {
	var raw unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &raw); err != nil {
		panic(err) // every Linux since 2.6.28 has it
	}
	return own.read(time.Duration(raw.Nano()), time.Duration(time.Now().UnixNano())).Microseconds()
}
