package session

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestOnlyANodeThatIsMovingCountsAsBehind(t *testing.T) {
	var lag lagWatch
	start := time.Now()
	for _, step := range []struct {
		what         string
		now, applied fleet.Timestamp // in milliseconds
		want         bool
	}{
		{"it has not been seen to move", 5000, 1000, false},
		{"it is slow", 5100, 1050, true},
		{"its batch is long", 6000, 1050, true},
		{"it has stalled", 7200, 1050, false},
		{"it goes on", 7300, 2000, true},
		{"its session has ended", 7400, 0, false},
		{"it has caught up", 8000, 7800, false},
	} {
		if got := lag.isBehind(step.applied*1000, step.now*1000, start.Add(time.Duration(step.now)*time.Millisecond)); got != step.want {
			t.Errorf("%s: it gives %v", step.what, got)
		}
	}
}
