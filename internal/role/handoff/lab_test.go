package handoff_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

type operator struct {
	*rig.Lab
	t     *testing.T
	store *store.Store
}

func start(t *testing.T, options rig.Options) operator {
	t.Parallel()
	return startAlone(t, options)
}

// startAlone is for a test that sets the environment.
func startAlone(t *testing.T, options rig.Options) operator {
	lab := labtest.Start(t, options)
	cfg, err := config.Load(lab.ConfigPath())
	pgtest.Must(t, err)
	network, err := transport.New(cfg, "")
	pgtest.Must(t, err)
	s, err := store.Open(cfg, "", network)
	pgtest.Must(t, err)
	t.Cleanup(s.Close)
	return operator{lab, t, s}
}

// expect runs a command, and checks which cluster it names as the primary, and in which epoch.
func (o operator) expect(primary string, epoch int, command string) {
	o.t.Helper()
	out, err := o.Output(o.t.Context(), append(strings.Fields(command), "--json")...)
	pgtest.Must(o.t, err)
	var got struct {
		Primary string
		Epoch   int
	}
	if pgtest.Must(o.t, json.Unmarshal(out, &got)); got.Primary != primary || got.Epoch != epoch {
		o.t.Fatalf("%s gave %s", command, out)
	}
}

func (o operator) expectError(words, command string) {
	o.t.Helper()
	if _, err := o.Output(o.t.Context(), strings.Fields(command)...); err == nil || !strings.Contains(err.Error(), words) {
		o.t.Fatalf("%s did not fail with %q: %v", command, words, err)
	}
}

func (o operator) ask(cluster string, node int, sql string) int64 {
	o.t.Helper()
	conninfo := o.Leaders(cluster)[node].AdminConninfo
	n, err := trial.Ask[int64](o.t.Context(), conninfo, sql)
	// An operator may look at a fenced server's lost writes. One that takes writes must answer without that.
	if database.ServerError(err).Code == "25006" && o.ask(cluster, node, "SELECT writable::int FROM tidemark.state()") == 0 {
		n, err = trial.Ask[int64](o.t.Context(), trial.Stale(conninfo), sql)
	}
	pgtest.Must(o.t, err)
	return n
}

// awaitPoint waits for a sync point that holds all that a cluster's first node has committed.
func (o operator) awaitPoint(primary string) {
	clock := o.ask(primary, 0, "SELECT tidemark.clock()")
	pgtest.Eventually(o.t, "a sync point is published", func() bool {
		head, _ := o.store.Head(o.t.Context())
		return int64(head.U) > clock
	})
}

func TestCommandsAskFirstAndAreSafeToRepeat(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Replicas: 1})
	pgtest.Must(t, trial.Exec(t.Context(), o.Leaders("east")[0].Conninfo, "CREATE TABLE public.notes (id serial PRIMARY KEY)"))
	const insert = "INSERT INTO public.notes DEFAULT VALUES RETURNING id"
	o.ask("east", 0, insert)
	o.awaitPoint("east")
	for _, command := range []string{"switchover", "failover"} {
		o.expectError("without a yes", strings.Replace(command, "failover", "failover --accept-loss", 1))
		o.expect("east", 1, command+" --dry-run")
		o.expect("east", 1, command+" --yes --to east")
	}
	o.expectError("no old primary", "rejoin --yes")

	// As after a long reign, etcd no longer has the first sync points.
	stored := o.ask("west", 0, "SELECT max(number) FROM tidemark.sync_points")
	pgtest.Must(t, o.store.TrimMarkers(t.Context(), uint64(stored)+1))
	o.expect("west", 2, "switchover --yes --to west")
	o.expect("west", 2, "switchover --yes --to west")
	if id := o.ask("west", 0, insert); id != 2 {
		t.Fatalf("after a switchover the sequence gave %d", id)
	}
	pgtest.Eventually(t, "the new standby lists every sync point", func() bool {
		return o.ask("east", 0, "SELECT coalesce(count(*) = max(number) AND max(epoch) = 2, false)::int FROM tidemark.sync_points") == 1
	})

	// East's leader moves once as the standby, and again as the primary that the rejoin will ask for its base.
	pgtest.Must(t, o.MoveLeader(t.Context(), "east-n0", rig.Move{How: rig.Planned}))
	o.awaitPoint("west")
	o.expectError("--accept-loss", "failover --yes")
	o.expect("east", 3, "failover --yes --accept-loss")
	o.expect("east", 3, "failover --yes --accept-loss")
	o.expectError("rejoin", "switchover --yes --deadline 3s")
	pgtest.Must(t, o.MoveLeader(t.Context(), "east-n0", rig.Move{How: rig.Killed}))
	for range 2 {
		out, err := o.Output(t.Context(), "rejoin", "--yes", "--json")
		if pgtest.Must(t, err); strings.Contains(string(out), "recopied") {
			t.Fatalf("the rejoin needed a copy: %s", out)
		}
	}
	o.awaitPoint("east")
	o.expectError("again without --to", "failover --yes --accept-loss")
	o.expect("west", 4, "switchover --yes")
	if rows := o.ask("west", 0, "SELECT count(*) FROM public.notes"); rows != 2 {
		t.Fatalf("%d rows are left", rows)
	}
}

