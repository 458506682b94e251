package operating

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestRemovalRefusesNoWriteAndLeavesOneWritableSide(t *testing.T) {
	d, ctx := start(t), t.Context()
	const update = "UPDATE shard_0000.accounts SET balance = balance + 1 WHERE id = 0"
	var stop atomic.Bool
	var writer sync.WaitGroup
	conn := d.connect(d.Leaders("east")[0].Conninfo)
	var newest atomic.Int64 // when the last write that was acknowledged began
	writer.Go(func() {
		for ; !stop.Load(); time.Sleep(5 * time.Millisecond) {
			began := time.Now()
			if _, err := conn.Exec(ctx, update); err != nil {
				t.Errorf("a write failed: %v", err)
				newest.Store(1 << 62)
				return
			}
			newest.Store(began.UnixNano())
		}
	})
	defer writer.Wait()
	defer stop.Store(true)

	d.tidemark("remove", "--dry-run")
	d.awaitPoint()
	d.tidemark("remove", "--yes")
	leasesEnd := time.Now().Add(7 * time.Second)
	pgtest.Eventually(t, "writes have outlived the last lease", func() bool { return newest.Load() > leasesEnd.UnixNano() })

	// The agents are still running, and must leave things as they are.
	d.exits(8, "failover", "--yes")
	d.refuses(d.Leaders("west")[0].Conninfo, []string{fenced}, update)
	for _, server := range d.Servers() {
		var slots int
		must(t, d.connect(server.AdminConninfo).QueryRow(ctx, `SELECT count(*) FROM pg_replication_slots`).Scan(&slots))
		if slots != 0 {
			t.Errorf("%s still has a slot", server.Name)
		}
	}
}

func TestInitAfterRemovalGoesOnWithTheLedger(t *testing.T) {
	d := start(t)
	d.tidemark("switchover", "--yes")
	d.awaitPoint()
	var removed, begun struct{ Point, Epoch uint64 }
	must(t, json.Unmarshal([]byte(d.tidemark("remove", "--yes", "--json")), &removed))
	for _, server := range d.Leaders("east") {
		var stored uint64
		must(t, d.connect(server.AdminConninfo).QueryRow(t.Context(), `SELECT max(number) FROM tidemark.sync_points`).Scan(&stored))
		if stored != removed.Point {
			t.Fatalf("%s lists sync points up to %d, and the last was %d", server.Name, stored, removed.Point)
		}
	}
	d.exits(4, "rebuild", "--yes")
	west := d.Leaders("west")
	d.exec(d.connect(west[0].Conninfo), `UPDATE shard_0000.accounts SET balance = balance + 1; CREATE TABLE shard_0000.meanwhile AS SELECT 1 AS a`)
	d.exec(d.connect(west[0].Conninfo), `ALTER TABLE shard_0000.accounts ADD note text; ALTER TABLE shard_0001.accounts RENAME TO renamed`)
	d.exec(d.connect(west[1].AdminConninfo), `DROP EXTENSION tidemark`) // the runbook's next step, on one node only

	d.exits(4, "init", "--primary", "east")
	must(t, json.Unmarshal([]byte(d.tidemark("init", "--wait", "--json")), &begun))
	if begun.Epoch != 3 || begun.Point <= removed.Point {
		t.Errorf("removed at sync point %d of epoch 2, and begun again with %+v", removed.Point, begun)
	}
	d.awaitPoint()
	d.tidemark("verify", "--deep")
	d.tidemark("points") // checks the hash chain from the first one on
	d.tidemark("switchover", "--yes")
	d.exec(d.connect(d.Leaders("east")[0].Conninfo), `UPDATE shard_0000.meanwhile SET a = 2`)
	d.awaitPoint()
}

// The site may have been down during a forced failover, of which its etcd knows nothing.
func TestRemovalDoesNotFreeAPrimaryThatMayHaveBeenDeposed(t *testing.T) {
	d, ctx := start(t), t.Context()
	const update = "UPDATE shard_0000.accounts SET balance = balance + 1 WHERE id = 0"
	d.awaitPoint()
	must(t, d.Kill(ctx, "agent:all", "coordinator:all", "server:west-n1"))
	must(t, d.Restart(ctx, "server:east")) // which ends its leases
	if _, err := d.Output(ctx, "remove", "--yes"); err == nil || !strings.Contains(err.Error(), "lease_lapsed") {
		t.Fatalf("with no lease, and a node of the standby silent, remove gave %v", err)
	}
	d.refuses(d.Leaders("east")[0].Conninfo, []string{fenced}, update)

	must(t, d.Start(ctx, "server:west-n1"))
	d.tidemark("remove", "--yes", "--accept-unarchived") // no agent is left to archive
	d.exec(d.connect(d.Leaders("east")[0].Conninfo), update)
}

