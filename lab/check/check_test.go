package check_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/tidemark-db/tidemark/lab/check"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestShortFormOfEveryScenario(t *testing.T) {
	t.Parallel()
	for _, scenario := range check.Scenarios() {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			if _, err := os.Stat(filepath.Join(pgtest.BinDir(), "newer")); err != nil && scenario.TwoVersions {
				t.Skip("there is no build for a newer PostgreSQL")
			}
			playShortForm(t, scenario.Name, pgtest.Seed(t))
		})
	}
}

// Each of these seeds once showed a bug. A later generator may draw otherwise from it, so the bug also has a test that needs no seed.
func TestSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	for _, kept := range []struct {
		bug, scenario string
		seed          uint64
		flags         []string
	}{
		{"M101", "migrations-any-fault", 3888918338, nil},
		{"V1900", "restored-etcd", 19105, []string{"--replicas", "1", "--rate", "50"}},
	} {
		t.Run(kept.bug, func(t *testing.T) {
			t.Parallel()
			playShortForm(t, kept.scenario, kept.seed, kept.flags...)
		})
	}
}

// On a virtual machine the scenarios ask the partner after the replica, as the defaults have it there.
func TestLeadersAreReplacedWhileThePartnerHearsBesideTheReplica(t *testing.T) {
	t.Parallel()
	playShortForm(t, "leader-moves", pgtest.Seed(t), "--set", "tidemark.memory_snapshots = never")
}

// Each scenario is played by the command, in a session of its own. Linux shares the cores equally among sessions, and every
// PostgreSQL backend is one. All the loads and judges in one process would together get the share of one backend.
func playShortForm(t *testing.T, scenario string, seed uint64, flags ...string) {
	labtest.TakeTurn(t)
	runtime.LockOSThread() // Pdeathsig is sent when the thread that started the command ends
	defer runtime.UnlockOSThread()
	var out bytes.Buffer
	log := t.Output()
	cmd := exec.Command(filepath.Join(pgtest.BinDir(), "tidemark-lab"), "check", "--scenario", scenario, "--short", "--seed", fmt.Sprint(seed))
	cmd.Args = append(cmd.Args, flags...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGTERM}
	cmd.Stdout, cmd.Stderr = io.MultiWriter(&out, log), log
	pgtest.Must(t, cmd.Run()) // it has said how to replay a failure

	lines := bytes.Split(bytes.TrimSpace(out.Bytes()), []byte("\n"))
	var report check.Report
	pgtest.Must(t, json.Unmarshal(lines[len(lines)-1], &report))
	if report.Violations > 0 || report.PointsChecked == 0 {
		t.Fatalf("%d violations, %d sync points checked", report.Violations, report.PointsChecked)
	}
}

// These are played once more in this process, so that the race detector sees the client and the frame under faults.
func TestTheClientUnderFaults(t *testing.T) {
	t.Parallel()
	playHere(t, pgtest.BinDir())
}

// And once with the race detector in the agents, the coordinators and the members of etcd.
func TestTheProgramsUnderTheRaceDetector(t *testing.T) {
	t.Parallel()
	programs := filepath.Join(pgtest.BinDir(), "race")
	if _, err := os.Stat(programs); err != nil && !testing.Short() {
		t.Fatalf(`%v; run "make race" first`, err)
	}
	playHere(t, programs)
}

func playHere(t *testing.T, programs string) {
	for _, scenario := range check.Scenarios() {
		if !slices.Contains([]string{"kills", "switchover", "failover"}, scenario.Name) {
			continue
		}
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			labtest.TakeTurn(t)
			// Not t.TempDir: the servers' user must be able to reach it, and it outlives a failure.
			dir, err := os.MkdirTemp("", "tidemark-check-")
			pgtest.Must(t, err)
			pgtest.Must(t, os.Chmod(dir, 0o755))
			seed := pgtest.Seed(t)
			report, err := check.Play(t.Context(), scenario, check.Options{
				Dir: dir, BinDir: programs, Seed: seed, Extent: scenario.Short, Log: t.Output(),
			})
			t.Log(report)
			failOnRaces(t, dir)
			if err != nil || report.Violations > 0 || report.PointsChecked == 0 {
				t.Fatalf("%d violations, error %v. The record and the logs are in %s. To replay:\n  bin/tidemark-lab check --scenario %s --short --seed %d",
					report.Violations, err, dir, scenario.Name, seed)
			}
			pgtest.Must(t, os.RemoveAll(dir))
		})
	}
}

// A program that the race detector has caught says so in its log, and goes on.
func failOnRaces(t *testing.T, dir string) {
	logs, _ := filepath.Glob(filepath.Join(dir, "log", "*.log"))
	if len(logs) == 0 {
		t.Errorf("there are no logs in %s", dir)
	}
	for _, path := range logs {
		log, err := os.ReadFile(path)
		pgtest.Must(t, err)
		if _, race, found := bytes.Cut(log, []byte("WARNING: DATA RACE")); found {
			t.Errorf("%s has a data race:%s", filepath.Base(path), race[:min(len(race), 6000)])
		}
	}
}
