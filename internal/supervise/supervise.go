// Package supervise keeps long-running work going: again after a failure, afresh when its input changes, or on a timer. It also fits a process's threads to that work.
package supervise

import (
	"context"
	"log/slog"
	"time"

	"github.com/tidemark-db/tidemark/internal/problem"
)

const (
	// The pause after a failure doubles from firstPause to lastPause. It stays short, because it adds to the age of the
	// next sync point.
	firstPause = 10 * time.Millisecond
	lastPause  = 500 * time.Millisecond
	// Work that lasted this long starts again from firstPause.
	healthyAfter = time.Second
	// A failure that repeats is logged this often.
	remindEvery = 30 * time.Second
)

// Retry runs work again and again until ctx ends, and logs its failures.
func Retry(ctx context.Context, log *slog.Logger, what string, work func(context.Context) error) error {
	var logged string
	var loggedAt time.Time
	for pause := firstPause; ; pause = min(2*pause, lastPause) {
		start := time.Now()
		err := work(ctx)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		// Damage after a healthy spell is a new event, even in the same words, and says something about a disk or a link.
		damagedAgain := problem.Has(err, problem.Corrupt) && time.Since(start) > healthyAfter
		if err != nil && (err.Error() != logged || time.Since(loggedAt) > remindEvery || damagedAgain) {
			logged, loggedAt = err.Error(), time.Now()
			attributes := []any{"error", logged}
			if p := problem.From(err); p != nil {
				attributes = append(attributes, "code", p.Code, "detail", p.Detail, "hint", p.Hint)
			}
			log.Warn(what+" stopped, and will start again", attributes...)
		}
		if time.Since(start) > healthyAfter {
			pause = firstPause
		}
		if err := Pause(ctx, pause); err != nil {
			return err
		}
	}
}

// Pause waits between two rounds of some work, unless ctx ends first.
func Pause(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}

// Follow runs work for the newest value. When another arrives, it cancels that work and waits for it before starting
// anew. It returns when ctx ends or when work fails by itself.
func Follow[T any](ctx context.Context, values <-chan T, work func(context.Context, T) error) error {
	var done chan error // nil while no work runs
	cancel := func() {}
	stop := func() {
		if cancel(); done != nil {
			<-done
		}
	}
	defer stop()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case err := <-done:
			if done = nil; err != nil {
				return err
			}
		case value := <-values:
			stop()
			workCtx, cancelWork := context.WithCancel(ctx)
			result := make(chan error, 1)
			cancel, done = cancelWork, result
			go func() { result <- work(workCtx, value) }()
		}
	}
}

// started is the time from which all of a process's ticks are counted.
var started = time.Now()

// untilTick is the time to the first tick that is more than least away. To wake a process costs more than most periodic work does. So
// the ticks of a short period lie on its multiples, where they meet those of other work.
func untilTick(period, least time.Duration) time.Duration {
	if period > time.Second {
		return period
	}
	return least + period - ((time.Since(started)+least)%period+period)%period
}

// NextTick is a pause of half a period to one and a half, for a loop that is to run once in each period.
func NextTick(period time.Duration) time.Duration { return untilTick(period, period/2) }

// Every runs work at once and then at each tick, until it fails or ctx ends. A tick that passes during the work is made up for, but only one.
func Every(ctx context.Context, period time.Duration, work func(context.Context) error) error {
	for tick := time.NewTimer(NextTick(period)); ; tick.Reset(untilTick(period, 0)) {
		if err := work(ctx); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-tick.C:
		}
	}
}
