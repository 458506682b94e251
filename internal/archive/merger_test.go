package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive/bucket"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// These tests merge three objects into one. Each sync point has one change, which is its number, and each twelfth has a schema change too.
const (
	testFan      = 3
	schemaEvery  = 12
	testedNode   = fleet.NodeName("n1")
	lastOfLedger = 200
)

var testLedger = func() []fleet.Marker {
	sum := checksum.RollUp(checksum.Fleet, []checksum.Part{{Name: string(testedNode), Digest: history.NewContents().Digest()}})
	markers := []fleet.Marker{{}}
	for n := 1; n <= lastOfLedger; n++ {
		markers = append(markers, markers[n-1].Next(1, point(n).U, 1, sum, point(n).U.Time()))
	}
	return markers
}()

func storeBlocks(t testing.TB, a *Archive, key string, write func(*Writer) error) {
	w, err := a.Create(key, "")
	must(t, err)
	defer w.Close()
	must(t, errors.Join(write(w), w.Store(context.Background())))
}

func storeBase(t testing.TB, a *Archive, at int) {
	storeBlocks(t, a, Base{Node: testedNode, At: point(at)}.Key(), func(w *Writer) error {
		return w.Block(&wire.BaseManifest{Marker: wire.NewMarker(testLedger[at]), Batch: emptyBatch(at), Schema: &wire.CopySchema{}})
	})
}

func emptyBatch(n int) *wire.ArchivedBatch { return NewBatch(point(n).U, history.NewContents()) }

// storeSegments writes segments of two sync points each.
func storeSegments(t testing.TB, a *Archive, from, to int) {
	for ; from < to; from += 2 {
		index, books, changes := &wire.SegmentIndex{}, &wire.SegmentBooks{}, &wire.ArchivedChanges{}
		for n := from; n <= from+2; n++ {
			index.Markers = append(index.Markers, wire.NewMarker(testLedger[n]))
			books.Batches = append(books.Batches, emptyBatch(n))
			if change := (&wire.ArchivedChange{U: int64(point(n).U), Delta: []byte{byte(n)}}); n > from {
				if changes.Changes = append(changes.Changes, change); n%schemaEvery == 0 {
					index.SchemaChanges = append(index.SchemaChanges, change)
				}
			}
		}
		storeBlocks(t, a, Segment{Node: testedNode, From: point(from), To: point(from + 2)}.Key(), func(w *Writer) error {
			return errors.Join(w.Block(index), w.Block(books), w.Block(changes))
		})
	}
}

// unmergedShelf has a base at 1, and segments up to an odd sync point.
func unmergedShelf(t testing.TB, last int) (*shelf, *Archive) {
	s, a := newShelf()
	storeBase(t, a, 1)
	storeSegments(t, a, 1, last)
	return s, a
}

func newMerger(a *Archive) *Merger {
	return &Merger{Archive: a, Node: testedNode, Log: slog.New(slog.DiscardHandler), fan: testFan}
}

func (m *Merger) finish() (err error) {
	for more := true; more && err == nil; {
		more, err = m.Step(context.Background())
	}
	return err
}

func planTo(a *Archive, n int) (*Itinerary, error) {
	view, err := a.Recent(context.Background())
	if err != nil {
		return nil, err
	}
	found, err := view.Fleet(context.Background(), testLedger[n])
	if err != nil {
		return nil, err
	}
	return found[0], nil
}

// replay reads an itinerary's segments, and fails unless they have each change after its base once.
func replay(a *Archive, it *Itinerary) error {
	var got, want, wantSchema []byte
	for _, leg := range it.Legs {
		var changes wire.ArchivedChanges
		if err := a.segmentBlocks(context.Background(), leg.Segment, nil, nil, &changes); err != nil {
			return err
		}
		for _, c := range changes.Changes {
			if leg.Has(c) {
				got = append(got, c.Delta...)
			}
		}
	}
	for n := it.Base.At.Number + 1; n <= it.Point; n++ {
		if want = append(want, byte(n)); n%schemaEvery == 0 {
			wantSchema = append(wantSchema, byte(n))
		}
	}
	if schema := slices.Concat(it.SchemaChanges...); !bytes.Equal(got, want) || !bytes.Equal(schema, wantSchema) {
		return fmt.Errorf("sync point %d has the changes %v and the schema changes %v", it.Point, got, schema)
	}
	return nil
}

