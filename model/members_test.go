package model

import (
	"regexp"
	"strings"
	"testing"
)

func TestNoConfirmedWriteIsLostToAMembersOldDisk(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string][]string{"an old disk": nil, "two old disks": {"-DROLLBACKS=2"}, "an honest quorum is never stopped": {"-DHONEST"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := search(t, "members.pml", variant...)
			if !strings.Contains(report, "errors: 0") || regexp.MustCompile(`not completed|too small|out of memory|MEMLIM`).MatchString(report) {
				t.Fatal(report)
			}
			t.Log(regexp.MustCompile(`\S+ states, stored`).FindString(report))
		})
	}
}

func TestEverySafeguardOfAMemberIsNeeded(t *testing.T) {
	t.Parallel()
	for without, oldDisks := range map[string]string{"GATE": "1", "SHUNNING": "1", "NEW_TERM": "1", "COMMITTED_INDEX": "1", "FLOOR": "2"} {
		t.Run(without, func(t *testing.T) {
			t.Parallel()
			if report := search(t, "members.pml", "-DWITHOUT_"+without, "-DROLLBACKS="+oldDisks); !strings.Contains(report, "assertion violated") {
				t.Fatalf("Spin did not find a lost write:\n%s", report)
			}
		})
	}
}
