package spool

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// sampled is a frame with one cut, whose sample has these sequences at the cut's U.
func sampled(cut int64, sequences ...int64) *wire.Frame {
	f := frame(uint64(cut), cut, cut, cut)
	f.Word = &wire.Word{Through: cut}
	f.Cuts[0].Sequences = map[int64]*wire.SequencePosition{}
	for _, id := range sequences {
		f.Cuts[0].Sequences[id] = &wire.SequencePosition{Value: cut}
	}
	return f
}

func firstRelayed(t *testing.T, from fixture, after fleet.Timestamp) (first *wire.Frame) {
	enough := errors.New("enough")
	err := from.Relay(t.Context(), lineage, after, func(f *wire.Frame) error {
		first = f
		return enough
	})
	if !errors.Is(err, enough) {
		t.Fatal(err)
	}
	return first
}

func TestEarlierSamplesAreRelayedWithTheirWords(t *testing.T) {
	leader := create(t, 1<<20, sampled(10, 1, 2), sampled(20, 2), sampled(30, 2), sampled(40, 3))
	replica := create(t, 1<<20, firstRelayed(t, leader, 30), sampled(50, 3))
	f := firstRelayed(t, replica, 40)

	var words []int64
	for _, earlier := range f.EarlierSamples {
		words = append(words, earlier.Word.Through)
	}
	if !slices.Equal(words, []int64{10, 30, 40}) {
		t.Errorf("it came with the samples of the cuts %v", words)
	}
	values := map[int64]int64{}
	for id, position := range f.Sample().Sequences {
		values[id] = position.Value
	}
	if !maps.Equal(values, map[int64]int64{1: 10, 2: 30, 3: 50}) || len(f.Cuts[0].Sequences) != 1 {
		t.Errorf("the sequences stand at %v, and the frame's own cut is %v", values, f.Cuts[0])
	}
}
