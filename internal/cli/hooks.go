package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// failingHookPatience is how long a command stays for an after_open that keeps failing.
const failingHookPatience = 5 * time.Second

func (d *deployment) hooks(by string, say func(string)) *handoff.Hooks {
	return &handoff.Hooks{Store: d.store, By: by, Output: os.Stderr, Say: say, Commands: func() config.Hooks {
		if fresh, err := d.config.Reload(); err == nil {
			return fresh.Hooks
		}
		return d.config.Hooks
	}}
}

// commandHooks run beside the handoff, so they write to standard error as the hooks themselves do.
func (d *deployment) commandHooks() *handoff.Hooks {
	return d.hooks(d.transport.Who().Name, func(what string) { fmt.Fprintf(os.Stderr, "           %s\n", what) })
}

func (d *deployment) coordinatorHooks(name string, log *slog.Logger) *handoff.Hooks {
	hooks := d.hooks(name, func(what string) { log.Info(what) })
	hooks.HeadStart = handoff.CommandsHeadStart
	return hooks
}

// afterOpen is a command's part in the hook after_open.
type afterOpen struct {
	hooks   *handoff.Hooks
	record  atomic.Pointer[store.HookRun]
	cancel  context.CancelFunc
	running sync.WaitGroup
}

func startAfterOpen(ctx context.Context, hooks *handoff.Hooks, epoch fleet.Epoch) *afterOpen {
	a := &afterOpen{hooks: hooks}
	a.record.Store(&store.HookRun{})
	ctx, a.cancel = context.WithCancel(ctx)
	a.running.Go(func() { _ = hooks.AfterEachOpening(ctx, epoch, func(r store.HookRun) { a.record.Store(&r) }) }) // it ends only with ctx
	return a
}

func (a *afterOpen) stop() {
	a.cancel()
	a.running.Wait()
}

// await is for a handoff that is over. It says why the hook has not succeeded, if it has not. The coordinators go on trying then.
func (a *afterOpen) await(ctx context.Context, v handoff.View) (failure string) {
	if v.Role.Epoch != v.Handoff.Epoch+1 || !handoff.OwesAfterOpen(a.hooks.Commands(), v.Role) {
		return ""
	}
	for began := time.Now(); failure == ""; {
		ended := supervise.Pause(ctx, 10*time.Millisecond) != nil
		switch r := a.record.Load(); {
		case r.Done:
			return ""
		case r.Failures > 0 && (ended || time.Since(began) > failingHookPatience):
			failure = r.Failure
		case ended:
			failure = fmt.Sprintf("the hook %q has not ended by the deadline", config.AfterOpenHook)
		}
	}
	fmt.Fprintf(os.Stderr, "warning: %s\n  hint: The coordinators run it until it succeeds. \"tidemark status\" warns until then.\n", failure)
	return failure
}
