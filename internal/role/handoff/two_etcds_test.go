package handoff_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/role/rebuild"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/syncpoint/coordinator"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/truetime"
	"github.com/tidemark-db/tidemark/internal/wire"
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
	pgtest.Must(t, lab.RollBackEtcdUnseen(ctx))
	renewers, err := lab.Select("agent:east", "coordinator:east")
	pgtest.Must(t, err)
	pgtest.Eventually(t, "all who could renew east's lease refuse to", func() bool {
		if takesWrites(t, lab, "east") {
			t.Fatalf("the deposed east takes writes. West does too: %v", takesWrites(t, lab, "west"))
		}
		return !slices.ContainsFunc(renewers, func(p topology.Process) bool { return !strings.Contains(lab.LogTail(p.ID(), 1<<20), "lease_lapsed") })
	})
}

func startWithShortLeases(t *testing.T) *rig.Lab {
	t.Parallel()
	return labtest.Start(t, rig.Options{Nodes: 1, Shards: 1, Tune: func(c *config.Config) { c.Lease = 3 * time.Second }})
}

// commandAt reaches the deployment as a machine at one site does.
func commandAt(t *testing.T, lab *rig.Lab, site string, args ...string) *exec.Cmd {
	return lab.Tidemark(t.Context(), append([]string{"--config", lab.SiteConfigPath(site)}, args...)...)
}

// rebuildWithoutWest gives east an etcd of its own.
func rebuildWithoutWest(t *testing.T, lab *rig.Lab) {
	t.Helper()
	if said, err := commandAt(t, lab, "east", "rebuild", "--yes", "--without", "west").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
}

// The rebuild has heard from both sides, and stalls. West is then cut off and promoted by force while east's node is down, and that returns.
func TestARebuildThatStalledGivesADeposedPrimaryNoLease(t *testing.T) {
	lab, ctx := startWithShortLeases(t), t.Context()
	cfg, err := config.Load(lab.SiteConfigPath("east"))
	pgtest.Must(t, err)
	network, err := transport.New(cfg, "")
	pgtest.Must(t, err)
	etcd, err := store.Open(cfg, "", network)
	pgtest.Must(t, err)
	defer etcd.Close()
	stalled := false
	builder := rebuild.Rebuilder{Config: cfg, Store: etcd, Transport: network, Time: truetime.New(cfg, network), Say: func(step string, _ ...any) {
		if step != "writing the records" {
			return
		}
		stalled = true
		pgtest.Must(t, lab.Partition(ctx, "west"))
		pgtest.Must(t, lab.Kill(ctx, "east-n0"))
		if said, err := commandAt(t, lab, "west", "failover", "--to", "west", "--force", "--yes", "--accept-loss", "--accept-unarchived").CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, said)
		}
		pgtest.Must(t, lab.Start(ctx, "east-n0"))
	}}
	var plan rebuild.Plan
	pgtest.Eventually(t, "every server answers the survey", func() bool {
		plan, err = builder.Plan(ctx)
		return err == nil
	})
	result, err := builder.Run(ctx, plan)
	if !stalled {
		t.Fatalf("the rebuild ended early: %v", err)
	}
	if err == nil && result.Fenced == nil || takesWrites(t, lab, "east") {
		t.Fatalf("the deposed east was given a lease. West takes writes: %v", takesWrites(t, lab, "west"))
	}
}

