package verify

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestTheDifferenceOfTwoSketchesListsTheRowsThatDiffer(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for _, differing := range []int{0, 1, 2, 50, 2500} {
		left, right := newSketch(smallSketch), newSketch(smallSketch)
		for range 100_000 {
			key := random.Uint64N(prime)
			left.add(key, 1)
			right.add(key, 1)
		}
		want := map[uint64]int64{}
		for i := range differing {
			// Among the counts are some that would cancel under XOR or in 16 bits.
			key, n := random.Uint64N(prime), []int64{1, -1, 2, -65536}[i%4]
			left.add(key, 3+n)
			right.add(key, 3)
			want[key] = n
		}
		left.subtract(right)
		if got, complete := left.list(); !complete || !maps.Equal(got, want) {
			t.Errorf("of %d rows it listed %d, complete: %v", differing, len(got), complete)
		}
	}
}

func TestAnOverfullSketchSaysSoAndInventsNothing(t *testing.T) {
	t.Parallel()
	s, keys := newSketch(smallSketch), map[uint64]int64{}
	random := pgtest.Random(t)
	for range smallSketch {
		key := random.Uint64N(prime)
		s.add(key, 1)
		keys[key] = 1
	}
	got, complete := s.list()
	for key, n := range got {
		if keys[key] != n {
			t.Fatalf("it listed %d of %x", n, key)
		}
	}
	if complete {
		t.Error("it claims to have listed more keys than it can hold")
	}
}

func FuzzSketch(f *testing.F) {
	f.Add(make([]byte, 96))
	f.Fuzz(func(_ *testing.T, b []byte) {
		theirs := newSketch(8)
		for i := 0; i < len(theirs) && len(b) >= 8*(i+1); i++ {
			theirs[i] = binary.BigEndian.Uint64(b[8*i:])
		}
		ours := newSketch(8)
		ours.subtract(theirs)
		ours.list()
	})
}

func TestTheChainNamesTheMarkerThatWasEditedOrRemoved(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		var markers []fleet.Marker
		for m := (fleet.Marker{}); m.Number < 12; markers = append(markers, m) {
			m = m.Next(1, m.U+1000, 2, fleet.Digest{byte(m.Number)}, time.UnixMicro(int64(m.U)))
		}
		i := rapid.IntRange(1, len(markers)-2).Draw(t, "victim")
		m := &markers[i]
		edits := []func(){
			func() { m.Epoch++ }, func() { m.U++ }, func() { m.U = 0 }, func() { m.D-- }, func() { m.Nodes++ },
			func() { m.Time = m.Time.Add(time.Microsecond) }, func() { m.Checksum[9]++ }, func() { m.Previous[0]++ },
			func() { markers = slices.Delete(markers, i, i+1) },
		}
		edits[rapid.IntRange(0, len(edits)-1).Draw(t, "edit")]()
		var c chain
		for _, m := range markers {
			c.add(m)
		}
		if len(c.found) != 1 || c.found[0].First != uint64(i+1) || c.found[0].Last != uint64(i+1) {
			t.Fatalf("marker %d was damaged, and the chain found %+v", i+1, c.found)
		}
	})
}
