package handoff_test

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// startWithSlowReplay gives a lab in which building an index on slow(id) also runs a statement, but only in west.
func startWithSlowReplay(t *testing.T, statement string) operator {
	o := start(t, rig.Options{Nodes: 2, Shards: 2})
	o.write(`CREATE TABLE public.payments (id int)`, `CREATE TABLE public.migrated AS SELECT 1 AS id`, fmt.Sprintf(`
		CREATE FUNCTION public.slow(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
		BEGIN IF current_setting('port') = '%d' THEN %s; END IF; RETURN id; END $$`, o.ask("west", 0, `SELECT current_setting('port')::int`), statement))
	o.awaitPoint("east")
	return o
}

func (o operator) write(statements ...string) {
	o.t.Helper()
	pgtest.Must(o.t, trial.Exec(o.t.Context(), o.Leaders("east")[0].Conninfo, statements...))
}

func (o operator) connect(conninfo string, statements ...string) *pgx.Conn {
	o.t.Helper()
	conn, err := pgx.Connect(o.t.Context(), conninfo)
	pgtest.Must(o.t, err)
	o.t.Cleanup(func() { database.Close(conn) })
	for _, sql := range statements {
		_, err := conn.Exec(o.t.Context(), sql)
		pgtest.Must(o.t, err)
	}
	return conn
}

func (o operator) awaitLag(lag time.Duration) {
	pgtest.Eventually(o.t, "the standby is behind", func() bool {
		clock := o.ask("east", 0, "SELECT tidemark.clock()")
		head, err := o.store.Head(o.t.Context())
		return err == nil && clock-int64(head.U) > lag.Microseconds()
	})
}

// awaitSchemaLock waits until so many sessions of east's first node have the lock for schema changes, or else wait for it.
func (o operator) awaitSchemaLock(granted bool, sessions int64) {
	o.t.Helper()
	pgtest.Eventually(o.t, fmt.Sprintf("%d sessions have asked for the lock, with granted = %v", sessions, granted), func() bool {
		return sessions == o.ask("east", 0, fmt.Sprintf(`SELECT count(*) FROM pg_locks WHERE classid = 'pg_extension'::regclass AND objid <> 0 AND granted = %v`, granted))
	})
}

func TestASwitchoverGetsThroughMigrationsThatOutrunTheStandby(t *testing.T) {
	o := startWithSlowReplay(t, `PERFORM pg_sleep(0.5)`)
	conn := o.connect(o.Leaders("east")[0].Conninfo)
	ctx, stop := context.WithCancel(t.Context())
	var migrating sync.WaitGroup
	defer migrating.Wait()
	defer stop()
	// The first few come at once, so that the standby is behind however slow this machine is.
	const migration = `CREATE INDEX ON public.migrated (public.slow(id));`
	o.write(strings.Repeat(migration, 30))
	acknowledged := int64(30)
	migrating.Go(func() {
		for ; trial.Sleep(ctx, 200*time.Millisecond) == nil; acknowledged++ {
			if _, err := conn.Exec(ctx, migration); err != nil {
				return // the fence
			}
		}
	})
	o.awaitLag(4 * time.Second)

	out, err := o.Output(t.Context(), "switchover", "--yes", "--to", "west", "--deadline", "4m")
	if pgtest.Must(t, err); !strings.Contains(string(out), "Holding new schema changes on n0.\n") || strings.Contains(string(out), "changes on n1") {
		t.Fatalf("it should have held n0 alone, and said:\n%s", out)
	}
	migrating.Wait()
	if indexes := o.ask("west", 0, `SELECT count(*) FROM pg_index WHERE indrelid = 'public.migrated'::regclass`); indexes != acknowledged {
		t.Fatalf("%d migrations were acknowledged, and west has %d", acknowledged, indexes)
	}
	pgtest.Must(t, trial.Exec(t.Context(), o.Leaders("west")[0].Conninfo, `DROP TABLE public.migrated`))
	o.awaitPoint("west")
}

