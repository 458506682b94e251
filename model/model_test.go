// Package model checks the .pml files with Spin.
package model

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// verify searches handoff.pml, and gives the verifier's report.
func verify(t *testing.T, switches ...string) string {
	t.Helper()
	return search(t, "handoff.pml", switches...)
}

func search(t *testing.T, model string, switches ...string) string {
	t.Helper()
	source, err := os.ReadFile(model)
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, model), source, 0o644); err != nil {
		t.Fatal(err)
	}
	var out []byte
	for _, line := range [][]string{
		append(append([]string{"spin"}, switches...), "-a", model),
		{"gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=3000", "-o", "pan", "pan.c"},
		{"./pan", "-m100000", "-w24", "-n"},
	} {
		cmd := exec.CommandContext(t.Context(), line[0], line[1:]...)
		cmd.Dir = dir
		if out, err = cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", line, err, out)
		}
	}
	return string(out)
}

// requireNoFailure fails unless a search was complete, and found nothing.
func requireNoFailure(t *testing.T, report string) {
	t.Helper()
	if !strings.Contains(report, "errors: 0") || regexp.MustCompile(`not completed|too small|out of memory|MEMLIM`).MatchString(report) {
		t.Fatal(report)
	}
	t.Log(regexp.MustCompile(`\S+ states, stored`).FindString(report))
}

func TestThePromisesHoldInEveryState(t *testing.T) {
	t.Parallel()
	for name, size := range map[string][]string{
		"two nodes, one handoff":             {"-DNODES=2", "-DEPOCHS=2", "-DCOMMITS=1"},
		"one node, three handoffs":           {"-DNODES=1", "-DEPOCHS=4", "-DLEASE=2"},
		"a spool that loses power and moves": {"-DNODES=1", "-DEPOCHS=2", "-DSPOOL"},
		"a thief who forges seals":           {"-DNODES=1", "-DEPOCHS=3", "-DCOMMITS=1", "-DTHIEF"},
		"a removal and a forced failover":    {"-DNODES=1", "-DEPOCHS=1", "-DLEASE=2", "-DREMOVAL"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireNoFailure(t, verify(t, size...))
		})
	}
}

func TestEverySafeguardIsNeeded(t *testing.T) {
	t.Parallel()
	for without, failure := range map[string]string{
		"LEASE_WAIT":   "two_primaries",
		"TOKEN":        "two_primaries",
		"SECOND_CHECK": "stale_write",
		"CATCHING_UP":  "lost_write",
		"ROLE_COMPARE": "point_undone",

		"ENDING_THE_OLD_EPOCH":   "two_epochs",
		"FIRST_FENCE":            "two_primaries",
		"SECOND_FENCE":           "point_undone",
		"REACHING_THE_WATERMARK": "lost_secured",
		"FROZEN_WATERMARK":       "lost_secured",
		"FRESH_WATERMARK":        "lost_secured",
		"SYNC":                   "out_of_reach",
		"SECOND_SERVER":          "out_of_reach",
		"KEPT_SPOOL":             "out_of_reach",
		"THE_SERVERS_WORD":       "two_primaries",
		"PROOF_OF_REIGN":         "freed_deposed",
	} {
		t.Run(without, func(t *testing.T) {
			t.Parallel()
			switches := []string{"-DWITHOUT_" + without, "-DNODES=1", "-DONLY=" + failure}
			if failure == "out_of_reach" {
				switches = append(switches, "-DSPOOL", "-DEPOCHS=2")
			}
			if without == "THE_SERVERS_WORD" {
				switches = append(switches, "-DTHIEF", "-DEPOCHS=2")
			}
			if failure == "two_epochs" {
				switches = append(switches[:1], "-DONLY="+failure, "-DNODES=2", "-DEPOCHS=2", "-DCOMMITS=1")
			}
			if failure == "freed_deposed" {
				switches = append(switches, "-DREMOVAL", "-DEPOCHS=1")
			}
			report := verify(t, switches...)
			if !strings.Contains(report, "assertion violated") {
				t.Fatalf("Spin did not find %s:\n%s", failure, report)
			}
		})
	}
}
