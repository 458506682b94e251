package model

import (
	"strings"
	"testing"
)

func TestNoPromiseLetsAMarkPassADecision(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, search(t, "floors.pml"))
	for _, rule := range []string{"CEILING", "LOGGED_FLIGHTS", "LATER_SNAPSHOT", "EARLIER_MARKS", "FIXING", "ONE_WAY_TICKETS"} {
		if report := search(t, "floors.pml", "-DWITHOUT_"+rule); !strings.Contains(report, "assertion violated") {
			t.Errorf("without %s, Spin found nothing:\n%s", rule, report)
		}
	}
}
