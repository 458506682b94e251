package rig_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/process"
	"github.com/tidemark-db/tidemark/lab/rig"
)

var must = pgtest.Must

func connect(t *testing.T, conninfo string) *pgx.Conn {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), conninfo)
	must(t, err)
	t.Cleanup(func() { conn.Close(context.Background()) })
	return conn
}

func execute(t *testing.T, conninfo, sql string) {
	t.Helper()
	conn := connect(t, conninfo)
	defer conn.Close(t.Context())
	_, err := conn.Exec(t.Context(), sql)
	must(t, err)
}

func ask[T any](t *testing.T, conninfo, sql string) (answer T) {
	t.Helper()
	conn := connect(t, conninfo)
	defer conn.Close(t.Context())
	must(t, conn.QueryRow(t.Context(), sql).Scan(&answer))
	return answer
}

// silent reports whether a server neither answers nor refuses.
func silent(t *testing.T, conninfo string) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	conn, err := pgx.Connect(ctx, conninfo)
	if err == nil {
		conn.Close(ctx)
	}
	return errors.Is(err, context.DeadlineExceeded)
}

// listed reads lab.json, as a script would.
func listed(t *testing.T, lab *rig.Lab) []rig.Server {
	var file struct{ Servers []rig.Server }
	text, err := os.ReadFile(filepath.Join(lab.Dir, "lab.json"))
	must(t, err)
	must(t, json.Unmarshal(text, &file))
	return file.Servers
}

func TestServersAreDistinctAndTheApplicationIsNoSuperuser(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, rig.Options{Mode: rig.Plain})
	spare, err := lab.Spare(t.Context(), "restore")
	must(t, err)
	identifiers := map[int64]bool{}
	for _, server := range append(listed(t, lab), spare.Leaders("east")...) {
		identifiers[ask[int64](t, server.AdminConninfo, "SELECT system_identifier FROM pg_control_system()")] = true
		execute(t, server.Conninfo, "CREATE SCHEMA shard_0000; CREATE TABLE shard_0000.t (i int)")
		if ask[string](t, server.Conninfo, "SHOW is_superuser") != "off" {
			t.Error("the application is a superuser")
		}
	}
	if len(identifiers) != 6 {
		t.Errorf("6 servers have %d identifiers", len(identifiers))
	}
	must(t, lab.Down())
	if pid := spare.Leaders("east")[0].Pid; pid != 0 {
		t.Errorf("the spare's server %d outlived the lab", pid)
	}
}

func TestKillPauseAndRestart(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, rig.Options{Mode: rig.Plain})
	ctx, server := t.Context(), listed(t, lab)[0]
	execute(t, server.Conninfo, "CREATE TABLE kept AS SELECT 7 AS i")
	backend, err := process.Identify(int(connect(t, server.Conninfo).PgConn().PID()))
	must(t, err)

	must(t, lab.Pause(ctx, "east-n0"))
	if backend.State() != process.Paused || !silent(t, server.Conninfo) {
		t.Error("the paused server runs")
	}
	execute(t, listed(t, lab)[1].Conninfo, "SELECT")
	must(t, lab.Resume(ctx, "east"))
	execute(t, server.Conninfo, "SELECT")

	must(t, lab.Kill(ctx, "server:east-n0"))
	if backend.State() != process.Gone || listed(t, lab)[0].Pid != 0 {
		t.Error("the killed server is still there")
	}
	must(t, lab.Restart(ctx, "east"))

	// A script may kill the postmaster alone, by the pid in lab.json.
	connect(t, server.Conninfo)
	must(t, syscall.Kill(listed(t, lab)[0].Pid, syscall.SIGKILL))
	pgtest.Eventually(t, "the crash shows", func() bool { return lab.Processes()[0].State == rig.Crashed })
	must(t, lab.Mend(ctx))
	if ask[int](t, server.Conninfo, "SELECT i FROM kept") != 7 {
		t.Error("the row is lost")
	}
	if err := lab.Kill(ctx, "east-n9"); !problem.Has(err, problem.BadConfig) {
		t.Errorf("an unknown target gave %v", err)
	}
}

func TestAKilledServerStartsThoughItsPidIsInUse(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, rig.Options{Mode: rig.Plain, Nodes: 1})
	killed, other := listed(t, lab)[0], listed(t, lab)[1]
	must(t, lab.Kill(t.Context(), "server:"+killed.Name))
	lock := filepath.Join(killed.DataDir, "postmaster.pid")
	text, err := os.ReadFile(lock)
	must(t, err)
	_, rest, _ := strings.Cut(string(text), "\n")
	must(t, os.WriteFile(lock, fmt.Appendf(nil, "%d\n%s", other.Pid, rest), 0))
	must(t, lab.Mend(t.Context()))
	execute(t, killed.Conninfo, "SELECT")
}

