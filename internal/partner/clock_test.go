package partner

import (
	"testing"
	"time"
)

func TestAPartnerCountsAPauseThatOnlyItsWallClockShows(t *testing.T) {
	var s stopwatch
	for _, reading := range []struct{ raw, wall, want time.Duration }{{1, 101, 1}, {2, 102, 2}, {2, 162, 62}, {3, 50, 63}, {4, 51, 64}} {
		if got := s.read(reading.raw*time.Second, reading.wall*time.Second); got != reading.want*time.Second {
			t.Errorf("%+v gave %v", reading, got)
		}
	}
}
