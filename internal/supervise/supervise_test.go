package supervise

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// Two duties of one agent must never overlap, however slowly the first one ends.
func TestFollowEndsTheOldWorkBeforeItStartsTheNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values, broken := make(chan int, 3), errors.New("broken")
		for value := range 3 {
			values <- value
		}
		var events []string
		err := Follow(t.Context(), values, func(ctx context.Context, value int) error {
			if events = append(events, fmt.Sprint("start ", value)); value == 2 {
				return broken
			}
			<-ctx.Done()
			time.Sleep(time.Hour)
			events = append(events, fmt.Sprint("end ", value))
			return ctx.Err()
		})
		if want := []string{"start 0", "end 0", "start 1", "end 1", "start 2"}; err != broken || !slices.Equal(events, want) {
			t.Errorf("it ended with %v, after %q", err, events)
		}
	})
}

func TestRetryBacksOffAndDoesNotFloodTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), remindEvery*3/2)
		defer cancel()
		var log bytes.Buffer
		var pauses []time.Duration
		ended := time.Now()
		Retry(ctx, slog.New(slog.NewTextHandler(&log, nil)), "work", func(context.Context) error {
			if pauses = append(pauses, time.Since(ended)); len(pauses) == 10 {
				time.Sleep(2 * healthyAfter)
			}
			ended = time.Now()
			return errors.New("the same again")
		})
		if pauses[1] != firstPause || pauses[2] != 2*firstPause || slices.Max(pauses) != lastPause || pauses[10] != firstPause {
			t.Errorf("the pauses begin with %v", pauses[:12])
		}
		if lines := strings.Count(log.String(), "\n"); lines != 2 {
			t.Errorf("it logged %d lines, and not the failure and one reminder", lines)
		}
	})
}

func TestPeriodicWorkSharesItsTicks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		ticks := make(chan time.Time, 1000)
		for _, period := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond} {
			var last time.Time
			go Every(ctx, period, func(context.Context) error {
				if gap := time.Since(last); !last.IsZero() {
					if ticks <- time.Now(); gap < period/2 || gap > period*3/2 {
						t.Errorf("%v passed between two rounds of a period of %v", gap, period)
					}
				}
				last = time.Now()
				time.Sleep(time.Millisecond)
				return nil
			})
			time.Sleep(7 * time.Millisecond)
		}
		time.Sleep(11 * time.Second)
		rounds, wakes := len(ticks), map[time.Time]bool{}
		for range rounds {
			wakes[<-ticks] = true
		}
		if rounds < 165 || rounds > 171 || len(wakes) > 101 {
			t.Errorf("%d rounds took %d wake-ups, want 170 in 100", rounds, len(wakes))
		}
	})
}
