package check

import (
	"math/rand/v2"
	"testing"
)

func TestConsecutiveSeedsDrawEveryKindOfFault(t *testing.T) {
	const hands = 5
	faults := Faults()
	drawn := map[string]int{}
	for seed := uint64(103); seed < 103+hands; seed++ {
		r := &Run{options: Options{Seed: seed, Hands: hands}, Random: rand.New(rand.NewPCG(seed, 0))}
		for range len(faults)/hands + 1 {
			drawn[r.drawFault(faults).Name]++
		}
		if len(r.drawn) != len(faults) {
			t.Errorf("seed %d reports %d of %d kinds", seed, len(r.drawn), len(faults))
		}
	}
	for _, fault := range faults {
		if drawn[fault.Name] == 0 {
			t.Errorf("%s was never drawn", fault.Name)
		}
	}
}
