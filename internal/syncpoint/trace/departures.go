package trace

import (
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Departures remembers the mark of each second that a primary's agent has shipped with most delay. It is safe for concurrent use.
type Departures struct {
	mu    sync.Mutex
	began time.Time
	grid  time.Duration
	last  fleet.Timestamp
	worst []*wire.LateMark
}

// Begin notes a new stream. Older marks have waited for the twin, and not for the primary.
func (d *Departures) Begin(now time.Time, grid time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.began, d.grid = now, grid
}

// Sent notes that a cut has left, with the mark that closed it.
func (d *Departures) Sent(now time.Time, mark fleet.Timestamp) {
	d.mu.Lock()
	defer d.mu.Unlock()
	after := d.last
	d.last = max(d.last, mark)
	if after == 0 || mark <= after || mark.Time().Before(d.began) {
		return
	}
	m := &wire.LateMark{After: int64(after), HeldMs: (mark.Sub(after) - d.grid).Milliseconds(), ShipMs: max(now.Sub(mark.Time()), 0).Milliseconds()}
	if n := len(d.worst); n == 0 || !sameSecond(d.worst[n-1].After, m.After) {
		d.worst = append(d.worst[max(n-int(Window.Seconds()), 0):], m)
	} else if lateness(m) > lateness(d.worst[n-1]) {
		d.worst[n-1] = m
	}
}

// Latest gives them oldest first.
func (d *Departures) Latest() []*wire.LateMark {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.worst)
}

// Explanation gives the mark that accounts for most of a late arrival, or nil if the time was lost on the way.
func Explanation(p *wire.SlowPoint, marks []*wire.LateMark) *wire.LateMark {
	for _, m := range marks {
		held := m.After <= p.After && p.After <= m.After+m.HeldMs*1000
		if (held || sameSecond(m.After, p.After)) && 2*lateness(m) >= p.ExcessMs {
			return m
		}
	}
	return nil
}

func lateness(m *wire.LateMark) int64 { return m.HeldMs + m.ShipMs }

func sameSecond(a, b int64) bool { return time.UnixMicro(a).Unix() == time.UnixMicro(b).Unix() }
