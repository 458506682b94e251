package oracle

import "testing"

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
		judgeListings(&v, []Listing{{Source: "follower", Points: c.points}}, c.rebuilds)
		var got Rule
		for _, violation := range v.Examples {
			got = violation.Rule
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
