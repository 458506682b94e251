package archive

import (
	"context"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func TestTheChainFromAHeldPointOutlivesItsSegments(t *testing.T) {
	t.Parallel()
	s, a := newShelf()
	ctx := t.Context()
	s.addBase("n", 1)
	s.addBase("n", 41)
	last := fleet.Marker{}.Next(1, point(1).U, 1, fleet.Digest{}, point(1).U.Time())
	for range 6 {
		segment := Segment{Node: "n", From: PointOf(last)}
		index := &wire.SegmentIndex{Markers: []*wire.Marker{wire.NewMarker(last)}}
		for range 10 {
			u := point(int(last.Number) + 1).U
			last = last.Next(1, u, 1, fleet.Digest{}, u.Time())
			index.Markers = append(index.Markers, wire.NewMarker(last))
		}
		segment.To = PointOf(last)
		w, err := a.Create(segment.Key(), t.TempDir())
		must(t, err)
		must(t, w.Block(index))
		must(t, w.Store(ctx))
		w.Close()
	}
	must(t, a.Place(ctx, Hold{Point: point(5), Name: "h"}))
	deleted, err := a.Expire(ctx, "n", 10*time.Second, time.Now())
	if err != nil || deleted == 0 {
		t.Fatalf("%d objects expired: %v", deleted, err)
	}
	view, err := a.View(ctx)
	must(t, err)
	for number := uint64(5); number <= last.Number; number++ {
		_, err := view.Marker(ctx, number)
		must(t, err)
	}

	t.Log("a check finds an object of the chain that is damaged or gone")
	held, err := view.Marker(ctx, 5)
	must(t, err)
	_, err = view.followChain(ctx, held)
	must(t, err)
	victim := Segment{Node: "n", From: point(21), To: point(31), markersOnly: true}.Key()
	s.objects[path.Join("d", victim)][40] ^= 1
	audit, err := view.Check(ctx, Expected{}, func(context.Context, uint64) (fleet.Marker, bool) { return fleet.Marker{}, false })
	if err != nil || !slices.ContainsFunc(audit.Findings, func(f Finding) bool { return f.Object == victim }) {
		t.Errorf("the check gives %+v, %v", audit.Findings, err)
	}
	must(t, a.delete(ctx, victim))
	view, err = a.View(ctx)
	must(t, err)
	if reached, err := view.followChain(ctx, held); err == nil || reached.Number != 21 {
		t.Errorf("the chain leads to sync point %d: %v", reached.Number, err)
	}
}
