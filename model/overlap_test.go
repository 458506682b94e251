package model

import (
	"strings"
	"testing"
)

func TestThePartnerMayHearOfAFlushWhileTheReplicasDo(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, search(t, "overlap.pml"))
}

func TestEverySafeguardOfTheOverlapIsNeeded(t *testing.T) {
	t.Parallel()
	for change, failure := range map[string]string{
		"WITHOUT_EVERY_REPLICA":      "lost_commit",
		"WITHOUT_THROUGH_FIRST":      "lost_commit",
		"WITHOUT_SECOND_LOOK":        "lost_commit",
		"WITHOUT_VERSION_OF_ANSWER":  "lost_commit",
		"WITHOUT_VERSION_OF_PARTNER": "lost_commit",
		"WITHOUT_ORDER_OF_NOTES":     "lost_commit",
		"WITHOUT_LIVES":              "lost_commit",
		"MEMORY":                     "lost_commit",
		"WITHOUT_TWO_POSITIONS":      "sound_disk_refused",
		"WITHOUT_LOWERING_AHEAD":     "needless_consent",
	} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			if report := search(t, "overlap.pml", "-D"+change, "-DONLY="+failure); !strings.Contains(report, "assertion violated 0") {
				t.Fatalf("Spin did not find %s:\n%s", failure, report)
			}
		})
	}
}
