package lease

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// etcd's word is enough to prolong a cluster's leases, because no failover can end while any of them runs. It is not enough
// to resume them once all have lapsed. Meanwhile the standby may have been promoted without this etcd: through the present
// etcd, if this one was restored from a snapshot; or by force, while this region and the witness were down together.
//
// So a lapsed cluster first asks the standby's agents. One that knows a later role record stops it. If none answers, it goes
// on only after a short lapse, which a forced failover waits out, or on an operator's word.

const (
	// shortLapseLeases is how many leases long a short lapse is. It allows for a restart of the witness, or of a server,
	// while the standby's region is down.
	shortLapseLeases = 3
	// askTimeout leaves time for a TLS handshake across an ocean.
	askTimeout = 1500 * time.Millisecond
	// askEvery paces a process whose questions get no good answer.
	askEvery = 500 * time.Millisecond
)

// Lapsed is the code for a primary that has been without leases for long, and cannot learn whether it is still the primary.
const Lapsed problem.Code = "lease_lapsed"

// OutlastLapse is how long a primary must get no lease, so that it never gets one again without the standby's consent.
func OutlastLapse(lease time.Duration) time.Duration { return Outlast((1 + shortLapseLeases) * lease) }

// Memory is what one process has seen of its cluster's leases, on its own monotonic clock. Its renewers share it, so a
// coordinator covers a server that restarts by the leases of the others.
// The zero Memory has seen nothing. It is safe for concurrent use.
type Memory struct {
	asking sync.Mutex // held while the standby is asked, so that one answer serves all renewers

	mu sync.Mutex
	// heldUntil is the latest end of a lease that some server of the cluster was seen to hold, by the identity of the etcd
	// that gave it. A lease from a new etcd must not keep those from the old one going, which no failover there would end.
	heldUntil map[string]time.Time
	// The last verdict on a lapse, the record that it was about, and until when it holds.
	verdict      error
	verdictFor   fleet.RoleVersion
	verdictUntil time.Time
	// handoffUntil is how long the handoff that this process has followed can stand in for a lease. See mayBegin.
	handoffUntil time.Time
}

// sawLease notes what was left of a server's lease, if its epoch shows it to be from the etcd of this role record. asked is a
// time before the server was asked.
func (m *Memory) sawLease(role fleet.Role, asked time.Time, server database.State) {
	if server.LeaseLeft <= 0 || server.Epoch < role.Identity.Since || server.Epoch > role.Epoch {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.heldUntil == nil {
		m.heldUntil = map[string]time.Time{}
	}
	if end := asked.Add(server.LeaseLeft); end.After(m.heldUntil[role.Identity.ID]) {
		m.heldUntil[role.Identity.ID] = end
	}
}

// testimony sums up what the standby's agents said of a role record.
type testimony struct {
	confirmed bool             // by a leader that knows no later one
	denied    fleet.ServerName // by this server, which does
}

// judgeLapse holds the rule. lapse is how long ago the last known lease ended, if any is known.
func judgeLapse(role fleet.Role, said testimony, lapse time.Duration, known, byOperator bool) error {
	switch {
	case said.denied != "":
		return problem.New(database.StaleEtcd, "cannot resume the leases of %q: server %q knows a later role record than that of epoch %d",
			role.Primary, said.denied, role.Epoch).WithHint(database.RebuildHint)
	case said.confirmed, byOperator, known && lapse < shortLapseLeases*role.Lease:
		return nil
	}
	return problem.New(Lapsed, "cannot resume the leases of %q: they have lapsed, and no agent of %q answers", role.Primary, role.Standby).
		WithDetail("%s may have been promoted by force meanwhile, which this etcd would not know.", role.Standby).
		WithHint(`Writes resume once an agent of %s answers. If you are certain that nobody has promoted it, run "tidemark unfence".`, role.Standby)
}

// mayResume is called after the lease's token was drawn, so a lease that rests on the answer ends a bounded time after it.
func (m *Memory) mayResume(ctx context.Context, env Env, role fleet.Role) error {
	if settled, err := m.recall(role); settled {
		return err
	}
	m.asking.Lock()
	defer m.asking.Unlock()
	if settled, err := m.recall(role); settled {
		return err
	}
	asked := time.Now()
	said := askStandby(ctx, env, role)

	m.mu.Lock()
	defer m.mu.Unlock()
	now, heldUntil := time.Now(), m.heldUntil[role.Identity.ID]
	if now.Before(heldUntil) {
		return nil
	}
	m.verdict, m.verdictFor = judgeLapse(role, said, now.Sub(heldUntil), !heldUntil.IsZero(), env.ByOperator), role.Version()
	// A lease can take several rounds. No failover that begins after the question ends within a lease of it.
	switch {
	case m.verdict != nil:
		m.verdictUntil = now.Add(askEvery)
	case said.confirmed || env.ByOperator:
		m.verdictUntil = asked.Add(role.Lease)
	default:
		m.verdictUntil = asked.Add(min(role.Lease, heldUntil.Add(shortLapseLeases*role.Lease).Sub(asked)))
	}
	return m.verdict
}

// recall settles the question without asking, if it can.
func (m *Memory) recall(role fleet.Role) (settled bool, verdict error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if now.Before(m.heldUntil[role.Identity.ID]) {
		return true, nil
	}
	return m.verdictFor == role.Version() && now.Before(m.verdictUntil), m.verdict
}

// askStandby waits for all of the standby's agents, and not only for a majority: the one that answers last may be the only
// one that has opened a new epoch.
func askStandby(ctx context.Context, env Env, role fleet.Role) (said testimony) {
	ctx, cancel := context.WithTimeout(ctx, min(askTimeout, role.Lease/3))
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, server := range env.Config.Cluster(role.Standby).Servers() {
		all.Go(func() {
			conn, err := env.Transport.Shared(server.Address)
			if err != nil {
				return
			}
			status, err := wire.NewStatusClient(conn).Describe(ctx, &wire.StatusRequest{})
			known := status.GetDatabase().GetPins().Version()
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err != nil || known.Epoch == 0: // a server with a new disk knows nothing
			case known.Outdates(role):
				said.denied = server.Name
			case !status.Database.Replica:
				said.confirmed = true
			}
		})
	}
	all.Wait()
	return said
}

// Unfence gives a server of the primary one lease, on the word of the operator who calls it that the standby has not been
// promoted. Its agent goes on from there. A standby that says otherwise still stops it.
func Unfence(ctx context.Context, env Env, role fleet.Role) error {
	env.ByOperator = true
	k := newKeeper(env, role)
	defer k.disconnect()
	for {
		result, err := k.round(ctx)
		if result == grant || err != nil && !problem.Has(err, Withheld) {
			return err
		}
		if result != askAnew {
			select {
			case <-ctx.Done():
				return problem.New(Withheld, "could not get a lease for server %q: %v", env.Server.Name, err).WithHint(`"tidemark status" shows more.`)
			case <-time.After(retryAfter):
			}
		}
	}
}
