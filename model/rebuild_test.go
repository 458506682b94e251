package model

import (
	"regexp"
	"strings"
	"testing"
)

func TestARebuildKeepsThePromisesInEveryState(t *testing.T) {
	t.Parallel()
	for name, size := range map[string][]string{
		"two nodes, etcd lost or rolled back":       nil,
		"two nodes, a forced failover":              {"-DFORCED"},
		"two nodes, a failover outlives its etcd":   {"-DSTRANDED"},
		"two nodes, a failover overtakes a rebuild": {"-DOVERTAKEN"},
		"two nodes, records that have parted":       {"-DPARTED"},
		"two nodes, the founder is alone again":     {"-DFOUNDER"},
		"two nodes, the old primary is forced back": {"-DOVERRULED"},
		"one node, two failovers and two rebuilds":  {"-DNODES=1", "-DFAILOVERS=2", "-DLOSSES=2", "-DREBUILDS=2", "-DPOINTS=3"},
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
		without, failure, variant string
	}{
		{"PINS", "two_primaries", ""},
		{"LEDGER_CHECK", "point_undone", ""},
		{"GAP", "number_repeated", ""},
		{"CONSENT", "revived", ""},
		{"ALL_ANSWERS", "revived", ""},
		{"EVERY_NODE", "revived", ""},
		{"CONSENT", "two_primaries", "FORCED"},
		{"FENCE", "two_primaries", "FORCED"},
		{"LAPSE_WAIT", "two_primaries", "FORCED"},
		{"MEMORY_OF_IDENTITY", "two_primaries", "FORCED"},
		{"RESTORE_CHECK", "two_primaries", ""},
		{"VIGIL", "two_primaries", "STRANDED"},
		{"DATING", "two_primaries", "STRANDED"},
		{"LINEAGE", "two_primaries", "PARTED"},
		{"JOINING", "two_primaries", "FOUNDER"},
		{"FENCE_COMPARE", "reign_forgotten", "OVERTAKEN"},
		{"LAPSE_WAIT", "two_primaries", "STRANDED"},
		{"NEW_REIGN", "cannot_follow", "OVERRULED"},
		{"TRUE_WORD", "two_primaries", "FORCED"}, // no safeguard, but the reason for the command's warning
	} {
		t.Run(strings.TrimSpace(c.without+" "+c.failure+" "+c.variant), func(t *testing.T) {
			t.Parallel()
			switches := []string{"-DWITHOUT_" + c.without, "-DONLY=" + c.failure}
			if c.variant != "" {
				switches = append(switches, "-D"+c.variant)
			}
			if report := search(t, "rebuild.pml", switches...); !strings.Contains(report, "assertion violated") {
				t.Fatalf("Spin did not find %s:\n%s", c.failure, report)
			}
		})
	}
}
