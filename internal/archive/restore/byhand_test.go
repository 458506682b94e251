package restore_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// bases lists those of n0.
func (s *site) bases() []archive.Point {
	s.Helper()
	var listing struct {
		Nodes []struct{ Bases []archive.Point }
	}
	s.run(&listing, "archive list")
	return listing.Nodes[0].Bases
}

func (s *site) awaitBaseAfter(number uint64) {
	s.Helper()
	pgtest.Eventually(s.T, "there is a newer base snapshot", func() bool {
		bases := s.bases()
		return bases[len(bases)-1].Number > number
	})
}

func (s *site) byHand(cluster, sql string) {
	s.Helper()
	pgtest.Must(s.T, trial.Exec(s.Context(), s.Leaders(cluster)[0].AdminConninfo, `SET tidemark.internal = on`, sql))
}

// holdDumps keeps the primary from logging its schema, so that restores depend on the statements alone.
func (s *site) holdDumps() (release func()) {
	s.Helper()
	conn, err := pgx.Connect(s.Context(), s.Leaders(s.primary)[0].AdminConninfo)
	pgtest.Must(s.T, err)
	// Each attempt waits a moment for this table, and gives up.
	_, err = conn.Exec(s.Context(), `SET tidemark.internal = on; BEGIN; LOCK shard_0000.obstacle`)
	pgtest.Must(s.T, err)
	release = func() { _ = conn.Close(context.Background()) }
	s.Cleanup(release)
	return release
}

const createObstacle = `CREATE TABLE shard_0000.obstacle ()`

// awaitDump waits until the primary has logged every dump that is wanted.
func (s *site) awaitDump(clusters ...string) {
	s.Helper()
	for _, cluster := range append(clusters, s.primary) {
		pgtest.Eventually(s.T, "no dump is wanted on "+cluster, func() bool {
			return ask[bool](s, s.Leaders(cluster)[0], `SELECT count(*) > 0 AND bool_and(archived) FROM tidemark.hand_changes`)
		})
	}
}

// restoreHas says which of some relations the last restore must have, and which it must not.
func (s *site) restoreHas(relations map[string]bool) {
	s.Helper()
	for name, want := range relations {
		if has := ask[bool](s, s.target(), `SELECT to_regclass($1) IS NOT NULL`, name); has != want {
			s.Errorf("whether the restore has %s is %v", name, has)
		}
	}
}

func (s *site) takeArchiveAway() (bringBack func()) {
	s.Helper()
	s.archived()
	folder := filepath.Join(s.Dir, "archive")
	pgtest.Must(s.T, os.Rename(folder, folder+"-away"))
	return func() { pgtest.Must(s.T, os.Rename(folder+"-away", folder)) }
}

const createReference = `CREATE FUNCTION public.reference() RETURNS text RETURN 'x'`

// The primary has got the function while nothing was logged.
func TestWhatAnOperatorSuppliesToAFailedStatementIsRestored(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes, createObstacle)
	s.archived()
	allowDumps := s.holdDumps()
	s.locally("east", createReference)
	s.write(`CREATE TABLE shard_0000.refunds (reference text DEFAULT public.reference())`)
	s.awaitStatus("schema_change_failed")
	s.byHand("west", createReference)
	s.byHand("west", `CREATE VIEW public.stray AS SELECT`)
	first := s.note("just after the statement")
	s.write(`ALTER TABLE shard_0000.notes ADD amount int DEFAULT 7`)
	second := s.note("after the next one")
	s.expect(first, second)

	t.Log("the primary's dump makes the standby's statements needless")
	allowDumps()
	s.awaitDump("west")
	s.expect(s.note("after the dump"))
	s.restoreHas(map[string]bool{"shard_0000.refunds": true, "public.stray": false})

	t.Log("a refill and its rehearsal run them too")
	s.run(nil, "failover --yes --to west --accept-loss --point", first.Number, "--deadline", trial.Patience)
	if s.digest(s.Leaders("west")[0], "shard_0000.notes") != first.notes {
		t.Error("the node is not at the sync point")
	}
}

func TestManyChangesByHandAreKeptWhileTheArchiveIsAwayAndTheAgentRestarts(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes)
	bringArchiveBack := s.takeArchiveAway()
	var moments []moment
	for i := range 18 {
		name := fmt.Sprintf("public.f%d()", i)
		s.byHand("east", `CREATE FUNCTION `+name+` RETURNS text RETURN 'x'`)
		s.byHand("west", `CREATE FUNCTION `+name+` RETURNS text RETURN 'x'`)
		s.write(`ALTER TABLE shard_0000.notes ALTER note SET DEFAULT ` + name)
		moments = append(moments, s.note(name))
	}
	s.write(`ALTER TABLE shard_0000.notes ADD amount int`)
	s.fresh()
	west := "agent:" + s.Leaders("west")[0].Name
	pgtest.Must(t, s.Kill(t.Context(), west))
	bringArchiveBack()
	pgtest.Must(t, s.Start(t.Context(), west))
	s.expect(moments[0], moments[1], moments[16], moments[17])
}

