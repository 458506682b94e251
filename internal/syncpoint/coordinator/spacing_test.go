package coordinator

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestABusyFleetDoesNotLookQuietAfterAStall(t *testing.T) {
	const grid = 20 * time.Millisecond
	var s spacer
	began := time.Unix(1000, 0)
	s.notePoint(began, fleet.TimestampAt(began), 60, true)
	u, now := fleet.TimestampAt(began.Add(grid)), began.Add(3*time.Second)
	s.noteTarget(began, u)
	s.count(60 * 300)
	if s.notePoint(now, u, 60, true); s.spacing(now, grid) != 0 {
		t.Errorf("its marks are %v apart", s.spacing(now, grid))
	}
}

func TestMarksAreSpacedByTheFleetsSizeAndLoad(t *testing.T) {
	const grid = 20 * time.Millisecond
	var s spacer
	now := time.Unix(1000, 0)
	// linesAfter plays a fleet for a while, and gives the lines between its marks.
	linesAfter := func(span, round time.Duration, nodes int, rowsPerNodeAndSecond int64) time.Duration {
		for range span / grid {
			now = now.Add(grid)
			s.count(int64(nodes) * rowsPerNodeAndSecond / int64(time.Second/grid))
			s.noteTarget(now.Add(-round), fleet.TimestampAt(now))
			s.notePoint(now, fleet.TimestampAt(now), nodes, rowsPerNodeAndSecond > 0)
		}
		return max(s.spacing(now, grid)/grid, 1)
	}
	for _, c := range []struct {
		why   string
		span  time.Duration
		round time.Duration
		nodes int
		rows  int64
		lines time.Duration
	}{
		{"its load is not known yet", weighEvery / 2, grid, 60, 500, 1},
		{"large and quiet", 3 * weighEvery, grid, 60, 500, 4},
		{"large and half busy", 3 * weighEvery, grid, 60, 2000, 2},
		{"large and busy", 3 * weighEvery, grid, 60, 15_000, 1},
		{"very large and quiet", 3 * weighEvery, grid, 500, 50, 8},
		{"middling and quiet", 3 * weighEvery, grid, 8, 50, 2},
		{"small, quiet and starved", 3 * weighEvery, time.Second, 4, 50, 8},
		{"small, quiet and slow", 3 * weighEvery, 5 * grid, 4, 50, 4},
		{"small, busy and starved", 3 * weighEvery, time.Second, 4, 15_000, 1},
		{"small and quiet", 3 * weighEvery, grid, 7, 50, 1},
		{"small, in a short pause", idleAfter / 2, grid, 4, 0, 1},
		{"small and idle", idleAfter, grid, 4, 0, 8},
		{"small, at its first change", grid, grid, 4, 50, 1},
	} {
		if lines := linesAfter(c.span, c.round, c.nodes, c.rows); lines != c.lines {
			t.Errorf("a fleet that is %s marks every %d lines, not %d", c.why, lines, c.lines)
		}
	}
}
