package restore_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const createFees = `CREATE TABLE public.fees (id int); INSERT INTO public.fees VALUES (1); CREATE TABLE public.doomed ()`

// locally changes n0 of one cluster, and not its twin.
func (s *site) locally(cluster string, sql string) {
	s.Helper()
	pgtest.Must(s.T, s.despiteFullLocks(func() error {
		return trial.Exec(s.Context(), s.Leaders(cluster)[0].AdminConninfo, unnoticed, sql)
	}))
}

// unnoticed passes the fence as one of Tidemark's own sessions. What a test then plants on a standby gets into no base snapshot.
const unnoticed = `SET tidemark.internal = on; SET tidemark_program.session = on`

// despiteFullLocks repeats work that has met the instant at which a rehearsal has filled the server's table of locks.
func (s *site) despiteFullLocks(work func() error) (err error) {
	s.Helper()
	pgtest.Eventually(s.T, "the server has locks to spare", func() bool {
		err = work()
		return database.ServerError(err).Code != "53200"
	})
	return err
}

// pointThatNeedsARefill gives a sync point that n0 of the standby can reach only from the archive.
func (s *site) pointThatNeedsARefill() fleet.Marker {
	s.Helper()
	point := s.archived()
	s.write(`DROP TABLE public.doomed`)
	s.archived()
	return point
}

// failoverKeepsTheNode runs a failover that must stop at n0 for a reason, with that node's rows and books untouched.
func (s *site) failoverKeepsTheNode(point fleet.Marker, reason string, flags ...string) (said string) {
	s.Helper()
	pgtest.Eventually(s.T, "the failover says "+reason, func() bool {
		var code int
		code, said = s.try(nil, "failover --yes --to west --accept-loss "+strings.Join(flags, " ")+" --deadline 5s --point", point.Number)
		if code == 0 {
			s.Fatal("the node was refilled")
		}
		return strings.Contains(said, reason)
	})
	var kept bool
	pgtest.Must(s.T, s.despiteFullLocks(func() (err error) {
		kept, err = trial.Ask[bool](s.Context(), s.Leaders("west")[0].AdminConninfo, `SELECT EXISTS (SELECT FROM tidemark.batches) AND EXISTS (SELECT FROM public.fees)`)
		return err
	}))
	if !kept {
		s.Fatal("the node has given up its rows or its books")
	}
	return said
}

func (s *site) failoverRefills(point fleet.Marker) {
	s.Helper()
	s.run(nil, "failover --yes --to west --accept-loss --point", point.Number, "--deadline", trial.Patience)
	if !ask[bool](s, s.Leaders("west")[0], `SELECT EXISTS (SELECT FROM public.fees) AND to_regclass('public.doomed') IS NOT NULL`) {
		s.Fatal("the node is not at the sync point")
	}
}

const createPassing = `CREATE FUNCTION pg_catalog.passing(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'`

// pointWithAnIndexThatFails needs a refill of n0, which cannot index a row until createPassing is run there. The schema can be
// built even so, since the index calls its function only for a row.
func (s *site) pointWithAnIndexThatFails() fleet.Marker {
	s.Helper()
	s.archived()
	s.locally("east", createPassing)
	s.locally("west", createPassing)
	s.write(`CREATE FUNCTION public.keyed(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN passing($1); END'`,
		`CREATE UNIQUE INDEX ON public.fees (public.keyed(id))`)
	point := s.pointThatNeedsARefill()
	s.locally("west", `DROP FUNCTION pg_catalog.passing`)
	return point
}

func TestARefillDropsNothingIfARowCannotBeStored(t *testing.T) {
	s := startSite(t, rig.Options{}, createFees)
	pgtest.Must(t, s.load.Abort())
	point := s.pointWithAnIndexThatFails()
	s.failoverKeepsTheNode(point, "passing(integer)")
	s.locally("west", createPassing)
	s.failoverRefills(point)
}

