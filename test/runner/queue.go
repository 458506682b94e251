package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"
)

type verdict string

const (
	passed  verdict = "ok"
	failed  verdict = "FAIL"
	skipped verdict = "skip"
	// noted is for a step that is no test, and for a known bug, whose verdict never fails the run.
	noted verdict = "note"
)

// A job is a test, or a step that finds tests.
type job struct {
	name string
	cost
	run func(context.Context) result
	// isChanged is for a test that is new or changed.
	isChanged bool
}

// urgency is highest for the steps, which find the tests.
func (j job) urgency() int {
	switch {
	case math.IsInf(j.seconds, 1):
		return 2
	case j.isChanged:
		return 1
	}
	return 0
}

type result struct {
	name string
	cost
	verdict   verdict
	output    string // what is worth showing
	next      []job  // the jobs that this one has found
	bugHidden bool   // the case of an open bug did not show it
}

func (r result) print() {
	fmt.Printf("%-4s %5.1f s %4.1f cores  %s\n%s", r.verdict, r.seconds, r.cores, r.name, r.output)
}

// longestStart is about how long a lab takes to come under its load.
const longestStart = 6 * time.Second

// headStart is how long no other job starts after this one. Jobs of one length would otherwise all start before the machine shows
// that it is crowded, and all come to their busiest moments together. It is half of the job's share of the run's time, so the
// queue still fills twice as fast as it empties.
func (c cost) headStart(cores float64) time.Duration {
	if math.IsInf(c.seconds, 1) {
		return 0
	}
	return min(time.Duration(c.seconds*c.cores/cores/2*float64(time.Second)), longestStart)
}

// drain runs the jobs and all that they find, the changed and then the longest first, on so many cores. No job passes one that waits for
// cores, which would otherwise wait to the end. One that needs more cores than there are runs alone. While
// the machine is crowded, because the costs are out of date or it has other work, none joins those that run.
func drain(ctx context.Context, cores float64, crowded func() bool, waiting []job, report func(result)) {
	type ended struct {
		result
		held   float64
		number int
	}
	done := make(chan ended)
	running, busy := 0, 0.0
	var nextStart time.Time
	started := 0 // the last of them has that head start
	for {
		slices.SortStableFunc(waiting, func(a, b job) int {
			return cmp.Or(cmp.Compare(b.urgency(), a.urgency()), cmp.Compare(b.seconds, a.seconds))
		})
		for len(waiting) > 0 && ctx.Err() == nil && (running == 0 || busy+waiting[0].cores <= cores && !crowded() && !time.Now().Before(nextStart)) {
			j := waiting[0]
			waiting, running, busy = waiting[1:], running+1, busy+j.cores
			nextStart, started = time.Now().Add(j.headStart(cores)), started+1
			number := started
			go func() {
				r := j.run(ctx)
				r.name = j.name
				done <- ended{r, j.cores, number}
			}()
		}
		if running == 0 {
			return
		}
		pause := lookEvery
		if left := time.Until(nextStart); left > 0 {
			pause = left
		}
		select {
		case e := <-done:
			waiting, running, busy = append(waiting, e.next...), running-1, busy-e.held
			if e.number == started { // a test with no cost yet counts as a long one, and most are not
				nextStart = time.Time{}
			}
			report(e.result)
		case <-time.After(pause):
		}
	}
}
