package migrate_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// slowIndexes has a function at which a background build stands still for as long as some session has advisory lock 1.
const slowIndexes = `CREATE SCHEMA shard_1; SET search_path = shard_1;
	CREATE FUNCTION slow(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
		IF current_setting('application_name') = 'tidemark index build' THEN PERFORM pg_advisory_xact_lock_shared(1); END IF;
		RETURN n; END $$;
	CREATE TABLE closed (id int PRIMARY KEY, n int); INSERT INTO closed SELECT i, i FROM generate_series(1, 2000) i;
	CREATE TABLE open (id int PRIMARY KEY, n int) PARTITION BY HASH (id);
	CREATE TABLE open0 PARTITION OF open FOR VALUES WITH (MODULUS 1, REMAINDER 0); INSERT INTO open TABLE closed`

// stallBuilds keeps the builds of the standby's first node from ending, until the connection that it gives is closed.
func (f *fleet) stallBuilds() (rig.Server, *pgx.Conn) {
	server := f.Leaders(f.standby)[0]
	pgtest.Must(f.t, trial.Exec(f.t.Context(), server.AdminConninfo, "ALTER SYSTEM SET tidemark.code_timeout = 0", "SELECT pg_reload_conf()"))
	holder := f.connect(server.AdminConninfo)
	_, err := holder.Exec(f.t.Context(), "SELECT pg_advisory_lock(1)")
	pgtest.Must(f.t, err)
	return server, holder
}

func (f *fleet) awaitStalledBuild(server rig.Server) {
	f.t.Helper()
	f.awaitAnswer(server, "SELECT count(*)::text FROM pg_stat_activity WHERE application_name = 'tidemark index build' AND wait_event = 'advisory'", "1")
}

func (f *fleet) inShard(statements ...string) error {
	return trial.Exec(f.t.Context(), f.Leaders(f.primary)[0].Conninfo, append([]string{"SET search_path = shard_1"}, statements...)...)
}

func (f *fleet) awaitStatus(what string, holds func(status.Report) bool) {
	f.t.Helper()
	pgtest.Eventually(f.t, what, func() bool {
		out, _ := f.Output(f.t.Context(), "status", "--json")
		var report status.Report
		return json.Unmarshal([]byte(out), &report) == nil && holds(report)
	})
}