// West and the witness are down while east is given a new etcd. They return with a quorum of the old one, where east is silent.
func TestAFailoverBesideARebuiltEtcdNeedsTheOperatorsWord(t *testing.T) {
	lab := startWithShortLeases(t)
	ctx := t.Context()
	pgtest.Must(t, lab.Kill(ctx, "west", "witness"))
	rebuildWithoutWest(t, lab)
	pgtest.Must(t, lab.Partition(ctx, "east"))
	pgtest.Must(t, lab.Start(ctx, "west", "witness"))

	fromWest := func(args ...string) (string, error) {
		said, err := commandAt(t, lab, "west", args...).CombinedOutput()
		return string(said), err
	}
	pgtest.Eventually(t, "the old etcd has a quorum", func() bool {
		_, err := fromWest("handoffs")
		return err == nil
	})
	if said, err := fromWest("failover", "--to", "west", "--yes", "--accept-loss"); err == nil || !strings.Contains(said, "--force") {
		t.Fatalf("the failover was not refused in favour of --force, and west takes writes: %v\n%s", takesWrites(t, lab, "west"), said)
	}
	pgtest.Eventually(t, "status does not call east lost", func() bool {
		said, _ := fromWest("status")
		return strings.Contains(said, "primary_unknown")
	})

	pgtest.Must(t, lab.Kill(ctx, "east"))
	if said, err := fromWest("failover", "--to", "west", "--yes", "--accept-loss", "--force"); err != nil {
		t.Fatalf("with the operator's word: %v\n%s", err, said)
	}
}

// West's coordinator is frozen before a failover begins, and so hears of it only after east has been given a new etcd.
func TestLateNewsOfAFailoverMakesNoSecondPrimary(t *testing.T) {
	lab := startWithShortLeases(t)
	ctx := t.Context()
	pgtest.Must(t, lab.Partition(ctx, "east"))
	pgtest.Must(t, lab.Pause(ctx, "coordinator:west", "agent:west"))
	// Without west's agent the failover cannot end, however slow this test is.
	failover := commandAt(t, lab, "west", "failover", "--to", "west", "--yes", "--accept-loss")
	said, err := failover.StderrPipe()
	pgtest.Must(t, err)
	failover.Stdout = failover.Stderr
	pgtest.Must(t, failover.Start())
	for all, part := "", make([]byte, 4096); !strings.Contains(all, "catching_up"); {
		n, err := said.Read(part)
		if err != nil {
			t.Fatalf("%v\n%s", err, all)
		}
		all += string(part[:n])
	}
	pgtest.Must(t, failover.Process.Kill())
	_ = failover.Wait()
	pgtest.Must(t, lab.Pause(ctx, "west", "witness"))
	rebuildWithoutWest(t, lab)

	pgtest.Must(t, lab.Resume(ctx, "west", "witness"))
	pgtest.Eventually(t, "west has been promoted, and is refused a lease", func() bool {
		if takesWrites(t, lab, "west") {
			t.Fatalf("west takes writes. East does too: %v", takesWrites(t, lab, "east"))
		}
		return strings.Contains(lab.LogTail("agent-"+lab.Leaders("west")[0].Name, 1<<20), "lease_lapsed")
	})
}

// The standby's only server has lost its disk, and so have the standby's coordinators. The primary's are down. So only the archive
// knows of the lost sync points.
func TestThePrimaryAloneCanTellThatEtcdHasGoneBack(t *testing.T) {
	t.Parallel()
	lab, ctx := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1, Tune: func(c *config.Config) { c.Archive.URL = "" }}), t.Context()
	pgtest.Must(t, lab.SnapshotEtcd(ctx))
	lost := pointAfter(t, lab, "CREATE TABLE public.after_snapshot (id int PRIMARY KEY)")
	cfg, err := config.Load(lab.ConfigPath())
	pgtest.Must(t, err)
	network, err := transport.New(cfg, "")
	pgtest.Must(t, err)
	pgtest.Eventually(t, "the primary's agent has heard of the sync point", func() bool {
		agents := coordinator.AskOverheard(ctx, network, nil, cfg.Cluster("east").Servers())
		return len(agents) > 0 && int64(agents[0].Overheard.Number) > lost
	})

	pgtest.Must(t, lab.Kill(ctx, "agent:west", "agent:east", "coordinator:all"))
	pgtest.Must(t, lab.RollBackEtcdUnseen(ctx))
	pgtest.Must(t, lab.Start(ctx, "agent:east"))
	pgtest.Eventually(t, "status advises a rebuild on the word of that agent's disk", func() bool {
		said, _ := lab.Output(ctx, "status")
		return strings.Contains(string(said), "tidemark rebuild") && strings.Contains(string(said), "the agent of east-n0-a has seen")
	})
	pgtest.Must(t, lab.EmptyDisk(ctx, "server:west", "coordinator:all"))
	coordinators, err := lab.Select("coordinator:west")
	pgtest.Must(t, err)
	pgtest.Eventually(t, "a coordinator with a new disk refuses to publish", func() bool {
		return slices.ContainsFunc(coordinators, func(p topology.Process) bool {
			return strings.Contains(lab.LogTail(p.ID(), 1<<20), "has seen sync point")
		})
	})
}

