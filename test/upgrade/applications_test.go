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

// Until the format rises, either release may have to load what this one has dumped. ATTACH PARTITION compares the form of checks (T4651).
func TestBothReleasesLoadADumpFromBeforeTheFormatRises(t *testing.T) {
	t.Parallel()
	s := startFormer(t, "--nodes", "1")
	const columns = `(id int, month int, state varchar(9),
		CONSTRAINT known CHECK (state IN ('open', 'paid')), CONSTRAINT dated CHECK (month BETWEEN 1 AND 12 AND id > -1::integer))`
	pgtest.Must(t, s.as("east", `CREATE TABLE shard_0000.entries `+columns+` PARTITION BY LIST (month)`, `CREATE TABLE shard_0000.notes (note text)`))
	into := strings.TrimSpace(s.must(s.labTool(s.former, "spare", "former"))) // with that release's library
	s.upgradeUntil("installing the extension")

	// The copy, and the base snapshot that follows from it, have this release's dump.
	const copied = `SELECT coalesce(max(ready_at), 0) FROM tidemark.copy WHERE stage = 'done'`
	west := s.lab.Leaders("west")[0].AdminConninfo
	before, err := trial.Ask[int64](t.Context(), west, copied)
	pgtest.Must(t, err)
	pgtest.Eventually(t, "a copy is asked for", func() bool { return s.tidemark(s.present, "recopy", "--node", "n0", "--yes").Run() == nil })
	pgtest.Eventually(t, "the node has been copied", func() bool {
		after, _ := trial.Ask[int64](t.Context(), west, copied)
		return after > before
	})
	pgtest.Must(t, s.as("east", `CREATE TABLE shard_0000.entries_2 `+columns, `ALTER TABLE shard_0000.entries ATTACH PARTITION shard_0000.entries_2 FOR VALUES IN (2)`,
		`INSERT INTO shard_0000.notes VALUES ('attached')`))
	s.awaitNote("west", "attached")
	point := s.head(s.present).Number + 2
	pgtest.Eventually(t, "the sync point is archived", func() bool {
		return s.tidemark(s.present, "hold", "attached", "--point", fmt.Sprint(point)).Run() == nil
	})
	s.must(s.tidemark(s.former, "restore", "--point", fmt.Sprint(point), "--into", into))
}
