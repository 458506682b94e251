package handoff

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
)

// tick is how finely a driver notices that a lease or a deadline has run out.
const tick = 20 * time.Millisecond

// Drive makes a machine's moves until its handoff is over or ctx ends, and gives the last view. progress is called with
// each view and what it waits for. A lost quorum ends it only if the handoff is not known to have begun. It ends
// with NeedsConsent if the machine's own request is a failover that has not caught up by its deadline, and has no consent to fall short.
// It ends with database.StaleEtcd if etcd has been restored from a snapshot, unless it was to close a switchover, which it aborts.
func Drive(ctx context.Context, s *store.Store, watchDrains DrainWatcher, m *Machine, progress func(v View, waitingFor string)) (v View, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	roles, handoffs, heads := s.WatchRole(ctx), s.WatchHandoff(ctx, m.Epoch), s.WatchTip(ctx)
	sealed, opened := s.WatchReports(ctx, m.Epoch, store.Sealed), s.WatchReports(ctx, m.Epoch+1, store.Opened)
	holding := s.WatchReports(ctx, m.Epoch, store.Holding)
	if v.Standing, err = s.Standing(ctx, m.Epoch); err != nil {
		return v, err
	}
	if checked := m.Request.Basis.Checked; v.Head.Number < checked {
		return v, goneBack(v.Head.Number, checked)
	}
	if v.Handoff.Step() == fleet.Unbegun {
		m.Recheck.sawNoHandoff()
	}
	var drains <-chan Drains
	asking, stopAsking := context.WithCancel(ctx)
	defer stopAsking()
	beforeSeal := m.Hooks.beforeSeal()
	defer beforeSeal.stop()
	for ticks := time.Tick(tick); ; {
		draining := v.Role.Epoch == m.Epoch && v.Role.Phase == fleet.Draining
		if draining && drains == nil {
			drains = watchDrains(asking, v.Role)
		} else if !draining && drains != nil {
			stopAsking()
		}
		m.confirmSilence(ctx, s, v)
		if v.Role.CatchingUp && v.Secured.Under < v.Role.Revision {
			if now, err := s.Standing(ctx, m.Epoch); err == nil {
				v.hear(now)
			}
		}
		m.Pulse.Slew.Measure()
		d := m.decide(ctx, s, &v)
		beforeSeal.follow(ctx, v, d.WaitingFor)
		progress(v, d.WaitingFor)
		if v.Handoff.Over() {
			return v, nil
		}
		if d.Outdated {
			return v, outdated("a sync point has been published, the members have changed, or the standby has been paused")
		}
		if d.Name != "" {
			var now store.Standing
			err := m.Recheck.permit(ctx, v.Handoff.Step(), d.Move.Handoff)
			if d.Name == "close" && v.Handoff.Step() == fleet.Sealing && problem.Has(err, database.StaleEtcd) {
				m.doubt = err // to give up here would leave the primary sealed, with nobody to abort
				continue
			}
			if err == nil {
				now, err = s.Advance(ctx, d.Move)
			}
			if err == nil && now.Head.Revision < d.Move.HeadSince {
				return v, goneBack(now.Head.Number, v.Head.Number)
			}
			if err == nil && d.Name == "choose" && now.Role.Revision == v.Role.Revision && now.Handoff.Revision == v.Handoff.Revision {
				return v, outdated("a sync point has been published, or a rejoin has begun") // nobody else moved, and yet etcd refused
			}
			if err == nil {
				v.hear(now)
				continue
			}
			if v.Handoff.Step() == fleet.Unbegun || !problem.Has(err, problem.Unreachable) {
				return v, err
			}
			progress(v, "a quorum of etcd")
		} else if err := cmp.Or(m.heldByDamage(v, d.WaitingFor), m.fallingShort(time.Now(), v, d.WaitingFor)); err != nil {
			return v, err
		}
		select {
		case <-ctx.Done():
			return v, context.Cause(ctx)
		case role := <-roles:
			v.hear(store.Standing{Role: role})
		case handoff := <-handoffs:
			v.hear(store.Standing{Handoff: handoff})
		case head := <-heads:
			v.hear(store.Standing{Head: head})
		case v.Sealed = <-sealed:
		case v.Drains = <-drains:
		case v.Opened = <-opened:
		case v.Holding = <-holding:
		case v.BeforeSeal = <-beforeSeal.records:
		case <-ticks:
		}
	}
}

