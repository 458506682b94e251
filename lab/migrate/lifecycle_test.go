package migrate_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const prefix = "shard_"

// fleet is a lab whose schemas are all random.
type fleet struct {
	*rig.Lab
	t                *testing.T
	primary, standby string
	random           *rand.Rand // is set by the first migration
}

func start(t *testing.T) *fleet {
	t.Parallel()
	return &fleet{Lab: labtest.Start(t, rig.Options{RTT: 20 * time.Millisecond}), t: t, primary: "east", standby: "west"}
}

func (f *fleet) tidemark(args ...string) {
	f.t.Helper()
	pgtest.Must(f.t, trial.Until(f.t.Context(), pgtest.Patience, func(ctx context.Context) error {
		_, err := f.Output(ctx, args...)
		return err
	}))
}

func (f *fleet) connect(conninfo string) *pgx.Conn {
	f.t.Helper()
	conn, err := pgx.Connect(f.t.Context(), conninfo)
	pgtest.Must(f.t, err)
	f.t.Cleanup(func() { conn.Close(context.Background()) })
	return conn
}

// migrating runs random statements on the primary, lets some succeed, and goes on with them until work is done.
func (f *fleet) migrating(statements int64, work func()) {
	f.t.Helper()
	var done atomic.Bool
	var succeeded atomic.Int64
	var sessions sync.WaitGroup
	defer sessions.Wait()
	defer done.Store(true)
	if f.random == nil {
		f.random = pgtest.Random(f.t)
	}
	for i, server := range append(f.Leaders(f.primary), f.Leaders(f.primary)...) {
		generator := migrate.NewGenerator(prefix, f.random.Uint64())
		generator.Trace = func(sql string, err error) {
			if err := migrate.Record(f.LogPath("statements"), fmt.Sprint(server.Name, "/", i), sql, err); err != nil {
				f.t.Error(err)
			}
			if err == nil {
				succeeded.Add(1)
			}
		}
		sessions.Go(func() {
			if err := migrate.Persist(f.t.Context(), server.Conninfo, generator.Step, func() bool { return !done.Load() }); err != nil {
				f.t.Error(err)
			}
		})
	}
	pgtest.Eventually(f.t, "statements succeed", func() bool { return succeeded.Load() >= statements })
	work()
}

// catchUp waits until every node of the standby can be read at a sync point that covers all that has been committed.
func (f *fleet) catchUp() {
	f.t.Helper()
	var clock int64
	for _, server := range f.Leaders(f.primary) {
		now, err := trial.Ask[int64](f.t.Context(), server.Conninfo, "SELECT tidemark.clock()")
		pgtest.Must(f.t, err)
		clock = max(clock, now)
	}
	for _, server := range f.Leaders(f.standby) {
		pgtest.Must(f.t, trial.Until(f.t.Context(), pgtest.Patience, func(ctx context.Context) error {
			_, err := trial.Ask[int64](ctx, server.AdminConninfo,
				"SELECT (SELECT count(*) FROM tidemark.tables_at(d)) FROM tidemark.sync_points WHERE u >= $1 ORDER BY u DESC LIMIT 1", clock)
			return err
		}))
	}
}

func (f *fleet) describe(cluster string) (lines []string) {
	f.t.Helper()
	for _, server := range f.Leaders(cluster) {
		node, err := migrate.Describe(f.t.Context(), f.connect(server.AdminConninfo), prefix)
		pgtest.Must(f.t, err)
		lines = append(lines, node...)
	}
	return lines
}

func (f *fleet) expect(want []string, cluster string) {
	f.t.Helper()
	if difference := migrate.Difference(want, f.describe(cluster)); difference != "" {
		f.t.Fatal(difference)
	}
}

func (f *fleet) compare() {
	f.t.Helper()
	f.catchUp()
	f.expect(f.describe(f.primary), f.standby)
	if out, err := f.Output(f.t.Context(), "verify", "--deep"); err != nil {
		f.t.Fatalf("%v\n%s", err, out)
	}
}

