package partner

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// leastStep is more than NTP's slewing moves a wall clock between two readings, which come five times a second.
const leastStep = 250 * time.Millisecond

// stopwatch runs on the raw monotonic clock, which NTP does not slow. But that stands still while the machine is suspended or
// frozen, and then only a clock that is set from outside shows the pause. So each step ahead of such a clock is added. A false one costs a renewal.
type stopwatch struct {
	mu          sync.Mutex
	lead, steps time.Duration // of that clock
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

// hostClockPath is the link that packaging/udev makes to the clock which KVM, Hyper-V or VMware offers its guest.
const hostClockPath = "/dev/tidemark-host-clock"

// openHostClock names the hypervisor's clock, if this process can read one. A guest's wall clock shows a pause only once NTP has set it
// right, and the hypervisor's shows it at once.
func openHostClock() (id int32, found bool) {
	device, err := unix.Open(hostClockPath, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return unix.FdToClockID(device), err == nil
}

func readClock(id int32) (time.Duration, error) {
	var now unix.Timespec
	err := unix.ClockGettime(id, &now)
	return time.Duration(now.Nano()), err
}

const (
	// lookForHostEvery is for a device that appears after the process has started.
	lookForHostEvery = time.Second
	// unknownPause ends any lease.
	unknownPause = time.Hour
)

// machineClock counts the pauses that either the wall clock or the hypervisor's clock shows. One that both show counts twice.
type machineClock struct {
	open   func() (id int32, found bool)
	read   func(id int32) (time.Duration, error)
	byWall stopwatch

	mu             sync.Mutex
	byHost         stopwatch
	host           int32
	found, working bool
	lookAt         time.Duration
}

func (c *machineClock) now() time.Duration {
	raw, err := c.read(unix.CLOCK_MONOTONIC_RAW)
	if err != nil {
		panic(err) // every Linux since 2.6.28 has it
	}
	wall, _ := c.read(unix.CLOCK_REALTIME)
	pauses, _ := c.pausesByHost(raw)
	return c.byWall.read(raw, wall) + pauses
}

// pausesByHost gives the sum of the pauses so far, and whether the hypervisor's clock could be read this time.
func (c *machineClock) pausesByHost(raw time.Duration) (time.Duration, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.found && raw >= c.lookAt {
		c.host, c.found = c.open()
		c.lookAt = raw + lookForHostEvery
	}
	if !c.found {
		return 0, false
	}
	host, err := c.read(c.host)
	if err == nil {
		c.byHost.read(raw, host)
	} else if c.working {
		// A machine that was moved to another host may have lost its device, and has just been paused.
		c.byHost.steps += unknownPause
	}
	c.working = err == nil
	return c.byHost.steps, c.working
}

// readsHost reports whether the hypervisor's clock can be read now.
func (c *machineClock) readsHost() bool {
	raw, _ := c.read(unix.CLOCK_MONOTONIC_RAW)
	_, working := c.pausesByHost(raw)
	return working
}

var own = machineClock{open: openHostClock, read: readClock}

// clock is the partner's, in microseconds.
func clock() int64 { return own.now().Microseconds() }