func TestAPrimaryThatWasSilentIsAskedAgainWhetherEtcdHasGoneBack(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1, Tune: func(c *config.Config) { c.Archive.URL = "" }})
	ctx := t.Context()
	pgtest.Must(t, lab.SnapshotEtcd(ctx))
	lost := pointAfter(t, lab, "CREATE TABLE public.after_snapshot (id int PRIMARY KEY)")
	cfg, err := config.Load(lab.ConfigPath())
	pgtest.Must(t, err)
	network, err := transport.New(cfg, "")
	pgtest.Must(t, err)
	// The agent answers from its memory, and writes each sync point to its file before it takes in the next.
	var heard uint64
	pgtest.Eventually(t, "the primary's agent has stored the sync point", func() bool {
		agents := coordinator.AskOverheard(ctx, network, nil, cfg.Cluster("east").Servers())
		if len(agents) == 0 {
			return false
		}
		point := agents[0].Overheard
		if heard == 0 && int64(point.Number) > lost {
			heard = point.Number
		}
		return heard != 0 && point.Number > heard
	})

	pgtest.Must(t, lab.Kill(ctx, "agent:west", "agent:east", "coordinator:all"))
	pgtest.Must(t, lab.RollBackEtcdUnseen(ctx))
	pgtest.Must(t, lab.EmptyDisk(ctx, "server:west", "coordinator:all"))
	pgtest.Eventually(t, "a coordinator has taken etcd's word, and runs the barrier", func() bool {
		return slices.ContainsFunc(cfg.Cluster("west").Coordinators, func(c config.Coordinator) bool {
			conn, err := network.Shared(c.Address)
			pgtest.Must(t, err)
			status, _ := wire.NewStatusClient(conn).Describe(ctx, &wire.StatusRequest{})
			return status.GetPublishing()
		})
	})
	pgtest.Must(t, lab.Start(ctx, "agent:east", "agent:west"))
	coordinators, err := lab.Select("coordinator:west")
	pgtest.Must(t, err)
	west := lab.Leaders("west")[0].AdminConninfo
	pgtest.Eventually(t, "it refuses to publish", func() bool {
		if newest, _ := trial.Ask[int64](ctx, west, `SELECT coalesce(max(number), 0) FROM tidemark.markers`); newest >= lost {
			t.Fatalf("sync point %d was published a second time", lost)
		}
		return slices.ContainsFunc(coordinators, func(p topology.Process) bool {
			return strings.Contains(lab.LogTail(p.ID(), 1<<20), "has seen sync point")
		})
	})
}

