package handoff_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/standby/second"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/objectstore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// unarchivedSite has a table public.paid on node n0, with one row that is published and that the archive lacks.
type unarchivedSite struct {
	operator
	bucket *objectstore.Server
}

func startUnarchivedSite(t *testing.T, nodes int) unarchivedSite {
	bucket := objectstore.Start(t)
	o := unarchivedSite{startAlone(t, rig.Options{Nodes: nodes, Shards: nodes, Tune: func(c *config.Config) { c.Archive.URL = bucket.URL }}), bucket}
	o.awaitPoint("east")
	o.awaitCompleteArchive()
	pgtest.Eventually(t, "a partner knows that the archive has a base", func() bool { return len(o.secondSpoolFiles("ground")) > 0 })
	bucket.Set(objectstore.ReadOnly)
	pgtest.Must(t, trial.Exec(t.Context(), o.Leaders("east")[0].Conninfo, "CREATE TABLE public.paid (id serial PRIMARY KEY)", "INSERT INTO public.paid DEFAULT VALUES"))
	o.awaitPoint("east")
	return o
}

func (o unarchivedSite) secondSpoolFiles(pattern string) []string {
	files, err := filepath.Glob(filepath.Join(o.Dir, "state", "west-*", "second", "n0", pattern))
	pgtest.Must(o.t, err)
	return files
}

// keptBy asks a coordinator for its second spool of n0. It gives the zero value if that does not answer.
func (o operator) keptBy(coordinator string) second.Kept {
	cfg, err := config.Load(o.ConfigPath())
	pgtest.Must(o.t, err)
	network, err := transport.New(cfg, "")
	pgtest.Must(o.t, err)
	keeper, err := cfg.Coordinator(coordinator)
	pgtest.Must(o.t, err)
	conn, err := network.Dial(keeper.Address)
	pgtest.Must(o.t, err)
	defer conn.Close()
	described, _ := wire.NewStatusClient(conn).Describe(o.t.Context(), &wire.StatusRequest{})
	for _, kept := range described.GetSecondSpools() {
		if kept.Node == "n0" {
			return second.KeptOf(kept)
		}
	}
	return second.Kept{}
}

// awaitDeputy waits until a coordinator could stand in for n0, and has synced its commits up to u.
func (o operator) awaitDeputy(coordinator string, u fleet.Timestamp) {
	pgtest.Eventually(o.t, coordinator+" has synced the frames, and knows that the archive has a base", func() bool {
		kept := o.keptBy(coordinator)
		return kept.Grounded && kept.Starts < kept.Durable && kept.Durable >= u
	})
}

func (o unarchivedSite) awaitCompleteArchive() {
	pgtest.Eventually(o.t, "the archive has every sync point", func() bool {
		_, err := o.Output(o.t.Context(), "archive", "check")
		return err == nil
	})
}

// payAndSecure adds a row, and waits until the watermark has passed it.
func (o unarchivedSite) payAndSecure() {
	o.ask("east", 0, "INSERT INTO public.paid DEFAULT VALUES RETURNING id")
	clock := o.ask("east", 0, "SELECT tidemark.clock()")
	pgtest.Eventually(o.t, "the commit is secured", func() bool {
		now, _ := o.store.Overview(o.t.Context())
		return int64(now.Secured) > clock
	})
}

func (o unarchivedSite) expectPaid(rows int64) {
	if got := o.ask("west", 0, "SELECT count(*) FROM public.paid"); got != rows {
		o.t.Fatalf("the new primary has %d rows of %d", got, rows)
	}
	o.ask("west", 0, "INSERT INTO public.paid DEFAULT VALUES RETURNING id")
	o.bucket.Set(objectstore.Well)
	o.awaitCompleteArchive()
}

func TestAFailoverKeepsWhatWasSecuredForAMachineThatNeverReturns(t *testing.T) {
	o := startUnarchivedSite(t, 2)
	ctx := t.Context()
	pgtest.Must(t, o.Kill(ctx, "west-n0"))
	o.payAndSecure()
	pgtest.Must(t, o.Restart(ctx, "agent:west-n1", "agent:east-n0"))
	o.payAndSecure()

	var report status.Report
	out, _ := o.Tidemark(ctx, "status", "--json").Output()
	if pgtest.Must(t, json.Unmarshal(out, &report)); len(report.Refills) != 1 || report.Refills[0].Partner != "west-n1-a" || report.Refills[0].Millis == 0 {
		t.Errorf("status does not say what a failover would need for the dead node: %s", out)
	}

	pgtest.Must(t, o.Kill(ctx, "east"))
	o.expectError("An empty server in its place", "failover --yes --to west --deadline 1s")
	pgtest.Must(t, o.EmptyDisk(ctx, "west-n0"))
	o.expect("west", 2, "failover --yes --to west --deadline 2m")
	o.expectPaid(3)
}

