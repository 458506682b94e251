package operating

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func startWithPayments(t *testing.T, options rig.Options) *deployment {
	t.Parallel()
	d := &deployment{Lab: labtest.Start(t, options), t: t}
	d.onEachLeader("east", `CREATE TABLE public.payments (note text)`)
	d.onEachLeader("east", insertPayment)
	d.awaitPoint()
	return d
}

const insertPayment = `INSERT INTO public.payments VALUES ('one')`

func (d *deployment) onEachLeader(cluster, sql string) {
	d.t.Helper()
	for _, server := range d.Leaders(cluster) {
		must(d.t, trial.Exec(d.t.Context(), server.Conninfo, sql))
	}
}

// expectPayments waits only until each leader can be read.
func (d *deployment) expectPayments(cluster string, want int) {
	d.t.Helper()
	for _, server := range d.Leaders(cluster) {
		pgtest.Eventually(d.t, server.Name+" is read", func() bool {
			n, err := trial.Ask[int](d.t.Context(), server.Conninfo, `SELECT count(*) FROM public.payments`)
			if err == nil && n != want {
				d.t.Fatalf("%s has %d payments, and not %d", server.Name, n, want)
			}
			return err == nil
		})
	}
}

func (d *deployment) pause() (point uint64) {
	d.t.Helper()
	var held struct{ Point uint64 }
	must(d.t, json.Unmarshal([]byte(d.tidemark("pause", "--yes", "--json")), &held))
	return held.Point
}

// awaitHeld waits until all that has been committed is secured, and nothing but the pause is in the way.
func (d *deployment) awaitHeld(primary string, point uint64) {
	d.t.Helper()
	now := d.clock(primary)
	r := d.await("the paused standby has secured all", func(r *status.Report) bool {
		return r.Verdict == status.Paused && int64(r.Secured) >= now && len(r.HoldingBack) == 1 && r.HoldingBack[0].Code == "paused" && r.FailoverReady
	})
	if r.Point != point || !r.Paused {
		d.t.Fatalf("the standby was paused at sync point %d, and is at %d", point, r.Point)
	}
}

func (d *deployment) expectRefusal(words string, args ...string) {
	d.t.Helper()
	if _, err := d.Output(d.t.Context(), args...); err == nil || !strings.Contains(err.Error(), words) || !strings.Contains(strings.ToLower(err.Error()), "hint") {
		d.t.Errorf("%v gave %v", args, err)
	}
}

func TestAPausedStandbyStaysAtOnePointUntilItIsResumedOrPromoted(t *testing.T) {
	d, ctx := startWithPayments(t, rig.Options{Nodes: 2, Shards: 1}), t.Context()
	d.expectRefusal("without a yes", "pause")
	d.expectRefusal("deadline", "pause", "--yes", "--deadline", "0s")
	d.expectRefusal("west", "pause", "--yes", "west")
	d.expectRefusal("pause the standby", "--as", "viewer", "pause", "--yes")
	d.tidemark("pause", "--dry-run")
	d.tidemark("resume")
	d.awaitPoint()

	held := d.pause()
	d.onEachLeader("east", insertPayment)
	d.awaitHeld("east", held)
	for _, command := range []string{"switchover", "recopy --node n0", "retire --node n1", "repair"} {
		d.expectRefusal("tidemark resume", strings.Fields(command+" --yes")...)
	}
	d.tidemark("verify", "--deep")
	if out, _ := d.Output(ctx, "doctor"); !strings.Contains(string(out), "paused") {
		t.Errorf("the doctor says %s", out)
	}
	must(t, d.Restart(ctx, "server:west", "agent:west", "coordinator:west"))
	d.awaitHeld("east", held)
	must(t, d.LoseEtcd(ctx))
	pgtest.Eventually(t, "etcd is rebuilt", func() bool {
		_, err := d.Output(ctx, "rebuild", "--yes")
		return err == nil
	})
	d.awaitHeld("east", held)
	d.expectPayments("west", 1)
	d.tidemark("resume")
	d.awaitPoint()
	d.expectPayments("west", 2)

	held = d.pause()
	d.onEachLeader("east", `DELETE FROM public.payments`)
	d.awaitHeld("east", held)
	d.tidemark("failover", "--yes", "--point", fmt.Sprint(held), "--accept-loss")
	d.expectPayments("west", 2)
	d.expectRefusal("not rejoined", "pause", "--yes")
	d.tidemark("rejoin", "--yes", "--lost-writes", d.Dir+"/lost.json")
	d.awaitPoint()
}

func TestAPauseThatOutlastsItsSpoolAndItsSlotSaysSoAndKeepsItsPoint(t *testing.T) {
	d := startWithPayments(t, rig.Options{Nodes: 1, Shards: 1, Settings: []string{"max_slot_wal_keep_size = 64MB"},
		Tune: func(c *config.Config) { c.Agent.SpoolMiB = 16 }})
	write(t, filepath.Join(d.Dir, "archive", "lab", "nodes", "n0", "overflow"), "") // so the archive cannot take the slot's log
	d.pause()
	const rounds, rows = 40, 1000
	for range rounds {
		d.onEachLeader("east", fmt.Sprintf(`INSERT INTO public.payments
			SELECT string_agg(encode(sha256(gen_random_uuid()::text::bytea), 'base64'), '') FROM generate_series(1, 25 * %d) i GROUP BY i %% %[1]d`, rows))
	}
	d.await("the status warns of the spool", warnsOf("spool_full"))
	d.await("the status warns of the slot", warnsOf("wal_retained"))

	primary := d.Leaders("east")[0].AdminConninfo
	pgtest.Eventually(t, "the slot is lost", func() bool {
		must(t, trial.Exec(t.Context(), primary, `SELECT pg_switch_wal()`, `CHECKPOINT`))
		lost, _ := trial.Ask[bool](t.Context(), primary, `SELECT bool_or(wal_status = 'lost') FROM pg_replication_slots`)
		return lost
	})
	d.await("the status tells of the gap", func(r *status.Report) bool { return len(r.HoldingBack) > 0 && r.HoldingBack[0].Code == "stream_gap" })
	d.expectPayments("west", 1)
	d.tidemark("resume")
	d.awaitPoint()
	d.expectPayments("west", 1+rounds*rows)
}