func TestARestoredEtcdRepeatsNoNumberBesideAnEmptyStandby(t *testing.T) {
	t.Parallel()
	lab, ctx := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1}), t.Context()
	pgtest.Must(t, lab.SnapshotEtcd(ctx))
	lost := pointAfter(t, lab, "CREATE TABLE public.after_snapshot (id int PRIMARY KEY)")
	pointAfter(t, lab, "INSERT INTO public.after_snapshot VALUES (1)")
	west := lab.Leaders("west")[0].AdminConninfo
	describe := fmt.Sprintf("SELECT coalesce(max(u || ' ' || d), '') FROM tidemark.sync_points WHERE number = %d", lost)
	published, err := trial.Ask[string](ctx, west, describe)
	pgtest.Must(t, err)
	notRepeated := func() {
		if now, _ := trial.Ask[string](ctx, west, describe); now != "" && now != published {
			t.Fatalf("sync point %d was %q, and is now %q", lost, published, now)
		}
	}

	pgtest.Eventually(t, "the archive has the sync point", func() bool {
		_, err := lab.Output(ctx, "verify", "--archive", "--point", fmt.Sprint(lost))
		return err == nil
	})
	pgtest.Must(t, lab.Kill(ctx, "agent:west", "coordinator:all"))
	pgtest.Must(t, lab.RollBackEtcdUnseen(ctx))
	pgtest.Must(t, lab.EmptyDisk(ctx, "server:west", "coordinator:west"))
	pgtest.Must(t, lab.Start(ctx, "agent:west"))
	coordinators, err := lab.Select("coordinator:west")
	pgtest.Must(t, err)
	pgtest.Eventually(t, "the coordinator refuses to publish, and status advises a rebuild", func() bool {
		notRepeated()
		said, _ := lab.Output(ctx, "status")
		return strings.Contains(string(said), "tidemark rebuild") && slices.ContainsFunc(coordinators, func(p topology.Process) bool {
			return strings.Contains(lab.LogTail(p.ID(), 1<<20), "has seen sync point")
		})
	})
	var rebuilt struct {
		FirstNumber uint64 `json:"first_number"`
	}
	pgtest.Eventually(t, "a rebuild succeeds", func() bool {
		said, err := lab.Output(ctx, "rebuild", "--yes", "--json")
		return err == nil && json.Unmarshal(said, &rebuilt) == nil
	})
	pointAfter(t, lab, "INSERT INTO public.after_snapshot VALUES (2)")
	notRepeated()

	// The rebuild skips a thousand numbers beyond all that can have been used.
	if _, err := lab.Output(ctx, "verify", "--point", fmt.Sprint(rebuilt.FirstNumber-1)); err == nil || !strings.Contains(err.Error(), "skipped") {
		t.Errorf("a number in the gap is verified with: %v", err)
	}
}

func TestARebuildWaitsForTheStandbysAgentsSoThatWritesResume(t *testing.T) {
	t.Parallel()
	lab, ctx := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1}), t.Context()
	pgtest.Must(t, lab.Kill(ctx, "agent:west"))
	pgtest.Must(t, lab.EmptyDisk(ctx, "etcd:all"))
	var said string
	pgtest.Eventually(t, "a rebuild succeeds", func() bool {
		command := lab.Tidemark(ctx, "rebuild", "--yes")
		commentary, err := command.StderrPipe()
		pgtest.Must(t, err)
		command.Stdout = command.Stderr
		pgtest.Must(t, command.Start())
		said = ""
		for lines := bufio.NewScanner(commentary); lines.Scan(); said += lines.Text() + "\n" {
			if strings.Contains(lines.Text(), "waiting for the agents of west") {
				pgtest.Must(t, lab.Start(ctx, "agent:west"))
			}
		}
		return command.Wait() == nil
	})
	if !strings.Contains(said, "waiting for the agents of west") || strings.Contains(said, "take no writes yet") {
		t.Errorf("the rebuild did not wait until the primary took writes:\n%s", said)
	}
}

// The lease is long, so that the member is back in time on any machine. The scenario lapsed-leases has to allow for one that is late.
func TestAMemberOfEtcdThatRestartsWithinALeaseNeedsNoOperator(t *testing.T) {
	t.Parallel()
	const lease = time.Minute
	lab := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1, Tune: func(c *config.Config) { c.Lease = lease }})
	ctx := t.Context()
	pgtest.Must(t, lab.Kill(ctx, "west"))
	pgtest.Must(t, lab.Restart(ctx, "etcd:witness"))
	restarted := time.Now()
	pgtest.Eventually(t, "east has a lease that began after the restart", func() bool {
		renewed := fmt.Sprintf(`SELECT writable AND lease_ms > %d FROM tidemark.state()`, (lease - time.Since(restarted)).Milliseconds())
		fresh, _ := trial.Ask[bool](ctx, lab.Leaders("east")[0].AdminConninfo, renewed)
		return fresh
	})
}

