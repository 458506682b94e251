package partner

import (
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"
)

// arrivals receives datagrams with the time for which each has waited for us. The kernel stamps them by the wall clock, so a step of that
// clock could make the wait seem longer. Every change of the wall clock against the raw one is therefore taken off, for a while.
type arrivals struct {
	socket  int
	control []byte
	// lead is that of the wall clock at the last datagram. moved sums its changes in this second and in the one before.
	lead   time.Duration
	moved  [2]time.Duration
	second time.Duration
}

func newArrivals(socket int) *arrivals {
	_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) // without it no wait is known
	return &arrivals{socket: socket, control: make([]byte, unix.CmsgSpace(16))}
}

func (a *arrivals) receive(into []byte) (size int, from unix.Sockaddr, waited time.Duration, err error) {
	size, stamped, _, from, err := unix.Recvmsg(a.socket, into, a.control, 0)
	if err != nil || stamped < unix.CmsgLen(16) {
		return size, from, 0, err
	}
	wall, _ := readClock(unix.CLOCK_REALTIME)
	raw, _ := readClock(unix.CLOCK_MONOTONIC_RAW)
	if second := raw.Truncate(time.Second); second != a.second {
		a.second, a.moved = second, [2]time.Duration{0, a.moved[0]}
	}
	// Reading the two clocks takes a moment, which is no step.
	if change := (wall - raw - a.lead).Abs(); change > 20*time.Microsecond {
		a.moved[0], a.lead = a.moved[0]+change, wall-raw
	}
	stamp := a.control[unix.CmsgLen(0):]
	came := time.Duration(binary.NativeEndian.Uint64(stamp))*time.Second + time.Duration(binary.NativeEndian.Uint64(stamp[8:]))
	return size, from, min(max(wall-came-a.moved[0]-a.moved[1]-20*time.Microsecond, 0), time.Second), nil
}
