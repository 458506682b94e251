package coordinator

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// The reign began under a clock that was an hour ahead, and has no sync point yet.
func TestACopyMayBeAsFarAheadAsThePrimarysRenewalsAndNoFurther(t *testing.T) {
	now := time.Now()
	role := fleet.Role{Epoch: 2, Reign: 2, Nodes: []fleet.NodeName{"a"}}
	r := newRound(t.Context(), nil, slog.New(slog.DiscardHandler), store.Authority{Role: role}, fleet.Marker{Number: 9, Epoch: 1, U: fleet.TimestampAt(now), Time: now})
	r.now = func() time.Time { return now }
	r.renewals = func() (store.Renewals, error) {
		return store.Renewals{"a": {Ceiling: fleet.TimestampAt(now.Add(time.Hour))}}, nil
	}
	attends := func(ahead time.Duration) bool {
		session, end := context.WithCancelCause(t.Context())
		a := &attendee{node: "a", outbox: make(chan *wire.Directive, outboxSize), end: end}
		r.join(a)
		r.report(a, &wire.Report{Copied: true, Earliest: now.Add(ahead).UnixMicro()})
		if session.Err() != nil {
			(<-r.inbox)() // what the renewals show
		}
		return session.Err() == nil
	}
	attends(time.Hour) // the first session may end, while the round looks
	if !attends(time.Hour) {
		t.Error("a copy from the primary's present is turned away for good")
	}
	if first, second := attends(2*time.Hour), attends(2*time.Hour); first || second {
		t.Error("a time that the primary has never reached is believed")
	}
}
