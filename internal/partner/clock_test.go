package partner

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAPartnerCountsAPauseThatOnlyItsWallClockShows(t *testing.T) {
	var s stopwatch
	for _, reading := range []struct{ raw, wall, want time.Duration }{{1, 101, 1}, {2, 102, 2}, {2, 162, 62}, {3, 50, 63}, {4, 51, 64}} {
		if got := s.read(reading.raw*time.Second, reading.wall*time.Second); got != reading.want*time.Second {
			t.Errorf("%+v gave %v", reading, got)
		}
	}
}

func TestAPartnerCountsAPauseThatOnlyTheHypervisorsClockShows(t *testing.T) {
	const hostID, fails, absent, hour = -29, -1, -2, 3600
	var guest, host time.Duration
	c := machineClock{open: func() (int32, bool) { return hostID, host != absent*time.Second }, read: func(id int32) (time.Duration, error) {
		if id != hostID {
			return guest, nil
		} else if host < 0 {
			return 0, unix.EOPNOTSUPP
		}
		return host, nil
	}}
	for _, reading := range []struct{ guest, host, want time.Duration }{
		{0, absent, 0}, {1, 101, 1}, {2, 102, 2}, {2, 162, 62}, {3, fails, 63 + hour}, {3, fails, 63 + hour}, {4, 174, 74 + hour},
	} {
		guest, host = reading.guest*time.Second, reading.host*time.Second
		if got := c.now(); got != reading.want*time.Second {
			t.Errorf("%+v gave %v", reading, got)
		}
	}
}
