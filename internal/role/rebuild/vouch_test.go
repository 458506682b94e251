package rebuild

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The head is at line 10, and the standby has received line 12. Life 7 of east-n0 has had no lease.
func TestARebuildVouchesOnlyForTheLifeThatShippedWhatTheStandbyHas(t *testing.T) {
	for name, c := range map[string]struct {
		vouched, etcdCeiling int
		agent                securing
		from                 int // or 0, if the disk is left as it is
	}{
		"it shipped all of it":         {5, 5, securing{cutLife: "7", cut: line(12)}, 10},
		"it had vouched for the head":  {10, 5, securing{cutLife: "7", cut: line(12)}, 12},
		"it had vouched for all of it": {12, 5, securing{cutLife: "7", cut: line(12)}, 0},
		"it shipped only the head":     {5, 5, securing{cutLife: "7", cut: line(11)}, 0},
		"another life shipped it":      {5, 5, securing{cutLife: "6", cut: line(12)}, 0},
		"its agent does not answer":    {5, 5, securing{}, 0},
		"etcd has seen a later disk":   {5, 6, securing{cutLife: "7", cut: line(12)}, 0},
	} {
		e := lost()
		e.servers[0].state.Incarnation = "7"
		e.servers[0].state.Vouched = line(c.vouched)
		e.servers[1].state.Leased = true
		e.agents = map[fleet.ServerName]securing{"west-n0": {spooled: line(12)}, "west-n1": {spooled: line(12)}}
		e.incumbents = []store.NodeIncumbent{{Cluster: "east", Node: "n0", Reign: 1, Incumbent: store.Incumbent{Ceiling: line(c.etcdCeiling)}}}
		role := mustPlan(t, e).Role
		short := e.shortfalls(role)
		if vouches := len(short) == 1 && short[0].shippedBy(c.agent); vouches != (c.from != 0) {
			t.Errorf("%s: the rebuild vouches for the disk: %v", name, vouches)
		} else if vouches && (short[0].from != line(c.from) || short[0].through != e.contents(role).Incumbents[0].Ceiling) {
			t.Errorf("%s: it vouches from %v through %v", name, short[0].from, short[0].through)
		}
	}
}

func TestARebuildVouchesForNoTimeBeforeTheServersStart(t *testing.T) {
	s := pgtest.Start(t)
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	conn := s.Connect("postgres")
	var life string
	var began fleet.Timestamp
	pgtest.Eventually(t, "the server has dated its start", func() bool {
		return conn.QueryRow(t.Context(), `
			SELECT incarnation::text, began FROM tidemark.starts JOIN tidemark.clock_ceiling ON incarnation = dated_incarnation`).Scan(&life, &began) == nil
	})
	raises := func(life string, from fleet.Timestamp) (raised bool) {
		short := shortfall{from: from, through: began + 1000}
		short.Server = config.Server{Name: "east-n0", Cluster: "east", Node: "n0", Conninfo: s.Conninfo("postgres")}
		short.state.Incarnation = life
		pgtest.Must(t, short.vouch(t.Context()))
		pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT vouched = $1 FROM tidemark.clock_ceiling`, int64(short.through)).Scan(&raised))
		return raised
	}
	if raises(life, began-1) || raises("another", began) {
		t.Fatal("it has vouched for the log of another life")
	}
	if !raises(life, began) {
		t.Fatal("it has not vouched for what this life shipped")
	}
}