func TestANodeThatHasLostThePointStaysFencedAndSaysWhy(t *testing.T) {
	// With an archive, the node would be refilled from it.
	o := start(t, rig.Options{Nodes: 2, Shards: 2, Tune: func(c *config.Config) { c.Archive.URL = "" }})
	ctx := t.Context()
	pgtest.Must(t, o.SnapshotDisk(ctx, "server:west-n1"))
	o.awaitPoint("east")
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(ctx, "east"))
	pgtest.Must(t, o.RollBackDisk(ctx, "server:west-n1"))
	o.expectError("n1 (its newest batch", "failover --yes --to west")

	// The failover cannot know what a server that is down holds, and the operator takes the risk.
	pgtest.Must(t, o.Kill(ctx, "server:west-n1"))
	o.expectError("Nothing shows that n1", "failover --yes --to west --deadline 1s")
	o.expectError("(unfinished)", "failover --yes --to west --deadline 1s --accept-loss")
	pgtest.Must(t, o.Start(ctx, "server:west-n1"))
	pgtest.Eventually(t, "the failover names the obstacle", func() bool {
		_, err := o.Output(ctx, "failover", "--yes", "--to", "west", "--deadline", "4s")
		if err == nil {
			t.Fatal("the failover reported success")
		}
		return strings.Contains(err.Error(), "does not hold sync point")
	})
	const writable = "SELECT writable::int FROM tidemark.state()"
	pgtest.Eventually(t, "the other node is open", func() bool { return o.ask("west", 0, writable) == 1 })
	if o.ask("west", 1, writable) == 1 {
		t.Fatal("the node takes writes")
	}
}

// An int column that runs out of positive ids is commonly restarted at the negative ones.
func TestASequenceThatWentBackStaysBackAfterAHandoff(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1})
	run := func(cluster string, statements ...string) {
		pgtest.Must(t, trial.Exec(t.Context(), o.Leaders(cluster)[0].Conninfo, statements...))
		o.awaitPoint(cluster)
	}
	run("east", "CREATE SEQUENCE public.ids AS int START 2147483647", "SELECT nextval('public.ids')",
		"CREATE SEQUENCE public.ring MAXVALUE 100 CYCLE", "SELECT setval('public.ring', 100)")
	run("east", "ALTER SEQUENCE public.ids MINVALUE -2147483648 RESTART WITH -2000000000",
		"SELECT nextval('public.ids'), nextval('public.ring') FROM generate_series(1, 5)")
	o.awaitPoint("east") // the last sample of the sequences is then in the past too
	o.expect("west", 2, "switchover --yes")
	if id, ring := o.ask("west", 0, "SELECT nextval('public.ids')"), o.ask("west", 0, "SELECT nextval('public.ring')"); id != -2000000000+5 || ring != 6 {
		t.Fatalf("after a switchover the sequences gave %d and %d", id, ring)
	}

	// A failover adds a gap, of at most a sixteenth of what is left.
	run("west", "SELECT setval('public.ring', 2)")
	o.awaitPoint("west") // as above, since a failover that may have lost the setval goes on from before it
	o.expect("east", 3, "failover --yes --accept-loss")
	if id, ring := o.ask("east", 0, "SELECT nextval('public.ids')"), o.ask("east", 0, "SELECT nextval('public.ring')"); id <= -2000000000+5 || id >= 0 || ring != 9 {
		t.Fatalf("after a failover the sequences gave %d and %d", id, ring)
	}
}
