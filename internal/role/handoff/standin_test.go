package handoff_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/objectstore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// Each large transaction is open while the stream changes hands, so its first pieces are in a stream that ends without it.
func TestPiecesAndChoresPassThroughAPartnerThatStandsIn(t *testing.T) {
	o := startUnarchivedSite(t, 1)
	ctx := t.Context()
	east := o.Leaders("east")[0].Conninfo
	run := func(statements ...string) { pgtest.Must(t, trial.Exec(ctx, east, statements...)) }
	amid := func(large string, fault func() error) {
		conn, err := pgx.Connect(ctx, east)
		pgtest.Must(t, err)
		defer conn.Close(ctx)
		pgtest.Must(t, pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
			_, err := tx.Exec(ctx, large)
			pgtest.Must(t, err)
			o.payAndSecure()
			pgtest.Must(t, fault())
			o.payAndSecure()
			return nil
		}))
		o.payAndSecure()
	}
	const rows = " SELECT i, repeat(md5(i::text), 8), i FROM generate_series(1, 15000) i"
	run("CREATE TABLE public.narrowed (id int PRIMARY KEY, note text, n int)", "CREATE TABLE public.emptied (LIKE public.narrowed INCLUDING ALL)")

	amid("INSERT INTO public.narrowed"+rows, func() error { return o.Pause(ctx, "west-n0") })
	amid("INSERT INTO public.emptied"+rows, func() error { return o.Resume(ctx, "west-n0") })
	o.awaitPoint("east")
	run("TRUNCATE public.emptied", "ALTER TABLE public.narrowed DROP COLUMN n")
	o.awaitPoint("east")
	amid("INSERT INTO public.emptied"+rows, func() error { return o.Kill(ctx, "west-n0") })
	run("ALTER TABLE public.emptied DROP COLUMN note", "TRUNCATE public.narrowed", "INSERT INTO public.narrowed VALUES (1, 'last')")
	o.payAndSecure()
	const sum = `SELECT ((SELECT sum(hashtext(r::text)) FROM public.narrowed r) + (SELECT sum(hashtext(r::text)) FROM public.emptied r))::bigint`
	want := o.ask("east", 0, sum)

	pgtest.Must(t, o.Kill(ctx, "east"))
	pgtest.Must(t, o.EmptyDisk(ctx, "west-n0"))
	o.expect("west", 2, "failover --yes --to west --deadline 2m")
	if got := o.ask("west", 0, sum); got != want {
		t.Errorf("the rows sum to %d, and did to %d on the old primary", got, want)
	}
	o.expectPaid(11)
}

func TestAFailoverWaitsForAPartnerThatReturnsAfterItsNode(t *testing.T) {
	o := startUnarchivedSite(t, 2)
	ctx := t.Context()
	pgtest.Must(t, o.Kill(ctx, "west-n0"))
	o.payAndSecure()
	pgtest.Must(t, o.Kill(ctx, "east", "agent:west-n1"))
	pgtest.Must(t, o.Start(ctx, "west-n0"))
	pgtest.Eventually(t, "the plan names the partner", func() bool {
		out, _ := o.Tidemark(ctx, "failover", "--dry-run").CombinedOutput()
		return strings.Contains(string(out), "west-n1-a may have what n0 lacks")
	})
	pgtest.Must(t, o.Start(ctx, "agent:west-n1"))
	pgtest.Eventually(t, "the partner's agent listens", func() bool { // Start waits only for servers
		out, _ := o.Tidemark(ctx, "failover", "--dry-run").CombinedOutput()
		return strings.Contains(string(out), "Failover from east") && !strings.Contains(string(out), "the agent of n1 does not answer")
	})
	o.expect("west", 2, "failover --yes --to west --deadline 1m")
	o.expectPaid(2)
}

func TestARefillWaitsForAPartnerThatIsAway(t *testing.T) {
	o := startUnarchivedSite(t, 1)
	ctx := t.Context()
	o.awaitSlot()
	pgtest.Must(t, o.Kill(ctx, "west-n0", "west-c0"))
	pgtest.Must(t, o.EmptyDisk(ctx, "west-n0"))
	pgtest.Eventually(t, "status says what the node waits for", func() bool {
		if strings.Contains(o.LogTail("agent:west-n0-a", 1<<20), "can never be restored") {
			t.Fatal("the node has given up the sync points that its partner has")
		}
		out, _ := o.Tidemark(ctx, "status", "--json").Output()
		return strings.Contains(string(out), "west-c0 may have")
	})
	pgtest.Must(t, o.Start(ctx, "west-c0"))
	o.awaitPoint("east")
	if o.ask("west", 0, "SELECT count(*) FROM tidemark.copy_snapshots") != 0 {
		t.Error("the node was copied")
	}
	o.bucket.Set(objectstore.Well)
	o.awaitCompleteArchive()
}

// awaitSlot waits until the primary may forget all that it has committed.
func (o unarchivedSite) awaitSlot() {
	paidAt := o.ask("east", 0, "SELECT (pg_current_wal_lsn() - '0/0')::bigint")
	pgtest.Eventually(o.t, "the slot has passed the commit", func() bool {
		o.ask("east", 0, "SELECT txid_current()")
		return o.ask("east", 0, "SELECT (min(confirmed_flush_lsn) - '0/0')::bigint FROM pg_replication_slots") > paidAt
	})
}

