package handoff

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/hook"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// A command and every coordinator drive the same handoff, and any of them may die. A hook must run at least once, and as a rule only
// once. So one process claims it in etcd, and renews the claim while it waits and while the hook runs. The others take over when the
// record has stood still for a while. No promise rests on a claim: one that is lost only makes the hook run twice.

const (
	renewClaimEvery = 500 * time.Millisecond
	claimLasts      = 3 * time.Second
	// A hook that has failed is run again after firstRetry, and then after twice as long each time, up to 8 s.
	firstRetry    = 250 * time.Millisecond
	mostDoublings = 5
)

var (
	errClaimLost = errors.New("another process has taken the hook on")
	errNotDue    = errors.New("the role record has moved on")
)

// hookJob is one hook for one handoff, in one process.
type hookJob struct {
	*Hooks
	name     config.HookName
	occasion hook.Occasion
	// The hook may run only while the role record has this epoch and phase, and only once ready is closed.
	epoch fleet.Epoch
	phase fleet.Phase
	ready <-chan struct{}
	// isOver says whether a record leaves nothing to do. heard is told of each record and, if hurried, of this process's success before that is stored.
	isOver  func(store.HookRun) bool
	heard   func(store.HookRun)
	hurried bool

	record store.HookRun
}

// seeThrough returns when the job is over, whoever has done it, or when ctx ends.
func (j *hookJob) seeThrough(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	records := j.Store.WatchHook(ctx, j.occasion.Epoch, j.name)
	for turn := time.After(j.HeadStart); !j.isOver(j.record); {
		select {
		case <-ctx.Done():
			return
		case record := <-records:
			if record.Revision <= j.record.Revision {
				continue
			}
			j.record = record
		case <-turn:
			if errors.Is(j.attempt(ctx), errNotDue) {
				return
			}
		}
		j.heard(j.record)
		turn = time.After(j.wait())
	}
}

// wait is how long the record must stand still before this process takes the hook on. After a failure the others come first, since
// the cause may lie in the machine.
func (j *hookJob) wait() time.Duration {
	if j.record.Running {
		return claimLasts
	}
	wait := firstRetry << min(max(j.record.Failures-1, 0), mostDoublings)
	if j.record.By == j.By {
		wait += firstRetry
	}
	return wait
}

// attempt claims the hook before it is ready, which keeps a round trip to etcd out of the clients' pause.
func (j *hookJob) attempt(ctx context.Context) error {
	for ready := false; !ready; {
		asked := time.Now()
		if err := j.claim(ctx); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(renewClaimEvery):
		case <-j.ready:
			ready = time.Since(asked) < claimLasts // a process that was frozen reads the role record again
		}
	}
	failure, cutShort := j.runWhileDue(ctx)
	if cutShort {
		return errNotDue // if it is still wanted, another process takes over
	}
	if failure == nil && j.hurried {
		j.heard(j.withResult(nil))
	}
	for {
		now, _, stored, err := j.Store.SwapHook(ctx, j.occasion.Epoch, j.withResult(failure))
		if err == nil {
			j.record = now
		} else if err := supervise.Pause(ctx, firstRetry); err != nil {
			return err
		}
		if stored {
			return nil
		}
	}
}

func (j *hookJob) claim(ctx context.Context) error {
	next := j.record
	next.Name, next.By, next.Running = j.name, j.By, true
	if next.Since.IsZero() {
		next.Since = time.Now().Round(0).UTC()
	}
	now, role, stored, err := j.Store.SwapHook(ctx, j.occasion.Epoch, next)
	if err != nil {
		return err
	}
	switch j.record = now; {
	case role.Epoch != j.epoch || role.Phase != j.phase:
		return errNotDue
	case !stored:
		return errClaimLost
	}
	return nil
}

// runWhileDue gives why the hook failed, if it did. cutShort says that it was no longer wanted, or that this process is ending.
func (j *hookJob) runWhileDue(ctx context.Context) (failure error, cutShort bool) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	j.Say(fmt.Sprintf("running the hook %q", j.name))
	ended := make(chan error)
	go func() { ended <- hook.Run(ctx, j.Commands(), j.name, j.occasion, j.Output) }()
	for renewals := time.Tick(renewClaimEvery); ; {
		select {
		case failure = <-ended:
			if own, ok := errors.AsType[*hook.Failure](failure); ok {
				failure = own
			} else if failure != nil {
				failure = fmt.Errorf("the hook %q had not ended in time, and was killed", j.name)
			}
			if failure != nil {
				j.Say(failure.Error())
			}
			return failure, ctx.Err() != nil
		case <-renewals:
			if err := j.claim(ctx); errors.Is(err, errNotDue) {
				end(err)
			} else if errors.Is(err, errClaimLost) {
				renewals = nil
			}
		}
	}
}

// withResult never undoes another process's success.
func (j *hookJob) withResult(failure error) store.HookRun {
	next := j.record
	next.Name, next.By, next.Running = j.name, j.By, false
	if failure == nil {
		next.Done = true
	} else {
		next.Failures, next.Failure = next.Failures+1, failure.Error()
	}
	return next
}
