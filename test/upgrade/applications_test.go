package upgrade_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestAnUpgradeLeavesEventTriggersConsumersAndGrantsAlone(t *testing.T) {
	t.Parallel()
	s := startFormer(t, "--nodes", "1")
	east, west := s.lab.Leaders("east")[0].AdminConninfo, s.lab.Leaders("west")[0].AdminConninfo
	s.upgradeUntil("finishing the upgrade")
	for _, server := range []string{east, west} {
		pgtest.Must(t, trial.Exec(t.Context(), server, `SET tidemark.internal = on`, `GRANT EXECUTE ON FUNCTION tidemark.rows_at TO PUBLIC`,
			`GRANT EXECUTE ON FUNCTION tidemark.tables_at TO app`))
	}
	pgtest.Must(t, trial.Exec(t.Context(), east, `CREATE SCHEMA audit; CREATE TABLE audit.ddl (id serial PRIMARY KEY, tag text)`,
		`CREATE FUNCTION audit.note() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit.ddl (tag) VALUES (tg_tag); END'`,
		`CREATE EVENT TRIGGER note ON ddl_command_end EXECUTE FUNCTION audit.note()`,
		`SELECT pg_create_logical_replication_slot('feed', 'test_decoding')`))
	s.must(s.labTool(s.present, "upgrade"))

	for _, check := range []struct{ conninfo, query string }{
		{east, `SELECT count(*) = 0 FROM audit.ddl`},
		{east, `SELECT count(*) = 0 FROM pg_logical_slot_get_changes('feed', NULL, NULL) WHERE data ^@ 'table tidemark.'`},
		{west, `SELECT has_function_privilege('app', 'tidemark.rows_at'::regproc, 'EXECUTE')`},
		{west, `SELECT has_function_privilege('app', 'tidemark.tables_at'::regproc, 'EXECUTE')`},
		{east, `SELECT count(*) = 0 FROM pg_init_privs, aclexplode(initprivs) WHERE grantee = 'app'::regrole`},
	} {
		if holds, err := trial.Ask[bool](t.Context(), check.conninfo, check.query); !holds {
			t.Errorf("this is not true: %s (%v)", check.query, err)
		}
	}
	s.must(s.tidemark(s.present, "verify", "--deep"))
}

// The update drops tidemark.hand_dumps.
func TestAViewOverADroppedTableStopsTheUpdateAndIsStillRestored(t *testing.T) {
	t.Parallel()
	s := startFormer(t, "--nodes", "1")
	east := s.lab.Leaders("east")[0].AdminConninfo
	pgtest.Must(t, trial.Exec(t.Context(), east, `CREATE SCHEMA ops; CREATE VIEW ops.waiting AS SELECT count(u) FROM tidemark.hand_dumps`))
	pgtest.Must(t, s.as("east", `CREATE TABLE shard_0000.notes AS SELECT 'with the view' AS note`))
	s.awaitNote("west", "with the view")
	point := s.head(s.former).Number + 2
	pgtest.Eventually(t, "a sync point has the view", func() bool { return s.head(s.former).Number >= point })

	s.upgradeUntil("finishing the upgrade")
	s.refuses(s.tidemark(s.present, "upgrade", "--yes"), "view ops.waiting depends on")
	s.expectExtension("3.0")
	pgtest.Must(t, trial.Exec(t.Context(), east, `DROP VIEW ops.waiting; INSERT INTO shard_0000.notes VALUES ('without')`))
	s.awaitNote("west", "without")
	s.upgradeWith(s.present)

	into := strings.TrimSpace(s.must(s.labTool(s.present, "spare", "audit")))
	s.must(s.tidemark(s.present, "restore", "--point", fmt.Sprint(point), "--into", into))
	target, err := restore.LoadTarget(into)
	pgtest.Must(t, err)
	if count, err := trial.Ask[int](t.Context(), target.Nodes[0].Servers[0].Conninfo, `TABLE ops.waiting`); count != 0 || err != nil {
		t.Errorf("the restored view gives %d (%v)", count, err)
	}
}
