package process

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The test binary stands in for the two programs that the tests need.
func TestMain(m *testing.M) {
	switch os.Args[1%len(os.Args)] {
	case "supervise":
		ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		if err := Supervise(ctx, Table{Dir: os.Args[2]}, slog.Default()); err != nil {
			panic(err)
		}
	case "launch-tethered-and-die":
		table := Table{Dir: os.Args[2]}
		if err := table.Launch(exec.Command(os.Args[0], "supervise", table.Dir), true); err != nil {
			panic(err)
		}
		if _, err := table.Start(context.Background(), family("tied")); err != nil {
			panic(err)
		}
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	default:
		m.Run()
	}
}

// family is a process with two children in sessions of their own, as a postmaster's are.
func family(name string) Spec {
	return Spec{Name: name, Args: []string{"/bin/sh", "-c", "setsid sleep 600 & setsid sleep 600 & wait"}, Log: os.DevNull}
}

func launch(t *testing.T) Table {
	// Longer than a socket's address may be.
	table := Table{Dir: filepath.Join(t.TempDir(), strings.Repeat("deep", 40))}
	pgtest.Must(t, table.Launch(exec.Command(os.Args[0], "supervise", table.Dir), true))
	t.Cleanup(func() { pgtest.Must(t, table.Close(context.Background())) })
	return table
}

func startFamily(t *testing.T, table Table, name string) []Identity {
	root, err := table.Start(t.Context(), family(name))
	pgtest.Must(t, err)
	pgtest.Eventually(t, "it has children", func() bool { return len(Descendants(root)) == 2 })
	return append(Descendants(root), root)
}

func expectState(t *testing.T, want State, ids []Identity) {
	t.Helper()
	for _, id := range ids {
		if got := id.State(); got != want {
			t.Errorf("process %d is %s, not %s", id.Pid, got, want)
		}
	}
}

func TestAFaultCoversAWholeTreeAndNoOther(t *testing.T) {
	t.Parallel()
	table := launch(t)
	victims, bystanders := startFamily(t, table, "victim"), startFamily(t, table, "bystander")

	_, err := Pause(t.Context(), table.Identities("victim")...)
	pgtest.Must(t, err)
	expectState(t, Paused, victims)
	Resume(table.Identities("victim")...)
	expectState(t, Running, victims)

	pgtest.Must(t, table.Kill(t.Context(), "victim"))
	expectState(t, Gone, victims)
	expectState(t, Running, bystanders)
	for _, id := range victims {
		pgtest.Eventually(t, "it is reaped", func() bool {
			s, err := readStat(id.Pid)
			return err != nil || s.start != id.Start
		})
	}
}

func TestTheSupervisorAdoptsOrphansAndEndsThem(t *testing.T) {
	t.Parallel()
	table := launch(t)
	ids := startFamily(t, table, "parent")
	ids[2].Signal(syscall.SIGKILL)
	pgtest.Must(t, Wait(t.Context(), ids[2]))
	supervisor, _ := table.Lookup(supervisorName)
	if s, _ := readStat(ids[0].Pid); s.parent != supervisor.Pid {
		t.Errorf("the orphan went to %d", s.parent)
	}
	pgtest.Must(t, table.Close(t.Context()))
	expectState(t, Gone, append(ids, supervisor))
}

func TestCloseWorksWithoutTheSupervisor(t *testing.T) {
	t.Parallel()
	table := launch(t)
	ids := startFamily(t, table, "left behind")
	supervisor, _ := table.Lookup(supervisorName)
	supervisor.Signal(syscall.SIGKILL)
	pgtest.Must(t, table.Close(t.Context()))
	expectState(t, Gone, ids)
}

func TestAStrangerWithARecordedPidIsLeftAlone(t *testing.T) {
	t.Parallel()
	stranger := startFamily(t, launch(t), "stranger")
	table, heir := Table{Dir: t.TempDir()}, stranger[2]
	for name, record := range map[string]string{
		"earlier start": fmt.Sprintf(`{"pid":%d,"start":%d,"boot":%q}`, heir.Pid, heir.Start-1, heir.Boot),
		"earlier boot":  fmt.Sprintf(`{"pid":%d,"start":%d,"boot":"other"}`, heir.Pid, heir.Start),
	} {
		pgtest.Must(t, os.WriteFile(filepath.Join(table.Dir, name+recordSuffix), []byte(record), 0o644))
	}
	pgtest.Must(t, table.Close(t.Context()))
	expectState(t, Running, stranger)
}

func TestATetheredTableEndsWithItsOwner(t *testing.T) {
	t.Parallel()
	table := Table{Dir: t.TempDir()}
	_ = exec.Command(os.Args[0], "launch-tethered-and-die", table.Dir).Run()
	if _, started := table.Lookup("tied"); !started {
		t.Fatal("nothing was started")
	}
	pgtest.Eventually(t, "all has ended", func() bool { return !table.InUse() })
}
