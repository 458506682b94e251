package ledger

import (
	"context"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// counted notes how many markers a source has sent.
type counted struct {
	shelf
	sent int
}

func (c *counted) Markers(ctx context.Context, from uint64, limit int) ([]fleet.Marker, error) {
	markers, err := c.shelf.Markers(ctx, from, limit)
	c.sent += len(markers)
	return markers, err
}

func readAll(recent Recent, older Source, head fleet.Marker) (got []fleet.Marker, err error) {
	err = NewCursor(recent, older, 1).ReadThrough(context.Background(), head, func(m fleet.Marker) error { got = append(got, m); return nil })
	return got, err
}

func TestATwinSparesEtcdAndTheOtherNodes(t *testing.T) {
	const unstored = 3 // the last markers of a reign may not reach a node's table
	all := chain(5000)
	etcd, others := &counted{shelf: shelf{markers: all[3000:]}}, &counted{shelf: shelf{markers: all}}
	got, err := readAll(twinFirst{etcd, &shelf{markers: all[:len(all)-unstored]}, 5000}, others, all[4999])
	if err != nil || !slices.Equal(got, all) {
		t.Fatalf("got %d markers: %v", len(got), err)
	}
	if etcd.sent > unstored || others.sent > 0 {
		t.Errorf("etcd sent %d markers, and the other nodes %d", etcd.sent, others.sent)
	}
}

func TestATwinThatIsAwayOrHasAGapCostsNoMarker(t *testing.T) {
	all := chain(4 * worthTwin)
	rapid.Check(t, func(t *rapid.T) {
		from := rapid.IntRange(0, len(all)).Draw(t, "gap from")
		to := rapid.IntRange(from, len(all)).Draw(t, "gap to")
		twin := &shelf{markers: slices.Delete(slices.Clone(all), from, to), away: func() bool { return rapid.Bool().Draw(t, "away") }}
		etcd := &shelf{markers: all[rapid.IntRange(0, len(all)-1).Draw(t, "trimmed"):]}
		base := rapid.IntRange(0, len(all)).Draw(t, "base")
		got, err := readAll(twinFirst{etcd, twin, uint64(base)}, &shelf{markers: all}, all[len(all)-1])
		if err != nil || !slices.Equal(got, all) {
			t.Fatalf("got %d markers: %v", len(got), err)
		}
	})
}
