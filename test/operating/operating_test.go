// Package operating uses a deployment under load as its operators, its applications and an attacker would: from outside.
package operating

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

var must = pgtest.Must

// deployment has shard_0000 to shard_0003 on node n0, and the next four on n1.
type deployment struct {
	*rig.Lab
	t      *testing.T
	layout payments.Layout
}

func start(t *testing.T) *deployment { return startTuned(t, nil) }

func startTuned(t *testing.T, tune func(*config.Config)) *deployment {
	t.Parallel()
	layout := payments.Layout{Nodes: 2, Shards: 8, Accounts: 200, Seed: 1}
	lab := labtest.Start(t, rig.Options{Nodes: layout.Nodes, Shards: layout.Shards, RTT: 20 * time.Millisecond, Populate: trial.Populate(layout), Tune: tune})
	return &deployment{lab, t, layout}
}

func (d *deployment) load() {
	load, err := trial.StartLoad(d.t.Context(), d.Lab, payments.Load{Layout: d.layout, Rate: 100, Seed: 1, Workers: 4}, "")
	must(d.t, err)
	d.t.Cleanup(func() { load.Abort() })
}

func (d *deployment) connect(conninfo string) *pgx.Conn {
	d.t.Helper()
	conn, err := pgx.Connect(d.t.Context(), conninfo)
	must(d.t, err)
	d.t.Cleanup(func() { conn.Close(context.Background()) })
	return conn
}

func (d *deployment) exec(conn *pgx.Conn, sql string) {
	d.t.Helper()
	_, err := conn.Exec(d.t.Context(), sql)
	must(d.t, err)
}

func (d *deployment) tidemark(args ...string) string {
	d.t.Helper()
	out, err := d.Output(d.t.Context(), args...)
	must(d.t, err)
	return string(out)
}

// await asks for the status, as a viewer, until it is as wanted.
func (d *deployment) await(what string, wanted func(*status.Report) bool) *status.Report {
	d.t.Helper()
	return d.awaitAs("viewer", what, wanted)
}

func (d *deployment) awaitAs(who, what string, wanted func(*status.Report) bool) *status.Report {
	d.t.Helper()
	for deadline := time.Now().Add(pgtest.Patience); ; time.Sleep(100 * time.Millisecond) {
		var r status.Report
		out, _ := d.Output(d.t.Context(), "--as", who, "status", "--json")
		if json.Unmarshal(out, &r) == nil && wanted(&r) {
			return &r
		} else if time.Now().After(deadline) {
			d.t.Fatalf("gave up waiting until %s; the status is %s", what, out)
		}
	}
}

// awaitPoint waits for a sync point that holds all that has been committed.
func (d *deployment) awaitPoint() *status.Report {
	d.t.Helper()
	first := d.await("the primary takes writes", func(r *status.Report) bool { return r.Verdict != status.Fenced && r.Coordinator != "" })
	latest := d.clock(string(first.Primary))
	return d.await("a new sync point is published", func(r *status.Report) bool { return int64(r.Marker.U) >= latest })
}

// clock is at or above all that a cluster has committed.
func (d *deployment) clock(cluster string) (latest int64) {
	d.t.Helper()
	for _, server := range d.Leaders(cluster) {
		var clock int64
		must(d.t, d.connect(server.Conninfo).QueryRow(d.t.Context(), `SELECT tidemark.clock()`).Scan(&clock))
		latest = max(latest, clock)
	}
	return latest
}

// daemon runs a program until the test is over.
func (d *deployment) daemon(cmd *exec.Cmd) {
	d.t.Helper()
	var log bytes.Buffer
	if cmd.Stderr = &log; cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	must(d.t, cmd.Start())
	d.t.Cleanup(func() {
		_ = cmd.Process.Kill()
		if _ = cmd.Wait(); d.t.Failed() {
			d.t.Logf("%s said:\n%s", cmd.Path, log.Bytes()[max(0, log.Len()-1500):])
		}
	})
}

func write(t *testing.T, path, text string) string {
	must(t, os.WriteFile(path, []byte(text), 0o644))
	return path
}
