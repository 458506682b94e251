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

func TestWhatNoStatementMayMakeIsRefusedBeforeEnrolling(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	server := config.Server{Name: "east-n0", Cluster: "east", Node: "n0", Conninfo: s.Conninfo(pgserver.Superuser)}
	cfg := &config.Config{Deployment: "d", Shards: "shard_*", ExcludeSchemas: []string{"own"}}
	conn, err := database.Connect(t.Context(), server, "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	try := func(sql string) error {
		s.Exec(`SELECT lo_unlink(oid) FROM pg_largeobject_metadata; DROP SCHEMA IF EXISTS s, own CASCADE; CREATE SCHEMA s; CREATE SCHEMA own;
			CREATE TABLE s.whole (i int PRIMARY KEY) PARTITION BY LIST (i); CREATE TYPE s.mood AS ENUM ('a'); CREATE TABLE own.t (i int PRIMARY KEY);
			CREATE FUNCTION s.fire() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';` + sql)
		return enrol.Server(t.Context(), conn, cfg, server, fleet.Role{Reign: 1, Primary: "east", Standby: "west"})
	}
	for _, c := range []struct{ sql, want string }{
		{"SELECT lo_create(777)", "large objects are not replicated: 777"},
		{"CREATE TABLE own.part PARTITION OF s.whole DEFAULT", "own.part of s.whole"},
		{"CREATE TABLE own.whole (i int) PARTITION BY LIST (i); CREATE TABLE s.part PARTITION OF own.whole DEFAULT", "s.part needs table own.whole"},
		{"CREATE SEQUENCE own.ids; CREATE TABLE s.t (i int DEFAULT nextval('own.ids'))", "needs sequence own.ids"},
		{"CREATE TABLE s.t (i int REFERENCES own.t)", "t_i_fkey"},
		{"CREATE TABLE s.t (rows own.t[])", "needs type own.t[]"},
		{"CREATE VIEW s.v AS TABLE own.t", "needs table own.t"},
		{"CREATE EXTENSION cube SCHEMA own; CREATE EXTENSION earthdistance SCHEMA own; CREATE TABLE s.t (e own.earth)", "needs type own.earth"},
		{"CREATE UNLOGGED TABLE s.part PARTITION OF s.whole DEFAULT; CREATE TABLE s.t (i int REFERENCES s.whole)", "unlogged partition"},
		{"CREATE EVENT TRIGGER e ON sql_drop EXECUTE FUNCTION s.fire(); ALTER EVENT TRIGGER e ENABLE ALWAYS", "event trigger"},
		{"CREATE FUNCTION pg_catalog.label(s.mood) RETURNS text RETURN 'a'", "missing from a copy: function label(s.mood)"},
		{"CREATE DOMAIN pg_catalog.feeling AS s.mood", "feeling"},
		{"CREATE TEXT SEARCH DICTIONARY s.d (TEMPLATE = simple); ALTER TEXT SEARCH CONFIGURATION irish ALTER MAPPING FOR word WITH s.d", "irish"},
		{"CREATE TABLE s.t (m s.mood[]) PARTITION BY HASH (m)", "partition key"},
		{"CREATE TABLE s.t (r regclass) PARTITION BY RANGE (r)", "partition key"},
		{"CREATE TABLE s.t (i int PRIMARY KEY, card text); CREATE PUBLICATION masked FOR TABLE s.t (i)", "s.t in masked"},
	} {
		if err := try(c.sql); !problem.Has(err, problem.Refused) || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("after %s\nenrolling gives %v, without %q", c.sql, err, c.want)
		}
		if err := database.CheckIdentity(t.Context(), conn, "d", server); !problem.Has(err, database.NotEnrolled) {
			t.Fatalf("after %s the server is enrolled (%v)", c.sql, err)
		}
	}

	// A local object may depend on anything.
	pgtest.Must(t, try(`CREATE TABLE s.part PARTITION OF s.whole DEFAULT; CREATE TABLE s.t (m s.mood, n information_schema.sql_identifier);
		CREATE TABLE own.child (id serial PRIMARY KEY, i int REFERENCES s.whole CHECK (i > 0), t own.t) INHERITS (s.t);
		CREATE VIEW own.v AS SELECT i FROM s.whole JOIN own.t USING (i); CREATE TEMP VIEW v AS TABLE own.t; CREATE POLICY p ON own.t USING (i > 0);
		CREATE TABLE own.h (m s.mood PRIMARY KEY) PARTITION BY HASH (m); CREATE TABLE own.h0 PARTITION OF own.h FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE TABLE own.k (m s.mood REFERENCES own.h); CREATE STATISTICS own.st ON id, i FROM own.child; CREATE TABLE own.wide (t text);
		CREATE EXTENSION postgres_fdw SCHEMA own; CREATE EXTENSION citext SCHEMA own; CREATE EXTENSION btree_gist SCHEMA own;
		CREATE FOREIGN DATA WRAPPER w OPTIONS (password 'a'); CREATE SERVER far FOREIGN DATA WRAPPER w;
		CREATE FOREIGN TABLE own.f (i int OPTIONS (pwd 'a')) SERVER far OPTIONS (password 'a');
		CREATE FOREIGN TABLE s.f (i int OPTIONS (passwd 'a')) SERVER far OPTIONS (token 'a');
		CREATE PUBLICATION some_tables FOR TABLE own.t, s.t; CREATE PUBLICATION a_schema FOR TABLES IN SCHEMA own;
		ALTER DEFAULT PRIVILEGES IN SCHEMA own GRANT SELECT ON TABLES TO PUBLIC`))
}