func requireRestorable(t *testing.T, a *Archive, numbers ...int) {
	t.Helper()
	for _, n := range numbers {
		it, err := planTo(a, n)
		must(t, err)
		must(t, replay(a, it))
	}
}

func findingsOf(t *testing.T, a *Archive, through int) []Finding {
	view, err := a.View(t.Context())
	must(t, err)
	audit, err := view.Check(t.Context(), Expected{Through: uint64(through), Nodes: 1}, func(_ context.Context, n uint64) (fleet.Marker, bool) { return testLedger[n], true })
	must(t, err)
	return audit.Findings
}

func levelsOf(t *testing.T, a *Archive) (counts [topLevel + 1]int) {
	c, err := a.Catalog(t.Context(), testedNode)
	must(t, err)
	for _, s := range c.Segments {
		counts[s.Level]++
	}
	return counts
}

func TestEverySyncPointOutlivesMerging(t *testing.T) {
	t.Parallel()
	_, a := unmergedShelf(t, 3)
	merger := newMerger(a)
	var early []*Itinerary
	for last := 5; last <= 49; last += 2 {
		storeSegments(t, a, last-2, last)
		if last == 31 {
			storeBase(t, a, 26)
		}
		it, err := planTo(a, last)
		must(t, err)
		early = append(early, it)
		must(t, merger.finish())
	}
	if levels := levelsOf(t, a); levels != [...]int{3, 1, 2} {
		t.Errorf("24 segments have become %v objects", levels)
	}
	// A restore that began before the merging goes on, and so does one that is resumed on its old route.
	for _, it := range early {
		must(t, replay(a, it))
		again, err := a.Follow(t.Context(), it.Route)
		must(t, err)
		must(t, replay(a, again))
	}
	for n := 1; n <= 49; n++ {
		requireRestorable(t, a, n)
		view, err := a.Recent(t.Context())
		must(t, err)
		byTime, _, err := view.MarkerAt(t.Context(), point(n).U.Time().Add(time.Millisecond))
		must(t, err)
		if byNumber, err := view.Marker(t.Context(), uint64(n)); err != nil || byNumber.Hash() != testLedger[n].Hash() || byTime.Number != uint64(n) {
			t.Errorf("sync point %d is %d by number and %d by time: %v", n, byNumber.Number, byTime.Number, err)
		}
	}
	if findings := findingsOf(t, a, 49); len(findings) > 0 {
		t.Error(findings)
	}
}

func TestYoungSegmentsAreNotMerged(t *testing.T) {
	t.Parallel()
	_, a := unmergedShelf(t, 41)
	merger := newMerger(a)
	merger.After = 39 * time.Second
	if must(t, merger.finish()); levelsOf(t, a) != [...]int{11, 0, 1} {
		t.Errorf("there are %v objects", levelsOf(t, a))
	}
}

func TestABacklogIsMergedFromItsNewestEnd(t *testing.T) {
	t.Parallel()
	_, a := unmergedShelf(t, 121)
	storeBase(t, a, 100)
	merger := newMerger(a)
	more, err := merger.Step(t.Context())
	must(t, err)
	recent, err := a.CatalogFrom(t.Context(), testedNode, Newest)
	if must(t, err); !more || len(recent.Segments) != 3 {
		t.Errorf("after one step the newest base is followed by %v", recent.Segments)
	}
	if must(t, merger.finish()); levelsOf(t, a) != [...]int{2, 0, 7} {
		t.Errorf("there are %v objects", levelsOf(t, a))
	}
	requireRestorable(t, a, 2, 99, 121)
}

// changing is a bucket that asks before each change whether to make it.
type changing struct {
	bucket.Bucket
	may func(deletion bool) error
}

func (c changing) Put(ctx context.Context, key string, content io.Reader, size int64) error {
	object, err := io.ReadAll(content)
	if err == nil {
		err = c.may(false)
	}
	if err != nil {
		return err
	}
	return c.Bucket.Put(ctx, key, bytes.NewReader(object), size)
}

func (c changing) Delete(ctx context.Context, key string) error {
	if err := c.may(true); err != nil {
		return err
	}
	return c.Bucket.Delete(ctx, key)
}

