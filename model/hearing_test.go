package model

import (
	"strings"
	"testing"
)

func TestASecondMachineKeepsThePromisesThroughAFreezeAndAnOldDisk(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, search(t, "hearing.pml", "-DRESTORE", "-DTHIEF"))
}

func TestEverySafeguardOfHearingIsNeeded(t *testing.T) {
	t.Parallel()
	for _, mutant := range []struct{ without, failure, with string }{
		{"LISTENER", "two_primaries", ""},
		{"LISTENER", "lost_commit", ""},
		{"PARTNERS_CLOCK", "two_primaries", ""},
		{"SECRET", "two_primaries", "THIEF"},
		{"POSITION_IN_ETCD", "lost_commit", ""},
		{"ORDER_OF_RECORDS", "lost_commit", ""},
		{"NAMES_OF_TOKENS", "lost_commit", ""},
		{"END_OF_LIFE", "lost_commit", ""},
		{"WAITING_FOR_THE_SILENT", "lost_commit", ""},
		{"ASKING_ALL", "lost_commit", "RESTORE"},
		{"FLUSH_FIRST", "sound_disk_refused", ""},
		{"SIGNATURE", "sound_disk_refused", "THIEF"},
	} {
		t.Run(mutant.without+" "+mutant.failure, func(t *testing.T) {
			t.Parallel()
			switches := []string{"-DWITHOUT_" + mutant.without, "-DONLY=" + mutant.failure}
			if mutant.with != "" {
				switches = append(switches, "-D"+mutant.with)
			}
			if report := search(t, "hearing.pml", switches...); !strings.Contains(report, "assertion violated 0") {
				t.Fatalf("Spin did not find %s:\n%s", mutant.failure, report)
			}
		})
	}
}
