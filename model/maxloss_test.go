package model

import (
	"strings"
	"testing"
)

func TestNoReplyIsReleasedThatAFailoverLosesUnasked(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, search(t, "maxloss.pml"))
	for _, rule := range []string{"ETCDS_WORD", "FROZEN_WATERMARK", "OWN_REIGN", "OWN_EPOCH", "NO_FORK"} {
		if report := search(t, "maxloss.pml", "-DWITHOUT_"+rule); !strings.Contains(report, "assertion violated") {
			t.Errorf("without %s, Spin found nothing:\n%s", rule, report)
		}
	}
}
