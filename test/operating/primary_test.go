package operating

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// awaitWords waits for a status that says all of these. No status on the way may advise a failover or a promotion, since
// the servers are up throughout.
func (d *deployment) awaitWords(words ...string) {
	d.t.Helper()
	d.await("the status says "+strings.Join(words, ", "), func(r *status.Report) bool {
		text, _ := json.Marshal(r)
		for _, advice := range []string{"tidemark failover", "promote", "by itself"} {
			if strings.Contains(string(text), advice) {
				d.t.Fatalf("the status says %q: %s", advice, text)
			}
		}
		for _, word := range words {
			if !strings.Contains(string(text), word) {
				return false
			}
		}
		return true
	})
}

// crowd takes every connection that a server will give, as soon as it is free, until release is called.
func (d *deployment) crowd(conninfo string) (release func()) {
	ctx, cancel := context.WithCancel(d.t.Context())
	var pool sync.WaitGroup
	full := make(chan struct{})
	reportFull := sync.OnceFunc(func() { close(full) })
	pool.Go(func() {
		for ctx.Err() == nil {
			conn, err := pgx.Connect(ctx, conninfo)
			if err == nil {
				defer database.Close(conn)
			} else if database.ServerError(err).Code == "53300" {
				reportFull()
				time.Sleep(10 * time.Millisecond)
			}
		}
	})
	release = func() { cancel(); pool.Wait() }
	d.t.Cleanup(release)
	select {
	case <-full:
	case <-time.After(pgtest.Patience):
		d.t.Fatal("the server never became full")
	}
	return release
}

func TestWhatStopsAPrimaryIsNamedAndWhatNeedNotDoesNot(t *testing.T) {
	t.Parallel()
	layout := payments.Layout{Nodes: 1, Shards: 2, Accounts: 20, Seed: 1}
	d, ctx := &deployment{labtest.Start(t, rig.Options{Nodes: 1, Shards: 2, RTT: 10 * time.Millisecond, Populate: trial.Populate(layout),
		Settings: []string{"max_connections = 70"}}), t, layout}, t.Context()
	east := d.Leaders("east")[0]
	admin, app := d.connect(east.AdminConninfo), d.connect(east.Conninfo)
	const write = `UPDATE shard_0000.accounts SET balance = balance`
	awaitHealth := func(text string) {
		pgtest.Eventually(t, "the health check says "+text, func() bool {
			return strings.Contains(get(strings.TrimSuffix(east.MetricsURL, "/metrics")+"/primary"), text)
		})
	}

	d.exec(admin, `CREATE PUBLICATION everything FOR ALL TABLES`)
	d.exec(app, `BEGIN; PREPARE TRANSACTION 'tidemark:nosuch:x'`)
	d.exec(app, write)
	d.awaitPoint()

	// The keeper is held up, and writes stop.
	d.exec(admin, `BEGIN; LOCK tidemark.clock_ceiling`)
	cause := fmt.Sprintf("waits for a lock that process %d holds", admin.PgConn().PID())
	pgtest.Eventually(t, "a write is refused with the cause", func() bool {
		_, err := app.Exec(ctx, write)
		return database.ServerError(err).Code == "25006" && strings.Contains(err.Error(), cause)
	})
	d.awaitWords(`"verdict":"fenced"`, cause)
	awaitHealth(cause)
	if out, err := d.Tidemark(ctx, "doctor").CombinedOutput(); err == nil || !strings.Contains(string(out), cause) {
		t.Errorf("doctor gave %v: %s", err, out)
	}
	d.exec(admin, `ROLLBACK`)
	d.awaitPoint()

	// The lease cannot be renewed.
	for _, table := range []string{"pins", "node"} {
		d.exec(admin, `BEGIN; LOCK tidemark.`+table)
		pgtest.Eventually(t, "the lease has run out", func() bool {
			// On a connection of its own, which the server closes if the lease runs out in the middle of this very commit.
			err := trial.Exec(ctx, east.Conninfo, `SELECT FROM shard_0000.accounts FOR UPDATE`)
			return database.ServerError(err).Code == "25006"
		})
		d.awaitWords(table, fmt.Sprintf("pg_terminate_backend(%d)", admin.PgConn().PID()))
		d.exec(admin, `ROLLBACK`)
		d.await("writes resume", func(r *status.Report) bool { return r.Verdict == status.Healthy })
	}

	// Only superusers can keep an agent out.
	must(t, d.Kill(ctx, "agent:east", "coordinator:all"))
	release := d.crowd(east.AdminConninfo)
	must(t, d.Mend(ctx))
	awaitHealth("too many clients")
	d.awaitWords("no_connections")
	release()

	must(t, d.Kill(ctx, "agent:all"))
	d.crowd(east.Conninfo)
	d.crowd(d.Leaders("west")[0].Conninfo)
	must(t, d.Mend(ctx))
	before := d.await("the agents are back", func(r *status.Report) bool { return r.Verdict == status.Healthy })
	d.await("sync points flow", func(r *status.Report) bool { return r.Point > before.Point })
	d.exec(app, `BEGIN; `+write)
	d.tidemark("switchover", "--yes")
	if _, err := app.Exec(ctx, `COMMIT`); database.ServerError(err).Code != "25006" {
		t.Errorf("a transaction that was open across the switchover got %v", err)
	}
	// As the standby, the server with the publication changes its own tables, none of which is published.
	after := d.await("west is the primary", func(r *status.Report) bool { return r.Primary == "west" && r.Verdict == status.Healthy })
	d.await("east follows", func(r *status.Report) bool { return r.Point > after.Point })
}
