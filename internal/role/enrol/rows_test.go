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

func TestInitRefusesAnIndexOrABodyThatWouldAnswerOtherwiseOnTheStandby(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`ALTER DATABASE postgres SET TimeZone = 'UTC'; SET TimeZone = 'UTC'; CREATE SEQUENCE invoices;
		CREATE FUNCTION day(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END';
		CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 2 * $1; END';
		CREATE TABLE payments WITH (fillfactor = 50) AS SELECT n, 0 AS hits,
			CASE n WHEN 700 THEN timestamptz '2027-01-01 16:00' WHEN 9 THEN NULL ELSE '2027-01-01 12:00' END AS at FROM generate_series(1, 1000) n;
		CREATE INDEX ON payments (day(at) DESC, (n % 2)); CREATE INDEX ON payments USING hash (twice(n)) WHERE twice(n) > 9`)
	s.Exec(`UPDATE payments SET hits = 1 WHERE n % 3 = 0`)
	server := config.Server{Name: "east-n0", Cluster: "east", Node: "n0", Conninfo: s.Conninfo(pgserver.Superuser)}
	conn, err := database.Connect(t.Context(), server, "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	try := func() error {
		return enrol.Server(t.Context(), conn, &config.Config{Deployment: "d", Shards: "shard_*"}, server, fleet.Role{Reign: 1, Primary: "east", Standby: "west"})
	}
	for _, bad := range []struct{ kind, definition string }{
		{"INDEX", `ON payments (day(at))`},
		{"INDEX", `ON payments USING hash (day(at))`},
		{"INDEX", `ON payments (n) WHERE day(at) = '2027-01-02'`},
		{"FUNCTION", `() RETURNS bigint LANGUAGE sql AS 'SELECT nextval(%s)'`},
	} {
		s.Exec(`SET LOCAL tidemark.internal = on; SET LOCAL TimeZone = 'Asia/Tokyo';
			DO $$ BEGIN EXECUTE format($f$CREATE ` + bad.kind + ` astray ` + bad.definition + `$f$, 'invoices'::regclass::oid); END $$`)
		if err := try(); !problem.Has(err, problem.Refused) || !strings.Contains(fmt.Sprint(err, problem.From(err).Detail), "astray") {
			t.Fatalf("with the %s %s, enrolling gives %v", bad.kind, bad.definition, err)
		}
		s.Exec(`SET LOCAL tidemark.internal = on; DROP ` + bad.kind + ` astray`)
	}
	pgtest.Must(t, try())
}
