package lease

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
)

// A new primary cannot ask the old one for its first leases, because a failover is for when that one is gone. It goes by the old
// primary's silence in etcd. But while etcd has no quorum, an operator may give the primary a new etcd ("tidemark rebuild
// --without"). When the old members return, the primary is silent there although it takes writes, and a failover there would make
// a second writable side. It makes no difference whether that failover begins after the outage, or lay half done through it.
//
// So silence counts only if etcd has had no long outage since the primary's last renewal. A rebuild waits longer than that. The
// proof is the vigil: a few processes note the time in etcd, over and over, but only while the last note is recent or the primary
// renews its leases. A long outage thus ends the vigil until the primary is heard again, or an operator passes --force. Without
// a vigil a failover is refused, and a first lease is like one after a lapse.
//
// The notes are in the agreed time, so that the vigil outlives the restart of any process. To be misled, the clocks of two sites
// would have to lose just the length of the outage.

// vigilNodes is how many nodes' agents keep the vigil beside the coordinators, so that it goes on while those are down.
const vigilNodes = 3

// longOutage is the span without a quorum that ends the vigil. It is shorter than OutlastLapse.
func longOutage(role fleet.Role) time.Duration { return (1 + shortLapseLeases) * role.Lease }

// vigilLeft is for how much longer these notes prove the vigil. It is 0 if that has ended.
func vigilLeft(role fleet.Role, notes []fleet.Timestamp, now time.Time) (left time.Duration) {
	for _, note := range notes {
		left = max(left, longOutage(role)-now.Sub(note.Time()).Abs())
	}
	return left
}

// Watched reports whether the notes of the vigil show that role's primary has not been given another etcd.
func Watched(role fleet.Role, notes []fleet.Timestamp, now time.Time) bool {
	return vigilLeft(role, notes, now) > 0
}

// mayBegin reports whether a server may get its first lease of a reign without a word from the standby.
func (m *Memory) mayBegin(ctx context.Context, env Env, role fleet.Role) (bool, error) {
	m.mu.Lock()
	watched := sinceBoot() < m.watchedUntil
	m.mu.Unlock()
	if byInit := role.Reign == 1 || role.Reign == role.Identity.Since && !role.Diverged; byInit || watched {
		return true, nil
	}
	watched, _, err := m.readVigil(ctx, env, role)
	return watched, err
}

// readVigil reports whether the vigil lasts, and gives vigilLeft. It takes the time after etcd has answered, so that a process which
// was frozen meanwhile finds the notes old.
func (m *Memory) readVigil(ctx context.Context, env Env, role fleet.Role) (lasts bool, left time.Duration, err error) {
	notes, err := env.Store.Vigil(ctx)
	if err != nil {
		return false, 0, err
	}
	answered := sinceBoot()
	left = vigilLeft(role, notes, timeOfDay(env))
	return m.hearVigil(slices.Max(append(notes, 0)), left, answered), left, nil
}

// hearVigil lets a note age by sinceBoot once it has been read, so that a step of the wall clocks does not end the vigil.
// That is no proof if etcd has gone back to earlier notes.
func (m *Memory) hearVigil(newest fleet.Timestamp, left, now time.Duration) (lasts bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if until := now + left; until > m.watchedUntil || newest < m.newestNote {
		m.watchedUntil = until
	}
	m.newestNote = newest
	return now < m.watchedUntil
}

func timeOfDay(env Env) time.Time {
	if now, agreed := env.Time.Now(); agreed {
		return now
	}
	return time.Now()
}

// KeepVigil keeps the vigil until ctx ends. coordinator is the name of this process if it is one, and empty in the agent of env.Server.
// Most agents only read the notes during a handoff, which keeps that request out of the gap in writes.
func KeepVigil(ctx context.Context, env Env, coordinator string) error {
	var role fleet.Role
	var last renewalSeen
	var next <-chan time.Time
	for roles := env.Store.WatchRole(ctx); ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case role = <-roles:
		case <-next:
		}
		// A round that fails is as good as none, and the next one may succeed.
		switch place := slices.Index(role.Nodes, env.Server.Node); {
		case role.Epoch == 0:
			continue
		case coordinator != "":
			_ = extendVigil(ctx, env, role, "coordinators/"+coordinator, &last)
		case place >= 0 && place < vigilNodes:
			_ = extendVigil(ctx, env, role, string(env.Server.Cluster)+"/"+string(env.Server.Node), &last)
		case role.Phase != fleet.Open:
			_, _, _ = env.Memory.readVigil(ctx, env, role)
		}
		next = time.After(role.Lease / RenewalsPerLease)
	}
}

// renewalSeen is the primary's newest renewal, as etcd showed it after a time.
type renewalSeen struct {
	store.LastRenewal
	reign fleet.Epoch
	asked time.Time
}

// follows reports whether the primary has renewed a lease since an earlier reading, and so within one lease before now.
func (r renewalSeen) follows(earlier renewalSeen, role fleet.Role, now time.Time) bool {
	return r.reign == earlier.reign && r.Revision > earlier.Revision && now.Sub(earlier.asked) < role.Lease
}

// extendVigil notes a time from before it asked etcd. So the note is dated by a proven quorum, however late it is written.
func extendVigil(ctx context.Context, env Env, role fleet.Role, name string, last *renewalSeen) error {
	asked := timeOfDay(env)
	lasts, left, err := env.Memory.readVigil(ctx, env, role)
	if err != nil || left > longOutage(role)-role.Lease/RenewalsPerLease {
		return err // another process has just done it
	}
	if !lasts {
		seen := renewalSeen{reign: role.Reign, asked: time.Now()}
		renewals, err := env.Store.Renewals(ctx, role, false)
		if err != nil {
			return err
		}
		seen.LastRenewal = renewals.Newest()
		renews := seen.follows(*last, role, time.Now())
		*last = seen
		if !renews {
			return nil
		}
	}
	return env.Store.NoteVigil(ctx, name, fleet.TimestampAt(asked))
}
