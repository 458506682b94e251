package archive

import (
	"context"
	"io"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func TestTheChainFromAHeldPointOutlivesItsSegments(t *testing.T) {
	t.Parallel()
	s, a := newShelf()
	ctx := t.Context()
	s.addBase("n", 41)
	store := func(key string, blocks ...proto.Message) {
		w, err := a.Create(key, t.TempDir())
		must(t, err)
		defer w.Close()
		for _, block := range blocks {
			must(t, w.Block(block))
		}
		must(t, w.Store(ctx))
	}
	empty := history.NewContents()
	sum := checksum.RollUp(checksum.Fleet, []checksum.Part{{Name: "n", Digest: empty.Digest()}})
	last := fleet.Marker{}.Next(1, point(1).U, 1, sum, point(1).U.Time())
	store(Base{Node: "n", At: point(1)}.Key(), &wire.BaseManifest{Marker: wire.NewMarker(last), Batch: NewBatch(last.U, empty), Schema: &wire.CopySchema{}})
	for range 6 {
		segment := Segment{Node: "n", From: PointOf(last)}
		index := &wire.SegmentIndex{Markers: []*wire.Marker{wire.NewMarker(last)}}
		books := &wire.SegmentBooks{}
		for range 10 {
			u := point(int(last.Number) + 1).U
			last = last.Next(1, u, 1, sum, u.Time())
			books.Batches = append(books.Batches, NewBatch(u, empty))
			index.Markers = append(index.Markers, wire.NewMarker(last))
		}
		segment.To = PointOf(last)
		store(segment.Key(), index, books)
	}
	hold := Hold{Point: point(5), Name: "h"}
	must(t, a.Place(ctx, hold))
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
	finds := func(is func(Finding) bool) bool {
		view, err := a.View(ctx)
		must(t, err)
		audit, err := view.Check(ctx, Expected{Holds: []Hold{hold}}, func(context.Context, uint64) (fleet.Marker, bool) { return fleet.Marker{}, false })
		must(t, err)
		return slices.ContainsFunc(audit.Findings, is)
	}
	if finds(func(f Finding) bool { return strings.Contains(f.Detail, "It is held") }) {
		t.Fatal("the check blames a hold that has all its objects")
	}
	victim := Segment{Node: "n", From: point(21), To: point(31), markersOnly: true}.Key()
	s.objects[path.Join("d", victim)][40] ^= 1
	if !finds(func(f Finding) bool { return f.Object == victim }) {
		t.Error("the check does not name the damaged object")
	}
	must(t, a.delete(ctx, victim))
	if !finds(func(f Finding) bool {
		return f.First == 5 && strings.Contains(f.Detail, "cannot be tied to the ledger")
	}) {
		t.Error("the check does not miss the object that is gone")
	}
}

// fullShelf takes no more bytes until some object has gone.
type fullShelf struct {
	*shelf
	until string
}

func (s fullShelf) Put(ctx context.Context, key string, content io.Reader, size int64) error {
	if _, isFull := s.objects[s.until]; isFull && size > 0 {
		return syscall.ENOSPC
	}
	return s.shelf.Put(ctx, key, content, size)
}

func TestAFullArchiveMakesRoomForTheChainOfAHold(t *testing.T) {
	t.Parallel()
	s, a := newShelf()
	for _, at := range []int{1, 21, 41} {
		s.addBase(testedNode, at)
	}
	storeSegments(t, a, 1, 61)
	must(t, a.Place(t.Context(), Hold{Point: point(5), Name: "h"}))
	full := New(fullShelf{s, path.Join("d", Base{Node: testedNode, At: point(21)}.PartKey("0"))}, "d")
	_, err := full.Expire(t.Context(), testedNode, 10*time.Second, time.Now())
	must(t, err)
	chain, err := a.listChain(t.Context(), testedNode, 0, Newest)
	if must(t, err); len(chain.Segments) == 0 {
		t.Error("no segment has given way to its markers")
	}
}