// expectNothingTakenBack shows that the former primary equals its twin because the twin had everything, and not because
// it was rewound or copied.
func (f *fleet) expectNothingTakenBack() {
	f.t.Helper()
	for _, server := range f.Leaders(f.standby) {
		changed, err := trial.Ask[bool](f.t.Context(), server.AdminConninfo, `SELECT EXISTS (SELECT FROM tidemark.lost_writes)
			OR EXISTS (SELECT FROM tidemark.reigns WHERE recopy IS NOT NULL)
			OR EXISTS (SELECT FROM tidemark.copy WHERE ready_at > (SELECT max(base_u) FROM tidemark.reigns))`)
		if err != nil || changed {
			f.t.Fatalf("%s was rewound or copied (%v)", server.Name, err)
		}
	}
}

func (f *fleet) handOff(command string) {
	f.t.Helper()
	args := []string{command, "--yes", "--to", f.standby}
	if command == "failover" {
		args = append(args, "--accept-loss") // most of these leave a primary that is alive
	}
	pgtest.Must(f.t, trial.Until(f.t.Context(), pgtest.Patience, func(ctx context.Context) error {
		_, err := f.Output(ctx, args...)
		args = append(args, migrate.Consent(err, prefix)...)
		return err
	}))
	f.primary, f.standby = f.standby, f.primary
}

// recopy has the standby's first node copied again, and waits until that copy is in use.
func (f *fleet) recopy() {
	f.t.Helper()
	node := f.Leaders(f.standby)[0]
	publicSchema := func() uint32 {
		oid, _ := trial.Ask[uint32](f.t.Context(), node.AdminConninfo, "SELECT 'public'::regnamespace::oid")
		return oid
	}
	before := publicSchema()
	f.tidemark("recopy", "--yes", "--node", node.Node)
	pgtest.Eventually(f.t, "the copy begins", func() bool { return publicSchema() != before })
	f.catchUp()
}

func TestSwitchoversDuringMigrations(t *testing.T) {
	f := start(t)
	for range 2 {
		f.migrating(500, func() { f.handOff("switchover") })
		f.catchUp()
		f.expectNothingTakenBack()
		f.expect(f.describe(f.standby), f.primary)
	}
	f.migrating(300, func() {})
	f.compare()
}

// The random statements finish an interrupted detach at once, so they seldom carry one into a handoff.
func TestHandoffsWithADetachPending(t *testing.T) {
	f := start(t)
	for i, command := range []string{"switchover", "failover"} {
		app, schema := f.Leaders(f.primary)[0].Conninfo, fmt.Sprint(prefix, i)
		inSchema := "SET search_path = " + schema
		pgtest.Must(t, trial.Exec(t.Context(), app, "CREATE SCHEMA "+schema, inSchema, `CREATE TABLE whole (i int) PARTITION BY RANGE (i);
			CREATE TABLE part PARTITION OF whole FOR VALUES FROM (0) TO (10); INSERT INTO whole VALUES (1)`))
		reader, detacher := f.connect(app), f.connect(app)
		_, err := reader.Exec(t.Context(), "BEGIN; SELECT FROM "+schema+".whole")
		pgtest.Must(t, err)
		var detaching sync.WaitGroup
		detaching.Go(func() {
			_, _ = detacher.Exec(t.Context(), fmt.Sprintf("ALTER TABLE %[1]s.whole DETACH PARTITION %[1]s.part CONCURRENTLY", schema))
		})
		pgtest.Eventually(t, "the detach is pending", func() bool {
			pending, _ := trial.Ask[bool](t.Context(), app, "SELECT bool_or(inhdetachpending) FROM pg_inherits")
			return pending
		})
		pgtest.Must(t, trial.Exec(t.Context(), app, fmt.Sprintf("SELECT pg_terminate_backend(%d)", detacher.PgConn().PID())))
		detaching.Wait()
		pgtest.Must(t, reader.Close(t.Context()))
		pgtest.Must(t, trial.Exec(t.Context(), app, inSchema, "INSERT INTO part VALUES (2)"))
		f.catchUp()

		f.handOff(command)
		if command == "failover" {
			f.tidemark("rejoin", "--yes")
		}
		f.compare()
		f.expectNothingTakenBack()
		rows, err := trial.Ask[int](t.Context(), f.Leaders(f.primary)[0].Conninfo, "SELECT count(*) FROM "+schema+".part")
		if err != nil || rows != 2 {
			t.Fatalf("after a %s the partition has %d rows (%v)", command, rows, err)
		}
	}
}

