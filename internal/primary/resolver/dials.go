package resolver

import (
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// A connection costs its home a new backend. On a starved fleet every part is slow, and a connection for each would starve it further. So the
// new connections for slow parts are rationed. The server reports a part again for as long as it stays slow, and overdue parts need no ration.
const (
	dialsPerSecond, dialsAtOnce = 2, 12
	// The last dialsForPaused of the ration are kept for parts that have been slow for pausedAfter. Their clients may have paused,
	// whereas most others finish by themselves.
	dialsForPaused = 4
	pausedAfter    = 100 * time.Millisecond
)

func newRation() *rate.Limiter { return rate.NewLimiter(dialsPerSecond, dialsAtOnce) }

// dials is one worker's access to the ration that all share.
type dials struct {
	ration *rate.Limiter
	// watched is a part that was reported at a time. Not every list has it, so it is replaced only once it has had its chance.
	watched string
	since   time.Time
}

// allow reports whether some slow parts get a new connection to their home.
func (d *dials) allow(gids []string, now time.Time) bool {
	if !slices.Contains(gids, d.watched) && now.Sub(d.since) > 2*pausedAfter {
		d.watched, d.since = gids[0], now
	}
	paused := slices.Contains(gids, d.watched) && now.Sub(d.since) >= pausedAfter
	return (paused || d.ration.TokensAt(now) >= dialsForPaused+1) && d.ration.AllowN(now, 1)
}