// The standby has the only copy of the payment, and could never be promoted after a removal.
func TestRemovalOpensNoServerThatLacksAcknowledgedCommits(t *testing.T) {
	t.Parallel()
	d := &deployment{Lab: labtest.Start(t, rig.Options{Nodes: 1, Shards: 1}), t: t}
	ctx, east := t.Context(), d.Leaders("east")[0]
	d.awaitPoint()
	must(t, d.SnapshotDisk(ctx, "server:east"))
	pgtest.Eventually(t, "a payment is made", func() bool {
		return trial.Exec(ctx, east.Conninfo, `CREATE TABLE IF NOT EXISTS public.payments AS SELECT 1 AS id`) == nil
	})
	d.awaitPoint()
	expectRefusal := func(code string) {
		t.Helper()
		pgtest.Eventually(t, "the removal is refused for "+code, func() bool {
			_, err := d.Output(ctx, "remove", "--yes", "--accept-unarchived")
			if err == nil {
				t.Fatalf("in spite of %s, the removal went ahead", code)
			}
			return strings.Contains(err.Error(), code) && strings.Contains(err.Error(), `"tidemark failover"`)
		})
		d.refuses(east.AdminConninfo, []string{fenced}, `CREATE TABLE public.refunds ()`)
	}
	must(t, d.RollBackDisk(ctx, "server:east"))
	expectRefusal("old_disk")
	must(t, d.EmptyDisk(ctx, "server:east"))
	expectRefusal("not_enrolled")

	// An operator who wants that disk all the same releases it by hand.
	must(t, d.Kill(ctx, "agent:east"))
	must(t, trial.Exec(ctx, east.AdminConninfo, `ALTER SYSTEM SET tidemark.require_enrolment = off`, `SELECT pg_reload_conf()`))
	d.says("This ends replication", "remove", "--dry-run")
	d.tidemark("remove", "--yes", "--accept-unarchived")
}

// So it is after a release by hand, once the agent has ended the waiver.
func TestRemovalOpensAWholeDiskThatHasLostOnlyItsEnrolment(t *testing.T) {
	t.Parallel()
	d := &deployment{Lab: labtest.Start(t, rig.Options{Nodes: 1, Shards: 1}), t: t}
	east := d.Leaders("east")[0]
	const create = `CREATE TABLE public.payments ()`
	d.awaitPoint()
	d.exec(d.connect(east.AdminConninfo), `SET tidemark.internal = on; DELETE FROM tidemark.node`)
	d.refuses(east.Conninfo, []string{fenced}, create)
	d.tidemark("remove", "--yes", "--accept-unarchived")
	d.exec(d.connect(east.Conninfo), create)
}

// To the server, the step is a pause in which its monotonic clock stood still, and a forced failover may have passed.
func TestRemovalTakesNoLeaseThatIsInDoubtForItsProof(t *testing.T) {
	t.Parallel()
	d := &deployment{Lab: labtest.Start(t, rig.Options{Nodes: 1, Shards: 1, FakeClocks: true}), t: t}
	ctx := t.Context()
	must(t, d.Kill(ctx, "agent:all", "coordinator:all", "server:west"))
	must(t, d.SetClock(ctx, time.Hour, "server:east"))
	if _, err := d.Output(ctx, "remove", "--dry-run"); err == nil || !strings.Contains(err.Error(), "lease_lapsed") {
		t.Fatalf("remove gave %v", err)
	}
}

// The silent server may have replaced that leader, and have been promoted by force, without this etcd hearing of either.
func TestRemovalTakesNoWordFromAStandbysLeaderThatMayHaveBeenReplaced(t *testing.T) {
	t.Parallel()
	d := &deployment{Lab: labtest.Start(t, rig.Options{Nodes: 1, Shards: 1, Replicas: 1}), t: t}
	ctx := t.Context()
	must(t, d.Kill(ctx, "agent:all", "coordinator:all", "server:west-n0-b"))
	must(t, d.Restart(ctx, "server:east-n0-a")) // which ends its lease
	leader := d.connect(d.Leaders("west")[0].AdminConninfo)
	pgtest.Eventually(t, "the standby's leader has lost its replica", func() bool {
		var alone bool
		must(t, leader.QueryRow(ctx, `SELECT NOT EXISTS (SELECT FROM pg_stat_replication)`).Scan(&alone))
		return alone
	})
	if _, err := d.Output(ctx, "remove", "--dry-run"); err == nil || !strings.Contains(err.Error(), "lease_lapsed") {
		t.Fatalf("remove gave %v", err)
	}
	must(t, d.Start(ctx, "server:west-n0-b"))
	pgtest.Eventually(t, "the removal is allowed", func() bool {
		_, err := d.Output(ctx, "remove", "--dry-run")
		return err == nil
	})
}

