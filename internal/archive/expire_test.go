package archive

import (
	"context"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// In these tests sync point n is at second n.
func point(n int) Point { return Point{uint64(n), fleet.Timestamp(n) * 1e6} }

const lastPoint = 60

func (s *shelf) add(keys ...string) {
	for _, key := range keys {
		s.objects[path.Join("d", key)] = nil
	}
}

func (s *shelf) addBase(node fleet.NodeName, at int) {
	b := Base{Node: node, At: point(at)}
	s.add(b.Key(), b.PartKey("0"))
}

func (s *shelf) addSegment(node fleet.NodeName, from, to int) {
	s.add(Segment{Node: node, From: point(from), To: point(to)}.Key())
}

// fillAtRandom has overlapping segments, as two writers leave, and gaps.
func (s *shelf) fillAtRandom(random *rand.Rand) {
	for range 1 + random.IntN(6) {
		s.addBase("n", 1+random.IntN(lastPoint))
	}
	for range random.IntN(40) {
		from := 1 + random.IntN(lastPoint-1)
		s.addSegment("n", from, min(lastPoint, from+1+random.IntN(8)))
	}
	s.addSegment("n", lastPoint-1, lastPoint)
}

// restorable follows the route to a point, and checks that it has no hole.
func restorable(t *testing.T, s *shelf, a *Archive, n int) bool {
	c, err := a.Catalog(context.Background(), "n")
	must(t, err)
	route, err := c.RouteTo(uint64(n))
	if listed := slices.ContainsFunc(c.Restorable(), func(r Run) bool { return r.Has(uint64(n)) }); listed != (err == nil) {
		t.Fatalf("the listing says %v of sync point %d, and the route %v", listed, n, err)
	} else if err != nil {
		return false
	}
	reached := route.Base.At.Number
	for _, segment := range route.Segments {
		if segment.From.Number > reached {
			t.Fatalf("the route to %d has a hole: %+v", n, route)
		}
		reached = segment.To.Number
	}
	if reached < uint64(n) || route.Base.At.Number > uint64(n) {
		t.Fatalf("the route does not lead to %d: %+v", n, route)
	}
	_, hasRows := s.objects[path.Join("d", route.Base.PartKey("0"))]
	return hasRows
}

func TestExpiryNeverBreaksAKeptPoint(t *testing.T) {
	t.Parallel()
	deleted := 0
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, a := newShelf()
		s.fillAtRandom(random)
		retention, held := random.IntN(lastPoint), 1+random.IntN(lastPoint)
		must(t, a.Place(t.Context(), Hold{Point: point(held), Name: "h"}))
		var kept []int
		for n := 1; n <= lastPoint; n++ {
			if restorable(t, s, a, n) && (n >= lastPoint-retention || n == held) {
				kept = append(kept, n)
			}
		}
		// A clock that is years ahead must not matter.
		n, err := a.Expire(t.Context(), "n", time.Duration(retention)*time.Second, time.Now())
		must(t, err)
		deleted += n
		for _, n := range kept {
			if !restorable(t, s, a, n) || a.RequireKept(t.Context(), point(n)) != nil {
				t.Fatalf("seed %d: sync point %d is lost, with a retention of %d and a hold on %d", seed, n, retention, held)
			}
		}
	}
	if deleted < 100 {
		t.Errorf("only %d objects expired in all", deleted)
	}
}

// agedShelf has a point, 5, that expiry is about to remove.
func agedShelf() (*shelf, *Archive) {
	s, a := newShelf()
	for _, at := range []int{1, 20, 40} {
		s.addBase("n", at)
	}
	for from := 1; from < lastPoint; from += 10 {
		s.addSegment("n", from, from+10)
	}
	return s, a
}

func TestAHoldThatRacesWithExpiryIsHonouredOrRefused(t *testing.T) {
	t.Parallel()
	outcomes := map[bool]int{}
	for seed := range uint64(300) {
		s, expirer := agedShelf()
		// Each side has its own view of the shelf, and waits for its turn before each operation.
		turns := [2]chan struct{}{make(chan struct{}), make(chan struct{})}
		asks := [2]chan bool{make(chan bool), make(chan bool)}
		side := func(i int) *Archive {
			return New(&shelf{objects: s.objects, before: func() { asks[i] <- true; <-turns[i] }}, "d")
		}
		var placeErr, expireErr error
		go func() {
			_, expireErr = side(0).Expire(context.Background(), "n", 10*time.Second, time.Now())
			asks[0] <- false
		}()
		go func() {
			placeErr = side(1).Place(context.Background(), Hold{Point: point(5), Name: "h"})
			asks[1] <- false
		}()
		random, waiting := rand.New(rand.NewPCG(seed, 0)), [2]bool{<-asks[0], <-asks[1]}
		for odds := random.Float64(); waiting[0] || waiting[1]; {
			if i := map[bool]int{true: 1}[random.Float64() < odds]; waiting[i] {
				turns[i] <- struct{}{}
				waiting[i] = <-asks[i]
			}
		}
		must(t, expireErr)
		if outcomes[placeErr == nil]++; placeErr == nil && !restorable(t, s, expirer, 5) || placeErr != nil && !problem.Has(placeErr, problem.NoSuchPoint) {
			t.Fatalf("seed %d: the hold gave %v, and the point is gone", seed, placeErr)
		}
	}
	if outcomes[true] == 0 || outcomes[false] == 0 {
		t.Errorf("the race went only one way: %v", outcomes)
	}
}

