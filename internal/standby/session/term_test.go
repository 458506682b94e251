package session

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// A rebuild pins its record and then takes the term. An agent that has not heard of that record yet must not take the term back.
func TestAnAgentWithAnOldRoleRecordLeavesTheTermAlone(t *testing.T) {
	server := pgtest.Start(t)
	ctx := t.Context()
	server.Exec(`SELECT tidemark.enrol('d', 'west', 'n0', 'standby', 1, 'shard_*', '{}')`)
	leader := config.Server{Name: "west-n0", Cluster: "west", Node: "n0", Conninfo: server.Conninfo("postgres")}
	old := fleet.Role{Primary: "east", Standby: "west", Epoch: 1, Reign: 1, Identity: fleet.NewIdentity(1, time.Now())}
	rebuilt := old
	rebuilt.Epoch = 2
	rebuilt.Identity = fleet.NewIdentity(2, time.Now())

	rebuild, err := database.Connect(ctx, leader, "rebuild")
	pgtest.Must(t, err)
	defer database.Close(rebuild)
	pgtest.Must(t, database.PinRole(ctx, rebuild, rebuilt))
	_, err = history.TakeTerm(ctx, rebuild)
	pgtest.Must(t, err)

	s := &session{role: old}
	s.conn, err = database.Connect(ctx, leader, "seal")
	pgtest.Must(t, err)
	defer database.Close(s.conn)
	if err := s.takeTerm(ctx); !problem.Has(err, database.StaleEtcd) {
		t.Errorf("with the old record the agent said: %v", err)
	}
	if err := rebuild.Ping(ctx); err != nil {
		t.Errorf("the rebuild's session was ended: %v", err)
	}
	s.role = rebuilt
	pgtest.Must(t, s.takeTerm(ctx))
}
