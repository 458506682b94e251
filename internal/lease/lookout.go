package lease

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const (
	// lookoutEvery paces a lookout's readings. It learns of a renewal this much late at worst.
	lookoutEvery = 200 * time.Millisecond
	// blindAfter is the longest time between two readings in which etcd is taken to have had a quorum.
	blindAfter = time.Second
)

// lookout is a Watch that never ends. Each coordinator of the standby keeps one, so a failover finds out at once that the primary
// is lost, and waits only for what is left of its leases. The zero lookout is ready, and is safe for concurrent use.
type lookout struct {
	mu      sync.Mutex
	role    fleet.RoleVersion
	newest  sight
	readAt  time.Time // on the raw clock
	watched time.Duration
	sign    int64
	signAt  time.Time
}

// Silence is what a lookout has seen since the primary's newest renewal. It holds only while etcd still shows Last as that.
type Silence struct {
	Role fleet.RoleVersion
	Last store.LastRenewal
	// Quiet is for how long Last has been known. Every lease that was allowed up to then is at least this old.
	Quiet time.Duration
	// Watched is how much of that, up to now, etcd has answered without a break. Only this shows that the primary is lost, since
	// a sound one cannot renew either while etcd has no quorum.
	Watched time.Duration
	// Unanswered is for how long none of the primary's servers has answered this process.
	Unanswered time.Duration
	// Sign is the revision of the primary's newest sign of life (ShowLife), or 0. SignAge is for how long that has been known.
	Sign    int64
	SignAge time.Duration
}

// KeepLookout runs the lookout of env.Memory whenever a cluster is the standby, until ctx ends.
//
// An etcd that is full, or whose disks hang, answers readings and allows no renewal. So while a failover may begin on the lookout's word alone,
// as acts reports, each reading of an overdue primary is a write too.
func KeepLookout(ctx context.Context, env Env, cluster fleet.ClusterName, acts func() bool) error {
	return supervise.Follow(ctx, env.Store.WatchRole(ctx), func(ctx context.Context, role fleet.Role) error {
		if role.Standby != cluster {
			env.Memory.lookout.forget()
			return nil
		}
		return supervise.Every(ctx, lookoutEvery, func(ctx context.Context) error {
			overdue := env.Memory.Silence().Quiet > role.Lease/3
			if renewals, sign, err := env.Store.RenewalsAndSign(ctx, role, overdue && acts()); err == nil {
				env.Memory.lookout.noteSign(sign, steadyNow())
				env.Memory.lookout.note(role.Version(), renewals.Newest(), steadyNow())
			}
			return nil
		})
	})
}

// note takes a reading, and a time after it.
func (l *lookout) note(role fleet.RoleVersion, newest store.LastRenewal, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch since := now.Sub(l.readAt); {
	case role != l.role || newest != l.newest.LastRenewal:
		l.role, l.newest, l.watched = role, sight{newest, now}, 0
	case since > blindAfter:
		l.watched = 0
	default:
		l.watched += since
	}
	l.readAt = now
}

func (l *lookout) noteSign(sign int64, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if sign != l.sign {
		l.sign, l.signAt = sign, now
	}
}

func (l *lookout) forget() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.role, l.readAt = fleet.RoleVersion{}, time.Time{}
}

func (l *lookout) silence(now time.Time) Silence {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.readAt.IsZero() {
		return Silence{}
	}
	s := Silence{Role: l.role, Last: l.newest.LastRenewal, Quiet: now.Sub(l.newest.at), Sign: l.sign, SignAge: now.Sub(l.signAt)}
	if now.Sub(l.readAt) <= blindAfter {
		s.Watched = l.watched
	}
	return s
}

// Silence gives what the process's lookout and its backups have seen.
func (m *Memory) Silence() Silence {
	now := steadyNow()
	s := m.lookout.silence(now)
	s.Unanswered = s.Quiet
	if answered := m.wardAnswered.Load(); answered != nil {
		s.Unanswered = now.Sub(*answered)
	}
	return s
}

// Pulse gives what the driver of a failover needs of a Silence that this very process has just seen, in the epoch that ends.
func (s Silence) Pulse(epoch fleet.Epoch) (p Pulse) {
	if s.Role.Epoch == epoch {
		p.Slew.Measure()
		p.Last, p.QuietSince = s.Last, time.Now().Add(-s.Quiet)
	}
	return p
}