func TestIndexesAreBuiltBehindSyncPointsAndAcrossHandoffs(t *testing.T) {
	f := start(t)
	pgtest.Must(t, f.inShard(slowIndexes))
	f.catchUp()
	builder, holder := f.stallBuilds()
	pgtest.Must(t, f.inShard("CREATE UNIQUE INDEX CONCURRENTLY one ON closed (slow(n))", "ALTER TABLE closed ADD CONSTRAINT two UNIQUE (n)",
		"COMMENT ON INDEX one IS 'slow'", "CREATE INDEX three ON open (slow(n))"))
	f.catchUp()
	f.awaitStalledBuild(builder)

	// Rows and schema changes pass the build, and nothing takes the missing indexes for a difference.
	pgtest.Must(t, f.inShard("UPDATE closed SET n = -n", "ALTER TABLE closed ADD note text", "ALTER TABLE open ADD note text"))
	f.catchUp()
	f.awaitStalledBuild(builder)
	if out, err := f.Output(t.Context(), "verify", "--deep"); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	f.awaitStatus("status shows the build", func(r status.Report) bool {
		return slices.ContainsFunc(r.IndexBuilds, func(b status.IndexBuild) bool { return b.Index == "shard_1.one" && b.Enforces })
	})
	if out, _ := f.Output(t.Context(), "status"); !strings.Contains(string(out), "shard_1.one") {
		t.Errorf("status does not name the index:\n%s", out)
	}
	if _, err := f.Output(t.Context(), "switchover", "--dry-run"); err == nil || !strings.Contains(err.Error(), "still building") {
		t.Errorf("the dry run of a switchover gave %v", err)
	}

	// A failover does not wait, and closes one table. A copy from the new primary has the indexes all the same.
	const building = "SELECT string_agg(pid::text, ' ') FROM pg_stat_activity WHERE application_name = 'tidemark builds'"
	watcher, err := trial.Ask[string](t.Context(), builder.AdminConninfo, building)
	pgtest.Must(t, err)
	f.handOff("failover")
	f.awaitAnswer(builder, building, watcher) // the builder has not started afresh
	pgtest.Must(t, f.inShard("INSERT INTO open VALUES (0, 0)"))
	if err := f.inShard("INSERT INTO closed VALUES (0, 0)"); database.ServerError(err).Code != "55000" {
		t.Fatalf("an insert, while the unique index is unbuilt, gave %v", err)
	}
	f.awaitStatus("status warns of the closed table", func(r status.Report) bool {
		return slices.ContainsFunc(r.Warnings, func(w status.Warning) bool { return w.Code == "table_closed" })
	})
	f.tidemark("rejoin", "--yes")
	f.recopy()
	pgtest.Must(t, holder.Close(t.Context()))
	f.awaitAnswer(builder, "SELECT count(*)::text FROM tidemark.index_builds", "0")
	if err := f.inShard("INSERT INTO closed VALUES (0, -1)"); database.ServerError(err).Code != "23505" {
		t.Fatalf("a duplicate, after the build, gave %v", err)
	}
	f.compare()

	// A switchover waits, and writes go on meanwhile.
	builder, holder = f.stallBuilds()
	pgtest.Must(t, f.inShard("CREATE UNIQUE INDEX four ON closed (slow(id))"))
	f.awaitStalledBuild(builder)
	switched := make(chan error, 1)
	go func() {
		_, err := f.Output(t.Context(), "switchover", "--yes", "--to", f.standby)
		switched <- err
	}()
	sessions := "SELECT sessions FROM pg_stat_database WHERE datname = current_database()"
	var before, now int64
	pgtest.Must(t, holder.QueryRow(t.Context(), sessions).Scan(&before))
	pgtest.Eventually(t, "the switchover has looked several times", func() bool {
		pgtest.Must(t, holder.QueryRow(t.Context(), sessions).Scan(&now))
		return now > before+6
	})
	pgtest.Must(t, f.inShard("INSERT INTO closed VALUES (0, 0)"))
	pgtest.Must(t, holder.Close(t.Context()))
	pgtest.Must(t, <-switched)
	f.primary, f.standby = f.standby, f.primary
	pgtest.Must(t, f.inShard("INSERT INTO closed VALUES (-1, 1)"))
	f.compare()

	// It also waits for a unique index that only the primary is building so far.
	primary := f.Leaders(f.primary)[0]
	writer := f.connect(primary.Conninfo)
	_, err = writer.Exec(t.Context(), "BEGIN; LOCK TABLE shard_1.closed IN ROW EXCLUSIVE MODE")
	pgtest.Must(t, err)
	built := make(chan error, 1)
	go func() { built <- f.inShard("CREATE UNIQUE INDEX CONCURRENTLY five ON closed (id, n)") }()
	f.awaitAnswer(primary, "SELECT count(*) FROM pg_stat_progress_create_index WHERE lockers_total > 0", "1")
	pgtest.Must(t, writer.QueryRow(t.Context(), sessions).Scan(&before))
	go func() {
		_, err := f.Output(t.Context(), "switchover", "--yes", "--to", f.standby)
		switched <- err
	}()
	counter := f.connect(primary.AdminConninfo)
	pgtest.Eventually(t, "the switchover has looked several times, or has ended", func() bool {
		pgtest.Must(t, counter.QueryRow(t.Context(), sessions).Scan(&now))
		return now > before+10 || len(switched) > 0
	})
	pgtest.Must(t, writer.Close(t.Context()))
	pgtest.Must(t, <-built)
	pgtest.Must(t, <-switched)
	f.primary, f.standby = f.standby, f.primary
	pgtest.Must(t, f.inShard("INSERT INTO closed VALUES (-2, 2)"))
}

