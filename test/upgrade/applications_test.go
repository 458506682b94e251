package upgrade_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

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

func TestWhatIsInTheUpdatesWayIsNamedBeforeAnythingChanges(t *testing.T) {
	t.Parallel()
	s := startFormer(t, "--nodes", "1")
	s.upgradeUntil("finishing the upgrade")
	// The primary is updated last, so the standby would have been by then.
	byHand := func(sql string) {
		pgtest.Must(t, trial.Exec(t.Context(), s.lab.Leaders("east")[0].AdminConninfo, `SET tidemark.internal = on`, sql))
	}
	byHand(`CREATE TABLE tidemark.replaced_lives ()`)
	s.refuses(s.tidemark(s.present, "upgrade", "--yes"), `"replaced_lives" already exists`)
	s.expectExtension("4.0")
	byHand(`DROP TABLE tidemark.replaced_lives`)
	s.upgradeWith(s.present)
	s.expectExtension("5.0")
}

func TestNoNodeIsAddedInTheMiddleOfAnUpgrade(t *testing.T) {
	t.Parallel()
	s := startFormer(t, "--nodes", "1", "--reserve", "1")
	s.upgradeUntil("finishing the upgrade")
	if _, err := s.lab.AddNode(t.Context()); !strings.Contains(fmt.Sprint(err), "in the middle of an upgrade") {
		t.Fatalf("adding a node gave %v", err)
	}
}

// etcd knows nothing of a member's copy (O205).
func TestTheFormatDoesNotRiseWhileAMemberIsCopied(t *testing.T) {
	t.Parallel()
	s := startFormer(t, "--nodes", "1")
	s.upgradeUntil("finishing the upgrade")
	locker, err := pgx.Connect(t.Context(), s.lab.Leaders("east")[0].Conninfo)
	pgtest.Must(t, err)
	defer locker.Close(t.Context())
	_, err = locker.Exec(t.Context(), `BEGIN; LOCK shard_0000.accounts`) // so the copy cannot end
	pgtest.Must(t, err)
	s.must(s.tidemark(s.present, "recopy", "--node", "n0", "--yes"))
	s.refuses(s.tidemark(s.present, "upgrade", "--yes"), "sync points have stopped")
	s.expectExtension("4.0")
	pgtest.Must(t, locker.Close(t.Context()))
	pgtest.Eventually(t, "the upgrade is taken", func() bool { return s.tidemark(s.present, "upgrade", "--yes").Run() == nil })
	s.expectExtension("5.0")
}
