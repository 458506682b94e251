package main

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func calm() bool { return false }

func TestTheLongestJobStartsFirstAndFoundJobsJoinTheQueue(t *testing.T) {
	finding := func(name string, seconds float64, next ...job) job {
		return job{name: name, cost: cost{seconds, 1}, run: func(context.Context) result { return result{next: next} }}
	}
	var order []string
	drain(t.Context(), 1, calm, []job{finding("short", 1), finding("long", 9, finding("found", 5)), finding("middling", 3)},
		func(r result) { order = append(order, r.name) })
	if want := []string{"long", "found", "middling", "short"}; !slices.Equal(order, want) {
		t.Fatalf("the jobs ran in the order %v, and not %v", order, want)
	}
}

func TestAChangedTestStartsAfterTheStepsAndBeforeLongerTests(t *testing.T) {
	changed := testsInDiff(`+++ b/feed/feed_test.go
@@ -9 +9 @@ func TestEdited(t *testing.T) {
+	more()
@@ -20,0 +21,2 @@ func helper() {
+func TestNew(t *testing.T) {
`)
	var jobs []job
	for name, seconds := range map[string]float64{"feed TestOld": 9, "client TestNew": 8, "feed TestEdited": 1, "feed TestNew": 2, "link": math.Inf(1)} {
		jobs = append(jobs, job{name: name, cost: cost{seconds, 1}, isChanged: changed[name], run: func(context.Context) result { return result{} }})
	}
	var order []string
	drain(t.Context(), 1, calm, jobs, func(r result) { order = append(order, r.name) })
	if want := []string{"link", "feed TestNew", "feed TestEdited", "feed TestOld", "client TestNew"}; !slices.Equal(order, want) {
		t.Fatalf("the jobs ran in the order %v, and not %v", order, want)
	}
}

func TestEveryJobRunsAndOnlyOneAloneExceedsTheCores(t *testing.T) {
	const cores = 4
	var mu sync.Mutex
	var busy float64
	var jobs []job
	for i := range 200 {
		needs := float64(1 + i%6)
		jobs = append(jobs, job{name: "", cost: cost{float64(i % 7), needs}, run: func(context.Context) result {
			mu.Lock()
			if busy += needs; busy > max(cores, needs) {
				t.Errorf("%v cores are busy", busy)
			}
			mu.Unlock()
			mu.Lock()
			busy -= needs
			mu.Unlock()
			return result{}
		}})
	}
	ran := 0
	drain(t.Context(), cores, calm, jobs, func(result) { ran++ })
	if ran != len(jobs) {
		t.Fatalf("%d of %d jobs ran", ran, len(jobs))
	}
}

// A lab's load shows only seconds after its start. Here two are all that the machine can carry, whatever their costs say.
func TestLabsDoNotAllStartBeforeTheMachineShowsThatItIsCrowded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var loading, most int
		add := func(labs int) int {
			mu.Lock()
			defer mu.Unlock()
			loading += labs
			most = max(most, loading)
			return loading
		}
		lab := job{name: "", cost: cost{140, 2.5}, run: func(context.Context) result {
			time.Sleep(5 * time.Second)
			add(1)
			time.Sleep(135 * time.Second)
			add(-1)
			return result{}
		}}
		drain(t.Context(), 25, func() bool { return add(0) >= 2 }, slices.Repeat([]job{lab}, 10), func(result) {})
		if most != 2 {
			t.Fatalf("%d labs were under load at once, and not 2", most)
		}
	})
}

func TestAJobThatHasEndedHoldsNoOtherBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lasting := func(name string, span time.Duration) job {
			return job{name: name, cost: unmeasured, run: func(context.Context) result { time.Sleep(span); return result{} }}
		}
		jobs, began := []job{lasting("long", time.Minute)}, time.Now()
		for i := range 100 {
			jobs = append(jobs, lasting(fmt.Sprint(i), time.Millisecond))
		}
		drain(t.Context(), 32, calm, jobs, func(result) {})
		if took := time.Since(began); took > time.Minute {
			t.Fatalf("the quick jobs were still starting after %v on the test's own clock", took)
		}
	})
}
