package spool

import (
	"errors"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func TestWhatAReplacedLeaderShippedBeyondItsEndIsDropped(t *testing.T) {
	of := func(life int64, number uint64, cut int64) *wire.Frame {
		f := frame(number, cut-5, cut-5, cut)
		f.Life, f.Cuts[0].Sound = life, fleet.Runs{{Life: 1, From: 1, Through: fleet.Timestamp(cut)}}.Encode()
		return f
	}
	ended := fleet.Ended{At: map[int64]fleet.Timestamp{7: 10}, Revision: 3}
	// A second spool can have the successor's frames behind the rival's.
	s := create(t, 1<<20, of(7, 1, 10), of(7, 2, 20), of(8, 3, 30))
	s.Exclude(ended)
	if held, sound := s.Holding(), s.Spool.Sound(0); held.Received != 10 || s.Ended() != 3 || len(sound) != 1 || sound[0].Through != 10 {
		t.Fatalf("it holds %+v, with the verdicts %v", held, sound)
	}
	if err := s.Watch(t.Context()); !errors.Is(err, ErrRewound) {
		t.Fatalf("the reader was told %v", err)
	}
	if err := s.Begin().Append(t.Context(), of(7, 4, 20)); !errors.Is(err, errReplaced) {
		t.Fatalf("the rival's frame gave %v", err)
	}
	s.Reader = s.Follow(lineage, fleet.Position{}, grid, func() {})
	if err := s.Begin().Append(t.Context(), of(8, 5, 20)); err != nil {
		t.Fatal(err)
	}
	s.Exclude(ended)
	expect(t, s, 20, 1, 5)
}
