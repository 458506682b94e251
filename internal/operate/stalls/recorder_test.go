package stalls

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
)

var noon = time.Date(2027, 2, 1, 12, 0, 0, 0, time.UTC)

// world has a clock, etcd's record, and the cause that a look would find.
type world struct {
	now    time.Time
	head   fleet.Marker
	stored []store.Stall
	away   bool
	cause  string
	looks  int
}

func (w *world) PutStall(_ context.Context, stall store.Stall) error {
	if w.away {
		return errors.New("no quorum")
	}
	w.stored = append(slices.DeleteFunc(w.stored, func(s store.Stall) bool { return s.Began.Equal(stall.Began) }), stall)
	slices.SortFunc(w.stored, func(a, b store.Stall) int { return a.Began.Compare(b.Began) })
	return nil
}

func (w *world) Stalls(context.Context, time.Time) ([]store.Stall, error) { return w.stored, nil }

func newWorld() *world {
	w := &world{now: noon}
	w.publish(nil, 0)
	return w
}

func (w *world) start() *Recorder {
	return &Recorder{overheard: func() fleet.Marker { return w.head }, store: w, log: slog.New(slog.DiscardHandler), now: func() time.Time { return w.now }, blame: func(context.Context, store.Stall) (store.Blame, bool) {
		w.looks++
		return store.Blame{Code: w.cause}, w.cause != ""
	}}
}

var open = fleet.Role{Epoch: 1, Phase: fleet.Open}

func (w *world) elect() (*Recorder, func()) {
	r := w.start()
	return r, r.Begin(open, w.head)
}

func (w *world) publish(r *Recorder, age time.Duration) {
	w.head = fleet.Marker{Number: w.head.Number + 1, Epoch: 1, U: fleet.Timestamp(w.now.Add(-age).UnixMicro()), Time: w.now}
	if r != nil {
		r.Published(w.head)
	}
}

// pass lets time go by. Unless age is negative, sync points of that age are published meanwhile.
func (w *world) pass(r *Recorder, span, age time.Duration) {
	for end := w.now.Add(span); w.now.Before(end); {
		if w.now = w.now.Add(Over / 4); age >= 0 {
			w.publish(r, age)
		}
		_ = r.step(context.Background())
	}
}

const stands = -1

func (w *world) expect(t *testing.T, want ...store.Stall) {
	t.Helper()
	if !slices.Equal(w.stored, want) {
		t.Errorf("the record has\n%+v, and not\n%+v", w.stored, want)
	}
}

func stall(began time.Duration, seconds float64, ageMax int64, code string) store.Stall {
	return store.Stall{Began: noon.Add(began), Seconds: seconds, AgeMaxMillis: ageMax, Blame: store.Blame{Code: code}}
}

func TestAStallLastsUntilASyncPointIsFreshAndHasTheCauseThatLastedLongest(t *testing.T) {
	w := newWorld()
	r, _ := w.elect()
	if w.pass(r, 10*time.Second, 0); w.looks > 0 {
		t.Error("a fresh fleet was surveyed")
	}
	w.cause = "agent_down"
	w.pass(r, time.Hour, stands)
	if len(w.stored) != 1 || !w.stored[0].Ongoing || w.looks > 140 {
		t.Errorf("after %d looks the record has %+v", w.looks, w.stored)
	}
	w.cause = "apply_slow"
	w.pass(r, time.Minute, 5*time.Second)
	w.pass(r, 5*time.Second, 0)
	w.expect(t, stall(11*time.Second, 3659.25, 3600250, "agent_down"))
}

func TestAStallThatEndsBetweenTwoLooksOrWhileEtcdIsAwayIsKept(t *testing.T) {
	w := newWorld()
	r, _ := w.elect()
	w.cause, w.now = "mark_slow", noon.Add(1100*time.Millisecond)
	w.publish(r, 0)
	w.pass(r, 900*time.Millisecond, 0)
	w.cause, w.away = "no_quorum", true
	w.pass(r, 4*time.Second, stands)
	w.cause = ""
	w.pass(r, time.Second, 0)
	w.away = false
	w.pass(r, time.Second, 0)
	w.expect(t, stall(time.Second, 0.1, 1100, "mark_slow"), stall(3100*time.Millisecond, 3.25, 4250, "no_quorum"))
}

func TestTheNextCoordinatorGoesOnWithAStallOrEndsIt(t *testing.T) {
	w := newWorld()
	first, end := w.elect()
	w.cause = "lock_wait"
	w.pass(first, 20*time.Second, stands)
	end()
	w.pass(first, 2*time.Second, stands)
	second, _ := w.elect()
	w.pass(second, time.Second, 0)
	w.expect(t, stall(time.Second, 21.25, 22250, "lock_wait"))

	w.pass(second, 5*time.Second, stands)
	seen := w.stored[1]
	w.publish(nil, 0) // and it dies before it has stored that
	third, _ := w.elect()
	w.pass(third, time.Second, 0)
	seen.Ongoing = false
	w.expect(t, stall(time.Second, 21.25, 22250, "lock_wait"), seen)

	w.now = w.now.Add(3 * time.Second)
	fourth, _ := w.elect()
	if w.pass(fourth, time.Second, 0); len(w.stored) != 3 || w.stored[2].Code != "no_coordinator" || w.stored[2].Seconds != 2.25 {
		t.Errorf("the record has %+v", w.stored)
	}
}

func TestACoordinatorThatIsElectedAfterAnOutageHasSeenItsCause(t *testing.T) {
	w := newWorld()
	r := w.start()
	w.cause = "no_quorum"
	w.pass(r, 10*time.Second, stands)
	w.expect(t)
	r.Begin(open, w.head)
	w.pass(r, time.Second, 0)
	w.expect(t, stall(time.Second, 9.25, 10250, "no_quorum"))
}
