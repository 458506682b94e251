package oracle

import (
	"slices"
	"testing"
)

func TestOnlyARecordedAndReportedGapPasses(t *testing.T) {
	before := []Point{{Number: 1, Epoch: 1, U: 100, D: 110}, {Number: 2, Epoch: 1, U: 200, D: 210}}
	after := Point{Number: 50, Epoch: 2, U: 300, D: 900, Skipped: 47}
	unrecorded := after
	unrecorded.Skipped = 0
	rebuild := []Rebuild{{Epoch: 2, Point: 2, FirstNumber: 50}}
	for name, c := range map[string]struct {
		points   []Point
		rebuilds []Rebuild
		want     Rule
	}{
		"as it should be":             {[]Point{before[0], before[1], after}, rebuild, ""},
		"a lost point that was seen":  {[]Point{before[0], before[1], {Number: 3, Epoch: 1, U: 300, D: 310}, after}, rebuild, ""},
		"its changes are gone too":    {[]Point{before[0], before[1], {Number: 3, Epoch: 1, U: 320, D: 330}, after}, rebuild, BackwardPoint},
		"no rebuild":                  {[]Point{before[0], before[1], after}, nil, LostPoint},
		"a rebuild with another gap":  {[]Point{before[0], before[1], after}, []Rebuild{{Epoch: 2, Point: 1, FirstNumber: 50}}, LostPoint},
		"the ledger does not say so":  {[]Point{before[0], before[1], unrecorded}, rebuild, LostPoint},
		"a point before it is missed": {[]Point{before[0], after}, rebuild, LostPoint},
	} {
		v := Verdict{Tried: map[string]int{}}
		judgeListings(&v, History{Listings: []Listing{{Source: "follower", Points: c.points}}, Rebuilds: c.rebuilds})
		var got Rule
		for _, violation := range v.Examples {
			got = violation.Rule
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAGapWithoutARebuildPassesOnlyAfterATotalRestart(t *testing.T) {
	const second = 1_000_000
	before, after := Point{Number: 1, Epoch: 1, U: 100 * second, D: 101 * second}, Point{Number: 50, Epoch: 1, U: 110 * second, D: 111 * second, Skipped: 48}
	then, earlier, later := []int64{105 * second}, []int64{90 * second}, []int64{120 * second}
	both := []ServerRestarts{{"west", "n0", then}, {"west", "n1", then}}
	for name, c := range map[string]struct {
		restarts Restarts
		seen     []Point
		passes   bool
	}{
		"all restarted":                {Restarts{[][]int64{then, then, nil}, both}, nil, true},
		"but a sync point is lost":     {Restarts{[][]int64{then, then, nil}, both}, []Point{{Number: 2, Epoch: 0, U: 102 * second, D: 103 * second}}, false},
		"most members ran on":          {Restarts{[][]int64{then, earlier, later}, both}, nil, false},
		"a node ran on":                {Restarts{[][]int64{then, then, then}, []ServerRestarts{{"west", "n0", then}, {"west", "n0", then}, {"west", "n1", earlier}}}, nil, false},
		"one node of each cluster did": {Restarts{[][]int64{then, then, then}, []ServerRestarts{{"west", "n0", then}, {"east", "n1", then}}}, nil, false},
	} {
		v := Verdict{Tried: map[string]int{}}
		judgeListings(&v, History{Listings: []Listing{{Points: []Point{before, after}}, {Points: c.seen}}, Restarts: c.restarts, Sightings: []Sighting{{Point: before, Nodes: 2}}})
		if lost := slices.ContainsFunc(v.Examples, func(e Violation) bool { return e.Rule == LostPoint }); lost == c.passes {
			t.Errorf("%s: got %v", name, v.Examples)
		}
	}
}
