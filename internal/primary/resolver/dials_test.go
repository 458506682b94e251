package resolver

import (
	"fmt"
	"testing"
	"time"
)

func TestAStarvedFleetGetsFewConnectionsAndAPausedClientStillGetsOne(t *testing.T) {
	ration, start := newRation(), time.Unix(1000, 0)
	homes := make([]dials, 60)
	for i := range homes {
		homes[i].ration = ration
	}
	const pausesAt, end = 5 * time.Second, 10 * time.Second
	var allowed int
	var servedAt time.Duration
	for i, at := 0, time.Duration(0); at < end; i, at = i+1, at+2*time.Millisecond {
		if homes[i%len(homes)].allow([]string{fmt.Sprint("brief ", i)}, start.Add(at), 0) {
			allowed++
		}
		if at >= pausesAt && servedAt == 0 && i%10 == 0 && homes[7].allow([]string{"paused"}, start.Add(at), 0) {
			servedAt = at
		}
	}
	if allowed < 15 || allowed > 32 {
		t.Errorf("5000 slow parts in 10 s got %d connections, want about two a second", allowed)
	}
	if servedAt == 0 || servedAt-pausesAt > pausedAfter {
		t.Errorf("a client that paused at %v got a connection at %v", pausesAt, servedAt)
	}
}

func TestPartsThatAreAllSlowStayRationedWhereTheMarksAreSpaced(t *testing.T) {
	const spacing = 160 * time.Millisecond
	d, start := dials{ration: newRation()}, time.Unix(1000, 0)
	var allowed int
	for i := range 200 {
		// Each part is reported again two marks later, and has finished by the third.
		at := start.Add(time.Duration(i) * 50 * time.Millisecond)
		if d.allow([]string{fmt.Sprint(i), fmt.Sprint(max(i-6, 0))}, at, spacing) {
			allowed++
		}
	}
	if allowed > dialsAtOnce+10*dialsPerSecond {
		t.Errorf("200 slow parts in 10 s got %d connections", allowed)
	}
}
