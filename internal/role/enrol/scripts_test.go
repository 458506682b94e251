package enrol_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/enrol"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAnExtensionThatWasChangedBeforeEnrollingIsRefused(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, "superuser_reserved_connections = 28")
	twin := pgtest.Start(t, "superuser_reserved_connections = 28")
	cluster := func(name fleet.ClusterName, s *pgtest.Server) config.Cluster {
		server := config.Server{Name: fleet.ServerName(name + "-n0"), Cluster: name, Node: "n0", Conninfo: s.Conninfo(pgserver.Superuser)}
		return config.Cluster{Name: name, Nodes: []config.Node{{Name: "n0", Servers: []config.Server{server}}}}
	}
	cfg := &config.Config{Deployment: "d", Shards: "shard_*", ExcludeSchemas: []string{"own"}}
	cfg.Waive = []config.Waiver{config.NarrowRoles, config.NoArchive, config.WALBound, config.OutsideSettings, config.PageChecksums}
	primary.WaiveAsTheGuideDoes()
	twin.WaiveAsTheGuideDoes()
	cfg.Clusters = []config.Cluster{cluster("east", primary), cluster("west", twin)}
	try := func(sql string, accept bool) error {
		primary.Exec(`DROP SCHEMA IF EXISTS s, own CASCADE; CREATE SCHEMA s; CREATE SCHEMA own;
			CREATE EXTENSION earthdistance SCHEMA s CASCADE; CREATE EXTENSION citext SCHEMA s VERSION '1.4'; CREATE EXTENSION seg SCHEMA own;` + sql)
		_, err := enrol.Rehearse(t.Context(), cfg, fleet.Role{Reign: 1, Primary: "east", Standby: "west"}, []fleet.NodeName{"n0"}, accept)
		return err
	}

	const replace = `CREATE OR REPLACE FUNCTION s.earth() RETURNS float8 IMMUTABLE LANGUAGE sql AS 'SELECT 3959::float8'`
	const recast = `UPDATE pg_cast SET castcontext = 'i' WHERE (castsource, casttarget) = ('text'::regtype, 's.citext'::regtype)`
	// What the twin has already is not what a copy makes.
	twin.Exec(`CREATE SCHEMA s; CREATE EXTENSION earthdistance SCHEMA s CASCADE;` + replace)
	renamed := "s.other"
	if pgtest.Major(t) >= 18 { // The refusal names a function whose parsed body calls the renamed one.
		renamed = "s.earth_distance"
	}
	for sql, want := range map[string]string{
		replace: "s.earth() is not as the extension's script makes it",
		`ALTER DOMAIN s.earth DROP CONSTRAINT not_point`: "type s.earth",
		recast: "extension cast",
		`ALTER FUNCTION s.sec_to_gc RENAME TO other`:                                renamed,
		`CREATE TABLE s.rates (rate int); ALTER EXTENSION cube ADD TABLE s.rates`:   "s.rates",
		`ALTER EXTENSION earthdistance DROP FUNCTION s.latitude`:                    "s.latitude(s.earth) is missing",
		`UPDATE pg_extension SET extversion = 'withdrawn' WHERE extname = 'citext'`: `extension "citext" cannot be created`,
	} {
		if err := try(sql, false); !problem.Has(err, problem.Refused) || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("after %s\nenrolling gives %v, without %q", sql, err, want)
		}
	}
	pgtest.Must(t, try(replace, true))

	// A copy carries the first three, and has nothing of an excluded schema.
	pgtest.Must(t, try(`REVOKE ALL ON FUNCTION s.earth FROM PUBLIC; COMMENT ON FUNCTION s.earth IS 'in metres'; ALTER EXTENSION citext UPDATE;
		ALTER FUNCTION own.seg_size RENAME TO other`, false))

	var extensions int
	pgtest.Must(t, twin.Connect(pgserver.Superuser).QueryRow(t.Context(), `SELECT count(*) FROM pg_extension WHERE extnamespace = 's'::regnamespace`).Scan(&extensions))
	if extensions != 2 {
		t.Errorf("the twin had 2 extensions in that schema, and is left with %d", extensions)
	}
}