// Every process that had seen the lost sync points comes back with an empty disk, and there is no archive.
func TestNoNumberIsRepeatedThoughNobodyRemembersTheLedger(t *testing.T) {
	t.Parallel()
	lab, ctx := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1, Tune: func(c *config.Config) { c.Archive.URL = "" }}), t.Context()
	// loseStandby gives the first marker that the new disk stores.
	loseStandby := func(statement string) (first, skipped int64) {
		pgtest.Must(t, lab.EmptyDisk(ctx, "server:west", "coordinator:all", "agent:all"))
		west := lab.Leaders("west")[0].AdminConninfo
		pgtest.Eventually(t, "the standby has a sync point again", func() bool {
			first, _ = trial.Ask[int64](ctx, west, `SELECT min(number) FROM tidemark.markers WHERE u >= (SELECT ready_at FROM tidemark.copy)`)
			return first > 0
		})
		pointAfter(t, lab, statement)
		pgtest.Eventually(t, "a marker says that it follows the copy", func() bool {
			flagged, _ := trial.Ask[bool](ctx, west, `SELECT bool_or(departs) FROM tidemark.markers WHERE u >= (SELECT ready_at FROM tidemark.copy)`)
			return flagged
		})
		skipped, err := trial.Ask[int64](ctx, west, `SELECT sum(skipped)::bigint FROM tidemark.markers`)
		pgtest.Must(t, err)
		return first, skipped
	}
	pointAfter(t, lab, "CREATE TABLE public.t (id int PRIMARY KEY)")
	if _, skipped := loseStandby("INSERT INTO public.t VALUES (1)"); skipped != 0 {
		t.Fatalf("%d numbers were skipped, although etcd had not restarted", skipped)
	}

	pgtest.Must(t, lab.SnapshotEtcd(ctx))
	pointAfter(t, lab, "INSERT INTO public.t VALUES (2)")
	lost := pointAfter(t, lab, "INSERT INTO public.t VALUES (3)")
	pgtest.Must(t, lab.Kill(ctx, "agent:all", "coordinator:all"))
	pgtest.Must(t, lab.RollBackEtcdUnseen(ctx))
	if first, _ := loseStandby("INSERT INTO public.t VALUES (4)"); first <= lost {
		t.Fatalf("the ledger goes on at %d, and %d had been published", first, lost)
	}
}

func TestNoNumberIsRepeatedAfterASnapshotFromTheStartOfAReign(t *testing.T) {
	o, ctx := start(t, rig.Options{Nodes: 1, Shards: 1, Tune: func(c *config.Config) { c.Archive.URL = "" }}), t.Context()
	pointAfter(t, o.Lab, "CREATE TABLE public.t (id int PRIMARY KEY)")
	pgtest.Must(t, o.Kill(ctx, "coordinator:east"))
	_, err := o.Output(ctx, "failover", "--to", "west", "--accept-loss", "--yes")
	pgtest.Must(t, err)
	newest := func() (number int64) {
		pgtest.Eventually(t, "east has a sync point of the new reign", func() bool {
			number, _ = trial.Ask[int64](ctx, o.Leaders("east")[0].AdminConninfo, `SELECT min(number) FROM tidemark.markers WHERE epoch > 1`)
			return number > 0
		})
		return number
	}
	pgtest.Must(t, o.SnapshotEtcd(ctx))
	pgtest.Must(t, o.Start(ctx, "coordinator:east"))
	_, err = o.Output(ctx, "rejoin", "--yes")
	pgtest.Must(t, err)
	lost := newest()
	if skipped := o.ask("east", 0, `SELECT sum(skipped)::bigint FROM tidemark.markers`); skipped != 0 {
		t.Fatalf("%d numbers were skipped, although east had kept its disk", skipped)
	}

	pgtest.Must(t, o.Kill(ctx, "agent:all", "coordinator:all"))
	pgtest.Must(t, o.RollBackEtcdUnseen(ctx))
	pgtest.Must(t, o.EmptyDisk(ctx, "server:east", "coordinator:all", "agent:all"))
	if first := newest(); first <= lost {
		t.Fatalf("the ledger goes on at %d, and %d had been published", first, lost)
	}
}