// Only a built index notices that a unique value passes from one lane of an early apply to another. The lanes' history has no
// order between them, so it could not be undone once the index is there.
func TestALargeTransactionCanBeUndoneAfterAUniqueIndexIsBuilt(t *testing.T) {
	t.Parallel()
	f := &fleet{t: t, primary: "east", standby: "west", Lab: labtest.Start(t, rig.Options{
		Settings: []string{"tidemark.inline_scan_limit = 8kB"}, Tune: func(c *config.Config) { c.Agent.LargeTransactionKiB = 64 },
	})}
	other := f.Leaders(f.primary)[1].Conninfo
	pgtest.Must(t, trial.Exec(t.Context(), other, "CREATE SCHEMA shard_2; CREATE TABLE shard_2.held (n int)"))
	pgtest.Must(t, f.inShard(slowIndexes, "CREATE TABLE seats (id int PRIMARY KEY, seat int, n int); INSERT INTO seats SELECT i, i, 0 FROM generate_series(1000, 2999) i"))
	f.catchUp()
	builder, holder := f.stallBuilds()
	pgtest.Must(t, f.inShard("CREATE UNIQUE INDEX ON closed (slow(n))"))
	f.awaitStalledBuild(builder)
	pgtest.Must(t, f.inShard("CREATE UNIQUE INDEX ON seats (seat)"))
	f.catchUp()

	// The lane of the first thousand rows gives up its seats in a late step, and the other lane takes them in its first.
	large := f.connect(f.Leaders(f.primary)[0].Conninfo)
	run := func(conn *pgx.Conn, sql string) {
		_, err := conn.Exec(t.Context(), sql)
		pgtest.Must(t, err)
	}
	run(large, "BEGIN")
	for range 40 {
		run(large, "UPDATE shard_1.seats SET n = n + 1 WHERE id < 2000")
	}
	run(large, "UPDATE shard_1.seats SET seat = NULL WHERE id < 2000; UPDATE shard_1.seats SET seat = id - 1000 WHERE id >= 2000")
	f.catchUp()

	// The other node has a part in the transaction, and keeps its batch from being published.
	obstacle := f.connect(f.Leaders(f.standby)[1].AdminConninfo)
	run(obstacle, "SET tidemark.internal = on; BEGIN; LOCK TABLE shard_2.held IN SHARE MODE")
	resolver, part := "agent:"+f.Leaders(f.primary)[1].Name, f.connect(other)
	pgtest.Must(t, f.Pause(t.Context(), resolver))
	run(part, "BEGIN; INSERT INTO shard_2.held VALUES (1); PREPARE TRANSACTION 'tidemark:n0:seats'")
	var at int64
	pgtest.Must(t, part.QueryRow(t.Context(), "SELECT tidemark.clock()").Scan(&at))
	run(large, fmt.Sprintf("SELECT tidemark.decide('tidemark:n0:seats', %d); COMMIT", at))
	pgtest.Must(t, large.QueryRow(t.Context(), "SELECT tidemark.last_commit_ts()").Scan(&at))
	run(part, fmt.Sprintf("COMMIT PREPARED 'tidemark:n0:seats@%d'", at))
	pgtest.Must(t, f.Resume(t.Context(), resolver))
	f.awaitAnswer(builder, "SELECT count(seat)::text FROM shard_1.seats", "1000")
	pgtest.Must(t, holder.Close(t.Context()))
	f.awaitAnswer(builder, "SELECT count(*)::text FROM tidemark.index_builds", "0")

	const writer = "SELECT xmin::text FROM shard_1.seats WHERE id = 2000"
	first, err := trial.Ask[string](t.Context(), builder.AdminConninfo, writer)
	pgtest.Must(t, err)
	pgtest.Must(t, f.Restart(t.Context(), "agent:"+builder.Name))
	f.awaitAnswer(builder, "("+writer+") <> '"+first+"'", "true") // the new session has undone the batch
	pgtest.Must(t, obstacle.Close(t.Context()))
	f.catchUp()
	f.compare()
}