func TestTheHoldOnMigrationsHarmsNothingElseAndAlwaysEnds(t *testing.T) {
	o := startWithSlowReplay(t, `PERFORM pg_advisory_xact_lock(7)`)
	east := o.Leaders("east")[0]
	refusal := func(flags string) string {
		t.Helper()
		out, err := o.Tidemark(t.Context(), strings.Fields("switchover --to west "+flags)...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "(refused)") {
			t.Fatalf("switchover %s ended with %v:\n%s", flags, err, out)
		}
		return string(out)
	}
	neverHolds := func(flags string) {
		t.Helper()
		if out := refusal(flags); strings.Contains(out, "Holding") {
			t.Fatalf("switchover %s said:\n%s", flags, out)
		}
	}
	holding := func() *exec.Cmd {
		t.Helper()
		cmd := o.Tidemark(t.Context(), "switchover", "--yes", "--to", "west", "--deadline", "1h")
		pgtest.Must(t, cmd.Start())
		t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
		o.awaitSchemaLock(true, 1)
		return cmd
	}
	// inBackground starts a statement that must wait for the hold, and gives a function that waits for its end.
	inBackground := func(conn *pgx.Conn, sql string) func() {
		done := make(chan error, 1)
		go func() {
			ctx, cancel := context.WithTimeout(t.Context(), pgtest.Patience)
			defer cancel()
			_, err := conn.Exec(ctx, sql)
			done <- err
		}()
		return func() {
			t.Helper()
			pgtest.Must(t, <-done)
		}
	}

	t.Log("a standby that is behind with rows alone")
	pgtest.Eventually(t, "the last schema change is long past", func() bool {
		return o.ask("west", 0, `SELECT count(*) FROM tidemark.history WHERE table_id = 0 AND u > (SELECT max(u) FROM tidemark.batches) - 5000000`) == 0
	})
	// Apply would end any session but one of Tidemark's own whose advisory lock keeps a schema change waiting.
	gate := o.connect(o.Leaders("west")[0].AdminConninfo+" application_name='tidemark gate'", `SET tidemark.internal = on`, `SELECT pg_advisory_lock(7)`, `BEGIN; LOCK public.payments`)
	o.write(`INSERT INTO public.payments VALUES (1)`)
	o.awaitLag(3 * time.Second)
	neverHolds("--yes --deadline 6s")
	_, err := gate.Exec(t.Context(), `COMMIT`)
	pgtest.Must(t, err)

	t.Log("one that cannot get past a schema change")
	o.write(`CREATE INDEX ON public.migrated (public.slow(id))`)
	pgtest.Eventually(t, "the replay is stuck", func() bool {
		return o.ask("west", 0, `SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 7 AND NOT granted`) == 1
	})
	o.awaitLag(3 * time.Second)
	neverHolds("--dry-run --deadline 6s")
	neverHolds("--yes --deadline 6s --hold-migrations 0")
	neverHolds("") // nobody says yes
	if out := refusal("--yes --deadline 10m --hold-migrations 2s"); !strings.Contains(out, "were held for 2s") {
		t.Fatalf("it said:\n%s", out)
	}
	o.awaitSchemaLock(true, 0)

	t.Log("payments pass a migration that waits, and the hold dies with its command")
	cmd := holding()
	migrated := inBackground(o.connect(east.Conninfo), `ALTER TABLE public.payments ADD a int`)
	o.awaitSchemaLock(false, 1)
	o.write(`INSERT INTO public.payments VALUES (2)`)
	pgtest.Must(t, cmd.Process.Kill())
	migrated()
	o.awaitSchemaLock(true, 0)

	t.Log("it gives way to a migration that payments wait for, and to a copy")
	cmd = holding()
	migrated = inBackground(o.connect(east.Conninfo, `BEGIN; LOCK public.payments`), `ALTER TABLE public.payments ADD b int; COMMIT`)
	o.awaitSchemaLock(false, 1)
	inBackground(o.connect(east.Conninfo), `INSERT INTO public.payments (id, b) VALUES (3, 3)`)()
	migrated()
	o.awaitSchemaLock(true, 1)
	inBackground(o.connect(east.AdminConninfo, `SET application_name = 'tidemark copy shield'`), `SELECT tidemark.hold_schema()`)()
	o.awaitSchemaLock(true, 1)

	t.Log("the server ends the hold of a command that is frozen")
	pgtest.Must(t, cmd.Process.Signal(syscall.SIGSTOP))
	inBackground(o.connect(east.Conninfo), `ALTER TABLE public.payments ADD c int`)()
	pgtest.Must(t, cmd.Process.Kill())

	database.Close(gate)
	o.awaitPoint("east")
	o.expect("west", 2, "switchover --yes --to west --deadline 4m")
}