func TestMergingCanDieAtAnyStep(t *testing.T) {
	t.Parallel()
	original, a := unmergedShelf(t, 29)
	for steps, died := 0, true; died; steps++ {
		s := &shelf{objects: maps.Clone(original.objects), before: func() {}}
		left := steps
		a.bucket = changing{s, func(bool) error {
			if left--; left < 0 {
				return errors.New("killed")
			}
			return nil
		}}
		died = newMerger(a).finish() != nil
		a.bucket = s
		requireRestorable(t, a, 2, 8, 19, 22, 29)
		if findings := findingsOf(t, a, 29); len(findings) > 0 {
			t.Fatalf("after %d steps: %v", steps, findings)
		}
		if must(t, newMerger(a).finish()); levelsOf(t, a) != [...]int{2, 1, 1} {
			t.Fatalf("the merger after one that made %d steps left %v objects", steps, levelsOf(t, a))
		}
	}
}

// Between any two requests of one merger or of a restore, the archive grows, and another merger and expiry do all that they can.
func TestMergingRacesWithMergingExpiryAndRestores(t *testing.T) {
	t.Parallel()
	s, other := newShelf()
	var random *rand.Rand
	var last int
	var busy atomic.Bool
	interrupt := func() {
		if !busy.CompareAndSwap(false, true) {
			return
		}
		defer busy.Store(false)
		if random.IntN(12) > 0 || last > lastOfLedger-20 {
			return
		}
		from := last
		last += 2 * random.IntN(8)
		storeSegments(t, other, from, last)
		if random.IntN(4) == 0 { // a deposed agent cuts its segments elsewhere
			storeSegments(t, other, from-5, from-1)
		}
		if random.IntN(3) == 0 {
			storeBase(t, other, from)
		}
		_, err := other.Expire(t.Context(), testedNode, 20*time.Second, time.Now())
		must(t, errors.Join(err, newMerger(other).finish()))
	}
	a := New(interrupted{s, interrupt}, "d")
	for seed := range uint64(20) {
		random, last = rand.New(rand.NewPCG(seed, 0)), 17
		clear(s.objects)
		storeBase(t, other, 1)
		storeSegments(t, other, 1, last)
		must(t, other.Place(t.Context(), Hold{Point: point(16), Name: "h"}))
		if seed%2 == 0 {
			requireRestorable(t, a, 16)
		}
		must(t, newMerger(a).finish())
		requireRestorable(t, other, 16, last-10, last)
		view, err := other.Recent(t.Context())
		must(t, err)
		for n := 16; n <= last; n++ {
			_, err := view.Marker(t.Context(), uint64(n))
			must(t, err)
		}
	}
}

// interrupted lets something else happen before each request.
type interrupted struct {
	*shelf
	by func()
}

func (i interrupted) Put(ctx context.Context, key string, content io.Reader, size int64) error {
	return changing{i.shelf, func(bool) error { i.by(); return nil }}.Put(ctx, key, content, size)
}

func (i interrupted) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	i.by()
	return i.shelf.Get(ctx, key)
}

func (i interrupted) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	i.by()
	return i.shelf.GetRange(ctx, key, offset, length)
}

func (i interrupted) ListBetween(ctx context.Context, folder, after, before string) ([]bucket.Entry, error) {
	i.by()
	return i.shelf.ListBetween(ctx, folder, after, before)
}

func (i interrupted) Delete(ctx context.Context, key string) error {
	i.by()
	return i.shelf.Delete(ctx, key)
}

func TestTheMarkersThatAHoldKeepsAreMergedToo(t *testing.T) {
	t.Parallel()
	s, a := unmergedShelf(t, 101)
	storeBase(t, a, 91)
	hold := Hold{Point: point(5), Name: "h"}
	must(t, errors.Join(a.Place(t.Context(), hold), newMerger(a).finish()))
	_, err := a.Expire(t.Context(), testedNode, time.Second, time.Now())
	must(t, errors.Join(err, newMerger(a).finish()))
	chain, err := a.listChain(t.Context(), testedNode, 0, Newest)
	if must(t, err); !slices.Equal(chain.Runs(), []Run{{point(19), point(89)}}) || len(chain.Segments) != 4 {
		t.Errorf("the markers of 35 segments are in %v", chain.Segments)
	}
	requireRestorable(t, a, 5)
	must(t, a.Release(t.Context(), hold))
	_, err = a.Expire(t.Context(), testedNode, time.Second, time.Now())
	must(t, err)
	for key := range s.objects {
		if strings.Contains(key, chainFolder) {
			t.Errorf("%s outlives the hold", key)
		}
	}
}

