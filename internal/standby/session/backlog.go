package session

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// wellBehind is the lag, beyond the interval and the trip, at which the primary slows its schema changes and large transactions.
	wellBehind = 500 * time.Millisecond
	// stalledAfter is how long a node may go without a seal, and still be waited for. A batch of schema changes can take a second.
	stalledAfter = 2 * time.Second
)

// lagWatch tells a node that is slow from one that is stalled. The primary waits only for the first.
type lagWatch struct {
	applied fleet.Timestamp
	movedAt time.Time
}

// isBehind takes the newest seal, or 0 if no session is applying, and the timestamp that it could have reached by now.
func (w *lagWatch) isBehind(applied, due fleet.Timestamp, now time.Time) bool {
	if w.applied != 0 && applied > w.applied {
		w.movedAt = now
	}
	w.applied = applied
	return applied != 0 && now.Sub(w.movedAt) < stalledAfter && int64(due-applied) > wellBehind.Microseconds()
}

// backlog gives nil if the primary's statements have nothing to wait for.
func (m *Monitor) backlog(lag *lagWatch, due fleet.Timestamp, builds []int64) *wire.Backlog {
	b := &wire.Backlog{IsBehind: lag.isBehind(m.appliedInSession(), due, time.Now()), Builds: builds}
	if applier := m.applier.Load(); applier != nil {
		b.Xids = applier.Backlog()
	}
	if !b.IsBehind && len(b.Xids)+len(b.Builds) == 0 {
		return nil
	}
	return b
}
