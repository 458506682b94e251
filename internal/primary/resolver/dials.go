package resolver

import (
	"maps"
	"time"

	"golang.org/x/time/rate"
)

// A connection costs its home a new backend. On a starved fleet every part is slow, and a connection for each would starve it further. So the
// new connections for parts that have only just become slow are rationed. The server reports a part again for as long as it stays slow.
const (
	dialsPerSecond, dialsAtOnce = 2, 12
	// A part that has been slow for pausedAfter needs no ration. Its client may have paused, whereas most others finish by themselves.
	// Where the marks are spaced widely, the fleet is either so quiet that the ration suffices, or so starved that most parts take that long.
	// It then has to be slow for pausedAfterMarks.
	pausedAfter      = 100 * time.Millisecond
	pausedAfterMarks = 4
)

func newRation() *rate.Limiter { return rate.NewLimiter(dialsPerSecond, dialsAtOnce) }

// dials is one worker's access to the ration that all share.
type dials struct {
	ration *rate.Limiter
	// slowSince says when each part was first reported. One is forgotten when it would be overdue.
	slowSince map[string]time.Time
}

// allow reports whether some slow parts get a new connection to their home.
func (d *dials) allow(gids []string, now time.Time, spacing time.Duration) bool {
	if d.slowSince == nil {
		d.slowSince = map[string]time.Time{}
	}
	maps.DeleteFunc(d.slowSince, func(_ string, since time.Time) bool { return now.Sub(since) > abandonedAfter })
	for _, gid := range gids {
		if since, known := d.slowSince[gid]; !known {
			d.slowSince[gid] = now
		} else if now.Sub(since) >= max(pausedAfter, pausedAfterMarks*spacing) {
			return true
		}
	}
	return d.ration.AllowN(now, 1)
}
