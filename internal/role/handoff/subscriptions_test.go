package handoff_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// A rejoin judges a subscription by its tables, so the lost rows need not come from a publisher.
func TestARejoinDisablesTheSubscriptionsWhoseRowsItUndoes(t *testing.T) {
	const tables = `CREATE TABLE public.orders (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE public.all_orders PARTITION OF public.orders DEFAULT;
		CREATE TABLE public.rates (id int PRIMARY KEY); CREATE TABLE public.events (id int PRIMARY KEY)`
	o := withNotes(t, 2)
	publisher := pgtest.Start(t)
	publisher.Exec(tables)
	for _, table := range []string{"orders", "rates", "events"} {
		publisher.Exec(`CREATE PUBLICATION ` + table + ` FOR TABLE ` + table + ` WITH (publish_via_partition_root)`)
	}
	subscribe := func(node int, name, publication string) {
		o.admin("east", node, `CREATE SUBSCRIPTION `+name+` CONNECTION '`+publisher.Conninfo("postgres")+`' PUBLICATION `+publication+` WITH (copy_data = false, slot_name = `+strings.Trim(strings.ToLower(name), `"`)+`)`,
			`COMMENT ON SUBSCRIPTION `+name+` IS 'ask the shop'`)
	}
	o.run("east", 0, tables, `CREATE FUNCTION public.pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'`,
		`CREATE TRIGGER pass BEFORE INSERT ON public.events FOR EACH ROW EXECUTE FUNCTION public.pass()`, `ALTER TABLE public.events ENABLE REPLICA TRIGGER pass`)
	o.run("east", 1, tables)
	subscribe(0, `"Undone"`, "orders")
	subscribe(0, "spared", "rates")
	subscribe(0, "triggering", "events")
	subscribe(1, "renamed", "rates")
	o.awaitPoint("east")

	pgtest.Must(t, o.Kill(t.Context(), "agent:east"))
	o.awaitWrite("east", 0, `INSERT INTO public.orders VALUES (1)`)
	o.awaitWrite("east", 1, `INSERT INTO public.rates VALUES (1); ALTER TABLE public.rates RENAME TO prices`)
	o.loseEast()
	pgtest.Must(t, o.Start(t.Context(), "east"))
	said := o.must("rejoin --yes")
	for _, words := range []string{`n0 has disabled the subscriptions ["Undone" "triggering"]`, `n1 has disabled the subscriptions ["renamed"]`} {
		if !strings.Contains(said, words) {
			t.Errorf("the rejoin did not say %s: %s", words, said)
		}
	}
	for node, spared := range []int64{1, 0} {
		if o.ask("east", node, `SELECT count(*) FROM pg_subscription WHERE subenabled`) != spared ||
			o.ask("east", node, `SELECT count(*) FROM pg_subscription WHERE obj_description(oid, 'pg_subscription') !~ '^(Disabled[^\n]*\n)?ask the shop$'`) != 0 {
			t.Errorf("node %d should have %d subscriptions enabled, and all their comments", node, spared)
		}
	}
}

// subscribeNotes gives a node of east a subscription that nothing is published to.
func (o operator) subscribeNotes(node int) {
	publisher := pgtest.Start(o.t)
	publisher.Exec(`CREATE PUBLICATION nothing`)
	o.admin("east", node, `CREATE SUBSCRIPTION shop CONNECTION '`+publisher.Conninfo("postgres")+`' PUBLICATION nothing WITH (copy_data = false)`)
}

func (o operator) expectDisabled(node int) {
	o.t.Helper()
	if o.ask("east", node, `SELECT count(*) FROM pg_subscription WHERE NOT subenabled`) != 1 {
		o.t.Fatal("the node has opened without some of its rows, and its subscription goes on")
	}
	if out, _ := o.Tidemark(o.t.Context(), "lost-writes", filepath.Join(o.t.TempDir(), "undone")).CombinedOutput(); !strings.Contains(string(out), `subscriptions ["shop"]`) {
		o.t.Errorf("lost-writes does not name the subscription: %s", out)
	}
}

func TestAFailoverToBeforeANodeSteppedDownDisablesItsSubscriptions(t *testing.T) {
	o := withNotes(t, 1)
	o.subscribeNotes(0)
	point := o.head().Number
	o.awaitArchived(point)
	o.note("east", 0, "undone")
	o.switchOver("west")
	o.awaitPoint("west")
	o.must(fmt.Sprint("failover --yes --to east --accept-loss --deadline ", trial.Patience, " --point ", point))
	o.expectDisabled(0)
}
