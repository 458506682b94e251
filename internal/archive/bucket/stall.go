package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// stallTimeout is how long a store may go without any progress in one request. A request that goes on making some has no limit.
const stallTimeout = time.Minute

// maxAbandoned bounds the calls that detach has given up on and that have not returned, since each holds a thread.
const maxAbandoned = 256

// abandonedIn counts those calls for each root. A process opens the same folder many times, and its outbox must work while the
// archive hangs.
var abandonedIn sync.Map

// watchdog ends a request's context once the store has kept it waiting for the timeout.
type watchdog struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	timer   *time.Timer
	timeout time.Duration
}

func watch(ctx context.Context, timeout time.Duration) *watchdog {
	w := &watchdog{timeout: timeout}
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	w.timer = time.AfterFunc(timeout, func() { w.cancel(fmt.Errorf("it has not answered for %v", timeout)) })
	return w
}

// progress starts the wait again.
func (w *watchdog) progress() { w.timer.Reset(w.timeout) }

func (w *watchdog) stop() {
	w.timer.Stop()
	w.cancel(nil)
}

// explain gives the reason why the request was ended, in place of the error that this caused.
func (w *watchdog) explain(err error) error {
	if err != nil && err != io.EOF && w.ctx.Err() != nil {
		return context.Cause(w.ctx)
	}
	return err
}

// Read counts as progress, for a library that reports how much it has sent by reading as much from here.
func (w *watchdog) Read(p []byte) (int, error) {
	w.progress()
	return len(p), nil
}

// watchedObject is an object that is being read. The time between two reads is the caller's, and does not count.
type watchedObject struct {
	io.ReadCloser
	dog *watchdog
}

func (w *watchdog) object(content io.ReadCloser, err error) (io.ReadCloser, error) {
	if err != nil {
		defer w.stop()
		return nil, w.explain(err)
	}
	w.timer.Stop()
	return watchedObject{content, w}, nil
}

func (o watchedObject) Read(p []byte) (int, error) {
	o.dog.progress()
	defer o.dog.timer.Stop()
	n, err := o.ReadCloser.Read(p)
	return n, o.dog.explain(err)
}

func (o watchedObject) Close() error {
	defer o.dog.stop()
	return o.ReadCloser.Close()
}

// detach waits for a call to the file system only until ctx ends. Nothing can interrupt one on a file server that has stopped
// answering, so the call is left to return when it will. discard, if not nil, is then given its result.
func detach[T any](ctx context.Context, root string, call func() (T, error), discard func(T)) (T, error) {
	var none T
	if ctx.Err() != nil {
		return none, context.Cause(ctx)
	}
	counter, _ := abandonedIn.LoadOrStore(root, new(atomic.Int64))
	abandoned := counter.(*atomic.Int64)
	if abandoned.Load() >= maxAbandoned {
		return none, errors.New("it has yet to answer many earlier requests")
	}
	type result struct {
		value T
		err   error
	}
	done := make(chan result, 1)
	go func() {
		value, err := call()
		done <- result{value, err}
	}()
	select {
	case r := <-done:
		return r.value, r.err
	case <-ctx.Done():
	}
	abandoned.Add(1)
	go func() {
		defer abandoned.Add(-1)
		if r := <-done; r.err == nil && discard != nil {
			discard(r.value)
		}
	}()
	return none, context.Cause(ctx)
}
