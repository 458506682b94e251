package enrol_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/enrol"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestInitRefusesABadRowWhereverItLies(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`CREATE TABLE zones (area circle); INSERT INTO zones SELECT circle(point(0, 0), 1) FROM generate_series(1, 1000);
		INSERT INTO zones VALUES (circle(point(0, 0), -1))`)
	server := config.Server{Name: "east-n0", Cluster: "east", Node: "n0", Conninfo: s.Conninfo(pgserver.Superuser)}
	conn, err := database.Connect(t.Context(), server, "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	cfg := &config.Config{Deployment: "d", Shards: "shard_*"}
	role := fleet.Role{Reign: 1, Primary: "east", Standby: "west"}
	for range 2 {
		if err := enrol.Server(t.Context(), conn, cfg, server, role); !problem.Has(err, problem.Refused) || !strings.Contains(fmt.Sprint(err), "zones") {
			t.Fatalf("enrolling gives %v", err)
		}
	}
	s.Exec(`DELETE FROM zones WHERE radius(area) < 0`)
	pgtest.Must(t, enrol.Server(t.Context(), conn, cfg, server, role))
}

func TestInitRefusesARowWhoseOnlyFaultIsItsLength(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`CREATE TABLE amounts (list numeric[]); INSERT INTO amounts VALUES (array_fill(1e131071, '{4000}'))`)
	server := config.Server{Name: "east-n0", Cluster: "east", Node: "n0", Conninfo: s.Conninfo(pgserver.Superuser)}
	conn, err := database.Connect(t.Context(), server, "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	err = enrol.Server(t.Context(), conn, &config.Config{Deployment: "d", Shards: "shard_*"}, server, fleet.Role{Reign: 1, Primary: "east", Standby: "west"})
	if !problem.Has(err, problem.Refused) || !strings.Contains(fmt.Sprint(err), "amounts") {
		t.Fatalf("enrolling gives %v", err)
	}
}