func TestANodeThatIsPromotedWithoutItsMachineOpensAtAPointThatTheArchiveLacks(t *testing.T) {
	o := startUnarchivedSite(t, 1)
	ctx := t.Context()
	t.Log("the partner changes, and the new one gets all that the archive lacks")
	pgtest.Must(t, o.Kill(ctx, "west-c0"))
	pgtest.Must(t, os.RemoveAll(filepath.Join(o.Dir, "state", "west-c0", "second")))
	o.payAndSecure()
	o.awaitPoint("east")
	head, err := o.store.Head(ctx)
	pgtest.Must(t, err)
	o.awaitDeputy("west-c1", head.U)

	pgtest.Must(t, o.Kill(ctx, "west-n0"))
	o.payAndSecure()
	pgtest.Must(t, o.Kill(ctx, "east"))
	o.expectError("(unfinished)", "failover --yes --to west --deadline 1s --accept-loss")
	pgtest.Eventually(t, "the roles are swapped", func() bool {
		role, _ := o.store.Role(ctx)
		return role.Primary == "west"
	})
	pgtest.Must(t, o.EmptyDisk(ctx, "west-n0"))
	o.expect("west", 2, "failover --yes --to west --deadline 2m")
	o.expectPaid(2)

	report := filepath.Join(t.TempDir(), "unapplied")
	pgtest.Eventually(t, "there is a report", func() bool {
		_, err := o.Output(ctx, "unapplied", "--out", report)
		return err == nil
	})
	if text, _ := os.ReadFile(report); !strings.Contains(string(text), `"id":"3"`) {
		t.Errorf("the report lacks the commit that only the partner had received: %s", text)
	}
}

func TestANewMachineIsRefilledWithoutACopy(t *testing.T) {
	o := startUnarchivedSite(t, 1)
	ctx := t.Context()
	pgtest.Must(t, o.Kill(ctx, "west-n0"))
	o.payAndSecure()
	pgtest.Must(t, o.EmptyDisk(ctx, "west-n0"))
	o.payAndSecure()
	o.awaitPoint("east")
	if o.ask("west", 0, "SELECT count(*) FROM tidemark.copy_snapshots") != 0 {
		t.Error("the node was copied")
	}
	o.bucket.Set(objectstore.Well)
	o.awaitCompleteArchive()
	_, err := o.Output(ctx, strings.Fields("verify --deep")...)
	pgtest.Must(t, err)
	o.expect("west", 2, "switchover --yes")
	o.expectPaid(3)
	pgtest.Eventually(t, "the second spools are cleared away", func() bool { return len(o.secondSpoolFiles("*")) == 0 })
}

func TestAnAgentThatHasLostItsSpoolReceivesWithoutACoordinator(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Tune: func(c *config.Config) { c.Archive.URL = "" }})
	ctx := t.Context()
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(ctx, "coordinator:west"))
	pgtest.Must(t, o.EmptyDisk(ctx, "agent:west-n0"))
	clock := o.ask("east", 0, "SELECT tidemark.clock()")
	pgtest.Eventually(t, "the node holds the primary's clock", func() bool {
		var report status.Report
		out, _ := o.Tidemark(ctx, "status", "--json").Output()
		return json.Unmarshal(out, &report) == nil && len(report.Nodes) == 1 && int64(report.Nodes[0].Secured) > clock
	})
}

func TestUnappliedIsNotContentWithOneOfANodesReports(t *testing.T) {
	o := startAlone(t, rig.Options{Nodes: 1, Shards: 1, Replicas: 1})
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(t.Context(), "east"))
	o.expect("west", 2, "failover --yes --to west --accept-loss --accept-unarchived --deadline 2m")
	report := filepath.Join(t.TempDir(), "unapplied")
	pgtest.Eventually(t, "there is a report", func() bool {
		_, err := o.Output(t.Context(), "unapplied", "--out", report)
		return err == nil
	})
	pgtest.Must(t, o.Kill(t.Context(), "agent:west-n0-b"))
	if _, err := o.Output(t.Context(), "unapplied", "--out", report); err == nil || !strings.Contains(err.Error(), "west-n0-b") {
		t.Errorf("without an agent that may have received more, it gave %v", err)
	}
}
