package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// publishAll proposes a marker every 20 ms of simulated time, to a ledger 40 ms away. mishap may delay or fail a request
// on its way there. It gives how long each published marker took.
func publishAll(t *testing.T, markers uint64, mishap func(number uint64, attempt int) error) (took []time.Duration, err error) {
	const interval, oneWay = 20 * time.Millisecond, 20 * time.Millisecond
	var mu sync.Mutex
	var head uint64
	attempts := map[uint64]int{}
	ctx, cancel := context.WithCancel(t.Context())
	defer time.Sleep(time.Minute) // for requests that were given up
	defer cancel()
	p := publisher{log: slog.New(slog.DiscardHandler)}
	p.append = func(_ context.Context, run ...fleet.Marker) error {
		m := run[len(run)-1]
		mu.Lock()
		attempts[m.Number]++
		attempt := attempts[m.Number]
		mu.Unlock()
		time.Sleep(oneWay)
		defer time.Sleep(oneWay)
		if err := mishap(m.Number, attempt); err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		if run[0].Number > head+1 {
			return problem.New(problem.Superseded, "out of turn")
		}
		head = max(head, m.Number)
		return nil
	}
	p.published = func(m fleet.Marker) {
		mu.Lock()
		defer mu.Unlock()
		if took = append(took, time.Since(m.Time)); m.Number != uint64(len(took)) || m.Number > head {
			t.Errorf("marker %d was announced in place %d, with the head at %d", m.Number, len(took), head)
		}
		if m.Number == markers {
			cancel()
		}
	}
	proposals := make(chan fleet.Marker, markers)
	go func() {
		for number := range markers {
			proposals <- fleet.Marker{Number: number + 1, Time: time.Now()}
			time.Sleep(interval)
		}
	}()
	err = p.run(ctx, proposals)
	return took, err
}

func TestPublisherRegainsItsPace(t *testing.T) {
	t.Parallel()
	for name, accident := range map[string]func() error{
		"overtaken":   func() error { time.Sleep(30 * time.Millisecond); return nil },
		"unreachable": func() error { return problem.New(problem.Unreachable, "no quorum") },
	} {
		synctest.Test(t, func(t *testing.T) {
			took, err := publishAll(t, 30, func(number uint64, attempt int) error {
				if number == 5 && attempt == 1 {
					return accident()
				}
				return nil
			})
			if len(took) != 30 || took[29] != took[0] {
				t.Errorf("%s: markers took %v, then: %v", name, took, err)
			}
		})
	}
}

func TestALateRequestDelaysNoLaterMarker(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		took, err := publishAll(t, 30, func(number uint64, _ int) error {
			if number == 5 {
				time.Sleep(time.Second)
			}
			return nil
		})
		// Marker 6 is proposed one interval later, and brings it along.
		if len(took) != 30 || took[4] != took[0]+20*time.Millisecond || slices.Max(took[5:]) != took[0] {
			t.Errorf("markers took %v, then: %v", took, err)
		}
	})
}

func TestPublisherStopsWhenItsAuthorityLapses(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		took, err := publishAll(t, 30, func(number uint64, _ int) error {
			if number >= 5 {
				return problem.New(problem.Superseded, "another coordinator was elected")
			}
			return nil
		})
		if len(took) != 4 || !problem.Has(err, problem.Superseded) {
			t.Errorf("%d markers were published, then: %v", len(took), err)
		}
	})
}
