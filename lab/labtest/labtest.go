// Package labtest gives a test a whole lab, and takes it down afterwards. Run "make build" first.
package labtest

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// upPatience is reached only by a failing test.
const upPatience = 10 * time.Minute

// Start brings a lab up for this test. Nodes defaults to 2; Dir, BinDir and Tethered are set here. The test fails if a
// process has ended by itself when it is over. The logs of a failed test are kept.
//
// Start waits its turn among all tests on this machine, so a test must not start a second lab while it has one.
func Start(t testing.TB, o rig.Options) *rig.Lab {
	t.Helper()
	TakeTurn(t)
	o.Nodes, o.Hooks.Fence = cmp.Or(o.Nodes, 2), cmp.Or(o.Hooks.Fence, rig.TrustingFence)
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