func TestFailoverLosesExactlyTheUnpublishedMigrations(t *testing.T) {
	f := start(t)
	f.migrating(500, func() {})
	f.catchUp()
	published := f.describe(f.primary)
	pgtest.Must(t, f.Partition(t.Context(), f.primary, f.standby))
	f.migrating(200, func() {})
	pgtest.Must(t, f.Kill(t.Context(), f.primary))
	// The link stays cut. It would deliver what it has queued, and a failover keeps whatever has crossed it.
	f.handOff("failover")
	f.expect(published, f.primary)

	pgtest.Must(t, f.Mend(t.Context()))
	f.migrating(200, func() { f.tidemark("rejoin", "--yes") })
	f.compare()
}

func TestFailoverDuringMigrations(t *testing.T) {
	f := start(t)
	f.migrating(600, func() { f.handOff("failover") })
	f.expectNoPointChosen()
	f.migrating(200, func() { f.tidemark("rejoin", "--yes") })
	f.migrating(200, func() {
		for range 3 {
			f.expectPlanFromTables()
		}
	})
	f.compare()
}

// Random statements now and then leave a sequence whose room is not known, and a failover then rightly asks for consent.
// This test has such a sequence every time.
func TestFailoverAfterAMigrationThatHidesASequencesRoom(t *testing.T) {
	f := start(t)
	pgtest.Must(t, trial.Exec(t.Context(), f.Leaders(f.primary)[0].Conninfo, `CREATE SCHEMA shard_1; SET search_path = shard_1;
		CREATE TABLE t (k bigserial UNIQUE, a text); INSERT INTO t (a) VALUES ('a');
		ALTER TABLE t ADD b varchar(30) GENERATED ALWAYS AS (a || k::text) STORED`))
	f.catchUp()
	_, err := f.Output(t.Context(), "failover", "--to", f.standby, "--dry-run", "--accept-loss")
	if migrate.Consent(err, prefix) == nil || migrate.Consent(err, "other_") != nil {
		t.Fatalf("the dry run must ask for consent for this schema's sequence, and gives: %v", err)
	}
	f.handOff("failover")
	f.expectNoPointChosen()
	f.tidemark("rejoin", "--yes")
	f.catchUp()
	f.expectPlanFromTables()
	f.compare()
}

// expectNoPointChosen shows that the last failover caught up and promoted the last sync point. One that goes back in time
// leaves two equal sides too, so a comparison cannot tell.
func (f *fleet) expectNoPointChosen() {
	f.t.Helper()
	out, err := f.Output(f.t.Context(), "handoffs", "--last", "1", "--json")
	pgtest.Must(f.t, err)
	var record struct{ Target struct{ Number uint64 } }
	pgtest.Must(f.t, json.Unmarshal(out, &record))
	if record.Target.Number != 0 {
		f.t.Fatalf("the standby was whole, and the failover did not promote its last sync point: %s", out)
	}
}

// expectPlanFromTables plans a failover from the primary's site. The standby is a round trip away from there, so it publishes
// more schema changes while it is being asked.
func (f *fleet) expectPlanFromTables() {
	f.t.Helper()
	args := []string{"-c", f.SiteConfigPath(f.primary), "failover", "--to", f.standby, "--dry-run", "--json"}
	out, err := f.Output(f.t.Context(), args...)
	if consent := migrate.Consent(err, prefix); consent != nil {
		out, err = f.Output(f.t.Context(), append(args, consent...)...)
	}
	pgtest.Must(f.t, err)
	var plan struct{ Forecast *struct{} }
	pgtest.Must(f.t, json.Unmarshal(out, &plan))
	if plan.Forecast == nil {
		f.t.Fatalf("the standby is whole, and a failover would not catch up: %s", out)
	}
}