func TestAStoreThatRefusesDeletionGetsOneMergedObject(t *testing.T) {
	t.Parallel()
	s, a := unmergedShelf(t, 101)
	storeBase(t, a, 99)
	a.bucket = changing{s, func(deletion bool) error { return map[bool]error{true: fs.ErrPermission}[deletion] }}
	merger := newMerger(a)
	for _, m := range []*Merger{merger, merger, merger, newMerger(a)} {
		if err := m.finish(); !errors.Is(err, fs.ErrPermission) {
			t.Errorf("merging gives %v", err)
		}
	}
	if levels := levelsOf(t, a); levels != [...]int{50, 0, 1} {
		t.Errorf("there are %v objects", levels)
	}
	requireRestorable(t, a, 50, 98, 101)
}

func TestADamagedSegmentStaysAndHoldsUpNoOthers(t *testing.T) {
	t.Parallel()
	s, a := unmergedShelf(t, 41)
	bad := Segment{Node: testedNode, From: point(9), To: point(11)}.Key()
	object := s.objects[path.Join("d", bad)]
	object[len(object)-1] ^= 1
	merger := newMerger(a)
	must(t, errors.Join(merger.finish(), merger.finish()))
	if findings := findingsOf(t, a, 41); len(findings) != 1 || findings[0].Object != bad || levelsOf(t, a) != [...]int{3, 0, 3} {
		t.Errorf("there are %v objects, and the findings %v", levelsOf(t, a), findings)
	}
}

func TestDamageToAMergedObjectIsFound(t *testing.T) {
	t.Parallel()
	s, a := unmergedShelf(t, 9)
	must(t, newMerger(a).finish())
	key := path.Join("d", Segment{Node: testedNode, From: point(1), To: point(7), Level: 1}.Key())
	sound := s.objects[key]
	for i := 0; i < len(sound); i += 7 {
		flipped := bytes.Clone(sound)
		flipped[i] ^= 1
		for name, object := range map[string][]byte{"a flipped bit": flipped, "a cut": sound[:i], "another byte": slices.Insert(bytes.Clone(sound), i, 0)} {
			if s.objects[key] = object; len(findingsOf(t, a, 9)) == 0 {
				t.Fatalf("%s at byte %d of %d is not found", name, i, len(sound))
			}
		}
	}
	delete(s.objects, key)
	if _, err := planTo(a, 9); len(findingsOf(t, a, 9)) == 0 || !problem.Has(err, Gap) {
		t.Errorf("without the object, a restore gives %v", err)
	}
}

func TestContentsThatHideASchemaChangeAreCaught(t *testing.T) {
	t.Parallel()
	s, a := unmergedShelf(t, 21)
	must(t, newMerger(a).finish())
	c, err := a.Catalog(t.Context(), testedNode)
	must(t, err)
	merged := c.Segments[0]
	list, err := a.contentsOf(t.Context(), merged)
	must(t, err)
	clear(list.Notable)
	tail, err := a.sealContents(merged, list.MergedContents)
	must(t, err)
	key := path.Join("d", merged.Key())
	s.objects[key] = append(s.objects[key][:list.offsets[len(list.Sizes)]], tail...)
	it, err := planTo(a, 21)
	must(t, err)
	if err := replay(a, it); !problem.Has(err, Damaged) || len(findingsOf(t, a, 21)) == 0 {
		t.Errorf("reading the segments gives %v", err)
	}
}

