package model

import (
	"regexp"
	"strings"
	"testing"
)

func TestAForkAndTheWaysOutKeepThePromises(t *testing.T) {
	t.Parallel()
	report := search(t, "fork.pml")
	if !strings.Contains(report, "errors: 0") || regexp.MustCompile(`not completed|too small|out of memory|MEMLIM`).MatchString(report) {
		t.Fatal(report)
	}
	t.Log(regexp.MustCompile(`\S+ states, stored`).FindString(report))
}

func TestEverySafeguardOfAForkIsNeeded(t *testing.T) {
	t.Parallel()
	for without, failure := range map[string]string{
		"REACH_CHECK":               "stuck_unforced",
		"ONLY_FURTHER_BACK":         "stuck_unforced",
		"APPENDING":                 "number_reused",
		"CLOCK_ABOVE_HEAD":          "backwards",
		"SAVING_FIRST":              "unreported",
		"ARCHIVE_BEFORE_COPY":       "nothing_promotable",
		"REJOIN_AFTER_OPENING":      "no_way_out",
		"REJOIN_COMPARE":            "torn",
		"NO_REFILL_ON_THE_WAY_BACK": "torn",
		"CONFIRMED_SILENCE":         "two_primaries",
	} {
		t.Run(without, func(t *testing.T) {
			t.Parallel()
			report := search(t, "fork.pml", "-DWITHOUT_"+without, "-DONLY="+failure)
			if !strings.Contains(report, "assertion violated 0") {
				t.Fatalf("Spin did not find %s:\n%s", failure, report)
			}
		})
	}
}
