package model

import (
	"strings"
	"testing"
)

func TestAnAutomaticFailoverBeginsOnlyWhenItShould(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, search(t, "automatic.pml"))
	if report := search(t, "automatic.pml", "-DONLY=failed_over"); !strings.Contains(report, "assertion violated 0") {
		t.Errorf("it never fails over at all:\n%s", report)
	}
}

func TestEverySafeguardOfAnAutomaticFailoverIsNeeded(t *testing.T) {
	t.Parallel()
	for without, failure := range map[string]string{
		"A_QUORUM_THROUGHOUT": "needless",
		"COMPARING_REVISIONS": "needless",
		"ASKING_THE_SERVERS":  "needless",
		"SIGNS_OF_LIFE":       "needless",
		"COMPARING_SIGNS":     "needless",
		"SPARING_AN_UPGRADE":  "needless",
		"THE_LIMIT":           "too_costly",
		"THE_OBJECTIONS":      "stuck",
		"APPLYING_FIRST":      "stuck",
		"A_FRESH_INSPECTION":  "stuck",
		"THE_REJOIN":          "twice",
	} {
		if report := search(t, "automatic.pml", "-DWITHOUT_"+without, "-DONLY="+failure); !strings.Contains(report, "assertion violated 0") {
			t.Errorf("without %s, Spin did not find %s:\n%s", without, failure, report)
		}
	}
}
