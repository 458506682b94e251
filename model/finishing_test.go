package model

import (
	"strings"
	"testing"
)

func TestTheHomesDecisionKeepsAPartButOnlyThePartnerKeepsItVisible(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, search(t, "finishing.pml"))
	requireNoFailure(t, search(t, "finishing.pml", "-DWITHOUT_WAIT", "-DONLY=rolled_back"))
	if report := search(t, "finishing.pml", "-DWITHOUT_WAIT", "-DONLY=read_without"); !strings.Contains(report, "assertion violated 0") {
		t.Fatalf("Spin found no read that lacks an acknowledged part:\n%s", report)
	}
}
