package handoff

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/hook"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// This file says when the hooks before_seal and after_open are due. hookrun.go decides which process runs them.

const (
	// CommandsHeadStart is how long a coordinator leaves a hook to an operator's command, whose terminal then shows its output.
	CommandsHeadStart = 500 * time.Millisecond
	// One node that stays closed must not keep the clients of the others waiting for after_open. After a failover they fail meanwhile,
	// so the wait is short. After a switchover a pooler holds them, and they would fail only if they were let go too soon.
	stragglerPatience           = 2 * time.Second
	switchoverStragglerPatience = 15 * time.Second
)

// Hooks is what a process needs in order to run the hooks of handoffs.
type Hooks struct {
	Store *store.Store
	// Commands is called for each run, so that a hook can be mended while it is being retried.
	Commands func() config.Hooks
	By       string
	// HeadStart is how long this process leaves a hook that nobody has taken on to the others.
	HeadStart time.Duration
	// Output gets the hooks' own, and Say a phrase for each start and each failure.
	Output io.Writer
	Say    func(string)
}

// readyToSeal: a pooler that before_seal pauses holds its clients from then on, so that hook runs only once nothing else is awaited.
func readyToSeal(s situation) (bool, string) {
	if ok, waitingFor := flowing(s); !ok {
		return false, waitingFor
	}
	return !s.Handoff.RunsBeforeSeal || s.BeforeSeal.Done, awaitingBeforeSeal
}

const awaitingBeforeSeal = `the hook "` + string(config.BeforeSealHook) + `"`

func hookFailed(s situation) (bool, string) { return s.BeforeSeal.Failures > 0, "" }

func reopenForHook(s situation, m *store.Move) {
	reopen(s, m)
	m.Handoff.Reason = fmt.Sprintf("%s (run by %s)", s.BeforeSeal.Failure, s.BeforeSeal.By)
}

// sealHook is before_seal, as one call of Drive sees it.
type sealHook struct {
	*Hooks
	records chan store.HookRun
	ready   chan struct{}
	isReady bool
	end     func()
}

func (h *Hooks) beforeSeal() *sealHook {
	return &sealHook{Hooks: h, records: make(chan store.HookRun, 1), ready: make(chan struct{})}
}

// follow is called with each view. The hook is killed once the switchover has ended without it.
func (b *sealHook) follow(ctx context.Context, v View, waitingFor string) {
	h := v.Handoff
	if b.Hooks == nil || !h.RunsBeforeSeal {
		return
	}
	if b.end == nil && h.Step() == fleet.Announced && b.Commands().BeforeSeal != "" {
		job := &hookJob{
			Hooks: b.Hooks, name: config.BeforeSealHook, occasion: hook.Occasion{From: h.From, To: h.To, Epoch: h.Epoch + 1},
			epoch: h.Epoch, phase: fleet.Draining, ready: b.ready, heard: b.hear, hurried: true,
			isOver: func(r store.HookRun) bool { return r.Done || r.Failures > 0 },
		}
		b.end = inBackground(ctx, job.seeThrough)
	}
	if waitingFor == awaitingBeforeSeal && !b.isReady {
		b.isReady = true
		close(b.ready)
	}
	if h.Step() == fleet.Aborting || h.Kind == fleet.Failover {
		b.stop()
	}
}

// hear keeps only the newest record.
func (b *sealHook) hear(r store.HookRun) {
	select {
	case <-b.records:
	default:
	}
	b.records <- r
}

func (b *sealHook) stop() {
	if b.end != nil {
		b.end()
	}
}

// inBackground gives a function that ends the work and waits for it.
func inBackground(ctx context.Context, work func(context.Context)) (end func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		work(ctx)
	}()
	return func() {
		cancel()
		<-done
	}
}

// OwesAfterOpen reports whether after_open is due under a role record. That goes by the epoch and not by a handoff's record, which a
// rebuild of etcd can lose after before_seal has run.
func OwesAfterOpen(hooks config.Hooks, role fleet.Role) bool {
	return hooks.AfterOpen != "" && role.Phase == fleet.Open && !role.Removed() && role.Epoch > max(role.FirstEpoch, 1)
}

// AfterEachOpening sees to it that after_open succeeds in each epoch from first on, until ctx ends. heard is told how far it has come.
func (h *Hooks) AfterEachOpening(ctx context.Context, first fleet.Epoch, heard func(store.HookRun)) error {
	return supervise.Follow(ctx, h.Store.WatchRole(ctx), func(ctx context.Context, role fleet.Role) error {
		if role.Epoch < first || !OwesAfterOpen(h.Commands(), role) {
			return nil
		}
		occasion := hook.Occasion{From: role.Primary, To: role.Primary, Epoch: role.Epoch}
		if role.Reign == role.Epoch && role.Course != fleet.Again {
			occasion.From = role.Standby
		}
		opened := make(chan struct{})
		defer inBackground(ctx, func(ctx context.Context) {
			if h.awaitOpening(ctx, role) {
				close(opened)
			}
		})()
		job := &hookJob{
			Hooks: h, name: config.AfterOpenHook, occasion: occasion, epoch: role.Epoch, phase: fleet.Open, ready: opened, heard: heard,
			isOver: func(r store.HookRun) bool { return r.Done },
		}
		job.seeThrough(ctx)
		return nil
	})
}

// awaitOpening waits until every node has opened, or the others have waited long enough. After an abort it does not even wait for
// the first, so that a pooler is never left paused. It is false if ctx ends.
func (h *Hooks) awaitOpening(ctx context.Context, role fleet.Role) bool {
	reports, handoffs := h.Store.WatchReports(ctx, role.Epoch, store.Opened), h.Store.WatchHandoff(ctx, role.Epoch-1)
	var began fleet.Handoff
	var opened store.Reports
	var since time.Time
	for ticks := time.Tick(renewClaimEvery); ; {
		select {
		case <-ctx.Done():
			return false
		case began = <-handoffs:
		case opened = <-reports:
		case <-ticks:
		}
		missing, patience := len(opened.Missing(role.Nodes)), stragglerPatience
		if began.Kind == fleet.Switchover {
			patience = switchoverStragglerPatience
		}
		if since.IsZero() && (missing < len(role.Nodes) || began.Step() == fleet.Aborting) {
			since = time.Now()
		}
		if missing == 0 || !since.IsZero() && time.Since(since) >= patience {
			return true
		}
	}
}