func TestHoldsLapseAndARestoreKeepsItsOwnBase(t *testing.T) {
	t.Parallel()
	s, a := agedShelf()
	ctx, now := t.Context(), point(lastPoint).U.Time()
	must(t, a.Place(ctx, Hold{Point: point(25), Name: "restore", Earlier: true, Until: now.Add(time.Hour)}))
	_, err := a.Expire(ctx, "n", 10*time.Second, now)
	if must(t, err); !restorable(t, s, a, 5) || !restorable(t, s, a, 25) {
		t.Errorf("expiry left %v", s.objects)
	}
	// Two hours later, with a retention that leaves the horizon where it was.
	s.addSegment("n", lastPoint, lastPoint+7200)
	_, err = a.Expire(ctx, "n", 2*time.Hour+10*time.Second, now.Add(2*time.Hour))
	must(t, err)
	if holds, err := a.Holds(ctx); err != nil || len(holds) > 0 || restorable(t, s, a, 25) || !restorable(t, s, a, 40) {
		t.Errorf("after the hold has lapsed there are %v and %v, with error %v", holds, s.objects, err)
	}
	if _, left := s.objects[path.Join("d", Base{Node: "n", At: point(1)}.PartKey("0"))]; left {
		t.Error("the rows of an expired base are still there")
	}
}

func TestOneWrongClockEndsNoHold(t *testing.T) {
	t.Parallel()
	now := point(lastPoint).U.Time()
	for name, clocks := range map[string]struct{ operator, agent time.Time }{
		"the agent's is ahead":     {now, now.Add(24 * time.Hour)},
		"the operator's is behind": {now.Add(-24 * time.Hour), now},
	} {
		s, a := agedShelf()
		must(t, a.Place(t.Context(), Hold{Point: point(5), Name: "h", Until: a.StartOfHold(t.Context(), clocks.operator).Add(12 * time.Hour)}))
		_, err := a.Expire(t.Context(), "n", 10*time.Second, clocks.agent)
		must(t, err)
		if !restorable(t, s, a, 5) {
			t.Errorf("%s, and the held sync point has expired", name)
		}
	}
}

func TestADeletedHoldStillKeepsItsPoint(t *testing.T) {
	t.Parallel()
	s, a := agedShelf()
	h := Hold{Point: point(5), Name: "h"}
	must(t, a.Place(t.Context(), h))
	delete(s.objects, path.Join("d", h.key()))
	_, err := a.Expire(t.Context(), "n", 10*time.Second, time.Now())
	if must(t, err); !restorable(t, s, a, 5) || restorable(t, s, a, 25) {
		t.Errorf("expiry left %v", s.objects)
	}
}

func TestTheFleetCanBeRestoredWhereEveryMemberCan(t *testing.T) {
	t.Parallel()
	s, a := newShelf()
	// n0 has a gap, n1 joined at 10, and n2 left at 15.
	s.addBase("n0", 1)
	s.addSegment("n0", 1, 20)
	s.addBase("n0", 30)
	s.addSegment("n0", 30, 50)
	s.addBase("n1", 10)
	s.addSegment("n1", 10, 45)
	s.addBase("n2", 1)
	s.addSegment("n2", 1, 15)
	view, err := a.View(t.Context())
	must(t, err)
	if got, want := view.restorableByNames([]fleet.NodeName{"n0", "n1"}, true), []Run{{point(1), point(20)}, {point(30), point(45)}}; !slices.Equal(got, want) {
		t.Errorf("it gives %v", got)
	}
}

func TestAHoldOnAnInstantKeepsTheSegmentAfterItsSyncPoint(t *testing.T) {
	c := &Catalog{Bases: []Base{{At: point(1)}, {At: point(9)}}, Segments: []Segment{{From: point(1), To: point(3)}, {From: point(3), To: point(5)}}}
	for onward, surplus := range map[bool]int{false: 1, true: 0} {
		if _, segments := c.Surplus(point(9).U, []Hold{{Point: point(3), Onward: onward}}); len(segments) != surplus {
			t.Errorf("with Onward %v, expiry takes %v", onward, segments)
		}
	}
}

func TestAHoldThatIsPlacedAgainOutlivesTheExpiryThatFoundItLapsed(t *testing.T) {
	t.Parallel()
	_, a := agedShelf()
	lapsed := Hold{Point: point(55), Name: "h", Until: point(1).U.Time().Add(-time.Hour)}
	must(t, a.Place(t.Context(), lapsed))
	_, err := a.Expire(t.Context(), "n", 10*time.Second, time.Now())
	must(t, err)
	// Any deletion of it could reach the store late, after an operator has renewed it.
	if holds, err := a.Holds(t.Context()); err != nil || !slices.ContainsFunc(holds, lapsed.Same) {
		t.Errorf("expiry has deleted an operator's hold: %v", err)
	}
}

func TestARestoreKeepsNoPointForALaterHold(t *testing.T) {
	t.Parallel()
	_, a := agedShelf()
	must(t, a.Place(t.Context(), Hold{Point: point(5), Name: "restore", Earlier: true}))
	_, err := a.Expire(t.Context(), "n", 10*time.Second, time.Now())
	must(t, err)
	if err := a.Place(t.Context(), Hold{Point: point(5), Name: "audit"}); !problem.Has(err, problem.NoSuchPoint) {
		t.Errorf("a hold whose chain of markers has expired gives %v", err)
	}
}