func TestAFailoverJustAfterAChangeByHandWaitsForNothingAndLosesNoSyncPoint(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes)
	bringArchiveBack := s.takeArchiveAway()
	s.byHand("east", createReference)
	s.byHand("west", createReference)
	s.byHand("west", `CREATE VIEW public.of_west AS SELECT`)
	s.byHand("east", `CREATE VIEW public.of_east AS SELECT`)
	s.write(`ALTER TABLE shard_0000.notes ALTER note SET DEFAULT public.reference()`)
	between := s.note("between two statements")
	s.write(`ALTER TABLE shard_0000.notes ADD amount int`)
	s.fresh()
	_ = s.load.Abort()
	pgtest.Must(t, s.Kill(t.Context(), "east"))
	s.run(nil, "failover --yes --to west --accept-loss")
	s.primary = "west"
	bringArchiveBack()
	s.expect(between)
	s.restoreHas(map[string]bool{"public.of_east": true, "public.of_west": false})

	t.Log("the later sync points have the new primary's schema")
	pgtest.Must(t, s.Start(t.Context(), "east"))
	s.run(nil, "rejoin --yes")
	s.awaitDump()
	s.expect(s.note("in the next reign"))
	s.restoreHas(map[string]bool{"public.of_east": false, "public.of_west": true})
}

func TestRowsThatRestOnAChangeByHandOnBothSidesAreRestored(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes, createObstacle, `CREATE UNIQUE INDEX once ON shard_0000.notes (note)`)
	s.note("twice")
	s.archived()
	allowDumps := s.holdDumps()
	s.byHand("west", `DROP INDEX shard_0000.once`)
	s.byHand("east", `DROP INDEX CONCURRENTLY shard_0000.once`)
	s.locally("east", `CREATE COLLATION pg_catalog.unknown FROM "C"`)
	s.byHand("east", `COMMENT ON COLLATION pg_catalog.unknown IS 'no restore can run this'`)
	again := s.note("twice")
	s.expect(again)
	allowDumps()

	t.Log("a switchover need not wait, although the twins differ")
	s.byHand("east", `CREATE VIEW public.of_east AS SELECT`)
	before := s.note("before the switchover")
	s.switchToWest()
	s.awaitDump()
	after := s.note("after the switchover")
	s.expect(before)
	s.restoreHas(map[string]bool{"public.of_east": true})
	s.expect(after)
	s.restoreHas(map[string]bool{"public.of_east": false})
}

func TestARestoreHasThePrimarysSchemaWhateverTheStandbyHas(t *testing.T) {
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Archive.BaseEvery = 3 * time.Second }},
		createNotes, `CREATE INDEX by_note ON shard_0000.notes (note)`, `CREATE TYPE public.mood AS ENUM ('calm')`,
		`CREATE TABLE public.parted (id int GENERATED ALWAYS AS IDENTITY, mood public.mood) PARTITION BY LIST (id)`,
		`CREATE TABLE public.part PARTITION OF public.parted DEFAULT`, `CREATE UNLOGGED TABLE public.scratch (id serial)`)
	s.archived()
	const index = `CREATE UNIQUE INDEX once ON shard_0000.notes (note)`
	s.byHand("west", index)
	s.byHand("west", `DROP INDEX shard_0000.by_note`)
	s.byHand("west", `CREATE TABLE public.stray ()`)
	s.write(`ALTER TABLE shard_0000.notes ADD amount int DEFAULT 7`, `ALTER TYPE public.mood RENAME TO temper`, `ALTER TABLE public.parted RENAME TO split`,
		`SET tidemark.small_table_size = 0`, `TRUNCATE shard_0000.notes`)
	s.awaitBaseAfter(s.note("after a migration").Number)
	s.expect(s.note("after a base snapshot"))
	s.restoreHas(map[string]bool{"shard_0000.by_note": true, "shard_0000.once": false, "public.stray": false})

	t.Log("the primary's half of a change comes after that base snapshot")
	s.byHand("east", index)
	s.expect(s.note("after both have the index"))
	s.restoreHas(map[string]bool{"shard_0000.once": true})

	t.Log("only a dump of the primary can have what it got while nothing was logged")
	s.locally("east", `CREATE VIEW public.unlogged AS SELECT`)
	s.byHand("west", `COMMENT ON TABLE public.stray IS 'this asks for one'`)
	s.awaitDump("west")
	s.awaitBaseAfter(s.fresh().Number)
	s.expect(s.note("after a dump and a base snapshot"))
	s.restoreHas(map[string]bool{"public.unlogged": true, "shard_0000.by_note": true, "public.stray": false})
}

