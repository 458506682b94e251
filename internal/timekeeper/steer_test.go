package timekeeper

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// simulate runs three timekeepers for a minute. fault gives what a machine's raw clock has gained by a time. It reports how many lives
// each has had, and how far each ends from the true time.
func simulate(fault func(place int, now fleet.Timestamp) fleet.Timestamp) (lives [Most]int, off [Most]fleet.Timestamp) {
	const start = 1_000_000_000
	now := fleet.Timestamp(start)
	var keepers [Most]*Keeper
	for i := range keepers {
		keepers[i] = &Keeper{raw: func() fleet.Timestamp { return now - start + fault(i, now-start) }}
	}
	for ; now < start+fleet.Timestamp(time.Minute.Microseconds()); now += fleet.Timestamp(steerEvery.Microseconds()) {
		for i, k := range keepers {
			others := make([]*reading, Most)
			for j, other := range keepers {
				if life, shown := other.now(); j != i && life != 0 {
					others[j] = &reading{shown - k.raw() - 1000, shown - k.raw() + 1000}
				}
			}
			before, _ := k.now()
			k.steer(others, i, now-k.raw(), 0)
			life, shown := k.now()
			if off[i] = shown - now; life != before {
				lives[i]++
			}
		}
	}
	return lives, off
}

func TestOneFaultyTimekeeperOfThreeMovesOnlyItself(t *testing.T) {
	after := func(span fleet.Timestamp) func(fleet.Timestamp) fleet.Timestamp {
		return func(now fleet.Timestamp) fleet.Timestamp { return span * min(now/10_000_000, 1) }
	}
	for name, gained := range map[string]func(fleet.Timestamp) fleet.Timestamp{
		"runs 1% fast": func(now fleet.Timestamp) fleet.Timestamp { return now / 100 },
		"runs 5% slow": func(now fleet.Timestamp) fleet.Timestamp { return -now / 20 },
		"jumps":        after(200_000),
		"jumps a day":  after(86_400_000_000),
		"stands":       after(-80_000),
	} {
		for faulty := range Most {
			lives, off := simulate(func(place int, now fleet.Timestamp) fleet.Timestamp {
				if place != faulty {
					return 0
				}
				return gained(now)
			})
			for place := range Most {
				if place != faulty && lives[place] != 1 || max(off[place], -off[place]) > furthestBehind {
					t.Errorf("timekeeper %d %s: they have had %v lives, and are off by %v", faulty, name, lives, off)
				}
			}
		}
	}
}
