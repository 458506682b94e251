package trace

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestASmallStallIsExplainedThoughALargerOneIsTheSlowest(t *testing.T) {
	now := time.Date(2027, 2, 1, 12, 0, 0, 0, time.UTC)
	tail := NewTail([]fleet.NodeName{"n0"}, fleet.TimestampAt(now))
	publish := func(applying time.Duration) {
		now = now.Add(20 * time.Millisecond)
		u := fleet.TimestampAt(now)
		tail.Received(now, "n0", u)
		tail.Aimed(now, u)
		now = now.Add(applying)
		tail.Sealed(now, "n0", u)
		tail.Published(now, u)
	}
	publish(0)
	publish(5 * time.Second)
	for range 40 {
		publish(300 * time.Millisecond)
	}
	publish(0)
	publish(1100 * time.Millisecond)
	if late := tail.Late(now); len(late) != 1 || late[0].AgeMs != 1120 || late[0].Node != "n0" || tail.Slowest()[0].AgeMs < 5000 {
		t.Errorf("late are %v, and the slowest %v", late, tail.Slowest())
	}
}