func TestAnObjectThatOnlyThePrimaryCanHaveIsNamedAndCostsNoRows(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes, `CREATE TABLE public.doomed ()`)
	s.archived()
	s.locally("east", `CREATE COLLATION pg_catalog.unknown FROM "C"`)
	s.byHand("east", `CREATE VIEW public.of_east AS SELECT 'a' COLLATE pg_catalog.unknown AS a; GRANT SELECT ON public.of_east TO PUBLIC`)
	s.awaitDump()
	after := s.note("after the dump")
	s.fails(refused, "view public.of_east", "restore --point", after.Number, s.into())
	if s.restore(after.Marker, "--accept-schema-differences"); s.digest(s.target(), "shard_0000.notes") != after.notes {
		t.Error("the restore has other notes than the primary had")
	}

	t.Log("a refill and its rehearsal do without it too")
	point := s.pointThatNeedsARefill()
	s.run(nil, "failover --yes --to west --accept-loss --accept-schema-differences --point", point.Number, "--deadline", trial.Patience)
	if s.digest(s.Leaders("west")[0], "shard_0000.notes") != after.notes {
		t.Error("the node is not at the sync point")
	}
}

func TestBaseSnapshotsGoOnWhileNoDumpCanEnd(t *testing.T) {
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Archive.BaseEvery, c.Retention.History = 5*time.Second, time.Second }}, createNotes)
	s.awaitPruned("west", s.archived())
	s.write(`ALTER TABLE shard_0000.notes ADD amount int DEFAULT 7`)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for ctx.Err() == nil {
			_ = trial.Exec(ctx, s.Leaders("east")[0].Conninfo, `CREATE VIEW public.staging AS SELECT; DROP VIEW public.staging; SELECT pg_sleep(0.02)`)
		}
	}()
	s.awaitBaseAfter(s.archived().Number)
	stop()
	s.expect(s.note("after that base snapshot"))
}

func TestARestoreGoesOnOnceItsTargetHasWhatATableNeeds(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes)
	const collation = `CREATE COLLATION pg_catalog.mine FROM "C"`
	s.locally("east", collation)
	s.locally("west", collation)
	s.write(`CREATE DOMAIN public.label AS text COLLATE pg_catalog.mine`, `CREATE TABLE public.labels (label public.label PRIMARY KEY)`,
		`INSERT INTO public.labels VALUES ('a')`)
	s.byHand("east", createReference)
	s.awaitDump()
	after := s.note("after the dump")
	s.archived()
	into := s.into()
	if code, said := s.try(nil, "restore --point", after.Number, into); code == 0 {
		t.Fatalf("the restore needed no collation:\n%s", said)
	}
	pgtest.Must(t, trial.Exec(t.Context(), s.target().AdminConninfo, `SET tidemark.internal = on`, collation))
	s.run(nil, "restore --point", after.Number, into)
	s.restoreHas(map[string]bool{"public.labels": true, "public.labels_pkey": true})
}

// The primary has lost the index while nothing was logged. A restore makes the index after the rows, or builds it again if it has replayed a statement.
func TestRowsThatBreakAnIndexWhichThePrimaryHasLostAreRestoredWithConsent(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes, createObstacle, `INSERT INTO shard_0000.notes (note) SELECT i FROM generate_series(1, 3000) i`,
		`CREATE UNIQUE INDEX once ON shard_0000.notes (note)`)
	s.note("twice")
	s.archived()
	s.holdDumps()
	s.locally("east", `DROP INDEX shard_0000.once`)
	s.byHand("west", `DROP INDEX shard_0000.once`)
	first := s.note("twice")
	s.write(`CREATE VIEW public.later AS SELECT`)
	second := s.note("after a statement")
	s.archived()
	for _, m := range []moment{first, second} {
		into := s.into()
		if code, said := s.try(nil, "restore --point", m.Number, into); code == 0 || !strings.Contains(said, "--accept-schema-differences") {
			t.Fatalf("the restore of sync point %d ended with %d:\n%s", m.Number, code, said)
		}
		s.run(nil, "restore --accept-schema-differences --point", m.Number, into)
		if s.digest(s.target(), "shard_0000.notes") != m.notes {
			t.Errorf("sync point %d has other notes than the primary had", m.Number)
		}
	}
}
