package timekeeper

import (
	"encoding/binary"

	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Spans of time are in microseconds, as timestamps are.
const (
	second = 1_000_000
	// readingTakes is how long reading the clocks may take, unless the thread loses its core meanwhile.
	readingTakes = 20
)

// arrivals tells how long a datagram has waited for this process, which is then no part of its round trip.
//
// The kernel stamps datagrams by the wall clock, and a step of that could make a wait seem longer than it was. So every change of the wall
// clock against the raw one is taken off, for at least a second. A datagram that is older than that counts as a second old.
type arrivals struct {
	// lead is that of the wall clock when it last changed. moved sums its changes in this second and in the last one that had a datagram.
	lead   fleet.Timestamp
	moved  [2]fleet.Timestamp
	second fleet.Timestamp
}

// waited is never more than the truth. control holds the kernel's SCM_TIMESTAMPNS, or is empty.
func (a *arrivals) waited(control []byte, wall, raw fleet.Timestamp) fleet.Timestamp {
	if raw/second != a.second {
		a.second, a.moved = raw/second, [2]fleet.Timestamp{0, a.moved[0]}
	}
	if change := max(wall-raw-a.lead, a.lead-wall+raw); change > readingTakes {
		a.moved[0], a.lead = a.moved[0]+change, wall-raw
	}
	if len(control) < unix.CmsgLen(16) {
		return 0
	}
	stamp := control[unix.CmsgLen(0):]
	came := fleet.Timestamp(binary.NativeEndian.Uint64(stamp)*second + binary.NativeEndian.Uint64(stamp[8:])/1000)
	return min(max(wall-came-a.moved[0]-a.moved[1]-2*readingTakes, 0), second)
}

// readClocks reads the raw clock last, and tries again if the two readings may lie far apart.
func readClocks() (wall, raw fleet.Timestamp) {
	raw = readClock(unix.CLOCK_MONOTONIC_RAW)
	for range 3 {
		before := raw
		if wall, raw = readClock(unix.CLOCK_REALTIME), readClock(unix.CLOCK_MONOTONIC_RAW); raw-before <= readingTakes {
			break
		}
	}
	return wall, raw
}

func readClock(id int32) fleet.Timestamp {
	var now unix.Timespec
	if err := unix.ClockGettime(id, &now); err != nil {
		panic(err) // every Linux since 2.6.28 has both
	}
	return fleet.Timestamp(now.Nano() / 1000)
}
