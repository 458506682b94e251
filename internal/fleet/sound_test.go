package fleet

import (
	"slices"
	"testing"
)

func TestALateVerdictJoinsTheRunsThatItTouches(t *testing.T) {
	runs := Runs{{1, 0, 10}, {2, 0, 50}, {1, 20, 30}, {1, 41, 50}}.With(Run{1, 10, 40})
	if want := (Runs{{2, 0, 50}, {1, 41, 50}, {1, 0, 40}}); !slices.Equal(runs, want) {
		t.Errorf("got %v, want %v", runs, want)
	}
}