func TestSyncPointsOutliveTheNodeAndItsPartnerWhileTheArchiveIsAway(t *testing.T) {
	o := startUnarchivedSite(t, 1)
	ctx := t.Context()
	paid, err := o.store.Head(ctx)
	pgtest.Must(t, err)
	o.awaitSlot()
	pgtest.Must(t, o.Kill(ctx, "west-n0"))
	pgtest.Must(t, o.LoseSecondSpools(ctx, "west-n0"))
	o.bucket.Set(objectstore.Well)
	pgtest.Must(t, o.EmptyDisk(ctx, "west-n0"))
	o.awaitPoint("east")
	cfg, err := config.Load(o.ConfigPath())
	pgtest.Must(t, err)
	pgtest.Eventually(t, "the sync point can be restored", func() bool {
		_, _, err := restore.Reach(ctx, cfg, "n0", paid)
		return err == nil
	})
}

func TestConsentSkipsNoRefill(t *testing.T) {
	o := startUnarchivedSite(t, 1)
	ctx := t.Context()
	// On a server that starts later, this index outlasts a lease, as the refill of any large node does.
	pgtest.Must(t, trial.Exec(ctx, o.Leaders("east")[0].Conninfo, fmt.Sprintf(`
		CREATE FUNCTION public.slowly(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
		'BEGIN PERFORM pg_sleep(1) WHERE extract(epoch FROM pg_postmaster_start_time()) > %d; RETURN n; END'`, time.Now().Unix()),
		"CREATE TABLE public.slow AS SELECT generate_series(1, 9) AS n", "CREATE INDEX ON public.slow (public.slowly(n))"))
	o.awaitPoint("east")
	o.bucket.Set(objectstore.Well)
	o.awaitCompleteArchive()
	pgtest.Must(t, o.Kill(ctx, "west-n0"))
	o.payAndSecure()
	pgtest.Must(t, o.Kill(ctx, "east"))
	pgtest.Must(t, o.EmptyDisk(ctx, "west-n0"))
	o.expect("west", 2, "failover --yes --to west --deadline 2m --accept-loss")
	o.expectPaid(2)
}

func TestStatusSaysWhenOneMachineHasAllThatIsSecured(t *testing.T) {
	bucket := objectstore.Start(t)
	bucket.Set(objectstore.ReadOnly)
	o := unarchivedSite{startAlone(t, rig.Options{Nodes: 1, Shards: 1, Tune: func(c *config.Config) {
		c.Archive.URL, c.TLS.Disabled = bucket.URL, true // so a new machine has to get the key of the second spool from etcd
	}}), bucket}
	ctx := t.Context()
	pgtest.Must(t, trial.Exec(ctx, o.Leaders("east")[0].Conninfo, "CREATE TABLE public.paid (id serial PRIMARY KEY)"))
	o.awaitPoint("east")
	says := func(words string) bool {
		out, _ := o.Tidemark(ctx, "status").CombinedOutput()
		return strings.Contains(string(out), words)
	}
	pgtest.Eventually(t, "status says that there is no base", func() bool { return says("Only one machine has what is secured for 1 node (n0: no base") })
	bucket.Set(objectstore.Well)
	pgtest.Eventually(t, "a second machine has it", func() bool { return len(o.secondSpoolFiles("ground")) > 0 && !says("Only one machine") })

	pgtest.Must(t, o.Kill(ctx, "west-n0"))
	o.payAndSecure()
	pgtest.Must(t, o.Kill(ctx, "east"))
	pgtest.Must(t, o.EmptyDisk(ctx, "west-n0"))
	o.expect("west", 2, "failover --yes --to west --deadline 2m")
	o.expectPaid(1)
}

func TestARefillDuringAFailoverSealsTheSyncPointsThatEtcdHasTrimmed(t *testing.T) {
	o := startUnarchivedSite(t, 2)
	ctx := t.Context()
	paid := o.head()
	o.payAndSecure()
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(ctx, "agent:west-n0", "east"))
	pgtest.Must(t, o.EmptyDisk(ctx, "server:west-n0"))
	o.bucket.Set(objectstore.Well)
	pgtest.Must(t, o.store.TrimMarkers(ctx, paid.Number+1))
	ended := make(chan error, 1)
	go func() {
		_, err := o.Output(ctx, "failover", "--yes", "--to", "west", "--accept-closed-nodes", "--deadline", "10m") // for the silent agent
		ended <- err
	}()
	pgtest.Eventually(t, "the failover has begun", func() bool { return o.role().Phase != fleet.Open || len(ended) > 0 })
	pgtest.Must(t, o.Start(ctx, "agent:west-n0"))
	pgtest.Must(t, <-ended)
	cfg, err := config.Load(o.ConfigPath())
	pgtest.Must(t, err)
	pgtest.Eventually(t, "the sync point can be restored", func() bool {
		_, _, err := restore.Reach(ctx, cfg, "n0", paid)
		return err == nil
	})
}

func TestACopyOfANodeWithReplicasWaitsForAnArchiveThatIsAway(t *testing.T) {
	bucket := objectstore.Start(t)
	o := unarchivedSite{startAlone(t, rig.Options{Nodes: 1, Shards: 1, Replicas: 1, Tune: func(c *config.Config) { c.Archive.URL = bucket.URL }}), bucket}
	o.awaitPoint("east")
	o.awaitCompleteArchive()
	bucket.Set(objectstore.ReadOnly)
	pgtest.Eventually(t, "the copy is refused", func() bool {
		out, err := o.Tidemark(t.Context(), "recopy", "--node", "n0", "--dry-run").CombinedOutput()
		return err != nil && strings.Contains(string(out), "only its leader's state_dir")
	})
}
