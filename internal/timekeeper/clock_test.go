package timekeeper

import (
	"encoding/binary"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

const start = 1_800_000_000 * second

func TestATimekeeperStepsOnlyInANewLifeAndOnlyForAClearMajority(t *testing.T) {
	const day, plenty = 86_400 * second, 1 << 50
	for name, c := range map[string]struct {
		advice []fleet.Timestamp // of each node
		room   fleet.Timestamp   // of the last
		behind fleet.Timestamp   // the agreed time
		step   fleet.Timestamp
		slew   fleet.Timestamp
	}{
		"all go by it":                    {advice: []fleet.Timestamp{0, 0}, room: plenty, behind: 5000, slew: leadersSlew},
		"it is a little behind":           {advice: []fleet.Timestamp{300, 300}, room: plenty, behind: -5000, slew: 600},
		"it is far behind":                {advice: []fleet.Timestamp{9000, 9000}, room: plenty, step: 9000},
		"it is far ahead":                 {advice: []fleet.Timestamp{-9000, -9000, 0}, room: plenty, step: -9000},
		"one of two hears no other":       {advice: []fleet.Timestamp{9000, 0}, room: plenty, slew: mostSlew},
		"one of two is a day ahead":       {advice: []fleet.Timestamp{day, 0}, room: plenty},
		"all are":                         {advice: []fleet.Timestamp{day, day}, room: plenty, step: day},
		"most are, and one cannot follow": {advice: []fleet.Timestamp{day, day, 0}, room: second, step: second - furthestBehind},
		"one no longer follows it":        {advice: []fleet.Timestamp{0, 0, 0}, room: -3 * second, behind: -4 * second, step: -4 * second},
		"one would have it a day back":    {advice: []fleet.Timestamp{0, 0}, room: -day},
		"it has stood still":              {advice: []fleet.Timestamp{0, 0}, room: plenty, behind: second, step: second},
	} {
		var k clock
		k.steer(0, start)
		life := k.life
		for range 5 {
			for i, advice := range c.advice {
				k.hear(life+1, day, -day) // about another life
				k.hear(life, advice, slices.Concat(slices.Repeat([]fleet.Timestamp{plenty}, len(c.advice)-1), []fleet.Timestamp{c.room})[i])
			}
		}
		k.steer(steerEvery, start+steerEvery+c.behind)
		if step := k.at(steerEvery) - start - steerEvery; step != c.step || k.slew != c.slew || (k.life != life) != (c.step != 0) {
			t.Errorf("%s: it steps by %d and slews by %d, from life %d to %d", name, step, k.slew, life, k.life)
		}
	}
}

func TestAStepOfTheWallClockMakesNoWaitSeemLonger(t *testing.T) {
	stamped := func(came fleet.Timestamp) []byte {
		control := make([]byte, unix.CmsgLen(0))
		return binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint64(control, uint64(came/second)), uint64(came%second*1000))
	}
	a := arrivals{lead: start}
	if waited := a.waited(stamped(start), start+5000, 5000); waited < 4900 || waited > 5000 {
		t.Errorf("a wait of 5000 counts as %d", waited)
	}
	// Three datagrams come, the wall clock steps, and the process stalls between reading them.
	const came, step = 10_000, 3 * second
	for _, raw := range []fleet.Timestamp{came + 100, came + second, came + 2*second, came + 9*second} {
		if waited := a.waited(stamped(start+came), start+raw+step, raw); waited > raw-came {
			t.Errorf("a wait of %d counts as %d", raw-came, waited)
		}
	}
}