// A raise of the transaction ids is a WAL record that only the library can replay, and "remove" lets an operator take the library out.
func TestNoServerHasToReplayARaiseAfterRemoval(t *testing.T) {
	d := start(t)
	d.awaitPoint()
	d.tidemark("switchover", "--yes")
	epochOf := func(conn *pgx.Conn) (epoch int64) {
		must(t, conn.QueryRow(t.Context(), `SELECT tidemark.next_xid() >> 32`).Scan(&epoch))
		return epoch
	}
	var conns []*pgx.Conn
	for i, server := range d.Leaders("west") {
		primary := d.connect(server.AdminConninfo)
		standby := d.connect(d.Leaders("east")[i].AdminConninfo)
		// A standby stays one epoch above the first that its twin has not used.
		pgtest.Eventually(t, "the standby has made its last raise", func() bool { return epochOf(standby) >= epochOf(primary)+2 })
		conns = append(conns, primary, standby)
	}
	d.tidemark("remove", "--yes")
	for _, conn := range conns {
		var checkpointed int64
		must(t, conn.QueryRow(t.Context(), `SELECT split_part(next_xid, ':', 1)::bigint FROM pg_control_checkpoint()`).Scan(&checkpointed))
		if checkpointed != epochOf(conn) {
			t.Errorf("the last checkpoint of the server on port %d is from before its last raise", conn.Config().Port)
		}
	}
}

