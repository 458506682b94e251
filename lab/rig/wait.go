package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// hopeless marks a failure that waiting will not mend.
type hopeless struct{ error }

func (h hopeless) Unwrap() error { return h.error }

// errNotYet is a condition that does not hold yet, with nothing more to say about it.
var errNotYet = errors.New("not yet")

// until tries until it succeeds, ever less often.
func until(ctx context.Context, what string, try func() error) error {
	for pause := time.Millisecond; ; pause = min(2*pause, 100*time.Millisecond) {
		err := try()
		if _, final := errors.AsType[hopeless](err); err == nil || final {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("gave up waiting until %s (%w): %w", what, context.Cause(ctx), err)
		case <-time.After(pause):
		}
	}
}

// maxParallel bounds the servers that are worked on at once. Most of that work is waiting.
const maxParallel = 32

func inParallel[T any](ctx context.Context, items []T, work func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallel)
	for _, item := range items {
		group.Go(func() error { return work(ctx, item) })
	}
	return group.Wait()
}

// locked does work while no other goroutine or process holds the lab's lock of this name.
func (l *Lab) locked(ctx context.Context, name string, work func() error) error {
	file, err := os.OpenFile(l.path("run", name+".lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	err = until(ctx, name+" is unlocked", func() error { return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) })
	if err != nil {
		return err
	}
	return work()
}
