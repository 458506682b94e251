package archiver

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// chain gives markers 1 to n, at U = 10, 20 and so on.
func chain(n int) (markers []fleet.Marker) {
	for m := (fleet.Marker{}); len(markers) < n; markers = append(markers, m) {
		m = m.Next(1, m.U+10, 1, fleet.Digest{}, time.Unix(0, 0))
	}
	return markers
}

func TestASegmentStartsAndEndsWhereTheNodeStopped(t *testing.T) {
	for want, sealed := range map[string][]int64{
		"4 markers, passing [], 4 batches":    {10, 20, 30, 40},
		"3 markers, passing [2], 3 batches":   {10, 25, 30, 35}, // 35 was never published, and may yet be undone
		"4 markers, passing [2 3], 2 batches": {10, 40},
		"0 markers, passing [], 0 batches":    {20, 30},
	} {
		var batches []*wire.ArchivedBatch
		for _, u := range sealed {
			batches = append(batches, &wire.ArchivedBatch{U: u})
		}
		index, batches := indexOf(chain(4), batches)
		if got := fmt.Sprintf("%d markers, passing %v, %d batches", len(index.Markers), index.PassedOver, len(batches)); got != want {
			t.Errorf("with batches at %v it has %s, not %s", sealed, got, want)
		}
	}
}

func TestAnAlteredMarkerBreaksTheChain(t *testing.T) {
	markers := chain(4)
	markers[1].Checksum[0]++
	if n := len(unbroken(markers, archive.PointOf(markers[0]))); n != 2 {
		t.Errorf("%d markers pass for a chain", n)
	}
	if n := len(unbroken(markers, archive.Point{Number: 1, U: 11})); n != 0 {
		t.Errorf("%d markers pass for those of another ledger", n)
	}
}