func TestPartitionsCutTheLinkButNotTheOperator(t *testing.T) {
	t.Parallel()
	const rtt = 40 * time.Millisecond
	lab := labtest.Start(t, rig.Options{Mode: rig.Plain, RTT: rtt})
	ctx := t.Context()
	n0, n1 := lab.ConninfoFrom("west", "east-n0-a"), lab.ConninfoFrom("west", "east-n1-a")
	conn := connect(t, n0)
	began := time.Now()
	must(t, conn.Ping(ctx))
	if took := time.Since(began); took < rtt {
		t.Errorf("a round trip took %v", took)
	}

	must(t, lab.Partition(ctx, "witness"))
	must(t, lab.Partition(ctx, "east-n1"))
	execute(t, n0, "SELECT")
	if !silent(t, n1) {
		t.Error("the node that is cut off answers")
	}
	must(t, lab.Partition(ctx, "east"))
	if !silent(t, n0) {
		t.Error("the region that is cut off answers")
	}
	execute(t, lab.Leaders("east")[0].Conninfo, "SELECT")
	execute(t, lab.ConninfoFrom("east", "east-n0-a"), "SELECT")
	must(t, lab.Heal(ctx))
	must(t, conn.Ping(ctx))
	execute(t, n1, "SELECT")
}

func TestAClockStepsUnderARunningServer(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, rig.Options{Mode: rig.Plain, Nodes: 1})
	must(t, lab.SetClock(t.Context(), 0, "east"))
	east, west := connect(t, lab.Leaders("east")[0].Conninfo), connect(t, lab.Leaders("west")[0].Conninfo)
	for _, offset := range []time.Duration{time.Hour, -90 * time.Minute, -1500 * time.Millisecond, 0} {
		must(t, lab.SetClock(t.Context(), offset, "east"))
		for conn, want := range map[*pgx.Conn]time.Duration{east: offset, west: 0} {
			var read time.Time
			before := time.Now().Add(-time.Millisecond)
			must(t, conn.QueryRow(t.Context(), "SELECT clock_timestamp()").Scan(&read))
			if truth := read.Add(-want); truth.Before(before) || truth.After(time.Now().Add(time.Millisecond)) {
				t.Errorf("the clock is off by %v, not %v", time.Until(read), want)
			}
		}
	}
}

// PostgreSQL reads the clock in the handler of its timeouts. With libfaketime, one in 300 of these crashed the server.
func TestAWrongClockCanBeReadInASignalHandler(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, rig.Options{Mode: rig.Plain, Nodes: 1})
	must(t, lab.SetClock(t.Context(), -time.Hour, "east"))
	conn := connect(t, lab.Leaders("east")[0].Conninfo)
	for range 2000 {
		_, err := conn.Exec(t.Context(), `SET LOCAL statement_timeout = 2;
			DO $$ BEGIN LOOP EXECUTE 'SELECT count(*) FROM generate_series(1, 2), repeat(''x'', 9000) x GROUP BY x'; END LOOP; END $$`)
		if err == nil || !strings.Contains(err.Error(), "statement timeout") {
			t.Fatalf("the statement should time out, and gave %v", err)
		}
	}
}

func TestDisksAndSlotsCanBeLost(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, rig.Options{Mode: rig.ExtensionOnly, Nodes: 1})
	ctx, server := t.Context(), lab.Leaders("east")[0]
	execute(t, server.Conninfo, "CREATE TABLE t AS SELECT 1 AS i")
	must(t, lab.SnapshotDisk(ctx, "east"))
	execute(t, server.Conninfo, "UPDATE t SET i = 2")
	must(t, lab.RollBackDisk(ctx, "east"))
	if got := ask[int](t, server.Conninfo, "SELECT i FROM t"); got != 1 {
		t.Errorf("the old disk holds %d", got)
	}

	execute(t, server.AdminConninfo, "SELECT pg_create_logical_replication_slot('tidemark', 'test_decoding')")
	stream := connect(t, server.AdminConninfo+" replication=database").PgConn()
	must(t, pglogrepl.StartReplication(ctx, stream, "tidemark", 0, pglogrepl.StartReplicationOptions{}))
	must(t, lab.DropSlot(ctx, "east-n0"))
	if ask[int](t, server.AdminConninfo, "SELECT count(*) FROM pg_replication_slots") != 0 {
		t.Error("the slot is still there")
	}

	must(t, lab.EmptyDisk(ctx, "east"))
	if !ask[bool](t, server.Conninfo, "SELECT to_regclass('t') IS NULL") {
		t.Error("the empty disk holds a table")
	}
}

func TestAFolderIsNeverTakenFromItsOwner(t *testing.T) {
	t.Parallel()
	labtest.TakeTurn(t)
	// TempDir is private, so as root the servers' data has to live elsewhere.
	private := t.TempDir()
	must(t, os.Chmod(private, 0o700))
	o := rig.Options{Dir: filepath.Join(private, "it's a lab"), BinDir: pgtest.BinDir(), Mode: rig.ExtensionOnly, Nodes: 1, Tethered: true}
	for range 2 {
		lab, err := rig.Up(t.Context(), o)
		must(t, err)
		labtest.Adopt(t, lab)
		server := lab.Leaders("east")[0]
		execute(t, server.AdminConninfo, "CREATE EXTENSION tidemark")
		if _, err := rig.Up(t.Context(), o); !problem.Has(err, problem.Refused) {
			t.Fatalf("starting over a running lab gave %v", err)
		}
		must(t, lab.Down())
		if _, err := os.Stat(server.DataDir); err == nil && os.Geteuid() == 0 {
			t.Errorf("%s is left outside the lab's folder", server.DataDir)
		}
	}
	o.Dir = t.TempDir()
	must(t, os.Mkdir(filepath.Join(o.Dir, "archive"), 0o755))
	if _, err := rig.Up(t.Context(), o); !problem.Has(err, problem.Refused) {
		t.Fatalf("starting over someone's files gave %v", err)
	}
}
