package handoff_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// East is cut off and deposed, and its processes live on with their memory of its last lease. Seconds later it reaches an etcd
// that has been restored from before the failover, and still has no way to west.
func TestAnEtcdRestoredJustAfterAFailoverRevivesNobody(t *testing.T) {
	t.Parallel()
	lab, ctx := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1}), t.Context()
	pgtest.Must(t, lab.SnapshotEtcd(ctx))
	pointAfter(t, lab, "CREATE TABLE public.after_snapshot (id int PRIMARY KEY)")
	pgtest.Must(t, lab.Partition(ctx, "east"))
	// This ends east's watches. The link would otherwise keep their news of the failover, and deliver it when it heals.
	pgtest.Must(t, lab.Restart(ctx, "etcd:west", "etcd:witness"))
	pgtest.Eventually(t, "etcd has a quorum again", func() bool {
		_, err := lab.Output(ctx, "handoffs")
		return err == nil
	})
	_, err := lab.Output(ctx, "failover", "--to", "west", "--yes", "--accept-loss")
	pgtest.Must(t, err)

	pgtest.Must(t, lab.Kill(ctx, "etcd:all"))
	pgtest.Must(t, lab.Heal(ctx))
	pgtest.Must(t, lab.Partition(ctx, "east", "west"))
	pgtest.Must(t, lab.RollBackEtcd(ctx))
	renewers, err := lab.Select("agent:east", "coordinator:east")
	pgtest.Must(t, err)
	pgtest.Eventually(t, "all who could renew east's lease refuse to", func() bool {
		if takesWrites(t, lab, "east") {
			t.Fatalf("the deposed east takes writes. West does too: %v", takesWrites(t, lab, "west"))
		}
		return !slices.ContainsFunc(renewers, func(p topology.Process) bool { return !strings.Contains(lab.LogTail(p.ID(), 1<<20), "lease_lapsed") })
	})
}

// The spool's loss takes with it the node's own knowledge of what it had secured, and etcd's loss takes the watermark.
func TestAFailoverAsksWhenASpoolWasLostTogetherWithEtcd(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1, Tune: func(c *config.Config) { c.Lease = 3 * time.Second }})
	ctx, west := t.Context(), lab.Leaders("west")[0]
	pointAfter(t, lab, "CREATE TABLE public.secured (id int PRIMARY KEY)")
	holder, err := pgx.Connect(ctx, west.AdminConninfo)
	pgtest.Must(t, err)
	defer holder.Close(ctx)
	_, err = holder.Exec(ctx, "SET tidemark.internal = on; BEGIN; LOCK tidemark.history IN SHARE MODE")
	pgtest.Must(t, err)
	// The first row is in the batch that waits for the lock, so only the second is in the spool alone.
	for id := range 2 {
		pgtest.Must(t, trial.Exec(ctx, lab.Leaders("east")[0].Conninfo, fmt.Sprintf("INSERT INTO public.secured VALUES (%d)", id)))
		committed, err := trial.Ask[int64](ctx, lab.Leaders("east")[0].AdminConninfo, "SELECT tidemark.clock()")
		pgtest.Must(t, err)
		pgtest.Eventually(t, "the row is secured", func() bool {
			var plan struct {
				Forecast struct{ Secured fleet.Timestamp }
			}
			said, _ := lab.Output(ctx, "failover", "--to", "west", "--dry-run", "--json")
			return json.Unmarshal(said, &plan) == nil && int64(plan.Forecast.Secured) > committed
		})
	}

	pgtest.Must(t, lab.Kill(ctx, "east", "witness", "agent:west", "coordinator:west"))
	pgtest.Must(t, lab.EmptyDisk(ctx, "agent:west"))
	pgtest.Must(t, holder.Close(ctx))
	pgtest.Must(t, lab.Start(ctx, "west"))
	_, err = lab.Output(ctx, "failover", "--to", "west", "--yes", "--force", "--deadline", "5s")
	if err == nil || !strings.Contains(err.Error(), "--accept-loss") {
		rows, _ := trial.Ask[int](ctx, west.AdminConninfo, "SELECT count(*) FROM public.secured")
		t.Fatalf("the failover did not ask (%v), and west has %d of 2 secured rows", err, rows)
	}
	_, err = lab.Output(ctx, "failover", "--to", "west", "--yes", "--force", "--accept-loss", "--deadline", "5s")
	pgtest.Must(t, err)
}

// The standby's servers store sync points unsynced, so a loss of power can take the last ones. Here they are deleted instead.
func TestSyncPointsThatOnlyTheCoordinatorsRememberAreNotNumberedAgain(t *testing.T) {
	t.Parallel()
	lab, ctx := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1, Tune: func(c *config.Config) { c.Archive.URL = "" }}), t.Context()
	west := lab.Leaders("west")[0].AdminConninfo
	kept := pointAfter(t, lab, "CREATE TABLE public.before_snapshot (id int PRIMARY KEY)")
	pgtest.Must(t, lab.SnapshotEtcd(ctx))
	clock, err := trial.Ask[int64](ctx, lab.Leaders("east")[0].AdminConninfo, "SELECT tidemark.clock()")
	pgtest.Must(t, err)
	var lost int64
	pgtest.Eventually(t, "a sync point follows the snapshot", func() bool {
		lost, _ = trial.Ask[int64](ctx, west, fmt.Sprintf("SELECT coalesce(max(number), 0) FROM tidemark.sync_points WHERE u > %d", clock))
		return lost != 0
	})
	checksumOfLost := fmt.Sprintf("SELECT coalesce(max(u || ' ' || d || ' ' || checksum), '') FROM tidemark.sync_points WHERE number = %d", lost)
	published, err := trial.Ask[string](ctx, west, checksumOfLost)
	pgtest.Must(t, err)

	pgtest.Must(t, lab.Kill(ctx, "etcd:all", "agent:west", "coordinator:west"))
	pgtest.Must(t, trial.Exec(ctx, west, "SET tidemark.internal = on", fmt.Sprintf("DELETE FROM tidemark.markers WHERE number > %d", kept)))
	pgtest.Must(t, lab.RollBackEtcd(ctx))
	pgtest.Must(t, lab.Start(ctx, "west"))
	notRepeated := func() string {
		now, _ := trial.Ask[string](ctx, west, checksumOfLost)
		if now != "" && now != published {
			t.Fatalf("sync point %d was %q, and is now %q", lost, published, now)
		}
		return now
	}
	pgtest.Eventually(t, "the coordinator refuses to publish, and status advises a rebuild", func() bool {
		notRepeated()
		said, _ := lab.Output(ctx, "status")
		return strings.Contains(string(said), "tidemark rebuild") && slices.ContainsFunc(lab.Processes(), func(p rig.Process) bool {
			return strings.Contains(lab.LogTail(p.ID, 1<<20), "has seen sync point")
		})
	})
	_, err = lab.Output(ctx, "rebuild", "--yes")
	pgtest.Must(t, err)
	pointAfter(t, lab, "CREATE TABLE public.after_rebuild (id int PRIMARY KEY)")
	notRepeated()
}
