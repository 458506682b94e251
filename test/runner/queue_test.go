package main

import (
	"context"
	"slices"
	"sync"
	"testing"
)

func calm() bool { return false }

func TestTheLongestJobStartsFirstAndFoundJobsJoinTheQueue(t *testing.T) {
	finding := func(name string, seconds float64, next ...job) job {
		return job{name, cost{seconds, 1}, func(context.Context) result { return result{next: next} }}
	}
	var order []string
	drain(t.Context(), 1, calm, []job{finding("short", 1), finding("long", 9, finding("found", 5)), finding("middling", 3)},
		func(r result) { order = append(order, r.name) })
	if want := []string{"long", "found", "middling", "short"}; !slices.Equal(order, want) {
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
		jobs = append(jobs, job{"", cost{float64(i % 7), needs}, func(context.Context) result {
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
