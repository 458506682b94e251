package lease

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A handoff can end as soon as the old primary's leases have, or as soon as all of its nodes have drained. If etcd is then
// restored from a snapshot, it allows that cluster leases again, however short the lapse was. A primary that was cut off
// meanwhile sees just what it would see if the standby had died and etcd had merely restarted.
//
// So a lease that follows a moment at which a handoff could have ended needs one of four things: an etcd that has provably not
// been restarted since before that moment, the word of every node of the standby, another node that takes writes, or the word of an
// operator. The proof is sought after etcd has allowed the lease. One from before would not cover a handoff and a restore that both came while the request waited.

// reopens reports whether a lease under this record would let a server write again that has drained for a switchover.
func reopens(role fleet.Role, server database.State) bool {
	return server.SealedEpoch >= max(role.Reign, server.Epoch) && server.SealedEpoch < role.Epoch
}

// unendedUntil gives the time up to which this process knows that no handoff has ended which a lease for the server would undo.
// It is zero if it knows of none. The caller holds m.mu.
func (m *Memory) unendedUntil(role fleet.Role, server database.State) time.Time {
	until := m.heldUntil[role.Identity.ID]
	if reopens(role, server) {
		until = m.undrainedAt[role.Identity.ID] // a switchover does not wait for the leases of servers that have drained
	}
	if m.provenFor == role.Version() && m.provenUntil.After(until) {
		return m.provenUntil
	}
	return until
}

// judgeRestore holds the rule, for an etcd that may have been restored.
func judgeRestore(role fleet.Role, said testimony) error {
	if said.denied != "" {
		return deniedBy(role, said.denied)
	}
	silent := slices.IndexFunc(role.Nodes, func(node fleet.NodeName) bool { return !said.confirmed[node] })
	if silent < 0 {
		return nil
	}
	return problem.New(Lapsed, "cannot resume the leases of %q: etcd may have been restarted since they ended, and node %q of %q does not answer",
		role.Primary, role.Nodes[silent], role.Standby).
		WithDetail("%s may have been promoted meanwhile, which an etcd that was restored from a snapshot would not know.", role.Standby).
		WithHint(`Writes resume once the agent of every node of %s answers. If you are certain that nobody has promoted it, run "tidemark unfence".`, role.Standby)
}

// ruleOutRestore is called when etcd has allowed a lease. allowedAfter is a time before etcd was asked.
func (m *Memory) ruleOutRestore(ctx context.Context, env Env, role fleet.Role, server database.State, allowedAfter time.Time) error {
	proved, err := m.seekProof(ctx, env, role, server)
	if proved {
		// No failover through this etcd ends within a lease of a renewal, so the proof serves the other renewers for that long.
		m.mu.Lock()
		defer m.mu.Unlock()
		m.provenFor, m.provenUntil = role.Version(), allowedAfter.Add(role.Lease)
	}
	return err
}

// stillSuspect repeats a search for proof that has failed, before etcd is asked again. A renewal that gives no lease would still
// make the cluster look alive to "tidemark status", and hold up a failover.
func (m *Memory) stillSuspect(ctx context.Context, env Env, role fleet.Role, server database.State) error {
	m.mu.Lock()
	suspect := m.suspicion != nil && m.suspectedFor == role.Version()
	m.mu.Unlock()
	if !suspect {
		return nil
	}
	_, err := m.seekProof(ctx, env, role, server)
	return err
}

// seekProof gives neither a proof nor an error if none is needed.
func (m *Memory) seekProof(ctx context.Context, env Env, role fleet.Role, server database.State) (proved bool, err error) {
	if _, settled, err := m.recallProof(role, server); settled || env.ByOperator {
		return false, err
	}
	m.asking.Lock()
	defer m.asking.Unlock()
	since, settled, err := m.recallProof(role, server)
	if settled {
		return false, err
	}
	members, cancel := context.WithTimeout(ctx, min(askTimeout, role.Lease/3))
	defer cancel()
	if !env.Store.Unbroken(members, role, since) {
		said := askStandby(ctx, env, role)
		err = judgeRestore(role, said)
		if problem.Has(err, Lapsed) && anotherNodeWrites(ctx, env, role) {
			err = nil
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.suspicion, m.suspectedFor, m.suspectedAt = err, role.Version(), time.Now()
	return err == nil, err
}

// anotherNodeWrites reports whether another node of the primary takes writes under this role record. Its lease needed a proof
// too, and no handoff has ended since. This serves a process that has seen no lease itself, such as the agent of a new node.
func anotherNodeWrites(ctx context.Context, env Env, role fleet.Role) bool {
	ctx, cancel := context.WithTimeout(ctx, min(askTimeout, role.Lease/3))
	defer cancel()
	var writes atomic.Bool
	var all sync.WaitGroup
	for _, server := range env.Config.Cluster(role.Primary).Servers() {
		// A switchover does not wait for a node that is no member.
		if server.Node == env.Server.Node || !slices.Contains(role.Nodes, server.Node) {
			continue
		}
		all.Go(func() {
			conn, err := env.Transport.Shared(server.Address)
			if err != nil {
				return
			}
			if writesNow(ctx, wire.NewStatusClient(conn), role) {
				writes.Store(true)
				cancel()
			}
		})
	}
	all.Wait()
	return writes.Load()
}

// writesNow needs two looks at a server. An agent shares its last look among all who ask, and one that was paused may give a look from
// before a handoff. A look with another clock was begun after the first answer.
func writesNow(ctx context.Context, agent wire.StatusClient, role fleet.Role) bool {
	for first := int64(0); ; {
		status, err := agent.Describe(ctx, &wire.StatusRequest{})
		db := status.GetDatabase()
		if err != nil || !db.GetWritable() || db.GetPins().Version() != role.Version() {
			return false
		}
		first = cmp.Or(first, db.Clock)
		if db.Clock != first {
			return true
		}
		if supervise.Pause(ctx, retryAfter) != nil {
			return false
		}
	}
}

// recallProof settles the question without asking, if it can. Otherwise etcd must be shown to have run since the time that it gives.
func (m *Memory) recallProof(role fleet.Role, server database.State) (since time.Time, settled bool, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	since = m.unendedUntil(role, server)
	switch {
	case time.Now().Before(since):
		return since, true, nil
	case m.suspicion != nil && m.suspectedFor == role.Version() && time.Since(m.suspectedAt) < askEvery:
		return since, true, m.suspicion
	}
	return since, false, nil
}
