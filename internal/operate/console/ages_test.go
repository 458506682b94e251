package console

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestTheChartTellsItsOwnPauseFromAStall(t *testing.T) {
	var a ages
	now := time.Date(2027, 1, 4, 3, 0, 0, 0, time.UTC)
	publishedAt := func(at time.Time) fleet.Marker {
		return fleet.Marker{Number: 1, U: fleet.Timestamp(at.UnixMicro()), Time: at}
	}
	run := func(steps int, publishes bool) (highest int64) {
		for range steps {
			if now = now.Add(step); publishes {
				a.hear(publishedAt(now), now)
			}
			a.tick(now)
		}
		for _, ms := range a.series().Millis {
			if ms != nil {
				highest = max(highest, *ms)
			}
		}
		return highest
	}
	run(4, true)
	now = now.Add(80 * step)
	a.hear(publishedAt(now.Add(-70*step)), now)
	if highest, steps := run(4, true), len(a.series().Millis); highest != step.Milliseconds() || steps < 80 {
		t.Errorf("after a pause the chart reaches %d ms, and has %d steps", highest, steps)
	}
	now = now.Add(80 * step)
	if highest := run(80, false); highest != 160*step.Milliseconds() {
		t.Errorf("a stall that began during a pause is drawn as %d ms", highest)
	}
}
