// Package labtest gives a test a whole lab, and takes it down afterwards. Run "make build" first.
package labtest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/claim"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

const (
	coresPerLab = 1
	// upPatience is reached only by a failing test.
	upPatience = 10 * time.Minute
)

// Start brings a lab up for this test. Nodes defaults to 2; Dir, BinDir and Tethered are set here. The test fails if a
// process has ended by itself when it is over. The logs of a failed test are kept.
//
// Start waits its turn among all tests on this machine, so a test must not start a second lab while it has one.
func Start(t testing.TB, o rig.Options) *rig.Lab {
	t.Helper()
	TakeTurn(t)
	o.Nodes = cmp.Or(o.Nodes, 2)
	o.Dir, o.BinDir, o.Tethered = Dir(t), cmp.Or(o.BinDir, pgtest.BinDir()), true
	ctx, cancel := context.WithTimeout(t.Context(), upPatience)
	defer cancel()
	lab, err := rig.Up(ctx, o)
	if err != nil {
		t.Fatal(problem.Render(err))
	}
	Adopt(t, lab)
	return lab
}

// Adopt has a lab that the test started by itself checked and taken down when the test is over.
func Adopt(t testing.TB, lab *rig.Lab) {
	t.Cleanup(func() {
		for _, p := range lab.Processes() {
			if p.State == rig.Crashed {
				t.Errorf("%s ended by itself; its log ends:\n%s", p.ID, lab.LogTail(p.ID, 3000))
			}
		}
		if err := lab.Down(); err != nil {
			t.Error(err)
		}
	})
}

// Dir gives a folder for a lab. When the test is over it is removed, all but the logs of a test that failed.
func Dir(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "tidemark-lab-test-")
	pgtest.Must(t, err)
	pgtest.Must(t, os.Chmod(dir, 0o755))
	t.Cleanup(func() {
		if t.Failed() && os.Rename(filepath.Join(dir, "log"), dir+"-log") == nil {
			t.Logf("the lab's logs are in %s-log", dir)
		}
		os.RemoveAll(dir)
	})
	return dir
}

// TakeTurn waits until the machine has room for another lab, and keeps that room until the test is over. The limit
// holds across test processes. Turns are named after cores, so runs that are pinned apart do not wait for each other.
// Start calls it. Under "go test -short", which is what "make check" runs, the test is skipped instead.
func TakeTurn(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("this test needs a whole lab")
	}
	var allowed unix.CPUSet
	pgtest.Must(t, unix.SchedGetaffinity(0, &allowed))
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	for ; ; time.Sleep(250 * time.Millisecond) {
		for turn := range max(1, len(cores)/coresPerLab) {
			held, err := claim.Name(fmt.Sprintf("turn-%d", cores[turn*coresPerLab]))
			if err == nil {
				t.Cleanup(func() { held.Close() })
				return
			}
			if !errors.Is(err, syscall.EADDRINUSE) {
				t.Fatal(err)
			}
		}
	}
}
