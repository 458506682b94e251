package model

import (
	"regexp"
	"strings"
	"testing"
)

func TestARebuildKeepsThePromisesInEveryState(t *testing.T) {
	t.Parallel()
	for name, size := range map[string][]string{
		"two nodes, etcd lost or rolled back":      nil,
		"two nodes, a forced failover":             {"-DFORCED"},
		"one node, two failovers and two rebuilds": {"-DNODES=1", "-DFAILOVERS=2", "-DLOSSES=2", "-DREBUILDS=2", "-DPOINTS=3"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := search(t, "rebuild.pml", size...)
			if !strings.Contains(report, "errors: 0") || regexp.MustCompile(`not completed|too small|out of memory|MEMLIM`).MatchString(report) {
				t.Fatal(report)
			}
			t.Log(regexp.MustCompile(`\S+ states, stored`).FindString(report))
		})
	}
}

func TestEverySafeguardOfARebuildIsNeeded(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		without, failure string
		forced           bool
	}{
		{"PINS", "two_primaries", false},
		{"LEDGER_CHECK", "point_undone", false},
		{"GAP", "number_repeated", false},
		{"CONSENT", "revived", false},
		{"ALL_ANSWERS", "revived", false},
		{"EVERY_NODE", "revived", false},
		{"CONSENT", "two_primaries", true},
		{"FENCE", "two_primaries", true},
		{"LAPSE_WAIT", "two_primaries", true},
		{"MEMORY_OF_IDENTITY", "two_primaries", true},
		{"TRUE_WORD", "two_primaries", true}, // no safeguard, but the reason for the command's warning
	} {
		t.Run(c.without+" "+c.failure, func(t *testing.T) {
			t.Parallel()
			switches := []string{"-DWITHOUT_" + c.without, "-DONLY=" + c.failure}
			if c.forced {
				switches = append(switches, "-DFORCED")
			}
			if report := search(t, "rebuild.pml", switches...); !strings.Contains(report, "assertion violated") {
				t.Fatalf("Spin did not find %s:\n%s", c.failure, report)
			}
		})
	}
}
