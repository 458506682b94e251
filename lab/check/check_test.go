package check_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/lab/check"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// slowest lists the scenarios whose short form takes over 80 s. They start first, so that the suite does not end by waiting for one.
var slowest = []string{
	"patroni", "migrations", "forced-failover", "leader-moves", "migrations-any-fault", "add-and-retire", "restore", "reshard",
	"interrupted-force", "restore-any-fault", "primary-disks", "patroni-usurps",
}

func TestShortFormOfEveryScenario(t *testing.T) {
	t.Parallel()
	var first, rest []string
	for _, scenario := range check.Scenarios() {
		if slices.Contains(slowest, scenario.Name) {
			first = append(first, scenario.Name)
		} else {
			rest = append(rest, scenario.Name)
		}
	}
	// Subtests that call t.Parallel go on in no particular order, so these are started here, as many at once as -parallel allows.
	var playing errgroup.Group
	playing.SetLimit(flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int))
	for _, name := range slices.Concat(first, rest) {
		playing.Go(func() error {
			t.Run(name, func(t *testing.T) { playShortForm(t, name) })
			return nil
		})
	}
	pgtest.Must(t, playing.Wait())
}

// Each scenario is played by the command, in a session of its own. Linux shares the cores equally among sessions, and every
// PostgreSQL backend is one. All the loads and judges in one process would together get the share of one backend.
func playShortForm(t *testing.T, scenario string) {
	labtest.TakeTurn(t)
	runtime.LockOSThread() // Pdeathsig is sent when the thread that started the command ends
	defer runtime.UnlockOSThread()
	var out bytes.Buffer
	log := t.Output()
	cmd := exec.Command(filepath.Join(pgtest.BinDir(), "tidemark-lab"), "check", "--scenario", scenario, "--short")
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
			seed := rand.Uint64N(1 << 32)
			report, err := check.Play(t.Context(), scenario, check.Options{
				Dir: dir, BinDir: pgtest.BinDir(), Seed: seed, Extent: scenario.Short, Log: t.Output(),
			})
			t.Log(report)
			if err != nil || report.Violations > 0 || report.PointsChecked == 0 {
				t.Fatalf("%d violations, error %v. The record and the logs are in %s. To replay:\n  bin/tidemark-lab check --scenario %s --short --seed %d",
					report.Violations, err, dir, scenario.Name, seed)
			}
			pgtest.Must(t, os.RemoveAll(dir))
		})
	}
}