func TestAFailoverRepeatsNoNumberThoughNobodyRemembersTheLedger(t *testing.T) {
	o, ctx := start(t, rig.Options{Nodes: 1, Shards: 1, Tune: shortLease}), t.Context()
	o.awaitArchived(uint64(pointAfter(t, o.Lab, "CREATE TABLE public.t (id int PRIMARY KEY)")))
	pgtest.Must(t, o.Kill(ctx, "east", "west", "witness"))
	pgtest.Must(t, o.Start(ctx, "etcd:all"))
	pgtest.Must(t, o.EmptyDisk(ctx, "server:west", "coordinator:west", "agent:west"))
	_, err := o.Output(ctx, "failover", "--to", "west", "--accept-loss", "--accept-unarchived", "--yes")
	pgtest.Must(t, err)
	if first := o.role().FirstNumber; first == 0 {
		t.Error("the numbers go on, although etcd may have been restored")
	}
}

func TestAForcedDryRunMakesTheFailoversChecksWithoutAQuorum(t *testing.T) {
	o, ctx := start(t, rig.Options{Nodes: 1, Shards: 1, Tune: shortLease}), t.Context()
	pointAfter(t, o.Lab, "CREATE SEQUENCE public.s")
	pointAfter(t, o.Lab, "CREATE TABLE public.tickets (n text DEFAULT current_setting('app.prefix') || nextval('public.s'))")
	pgtest.Must(t, o.Kill(ctx, "east", "witness"))

	const command = "failover --to west --force --accept-loss --accept-unarchived"
	o.expectError("--accept-short-gaps", command+" --dry-run")
	_, err := o.Output(ctx, strings.Fields(command+" --accept-short-gaps --dry-run")...)
	pgtest.Must(t, err)
	if epoch := o.ask("west", 0, `SELECT highest_epoch FROM tidemark.pins`); epoch != 1 {
		t.Errorf("a dry run has fenced the standby with epoch %d", epoch)
	}
	_, err = o.Output(ctx, strings.Fields(command+" --accept-short-gaps --yes")...)
	pgtest.Must(t, err)
}

// Every disk may have been put back to one instant, and nothing that runs could tell.
func TestNumbersAreSkippedAfterATotalRestartAndAfterNoOther(t *testing.T) {
	t.Parallel()
	lab, ctx := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1}), t.Context()
	pointAfter(t, lab, "CREATE TABLE public.t (id int PRIMARY KEY)")
	skipsAfterRestartOf := func(targets ...string) bool {
		pgtest.Must(t, lab.Kill(ctx, targets...))
		pgtest.Must(t, lab.Mend(ctx))
		pgtest.Eventually(t, "east takes writes", func() bool { return trial.Exec(ctx, lab.Leaders("east")[0].Conninfo, "DELETE FROM public.t") == nil })
		pointAfter(t, lab, "DELETE FROM public.t")
		skipped, err := trial.Ask[bool](ctx, lab.Leaders("west")[0].AdminConninfo, `SELECT bool_or(skipped > 0) FROM tidemark.markers`)
		pgtest.Must(t, err)
		return skipped
	}
	if skipsAfterRestartOf("etcd:all", "agent:all", "coordinator:all") {
		t.Fatal("numbers were skipped, although the standby's server ran on")
	}
	if skipsAfterRestartOf("west") {
		t.Fatal("numbers were skipped, although most of etcd ran on")
	}
	if !skipsAfterRestartOf("east", "west", "witness") {
		t.Fatal("the ledger goes on with the next number, which disks from a later time may have used")
	}
}
