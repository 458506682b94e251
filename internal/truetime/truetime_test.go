package truetime

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

const day = 24 * time.Hour

// world describes the clocks that a process can ask. Each is "host:offset in days", or "host:down". The first is its own.
func world(clocks ...string) (c *Clock, stepOwn func(time.Duration)) {
	var voters []voter
	offsets := map[string]time.Duration{}
	for i, clock := range clocks {
		host, offset, _ := strings.Cut(clock, ":")
		v := voter{name: fmt.Sprint("p", i), address: host + ":1"}
		var days time.Duration
		if _, err := fmt.Sscan(offset, &days); err == nil {
			offsets[v.name] = days * day
		}
		voters = append(voters, v)
	}
	var step atomic.Int64
	wall := func() time.Time { return time.Now().Round(0).Add(offsets["p0"] + time.Duration(step.Load())) }
	return newClock(voters[0], voters[1:], wall, func(_ context.Context, v voter) (time.Time, error) {
		offset, up := offsets[v.name]
		if !up {
			return time.Time{}, errors.New("down")
		}
		return time.Now().Round(0).Add(offset), nil
	}), func(d time.Duration) { step.Store(int64(d)) }
}

func TestOneWrongMachineIsOutvotedOrNothingIsAgreed(t *testing.T) {
	for _, c := range []struct {
		clocks string
		agreed bool
		wrong  string
	}{
		{"a:0 b:0 c:0", true, ""},
		{"a:1 b:0 c:0", true, "p0"},
		{"a:-1 b:0 c:0", true, "p0"},
		{"a:0 b:1 c:0", true, "p1"},
		{"a:1 a:1 a:1 b:0 c:0", true, "p0 p1 p2"}, // an agent, a coordinator and etcd on one machine
		{"a:0 b:0 c:down d:down e:down", true, ""},
		{"a:1 b:0 c:down", false, ""},
		{"a:1 a:1 b:down", false, ""},
		{"a:0 a:0", true, ""}, // there is no other machine to ask
	} {
		clock, _ := world(strings.Fields(c.clocks)...)
		clock.round(t.Context())
		now, known := clock.Now()
		wrong := strings.Join(slices.Sorted(maps.Keys(clock.Wrong())), " ")
		if known != c.agreed || known && time.Since(now).Abs() > time.Hour || wrong != c.wrong {
			t.Errorf("%s: the time is %v (known: %v), and the wrong clocks are %q", c.clocks, now, known, wrong)
		}
	}
}

func TestAStepOfTheOwnClockDoesNotMoveTheAgreedTime(t *testing.T) {
	clock, step := world("a:0", "b:0")
	clock.round(t.Context())
	step(day)
	for range 2 { // before the next count, and after one that is a tie
		if now, known := clock.Now(); !known || time.Since(now).Abs() > time.Hour {
			t.Fatalf("the time is %v (known: %v)", now, known)
		}
		clock.round(t.Context())
	}
}
