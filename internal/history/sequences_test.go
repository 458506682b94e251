package history

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// stored passes the contents through a summary, as a new session or a promotion does.
func stored(t *testing.T, c Contents) Contents {
	read := NewContents()
	if err := read.Advance(Batch{Full: true, Summary: c.FullSummary()}); err != nil {
		t.Fatal(err)
	}
	return read
}

func TestASampleIsForgottenOnlyOnceALaterOneIsInThePast(t *testing.T) {
	c := NewContents()
	expect := func(u fleet.Timestamp, low, high int64) {
		t.Helper()
		read := stored(t, c)
		if read.NarrowSequences(u); read.Sequences[1].Low != low || read.Sequences[1].High != high {
			t.Errorf("at %v the range is %+v, not %d to %d", u, read.Sequences[1], low, high)
		}
	}
	c.SeeSequence(1, math.MaxInt64, 0, 0) // the copy's
	expect(100, math.MaxInt64, math.MaxInt64)

	// A backlog: batch 100 brings a sample from time 500. The RESTART may lie anywhere in between.
	c.SeeSequence(1, math.MinInt64, 500, 100)
	expect(499, math.MinInt64, math.MaxInt64)
	expect(500, math.MinInt64, math.MinInt64)

	c.SeeSequence(1, -7, 605, 600)
	expect(600, math.MinInt64, -7)
	expect(620, -7, -7)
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
			c.SeeSequence(1, samples[len(samples)-1].value, clock, u)
		}
		for len(samples) > 1 && samples[1].taken <= u {
			samples = samples[1:]
		}
		c = stored(t, c)
		r := c.Sequences[1].at(u)
		for _, s := range samples {
			if s.value < r.Low || s.value > r.High {
				t.Fatalf("at %v the range %+v lacks %+v", u, r, s)
			}
		}
	}
}
