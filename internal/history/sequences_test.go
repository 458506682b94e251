package history

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// stored passes the contents through a summary, as a new session or a promotion does.
func stored(t *testing.T, c Contents) Contents {
	read := NewContents()
	if err := read.Advance(Batch{Full: true, Summary: c.FullSummary()}); err != nil {
		t.Fatal(err)
	}
	return read
}

// see takes in a sample of the sequence 1, with the positions at which it was restarted before.
func see(c Contents, value int64, taken, u fleet.Timestamp, former ...int64) {
	cut := &wire.Cut{Sequences: map[int64]*wire.SequencePosition{1: {Value: value}}, SampledAt: int64(taken)}
	for _, value := range former {
		cut.FormerPositions = append(cut.FormerPositions, &wire.FormerPosition{Id: 1, Position: &wire.SequencePosition{Value: value, Called: true}})
	}
	c.SeeSample(cut, u)
}

func TestASampleIsForgottenOnlyOnceALaterOneIsInThePast(t *testing.T) {
	c := NewContents()
	expect := func(u fleet.Timestamp, low, high int64) {
		t.Helper()
		read := stored(t, c)
		if read.NarrowSequences(u); read.Sequences[1].Low.Value != low || read.Sequences[1].High.Value != high {
			t.Errorf("at %v the range is %+v, not %d to %d", u, read.Sequences[1], low, high)
		}
	}
	see(c, math.MaxInt64, 0, 0) // the copy's
	expect(100, math.MaxInt64, math.MaxInt64)

	// A backlog: batch 100 brings a sample from time 500. The RESTART may lie anywhere in between.
	see(c, math.MinInt64, 500, 100)
	expect(499, math.MinInt64, math.MaxInt64)
	expect(500, math.MinInt64, math.MinInt64)

	see(c, -7, 605, 600)
	expect(600, math.MinInt64, -7)
	expect(620, -7, -7)

	// A second sample comes while the first is still ahead. It tells of a restart at 900.
	see(c, 5, 800, 700)
	see(c, 1, 810, 790, 900)
	expect(790, -7, 900)
	expect(800, 1, 900)
	expect(810, 1, 1)
}

func TestAFormerPositionCountsInTheRoundUntilItsRestartIsInThePast(t *testing.T) {
	c := NewContents()
	expect := func(u fleet.Timestamp, high int64) {
		t.Helper()
		if got := stored(t, c).Sequences[1].at(u).round().High.Value; got != high {
			t.Errorf("at %v the round has come to %d, not %d", u, got, high)
		}
	}
	see(c, 990, 0, 0)
	see(c, 20, 200, 100) // It has gone round.
	expect(100, 20)
	see(c, 1, 300, 110, 50)
	expect(299, 50)
	expect(300, 1)

	// One sample tells of a former position while the sequence still stands there, and only the next shows the restart.
	stands := &wire.SequencePosition{Value: 70, Called: true}
	c.SeeSample(&wire.Cut{SampledAt: 410, Sequences: map[int64]*wire.SequencePosition{1: stands}, FormerPositions: []*wire.FormerPosition{{Id: 1, Position: stands}}}, 400)
	see(c, 1, 510, 500)
	expect(500, 70)
	expect(510, 1)
}

func TestAForksRecordForgetsNoPositionFromBeforeAnUndoneRestart(t *testing.T) {
	c := NewContents()
	c.Definitions[1] = change.Definition{ID: 1}
	expect := func(u fleet.Timestamp, high int64) {
		t.Helper()
		if r := rangeOf(c.Sequences[1].summary(1)).at(u); r.High.Value != high || r.round().High.Value != high {
			t.Errorf("at %v the range is %+v, and does not end at %d", u, r, high)
		}
	}
	see(c, 1, 200, 100, 500)
	c.ForkSequences(100)
	expect(300, 500)
	see(c, 7, 410, 400)
	expect(400, 500)
	expect(410, 7)
}

func TestADroppedSequenceIsForgottenOnceItsLastSampleIsInThePast(t *testing.T) {
	c := NewContents()
	c.SeeSample(&wire.Cut{SampledAt: 500, FormerPositions: []*wire.FormerPosition{{Id: 1, Position: &wire.SequencePosition{Value: 9, Called: true}}}}, 100)
	c.ForgetDroppedSequences(499)
	if high := stored(t, c).Sequences[1].High; high != (SequencePosition{9, true}) {
		t.Errorf("before the drop the sequence stands at %+v", high)
	}
	c.ForgetDroppedSequences(500)
	if len(c.Sequences) != 0 {
		t.Errorf("after the drop these are left: %+v", c.Sequences)
	}
}

// Whatever the sequence does, the range at a batch holds the last sample before it and every one after.
func TestARangeHoldsWhereTheSequenceStood(t *testing.T) {
	type sample struct {
		value int64
		taken fleet.Timestamp
	}
	random := rand.New(rand.NewPCG(1, 2))
	c, clock := NewContents(), fleet.Timestamp(0)
	var samples []sample
	for u := fleet.Timestamp(1); u < 2000; u++ {
		if random.IntN(3) == 0 {
			clock = max(clock, u+fleet.Timestamp(random.IntN(10))) + 1
			samples = append(samples, sample{random.Int64N(1000), clock})
			see(c, samples[len(samples)-1].value, clock, u)
		}
		for len(samples) > 1 && samples[1].taken <= u {
			samples = samples[1:]
		}
		c = stored(t, c)
		r := c.Sequences[1].at(u)
		for _, s := range samples {
			if s.value < r.Low.Value || s.value > r.High.Value {
				t.Fatalf("at %v the range %+v lacks %+v", u, r, s)
			}
		}
	}
}
