package lease

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const (
	// watchEvery paces the readings of a Watch.
	watchEvery = 100 * time.Millisecond
	// longestReading is the most that one reading adds to the time watched. While etcd elects a leader, the reading waits and
	// so does every renewal, so that silence says nothing about the primary.
	longestReading = 500 * time.Millisecond
)

// Pulse is what etcd showed of the primary's leases while somebody watched. It tells a lost primary from one that the
// watcher merely cannot reach, because a primary that can still commit must renew its leases there.
type Pulse struct {
	// Watched is for how long.
	Watched time.Duration
	// Renewing has the nodes whose lease was renewed in that time.
	Renewing map[fleet.NodeName]bool
	// Last is the newest renewal of any node. It had been made by QuietSince, on the watcher's own clock.
	Last       store.LastRenewal
	QuietSince time.Time
	// Lapses is about when the leases end, unless one is renewed after Last. It may rest on a lookout's word.
	Lapses time.Time
	// Slew is what that clock has gained since the watch began.
	Slew Slew
}

// Alive reports whether any node renewed its lease.
func (p Pulse) Alive() bool { return len(p.Renewing) > 0 }

// Watch reads the renewals of role's primary until enough says so, or for a whole lease. If there was none in that span,
// no node can commit any more. Renewals in the first part, grace, do not count: they may have been sent before a fault that
// has only just happened.
func Watch(ctx context.Context, s *store.Store, role fleet.Role, grace time.Duration, enough func(Pulse) bool) (Pulse, error) {
	return Silence{}.Watch(ctx, s, role, grace, enough)
}

// Watch goes on from what a lookout has just seen, unless a lease has been renewed since.
func (known Silence) Watch(ctx context.Context, s *store.Store, role fleet.Role, grace time.Duration, enough func(Pulse) bool) (Pulse, error) {
	p := Pulse{Renewing: map[fleet.NodeName]bool{}}
	var before store.Renewals
	var readAt time.Time
	var own time.Duration
	for {
		renewals, err := s.Renewals(ctx, role, false)
		if err != nil {
			return p, err
		}
		p.Slew.Measure()
		now := time.Now()
		if before != nil {
			for node, last := range renewals {
				if last.Revision > before[node].Revision && own >= grace {
					p.Renewing[node] = true
				}
			}
			own += min(now.Sub(readAt), longestReading)
		}
		if newest := renewals.Newest(); before == nil || newest.Revision > p.Last.Revision {
			p.Last, p.QuietSince = newest, now
		}
		before, readAt = renewals, now
		p.Lapses = p.QuietSince.Add(role.Lease)
		if p.Watched = own; p.Last == known.Last {
			p.Watched += known.Watched
			p.Lapses = p.Lapses.Add(-known.Quiet)
		}
		if p.Watched >= role.Lease || enough(p) {
			return p, nil
		}
		if err := supervise.Pause(ctx, watchEvery); err != nil {
			return p, err
		}
	}
}