func TestCopyDuringMigrations(t *testing.T) {
	f := start(t)
	f.migrating(800, f.recopy)
	f.migrating(400, func() {})
	f.compare()
}

// pg_dump puts a child's inherited columns first, whatever their order was.
func TestCopyKeepsTheOrderOfColumns(t *testing.T) {
	f := start(t)
	pgtest.Must(t, trial.Exec(t.Context(), f.Leaders(f.primary)[0].Conninfo, `CREATE SCHEMA shard_1; SET search_path = shard_1;
		CREATE TABLE parent (a int NOT NULL DEFAULT 1, t text COLLATE "POSIX"); ALTER TABLE parent ALTER t SET STORAGE MAIN;
		CREATE TABLE child (b text DEFAULT E'\nINHERITS (', own int GENERATED ALWAYS AS (a + 5) STORED) INHERITS (parent);
		CREATE TABLE grandchild (c int DEFAULT 3) INHERITS (child);
		ALTER TABLE parent ADD late int DEFAULT 4, ADD twice int GENERATED ALWAYS AS (a * 2) STORED;
		INSERT INTO child DEFAULT VALUES; INSERT INTO grandchild DEFAULT VALUES`))
	f.catchUp()
	f.recopy()
	f.compare()
}

func TestRestoreAfterMigrations(t *testing.T) {
	f := start(t)
	f.migrating(600, func() {})
	f.catchUp()
	want := f.describe(f.primary)
	point, err := trial.Ask[string](t.Context(), f.Leaders(f.standby)[0].AdminConninfo, "SELECT max(number)::text FROM tidemark.sync_points")
	pgtest.Must(t, err)
	f.migrating(200, func() {})

	spare, err := f.Spare(t.Context(), "restored")
	pgtest.Must(t, err)
	f.tidemark("restore", "--point", point, "--into", spare.ConfigPath())
	(&fleet{Lab: spare, t: t}).expect(want, "east")
}

func TestRestoreToAnInstantAmidABacklogOfMigrations(t *testing.T) {
	f := start(t)
	f.migrating(100, func() {})
	f.catchUp()
	f.tidemark("archive", "check", "--wait", pgtest.Patience.String())
	pgtest.Must(t, f.Kill(t.Context(), "coordinator:"+f.standby))
	f.migrating(100, func() {})
	want := f.describe(f.primary)
	at, err := trial.Ask[string](t.Context(), f.Leaders(f.primary)[0].AdminConninfo, "SELECT tidemark.clock()::text")
	pgtest.Must(t, err)
	f.migrating(50, func() {})
	pgtest.Must(t, f.Start(t.Context(), "coordinator:"+f.standby))
	f.catchUp()

	spare, err := f.Spare(t.Context(), "restored")
	pgtest.Must(t, err)
	f.tidemark("restore", "--at", at, "--into", spare.ConfigPath(), "--wait", pgtest.Patience.String())
	(&fleet{Lab: spare, t: t}).expect(want, "east")
	f.tidemark("proof", "--at", at, "--out", f.Dir+"/proof.json")
}

func TestReaderCannotHoldUpAMigration(t *testing.T) {
	f := start(t)
	app := f.Leaders(f.primary)[0].Conninfo
	pgtest.Must(t, trial.Exec(t.Context(), app, "CREATE SCHEMA shard_1 CREATE TABLE t (i int)"))
	f.catchUp()
	reader := f.connect(f.Leaders(f.standby)[0].Conninfo)
	_, err := reader.Exec(t.Context(), "BEGIN; SELECT FROM shard_1.t")
	pgtest.Must(t, err)
	pgtest.Must(t, trial.Exec(t.Context(), app, "ALTER TABLE shard_1.t ADD j int"))
	f.compare()
	if reader.Ping(t.Context()) == nil {
		t.Fatal("the reader's session outlived a change to its table")
	}
}