func TestRemovalLeavesNoHalfOfATransferPrepared(t *testing.T) {
	d, ctx := start(t), t.Context()
	home, other := d.Leaders("east")[0], d.Leaders("east")[1]
	must(t, d.Kill(ctx, "agent:"+other.Name))
	gid := "tidemark:" + string(home.Node) + ":abandoned"
	conn := d.connect(other.Conninfo)
	pgtest.Eventually(t, "a part is prepared", func() bool {
		_, err := conn.Exec(ctx, `ROLLBACK; BEGIN; CREATE SCHEMA half; PREPARE TRANSACTION '`+gid+`'`)
		return err == nil
	})
	d.exits(4, "remove", "--yes")

	must(t, d.Start(ctx, "agent:"+other.Name))
	pgtest.Eventually(t, "its agent has finished it", func() bool {
		var prepared bool
		must(t, conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_prepared_xacts)`).Scan(&prepared))
		return !prepared
	})
	d.tidemark("remove", "--yes")
}

// A server that has been released renews no lease, and takes writes all the same.
func TestNoStandbyIsPromotedBesideAReleasedPrimary(t *testing.T) {
	t.Parallel()
	d := &deployment{Lab: labtest.Start(t, rig.Options{Nodes: 1, Shards: 1}), t: t}
	ctx := t.Context()
	awaitRefusal := func(words string, command ...string) {
		t.Helper()
		pgtest.Eventually(t, command[0]+" says "+words, func() bool {
			_, err := d.Output(ctx, append(command, "--dry-run")...)
			return err != nil && strings.Contains(err.Error(), words)
		})
	}
	east := d.Leaders("east")[0]
	d.exec(d.connect(east.Conninfo), `CREATE TABLE public.payments ()`)
	d.awaitPoint()

	// Nobody has heard of a release by hand, so only the server itself shows it. Its agent would end the waiver.
	must(t, d.Kill(ctx, "agent:east"))
	admin := d.connect(east.AdminConninfo)
	d.exec(admin, `ALTER SYSTEM SET tidemark.require_enrolment = off`)
	d.exec(admin, `SELECT pg_reload_conf(); SET tidemark.internal = on; DELETE FROM tidemark.node`)
	awaitRefusal("takes writes without a lease", "failover", "--to", "west", "--accept-loss")
	awaitRefusal("takes writes without a lease", "rebuild")
	must(t, d.Start(ctx, "agent:east"))

	// The standby remembers a removal, even if etcd has lost it and the primary cannot be asked.
	d.tidemark("remove", "--yes")
	must(t, d.Kill(ctx, "server:east"))
	must(t, d.LoseEtcd(ctx))
	awaitRefusal("has been removed", "rebuild", "--without", "east")
}

// While sync points flow, this archive is written only once an hour.
func TestRemovalLeavesEverySyncPointInTheArchive(t *testing.T) {
	t.Parallel()
	rarely := func(c *config.Config) { c.Archive.Every = time.Hour }
	d := &deployment{Lab: labtest.Start(t, rig.Options{Nodes: 1, Shards: 1, Tune: rarely}), t: t}
	d.exec(d.connect(d.Leaders("east")[0].Conninfo), `CREATE TABLE public.payments AS SELECT 1 AS id`)
	d.awaitPoint()
	var removed struct{ Point uint64 }
	must(t, json.Unmarshal([]byte(d.tidemark("remove", "--yes", "--json")), &removed))
	var listed struct{ Restorable []archive.Run }
	must(t, json.Unmarshal([]byte(d.tidemark("archive", "list", "--json")), &listed))
	if len(listed.Restorable) != 1 || listed.Restorable[0].To.Number != removed.Point {
		t.Fatalf("the last sync point was %d, and the archive can restore %v", removed.Point, listed.Restorable)
	}
}

// A restored etcd could promote a standby that has not heard of the removal.
func TestRemovalAsksBeforeItLeavesAStandbyUntold(t *testing.T) {
	t.Parallel()
	d := &deployment{Lab: labtest.Start(t, rig.Options{Nodes: 1, Shards: 1}), t: t}
	ctx := t.Context()
	d.exec(d.connect(d.Leaders("east")[0].Conninfo), `CREATE TABLE public.payments AS SELECT 1 AS id`)
	d.awaitPoint()
	must(t, d.Kill(ctx, "server:west"))
	if _, err := d.Output(ctx, "remove", "--yes", "--accept-unarchived"); err == nil || !strings.Contains(err.Error(), "--without-standby") {
		t.Fatalf("with the standby down, remove gave %v", err)
	}
	d.tidemark("remove", "--yes", "--accept-unarchived", "--without-standby")

	must(t, d.Start(ctx, "server:west"))
	pgtest.Eventually(t, "the former standby can be read, and keeps no WAL", func() bool {
		done, _ := trial.Ask[bool](ctx, d.Leaders("west")[0].Conninfo, `SELECT NOT EXISTS (SELECT FROM pg_replication_slots) FROM public.payments`)
		return done
	})
}

// The ledger has the sync points from before the removal, but the primary has no fence until its first lease.
func TestNoFailoverComesBetweenASecondInitAndItsFirstSyncPoint(t *testing.T) {
	t.Parallel()
	d := &deployment{Lab: labtest.Start(t, rig.Options{Nodes: 1, Shards: 1}), t: t}
	ctx := t.Context()
	d.awaitPoint()
	d.tidemark("remove", "--yes")
	must(t, d.Kill(ctx, "agent:all"))
	d.tidemark("init")
	must(t, d.Kill(ctx, "server:east"))
	if _, err := d.Output(ctx, "failover", "--to", "west", "--accept-loss", "--dry-run"); err == nil || !strings.Contains(err.Error(), "no sync point has been published since") {
		t.Fatalf("the failover gave %v", err)
	}
}

// Only a rejoin can list what a failover has lost, and none is possible after a removal.
func TestRemovalAsksBeforeItGivesUpTheListOfLostWrites(t *testing.T) {
	d := startWithPayments(t, rig.Options{Nodes: 1, Shards: 1})
	must(t, d.Kill(t.Context(), "east"))
	pgtest.Eventually(t, "the failover ends", func() bool {
		_, err := d.Output(t.Context(), "failover", "--to", "west", "--yes", "--accept-loss")
		return err == nil
	})
	must(t, d.Mend(t.Context()))
	d.awaitRemovalRefused("--discard-unreported", "--accept-unarchived")
	d.tidemark("remove", "--yes", "--accept-unarchived", "--discard-unreported")
}

// awaitRemovalRefused passes over other refusals, but no removal may succeed.
func (d *deployment) awaitRemovalRefused(words string, flags ...string) {
	d.t.Helper()
	pgtest.Eventually(d.t, "the removal is refused with "+words, func() bool {
		_, err := d.Output(d.t.Context(), append([]string{"remove", "--yes"}, flags...)...)
		if err == nil {
			d.t.Fatal("the removal went ahead")
		}
		return strings.Contains(err.Error(), words)
	})
}

// The twins differ, and the standby is paused, so no base snapshot could follow the changes. None is needed.
func TestRemovalAfterAChangeByHandLeavesEverySyncPointRestorable(t *testing.T) {
	d, ctx := startWithPayments(t, rig.Options{Nodes: 1, Shards: 1}), t.Context()
	byHand := func(cluster, sql string) {
		must(t, trial.Exec(ctx, d.Leaders(cluster)[0].AdminConninfo, `SET tidemark.internal = on`, sql))
	}
	d.awaitRestorable()
	const function = `CREATE FUNCTION public.reference() RETURNS text RETURN 'x'`
	byHand("east", function)
	byHand("west", function)
	byHand("west", `COMMENT ON TABLE public.payments IS 'only here'`)
	must(t, trial.Exec(ctx, d.Leaders("east")[0].AdminConninfo, `CREATE TABLE public.refunds (reference text DEFAULT public.reference())`))
	point := d.awaitPoint().Point
	run := func(args ...string) {
		t.Helper()
		_, err := d.Output(ctx, args...)
		must(t, err)
	}
	run("pause", "--yes")
	byHand("east", `COMMENT ON TABLE public.payments IS 'during the pause'`)
	run("remove", "--yes")

	target, err := d.Spare(ctx, "audit")
	must(t, err)
	run("restore", "--point", fmt.Sprint(point), "--into", target.ConfigPath())
	right, err := trial.Ask[bool](ctx, target.Leaders("east")[0].AdminConninfo,
		`SELECT to_regclass('public.refunds') IS NOT NULL AND obj_description('public.payments'::regclass) IS NULL`)
	if !right {
		t.Errorf("the restore does not have the schema that the primary had (%v)", err)
	}
}

// awaitRestorable waits until the archive can restore the present.
func (d *deployment) awaitRestorable() {
	d.t.Helper()
	point := d.awaitPoint().Point
	pgtest.Eventually(d.t, "the archive has the sync point", func() bool {
		var listed struct{ Restorable []archive.Run }
		out, _ := d.Output(d.t.Context(), "archive", "list", "--json")
		return json.Unmarshal(out, &listed) == nil && len(listed.Restorable) > 0 && listed.Restorable[len(listed.Restorable)-1].To.Number >= point
	})
}

// etcd admits no new leader once a removal has begun.
func TestRemovalIsRepeatedAfterALeaderHasMoved(t *testing.T) {
	d, ctx := startWithPayments(t, rig.Options{Nodes: 1, Shards: 1, Replicas: 1}), t.Context()
	folder := filepath.Join(d.Dir, "archive")
	must(t, os.Rename(folder, folder+"-away"))
	must(t, os.WriteFile(folder, nil, 0o644))
	d.awaitPoint()

	first := d.Tidemark(ctx, "remove", "--yes")
	said, err := os.Create(filepath.Join(t.TempDir(), "said"))
	must(t, err)
	defer said.Close()
	first.Stdout, first.Stderr = said, said
	must(t, first.Start())
	pgtest.Eventually(t, "the removal waits for the archive", func() bool {
		text, _ := os.ReadFile(said.Name())
		return strings.Contains(string(text), "is released")
	})
	_ = first.Process.Kill()
	_ = first.Wait()

	servers := d.Servers()
	successor := servers[slices.IndexFunc(servers, func(s rig.Server) bool { return s.Name == "east-n0-b" })].AdminConninfo
	must(t, d.Kill(ctx, "server:east-n0-a"))
	must(t, trial.Exec(ctx, successor, `ALTER SYSTEM SET synchronous_standby_names = ''`, `SELECT pg_reload_conf(), pg_promote()`))
	require := func(value string) {
		must(t, trial.Exec(ctx, successor, `ALTER SYSTEM SET tidemark.require_enrolment = `+value, `SELECT pg_reload_conf()`))
		pgtest.Eventually(t, "the setting is "+value, func() bool {
			now, _ := trial.Ask[string](ctx, successor, `SHOW tidemark.require_enrolment`)
			return now == value
		})
	}
	must(t, d.Kill(ctx, "agent:east-n0-b"))
	require("on")
	d.awaitRemovalRefused("is still fenced", "--accept-unarchived")
	require("off")
	d.tidemark("remove", "--yes", "--accept-unarchived")
}
