package model

import (
	"strings"
	"testing"
)

func TestNoReadUnderAPermitIsStale(t *testing.T) {
	t.Parallel()
	for _, switches := range [][]string{nil, {"-DRUNNING_CLOCKS"}, {"-DOF_LEADER"}, {"-DOF_LEADER", "-DRUNNING_CLOCKS"}} {
		requireNoFailure(t, search(t, "permits.pml", switches...))
	}
}

func TestEverySafeguardOfAPermitIsNeeded(t *testing.T) {
	t.Parallel()
	for _, without := range []string{
		"THE_PARTNERS_CLOCK", "COUNTING_FROM_THE_QUESTION", "WAITING_FOR_HOLDERS", "THE_SUCCESSORS_WAIT", "THE_END_OF_THE_LOG",
		"THE_VOUCHER_FOR_A_REPLICA", "REPLAYING_WHAT_WAS_RECEIVED",
	} {
		if report := search(t, "permits.pml", "-DWITHOUT_"+without); !strings.Contains(report, "assertion violated 0") {
			t.Errorf("without %s, Spin found no stale read:\n%s", without, report)
		}
	}
}