func TestARefillDropsNoTableThatWasMadeDuringItsRehearsal(t *testing.T) {
	s := startSite(t, rig.Options{}, createFees)
	pgtest.Must(t, s.load.Abort())
	point := s.pointWithAnIndexThatFails()
	// The rehearsal pauses at that index until another session holds this lock.
	s.locally("west", `CREATE FUNCTION pg_catalog.passing(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
		WHILE NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 77) LOOP PERFORM pg_sleep(0.2); END LOOP; RETURN $1; END $$`)
	west := s.Leaders("west")[0]
	pgtest.Eventually(t, "the rehearsal has reached the index", func() bool {
		s.try(nil, "failover --yes --to west --accept-loss --deadline 2s --point", point.Number)
		return ask[bool](s, west, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'tidemark restore' AND wait_event = 'PgSleep')`)
	})
	s.locally("west", `CREATE SCHEMA mine CREATE TABLE notes (id int)`)
	holder, err := pgx.Connect(t.Context(), west.AdminConninfo)
	pgtest.Must(t, err)
	defer database.Close(holder)
	_, err = holder.Exec(t.Context(), `SELECT pg_advisory_lock(77)`)
	pgtest.Must(t, err)
	s.failoverKeepsTheNode(point, "mine.notes")
}

func TestARefillThatCannotBeRehearsedWaitsForAnOperator(t *testing.T) {
	// Each of these statements takes a lock of its own, and makes no file.
	var types []string
	for schema := range 40 {
		types = append(types, fmt.Sprintf(`CREATE SCHEMA many_%[1]d; DO $$ BEGIN FOR i IN 1..100 LOOP
			EXECUTE format('CREATE TYPE many_%[1]d.t%%s AS (a int)', i); END LOOP; END $$`, schema))
	}
	s := startSite(t, rig.Options{Settings: []string{"max_locks_per_transaction = 10"}}, append(types, createFees)...)
	pgtest.Must(t, s.load.Abort())
	point := s.pointThatNeedsARefill()
	s.fails(refused, "too_few_locks", "failover --dry-run --accept-loss --point", point.Number)

	waiver := fmt.Sprintf(`INSERT INTO tidemark.waived_rehearsals VALUES (%d)`, point.Number)
	if said := s.failoverKeepsTheNode(point, "raise max_locks_per_transaction", "--accept-closed-nodes"); !strings.Contains(said, waiver) {
		t.Fatalf("the failover does not name the waiver:\n%s", said)
	}
	s.locally("west", waiver)
	s.failoverRefills(point)
}

func TestARefillThatWasInterruptedKeepsItsIndexes(t *testing.T) {
	s := startSite(t, rig.Options{}, createFees)
	pgtest.Must(t, s.load.Abort())
	point := s.pointWithAnIndexThatFails()
	s.locally("west", fmt.Sprintf(`INSERT INTO tidemark.waived_rehearsals VALUES (%d)`, point.Number))
	pgtest.Eventually(t, "the refill has failed at the index, and again after it went on", func() bool {
		if code, _ := s.try(nil, "failover --yes --to west --accept-loss --deadline 5s --point", point.Number); code == 0 {
			t.Fatal("the node has opened without its index")
		}
		return strings.Count(s.LogTail("agent:"+s.Leaders("west")[0].Name, 1<<20), "could not build index") > 1
	})
	s.locally("west", createPassing)
	s.failoverRefills(point)
	if !ask[bool](s, s.Leaders("west")[0], `SELECT EXISTS (SELECT FROM pg_index WHERE indrelid = 'public.fees'::regclass AND indisvalid)`) {
		t.Fatal("the node has opened without its index")
	}
}

func TestARestoreThatStoppedAmidItsSchemaChangesDropsOnlyItsOwnTables(t *testing.T) {
	s := startSite(t, rig.Options{}, createFees)
	ctx := t.Context()
	pgtest.Must(t, s.load.Abort())
	s.archived()
	const createCollation = `CREATE COLLATION pg_catalog.passing FROM "C"`
	s.locally("east", createCollation)
	s.locally("west", createCollation)
	s.write(`CREATE TABLE shard_0001.whole (id int) PARTITION BY LIST (id)`, `CREATE TABLE shard_0001.part PARTITION OF shard_0001.whole DEFAULT`,
		`CREATE UNLOGGED TABLE shard_0001.scratch (id int)`, `ALTER TABLE shard_0001.scratch SET LOGGED`,
		`ALTER TABLE public.fees ADD note text COLLATE passing`, `ALTER TABLE public.fees DROP note`)
	point := s.pointThatNeedsARefill()

	t.Log("the restore of one shard drops the others, but not a table that was made there meanwhile")
	oneShard := []any{"restore --shard shard_0000 --point", point.Number, s.into()}
	mustStop := func(reason string) {
		t.Helper()
		if code, said := s.try(nil, oneShard...); code == 0 || !strings.Contains(said, reason) {
			t.Fatalf("the restore should have stopped at %s, and said:\n%s", reason, said)
		}
	}
	mustStop("could not replay")
	pgtest.Must(t, trial.Exec(ctx, s.target().AdminConninfo, `SET tidemark.internal = on`, createCollation, `CREATE TABLE shard_0001.mine AS SELECT 1 id`))
	mustStop("shard_0001.mine")
	pgtest.Must(t, trial.Exec(ctx, s.target().AdminConninfo, `SET tidemark.internal = on`, `DROP TABLE shard_0001.mine`))
	s.run(nil, oneShard...)

	t.Log("a refill is killed there, and then starts from nothing without asking")
	s.locally("west", fmt.Sprintf(`DROP COLLATION pg_catalog.passing; INSERT INTO tidemark.waived_rehearsals VALUES (%d)`, point.Number))
	pgtest.Eventually(t, "the refill has failed at the statement", func() bool {
		_, said := s.try(nil, "failover --yes --to west --accept-loss --deadline 5s --point", point.Number)
		return strings.Contains(said, "could not replay")
	})
	pgtest.Must(t, s.Kill(ctx, "agent:west-n0"))
	pgtest.Must(t, s.Kill(ctx, "server:west-n0"))
	pgtest.Must(t, s.Start(ctx, "server:west-n0"))
	s.locally("west", createCollation+`; DELETE FROM tidemark.restore`)
	pgtest.Must(t, s.Start(ctx, "agent:west-n0"))
	s.failoverRefills(point)
}
