package lease

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// A new primary cannot ask the old one for its first leases, because a failover is for when that one is gone. But a handoff can
// lie half done in an etcd that has lost its quorum, while an operator rebuilds etcd in the other region. When the old members
// return, their coordinators finish the handoff, and its first leases would make a second writable side.
//
// So a handoff stands in for a lease only in a process that saw it begin, and has heard from etcd ever since, with no gap longer
// than a short lapse. A rebuild waits such a gap out. In any other process a first lease is like one after a lapse.

// mayBegin reports whether a server may get its first lease of a reign without a word from the standby.
func (m *Memory) mayBegin(role fleet.Role) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	byInit := role.Reign == 1 || role.Reign == role.Identity.Since
	return byInit || time.Now().Before(m.handoffUntil)
}

// sawHandoff notes that etcd had a quorum at some time after asked. That counts if the handoff has only just begun, or if it
// continues what was seen before.
func (m *Memory) sawHandoff(role fleet.Role, asked time.Time, justBegun bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	end := asked.Add(shortLapseLeases * role.Lease)
	if (justBegun || time.Now().Before(m.handoffUntil)) && end.After(m.handoffUntil) {
		m.handoffUntil = end
	}
}

// begins reports whether it takes an operator to get from one role record to the other. A coordinator's moves do not count.
func begins(before, after fleet.Role) bool {
	return before.Phase == fleet.Open && (after.Phase != fleet.Open || after.Reign != before.Reign) ||
		before.Phase == fleet.Draining && after.CatchingUp
}

// askedLately spares a process that restarts in the first seconds of a handoff. It compares two wall clocks, and to be misled one
// of them would have to be wrong by just the length of the outage.
func askedLately(h fleet.Handoff, lease time.Duration, now time.Time) bool {
	lately := func(e fleet.Entry) bool { return now.Sub(e.At).Abs() < shortLapseLeases*lease }
	return len(h.Timeline) > 0 && lately(h.Timeline[0]) ||
		slices.ContainsFunc(h.Timeline, func(e fleet.Entry) bool { return e.Step == fleet.CatchingUp && lately(e) })
}

// handoffFollower keeps a Memory told of handoffs. The zero value is ready, and belongs to one goroutine.
type handoffFollower struct {
	last fleet.Role
	stop context.CancelFunc
}

// follow is given each role record. It asks nothing of etcd unless a step of a handoff lasts, so it costs a switchover nothing.
func (f *handoffFollower) follow(ctx context.Context, env Env, role fleet.Role) {
	if f.last.Epoch != 0 && begins(f.last, role) {
		env.Memory.sawHandoff(role, time.Now(), true)
	}
	f.last = role
	f.end()
	epoch := role.Epoch
	if role.Phase == fleet.Open {
		if role.Epoch != role.Reign || role.Reign == 1 {
			return
		}
		epoch--
	}
	ctx, f.stop = context.WithCancel(ctx)
	go func() {
		for supervise.Pause(ctx, role.Lease/RenewalsPerLease) == nil {
			asked := time.Now()
			now, err := env.Store.Standing(ctx, epoch)
			if err != nil {
				continue
			}
			if now.Handoff.Over() || now.Handoff.Step() == fleet.Unbegun {
				return
			}
			env.Memory.sawHandoff(role, asked, askedLately(now.Handoff, role.Lease, time.Now()))
		}
	}()
}

func (f *handoffFollower) end() {
	if f.stop != nil {
		f.stop()
	}
}
