package model

import (
	"strings"
	"testing"
)

func TestALineThatAllFindSoundKeepsCommitsInOrder(t *testing.T) {
	t.Parallel()
	for name, switches := range map[string][]string{
		"a node steers at will":             {"-DSTEER"},
		"a node restarts, and one is ahead": {"-DCRASH", "-DPUSH"},
		"two timekeepers":                   {"-DKEEPERS=2"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireNoFailure(t, search(t, "timekeeper.pml", switches...))
		})
	}
}

func TestEverySafeguardOfTheTimekeeperIsNeeded(t *testing.T) {
	t.Parallel()
	for _, switches := range []string{
		"WITHOUT_HOLD",
		"WITHOUT_BOUND_FROM_ABOVE",
		"WITHOUT_BOUND_FROM_BELOW",
		"WITHOUT_EXCHANGE_BEFORE STEER",
		"WITHOUT_LAST_TIMESTAMP STEER",
		"WITHOUT_CLOSING STEER",
		"WITHOUT_KEEPERS_READING",
		"WITHOUT_NONCE",
		"WITHOUT_STEP_GUARD",
		"WITHOUT_FORMER_OFFSETS STEER",
		"WITHOUT_SPOILING PUSH",
		"WITHOUT_BOOT_CEILING CRASH",
		"WITHOUT_SAME_KEEPER KEEPERS=2",
		"WITHOUT_RUN_FOR_EACH_LIFE KEEPERS=2",
		"CANCEL",          // the assumption
		"BOTH_STAND",      // likewise
		"REACH KEEPERS=2", // no failure: it finds a sound line while the first timekeeper is dead
	} {
		t.Run(switches, func(t *testing.T) {
			t.Parallel()
			report := search(t, "timekeeper.pml", strings.Fields("-D"+strings.ReplaceAll(switches, " ", " -D"))...)
			if !strings.Contains(report, "assertion violated 0") {
				t.Fatalf("Spin found nothing:\n%s", report)
			}
		})
	}
}