// confirmSilence lets the time in which this process watched for renewals count towards the wait for the last lease. A lease
// runs from before its renewal, so if none was renewed after some instant, all have ended one lease later. It asks once, when
// the epoch is revoked and the answer can no longer change. Without an answer the wait starts at the revocation.
//
// A failover also needs the last renewal, to tell how long the old primary may have committed. For that it asks until it has an answer.
func (m *Machine) confirmSilence(ctx context.Context, s *store.Store, v View) {
	watched := !m.Pulse.QuietSince.IsZero()
	wanted := watched || m.renewals == nil && v.Handoff.Kind == fleet.Failover
	if !wanted || v.Role.Epoch != m.Epoch || v.Role.Phase != fleet.Revoked {
		return
	}
	if renewals, err := s.Renewals(ctx, v.Role, true); err == nil {
		if m.renewals = renewals; watched && renewals.Newest() == m.Pulse.Last {
			m.quietSince = m.Pulse.QuietSince
		}
	}
	m.Pulse.QuietSince = time.Time{}
}

// hear keeps the later of each record.
func (v *View) hear(news store.Standing) {
	if news.Role.Revision > v.Role.Revision {
		v.Role = news.Role
	}
	if news.Handoff.Revision > v.Handoff.Revision {
		v.Handoff = news.Handoff
	}
	if news.Head.Revision > v.Head.Revision {
		v.Head = news.Head
	}
	if news.Secured.Under > v.Secured.Under {
		v.Secured = news.Secured
	}
}

// Assist drives every handoff that anyone begins, until ctx ends. Every coordinator runs it, elected or not, so that a
// handoff neither depends on its command staying alive nor waits on that command's distance from etcd.
func Assist(ctx context.Context, p Planner, leases *lease.Memory, hooks *Hooks, name string, log *slog.Logger) error {
	recheck := &Recheck{planner: p, ask: p.pinsByAgents}
	for refused := false; ; {
		err := assistNext(ctx, p.Store, AskServers(p.Config), recheck, leases, hooks, name, log)
		stale := problem.Has(err, database.StaleEtcd)
		if stale && !refused {
			log.Error("the handoff in etcd is not driven on", "error", err)
		}
		refused = stale
		if err == nil {
			continue
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(time.Second):
		}
	}
}

// assistNext drives the newest handoff if it is not over, and else waits for the next.
func assistNext(ctx context.Context, s *store.Store, watchDrains DrainWatcher, recheck *Recheck, leases *lease.Memory, hooks *Hooks, name string, log *slog.Logger) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	role, err := s.Role(ctx)
	if err != nil {
		return err
	}
	newest, err := s.Handoffs(ctx, 1)
	if err != nil {
		return err
	}
	if len(newest) == 0 || newest[0].Over() {
		recheck.sawNoHandoff()
		// After a new connection to etcd this looks again, so that the next handoff need not wait for a comparison.
		if !awaitHandoff(ctx, s, role.Epoch, recheck.due) {
			return context.Cause(ctx)
		}
		newest = []fleet.Handoff{{Epoch: role.Epoch}}
	}
	epoch := newest[0].Epoch
	// A node that never opens must not keep this process from the failover that follows.
	go func() {
		if awaitHandoff(ctx, s, epoch+1, func() bool { return false }) {
			cancel()
		}
	}()
	var logged fleet.Step
	_, err = Drive(ctx, s, watchDrains, &Machine{Epoch: epoch, By: name, Pulse: leases.Silence().Pulse(epoch), Recheck: recheck, Hooks: hooks}, func(v View, _ string) {
		if step := v.Handoff.Step(); step != logged {
			logged = step
			log.Info("handoff", "kind", v.Handoff.Kind, "epoch", epoch, "step", step)
		}
	})
	return err
}

// awaitHandoff waits until the handoff that ends an epoch has begun. It is false if ctx ends first, or if giveUp says so.
func awaitHandoff(ctx context.Context, s *store.Store, epoch fleet.Epoch, giveUp func() bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticks := time.Tick(time.Second)
	for handoffs := s.WatchHandoff(ctx, epoch); ; {
		select {
		case <-ticks:
			if giveUp() {
				return false
			}
		case <-ctx.Done():
			return false
		case h := <-handoffs:
			if h.Revision != 0 {
				return true
			}
		}
	}
}