// A thief who may write but not delete must not get an honest agent to do the deleting.
func TestNoSegmentIsDeletedForAMergedObjectWithOtherBytes(t *testing.T) {
	t.Parallel()
	s := newSignedShelf(t)
	a := s.open(s.issue(agentOfN1))
	storeBase(t, a, 1)
	storeSegments(t, a, 1, 9)
	must(t, newMerger(a).finish())
	storeSegments(t, a, 1, 7) // which are signed anew, and so differ from the merged ones
	if must(t, newMerger(a).finish()); levelsOf(t, a) != [...]int{4, 1, 0} {
		t.Errorf("there are %v objects", levelsOf(t, a))
	}
	s.objects[path.Join("d", Segment{Node: testedNode, From: point(1), To: point(7), Level: 1}.Key())] = []byte("rubbish")
	must(t, newMerger(a).finish())
	requireRestorable(t, a, 2, 7, 9)
}

func FuzzContents(f *testing.F) {
	s, a := unmergedShelf(f, 9)
	must(f, newMerger(a).finish())
	merged := Segment{Node: testedNode, From: point(1), To: point(7), Level: 1}
	f.Add(s.objects[path.Join("d", merged.Key())])
	f.Fuzz(func(t *testing.T, tail []byte) {
		if c, err := a.parseContents(merged, tail, 0); err == nil && len(c.between(merged.From, merged.To)) == 0 {
			t.Error("it has no segments")
		}
	})
}

func TestMergingChangesNobodysSignature(t *testing.T) {
	t.Parallel()
	s := newSignedShelf(t)
	twin := identity.Applicant{Role: identity.Agent, Name: "east-n1", Cluster: "east", Node: "n1"}
	writer, merging := s.open(s.issue(agentOfN1)), s.open(s.issue(twin))
	storeBase(t, writer, 1)
	storeSegments(t, writer, 1, 21)
	must(t, newMerger(merging).finish())

	// The segments do not depend on the key that listed them.
	must(t, s.authority.Revoke(twin.Name))
	requireRestorable(t, s.open(nil), 10, 21)

	must(t, s.authority.Revoke(agentOfN1.Name))
	c, err := writer.Catalog(t.Context(), testedNode)
	must(t, err)
	if _, err := s.open(nil).indexAt(t.Context(), c.Segments[0], 10); !problem.Has(err, Damaged) {
		t.Errorf("a merged segment whose key is revoked gives %v", err)
	}
	s.revoke(agentOfN1)
	requireRestorable(t, s.open(nil), 10, 21)
}

// listingsFrom notes where the listings of plain segments start.
type listingsFrom struct {
	*shelf
	after *string
}

func (l listingsFrom) ListBetween(ctx context.Context, folder, after, before string) ([]bucket.Entry, error) {
	if strings.HasSuffix(folder, "/segments") {
		*l.after = after
	}
	return l.shelf.ListBetween(ctx, folder, after, before)
}

// In a bucket with versioning, a listing pays for every object that was deleted after its start.
func TestMergingDoesNotListWhatItHasMergedAgainAndAgain(t *testing.T) {
	s, a := unmergedShelf(t, 3)
	var after string
	a.bucket = listingsFrom{s, &after}
	m := newMerger(a)
	for last := 5; last < lastOfLedger; last += 2 {
		storeSegments(t, a, last-2, last)
		must(t, m.finish())
		if from, _ := strconv.Atoi(after); last-from > 2*(testFan*testFan+2) {
			t.Fatalf("at sync point %d it lists from %q", last, after)
		}
	}
	if levels := levelsOf(t, a); levels[0] > testFan || levels[1] >= testFan {
		t.Errorf("the levels have %v objects", levels)
	}
}

// A hold has kept the first sync points of the only node of that time.
func TestALaterNodeWhoseObjectsHaveExpiredHidesNoEarlierSyncPoint(t *testing.T) {
	t.Parallel()
	s, a := unmergedShelf(t, 11)
	storeBlocks(t, a, Base{Node: "later", At: point(30)}.Key(), func(w *Writer) error {
		return w.Block(&wire.BaseManifest{Marker: wire.NewMarker(testLedger[30]), Batch: emptyBatch(30), Schema: &wire.CopySchema{}})
	})
	s.add(nodeKey("later", "horizon", fmt.Sprintf(horizonName, int64(point(30).U))))
	view, err := a.View(t.Context())
	must(t, err)
	runs, err := view.Restorable(t.Context(), nil)
	if must(t, err); view.Horizon() == 0 || len(runs) == 0 || runs[0] != (Run{point(1), point(11)}) {
		t.Errorf("it lists %v", runs)
	}
}
