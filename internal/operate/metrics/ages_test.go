package metrics

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestAStallCountsForAsLongAsItLasted(t *testing.T) {
	ages, now := newAgeOverTime(), time.Unix(1_800_000_000, 0)
	var previous fleet.Marker
	publishAfter := func(wait time.Duration) {
		now = now.Add(wait)
		next := fleet.Marker{Number: previous.Number + 1, Time: now, U: fleet.Timestamp(now.Add(-100 * time.Millisecond).UnixMicro())}
		ages.observe(previous, next)
		previous = next
	}
	publishAfter(0)
	for range 2500 {
		publishAfter(20 * time.Millisecond)
	}
	publishAfter(10 * time.Second)
	if ages.count != 60_000 || ages.count-ages.within[1] != 9_100 || ages.within[.1] != 0 || ages.within[15] != ages.count {
		t.Errorf("of %d ms, these are within each bound: %v", ages.count, ages.within)
	}
}
