package model

import (
	"strings"
	"testing"
)

func TestNoShortenedWaitLetsTwoServersWrite(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, search(t, "succession.pml"))
}

func TestEverySafeguardOfAShortenedWaitIsNeeded(t *testing.T) {
	t.Parallel()
	for _, mutant := range []struct{ without, failure string }{
		{"THE_LOG", "two_leaders"},
		{"NAMING_THE_LIFE", "two_leaders"},
		{"ENDING_TOKENS", "two_leaders"},
		{"COMPARING_REVISIONS", "two_leaders"},
		{"COMPARING_REVISIONS", "two_primaries"},
		{"REVOKING_FIRST", "two_primaries"},
		{"THE_PARTNERS_ANSWER", "two_leaders"},
		{"FAILING_AFTER_A_RENEWAL", "two_leaders"},
		{"ASKING_FOR_READS", "two_leaders"},
	} {
		if report := search(t, "succession.pml", "-DWITHOUT_"+mutant.without, "-DONLY="+mutant.failure); !strings.Contains(report, "assertion violated 0") {
			t.Errorf("without %s, Spin did not find %s:\n%s", mutant.without, mutant.failure, report)
		}
	}
}
