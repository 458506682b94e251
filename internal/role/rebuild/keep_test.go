package rebuild

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The head is at line 10. Each witness knows that east-n0's own disk has come further.
func TestARebuildAdmitsNoDiskThatLacksWhatAnybodyKnowsOf(t *testing.T) {
	spooled := func(n0, n1 int) func(*evidence) {
		return func(e *evidence) {
			e.agents = map[fleet.ServerName]securing{"west-n0": {spooled: line(n0)}, "west-n1": {spooled: line(n1)}}
		}
	}
	showed := func(reign fleet.Epoch) func(*evidence) {
		return func(e *evidence) {
			e.incumbents = []store.NodeIncumbent{{Cluster: "east", Node: "n0", Reign: reign, Incumbent: store.Incumbent{Ceiling: line(50)}}}
		}
	}
	for name, c := range map[string]struct {
		witness func(*evidence)
		want    int
	}{
		"etcd's ceiling":               {showed(1), 50},
		"the ceiling of another reign": {showed(2), 10},
		"etcd's watermark":             {func(e *evidence) { e.etcd = store.Overview{Role: e.servers[0].role, Secured: line(40)} }, 40},
		"a coordinator": {func(e *evidence) {
			e.coordinators = []recollection{{cluster: "west", securing: securing{through: line(30)}}}
		}, 30},
		"the spools":      {spooled(25, 20), 20},
		"one spool alone": {spooled(1_000_000, 0), 10},
	} {
		e := lost()
		c.witness(&e)
		if got := e.contents(mustPlan(t, e).Role).Incumbents[0].Ceiling; got != line(c.want) {
			t.Errorf("%s: the ceiling is %v, and not %v", name, got, line(c.want))
		}
	}
}

func TestARebuildKeepsTheLeaderThatEtcdKnew(t *testing.T) {
	e := lost()
	e.servers[0].state.Leader = store.Leader{Server: "east-n0", System: "1", Timeline: 1, Incarnation: "7"}
	successor := store.Leader{Server: "its replica", System: "1", Timeline: 2, Incarnation: "8"}
	e.incumbents = []store.NodeIncumbent{{Cluster: "east", Node: "n0", Reign: 1, Incumbent: store.Incumbent{Leader: successor, Leased: successor, Ceiling: 1}}}
	if in := e.contents(mustPlan(t, e).Role).Incumbents[0]; in.Timeline != 2 || in.Leased != successor {
		t.Errorf("the deposed leader is judged against %+v", in)
	}
}

func TestARebuildKeepsTheQuarantine(t *testing.T) {
	s := pgtest.Start(t)
	s.Exec(`SELECT tidemark.enrol('d', 'west', 'n0', 'standby', 1, 'shard_*', '{}')`)
	s.Exec(`SET tidemark.internal = on; INSERT INTO tidemark.quarantine (table_id, reign, below_u, damaged, shard, name)
		VALUES (1, 1, 0, 'standby', 'public', 'accounts'), (2, 1, 0, 'history', 'public', 'only_its_past')`)
	heard := record{Server: config.Server{Name: "west-n0", Cluster: "west", Node: "n0", Conninfo: s.Conninfo("postgres")}}
	pgtest.Must(t, heard.read(t.Context(), &config.Config{Deployment: "d"}))

	e := lost()
	e.servers[2].damaged = heard.damaged
	e.silence(3)
	e.etcd.Role = e.servers[0].role
	e.damaged = []store.DamagedTable{{Node: "n0", Shard: "public", Table: "repaired"}, {Node: "n1", Shard: "public", Table: "payments"}}
	kept := e.contents(mustPlan(t, e, "west-n1").Role).Quarantine
	if len(kept) != 2 || kept[0].String() != "public.accounts on node n0" || kept[1].String() != "public.payments on node n1" {
		t.Errorf("the rebuild keeps %v", kept)
	}
}
