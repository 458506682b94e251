package model

import (
	"strings"
	"testing"
)

func TestAppendsInAnyOrderLeaveOneLedger(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, search(t, "ledger.pml"))
	for _, rule := range []string{"CARRYING", "AUTHORITY", "LOWEST_HEAD", "HIGHEST_HEAD"} {
		if report := search(t, "ledger.pml", "-DWITHOUT_"+rule); !strings.Contains(report, "assertion violated") {
			t.Errorf("without %s, Spin found nothing:\n%s", rule, report)
		}
	}
}
