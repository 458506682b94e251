package handoff_test

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/role/enrol"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func (o operator) role() fleet.Role {
	role, err := o.store.Role(o.t.Context())
	pgtest.Must(o.t, err)
	return role
}

// replaceNode stops sync points, and then takes one node out and another in. The last sync point then covers as many nodes
// as there are members, but not the same ones.
func (o operator) replaceNode(leaving, coming fleet.NodeName) {
	t, ctx := o.t, o.t.Context()
	pgtest.Must(t, o.Kill(ctx, "coordinator:west"))
	// This is where "retire" stands while it waits for the first sync point without the node.
	_, err := o.store.SwapRole(ctx, o.role().Retire(leaving))
	pgtest.Must(t, err)
	adding, giveUp := context.WithCancel(ctx)
	defer giveUp()
	added := make(chan error, 1)
	go func() {
		_, err := o.AddNode(adding, "--join-now")
		added <- err
	}()
	pgtest.Eventually(t, "the new node is a member", func() bool { return slices.Contains(o.role().Nodes, coming) })
	if giveUp(); <-added == nil {
		t.Fatal("a sync point was published")
	}
}

func TestAFailoverAfterOneNodeLeftAndAnotherCame(t *testing.T) {
	o := start(t, rig.Options{Nodes: 2, Shards: 2, Reserve: 2})
	_, err := o.AddNode(t.Context()) // this one is covered, and must stay
	pgtest.Must(t, err)
	o.replaceNode("n1", "n3")
	o.expect("west", 2, "failover --yes --accept-loss")
	if r := o.role(); !slices.Equal(r.Nodes, []fleet.NodeName{"n0", "n2"}) || !slices.Equal(r.Retired, []fleet.NodeName{"n1", "n3"}) {
		t.Fatalf("the members are %v, and %v are retired", r.Nodes, r.Retired)
	}
	_, err = o.Output(t.Context(), "rejoin", "--yes")
	pgtest.Must(t, err)
	o.awaitPoint("west")
}

func TestARetiredNodeGetsItsLastMarkersThoughAnotherHasCome(t *testing.T) {
	o := start(t, rig.Options{Nodes: 2, Shards: 2, Reserve: 1, Tune: func(c *config.Config) { c.Archive.URL = "" }})
	ctx := t.Context()
	const newest = "SELECT coalesce(max(number), 0) FROM tidemark.markers"
	pgtest.Eventually(t, "n1 has some markers", func() bool { return o.ask("west", 1, newest) > 2 })
	o.replaceNode("n1", "n2")
	last, err := o.store.Head(ctx)
	pgtest.Must(t, err)
	// Whether its session lived to store the last marker is a matter of luck.
	pgtest.Must(t, o.Kill(ctx, "agent:west-n1"))
	pgtest.Must(t, trial.Exec(ctx, o.Leaders("west")[1].AdminConninfo, "SET tidemark.internal = on",
		fmt.Sprint("DELETE FROM tidemark.markers WHERE number = ", last.Number)))

	pgtest.Must(t, o.Start(ctx, "coordinator:west"))
	_, err = o.Output(ctx, "retire", "--node", "n1", "--yes")
	pgtest.Must(t, err)
	if got := o.ask("west", 1, newest); got != int64(last.Number) {
		t.Fatalf("n1 has the markers up to %d, and was in those up to %d", got, last.Number)
	}
}

func TestARemovalThatWasInterruptedIsFinishedAndNotFailedOver(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Tune: shortLease})
	ctx := t.Context()
	o.awaitPoint("east")
	emptied := o.role()
	emptied.Nodes = nil // this is the removal's first step
	_, err := o.store.SwapRole(ctx, emptied)
	pgtest.Must(t, err)

	o.expectError("half removed", "failover --yes --accept-loss --to west")
	o.expectError("half removed", "switchover --yes --to west")
	pgtest.Eventually(t, "status advises the removal", func() bool {
		screen, _ := o.Tidemark(ctx, "status").Output() // it exits with a failure, since the deployment is not healthy
		return strings.Contains(string(screen), `"tidemark remove"`) && !strings.Contains(string(screen), "failover --to")
	})
	o.insist("remove --yes")
	o.awaitWrite("east", 0, "CREATE TABLE IF NOT EXISTS public.free ()")
}

func TestANodeWhoseEnrolmentASwitchoverOvertookCanBeAdded(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Reserve: 1})
	ctx := t.Context()
	o.awaitPoint("east")
	// Without its operator's key the lab starts the new node's servers and agents, and cannot run init.
	aside := t.TempDir()
	keys, err := filepath.Glob(filepath.Join(o.Dir, "tls", "operator*"))
	pgtest.Must(t, err)
	pgtest.Must(t, exec.Command("mv", append(keys, aside)...).Run())
	if _, err := o.AddNode(ctx); err == nil {
		t.Fatal("the node was added")
	}
	pgtest.Must(t, exec.Command("cp", "-a", aside+"/.", filepath.Join(o.Dir, "tls")).Run())

	// This is how far the first run had come.
	cfg, err := config.Load(o.ConfigPath())
	pgtest.Must(t, err)
	for _, cluster := range cfg.Clusters {
		conn, server, err := database.ConnectLeader(ctx, cluster.Node("n1"), "init")
		pgtest.Must(t, err)
		pgtest.Must(t, enrol.Server(ctx, conn, cfg, server, o.role()))
		database.Close(conn)
	}
	o.insist("switchover --yes --to west")
	o.insist("init")
	o.awaitWrite("west", 1, "CREATE TABLE IF NOT EXISTS public.added ()")
	pgtest.Eventually(t, "a sync point covers both nodes", func() bool { return o.head().Nodes == 2 })
}

func TestOneServersFalseRecordDoesNotBlockAFailover(t *testing.T) {
	t.Run("a later epoch", func(t *testing.T) {
		failOverPast(t, "highest_epoch = 99, reign = 99", "--accept-loss")
	})
	t.Run("another etcd", func(t *testing.T) {
		failOverPast(t, "identity = 'forged', identity_since = 99, highest_epoch = 99", "--accept-loss", "--disbelieve", "n2")
	})
}

// failOverPast forges the records of one standby node, and expects a failover to need the consent and then to open the other nodes.
func failOverPast(t *testing.T, forgery string, consent ...string) {
	o := start(t, rig.Options{Nodes: 3, Shards: 3, Tune: shortLease})
	ctx := t.Context()
	o.awaitPoint("east")
	pgtest.Must(t, trial.Exec(ctx, o.Leaders("west")[2].AdminConninfo, "SET tidemark.internal = on", "UPDATE tidemark.pins SET "+forgery))
	pgtest.Must(t, o.Kill(ctx, "server:east"))
	// A server that does not answer in time is passed over, so on a busy machine each step may take several tries.
	pgtest.Eventually(t, "a failover without consent names the server", func() bool {
		_, err := o.Output(ctx, "failover", "--dry-run", "--to", "west")
		return err != nil && strings.Contains(err.Error(), "Only west-n2-a says so") && strings.Contains(err.Error(), strings.Join(consent, " "))
	})
	pgtest.Eventually(t, "a failover with consent swaps the clusters", func() bool {
		_, _ = o.Output(ctx, append([]string{"failover", "--yes", "--to", "west", "--deadline", "1s"}, consent...)...) // it waits for n2 in vain
		return o.role().Primary == "west"
	})
	for node := range 2 {
		o.awaitWrite("west", node, "CREATE TABLE IF NOT EXISTS public.after ()")
	}
}
