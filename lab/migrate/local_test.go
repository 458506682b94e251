package migrate_test

import (
	"context"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func (f *fleet) awaitAnswer(server rig.Server, sql, want string) {
	f.t.Helper()
	pgtest.Eventually(f.t, sql+" gives "+want+" on "+server.Name, func() bool {
		got, _ := trial.Ask[string](f.t.Context(), server.AdminConninfo, "SELECT ("+sql+")::text")
		return got == want
	})
}

func (f *fleet) switchOver() {
	f.t.Helper()
	f.tidemark("switchover", "--yes", "--to", f.standby)
	f.primary, f.standby = f.standby, f.primary
}

func TestWhatOnlyAPrimaryFillsAcrossHandoffs(t *testing.T) {
	f := start(t)
	east, west := f.Leaders("east")[0], f.Leaders("west")[0]
	// "first" is older than the view that it reads through a function, which finds that by the owner's search path. "slow" waits
	// for as long as the test holds a lock. "cramped" meets a full disk until then.
	f.run(east.Conninfo, `CREATE SCHEMA shard_1; ALTER ROLE app SET search_path = shard_1; SET search_path = shard_1;
		CREATE TABLE t (i int); INSERT INTO t VALUES (1), (2); CREATE UNLOGGED TABLE leader (id int PRIMARY KEY); INSERT INTO leader VALUES (1);
		CREATE FUNCTION total() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE second); END';
		CREATE FUNCTION room() RETURNS int LANGUAGE plpgsql AS 'BEGIN IF 3 NOT IN (TABLE t) THEN RAISE disk_full; END IF; RETURN 1; END';
		CREATE MATERIALIZED VIEW cramped AS SELECT room() WITH NO DATA;
		CREATE MATERIALIZED VIEW slow AS SELECT pg_advisory_xact_lock_shared(7)::text AS waited, current_setting('tidemark.internal') AS internal, current_user AS who,
			current_setting('session_replication_role') AS triggers;
		CREATE MATERIALIZED VIEW first AS SELECT total() WITH NO DATA;
		CREATE MATERIALIZED VIEW broken AS SELECT 1 / (i - 1) FROM t WITH NO DATA;
		CREATE MATERIALIZED VIEW second AS SELECT sum(i) FROM t; CREATE UNIQUE INDEX ON second (sum); REFRESH MATERIALIZED VIEW first`)
	f.catchUp()
	gate := f.connect(west.AdminConninfo)
	_, err := gate.Exec(t.Context(), "SELECT pg_advisory_lock(7)")
	pgtest.Must(t, err)

	// The new primary takes writes while a refresh is still running, and the refresh goes on after a restart of its agent.
	f.switchOver()
	f.awaitAnswer(west, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted", "1")
	f.run(west.Conninfo, "INSERT INTO t VALUES (3); INSERT INTO leader VALUES (1), (2)")
	pgtest.Must(t, f.Restart(t.Context(), "agent:"+west.Name))
	pgtest.Must(t, gate.Close(context.Background()))
	f.awaitAnswer(west, "TABLE shard_1.first", "6")
	f.awaitAnswer(west, "TABLE shard_1.cramped", "1")
	f.expectAnswer(west, "SELECT concat_ws(' ', internal, who, triggers) FROM shard_1.slow", "off app origin")
	f.awaitAnswer(west, "SELECT count(*) FROM tidemark.unrefreshed_views", "1")
	report, _ := f.Tidemark(t.Context(), "doctor").Output()
	for _, want := range []string{"shard_1.broken (division by zero)", "are empty after a handoff, as after a crash: shard_1.leader"} {
		if !strings.Contains(string(report), want) {
			t.Fatalf("doctor does not say %q:\n%s", want, report)
		}
	}

	// The former primary keeps none of it, so nothing stale comes back with it.
	f.catchUp()
	f.expectAnswer(east, "SELECT count(*) FROM pg_class WHERE relkind = 'm' AND (relispopulated OR pg_relation_size(oid) > 0)", "0")
	f.expectAnswer(east, "SELECT count(*) FROM shard_1.leader", "0")
	f.switchOver()
	f.run(east.Conninfo, "INSERT INTO leader VALUES (1)")
	f.expectAnswer(east, "SELECT count(*) FROM shard_1.leader", "1")
	f.awaitAnswer(east, "TABLE shard_1.first", "6")
}

func TestRoleChangesFromAnotherDatabaseAcrossHandoffs(t *testing.T) {
	f := start(t)
	east, west := f.Leaders("east")[0], f.Leaders("west")[0]
	const elsewhere = " dbname=template1"
	const limit = "SELECT rolconnlimit FROM pg_roles WHERE rolname = 'ann'"
	f.run(east.AdminConninfo+elsewhere, "CREATE ROLE ann CONNECTION LIMIT 0")
	f.awaitAnswer(west, limit, "0")

	// The last change that was acknowledged before a switchover is on the new primary.
	conn, acknowledged := f.connect(east.AdminConninfo+elsewhere), make(chan int)
	go func() {
		n := 0
		for ; ; n++ {
			if _, err := conn.Exec(t.Context(), "ALTER ROLE ann CONNECTION LIMIT "+strconv.Itoa(n+1)); err != nil {
				break
			}
			time.Sleep(20 * time.Millisecond)
		}
		acknowledged <- n
	}()
	f.awaitAnswer(west, "SELECT ("+limit+") > 3", "true")
	f.switchOver()
	last := <-acknowledged
	f.expectAnswer(west, "SELECT ("+limit+") >= "+strconv.Itoa(last), "true")
	f.catchUp()
	f.expectAnswer(east, limit, f.ask(west, limit))

	// One that a failover finds unlogged is reported and taken back, as any lost schema change is.
	before := f.ask(west, limit)
	pgtest.Must(t, f.Kill(t.Context(), "agent:"+west.Name))
	f.run(west.AdminConninfo+elsewhere, "ALTER ROLE ann CONNECTION LIMIT -1")
	pgtest.Must(t, f.Kill(t.Context(), "server:west", "agent:west"))
	f.tidemark("failover", "--yes", "--accept-loss", "--to", "east")
	f.primary, f.standby = "east", "west"
	pgtest.Must(t, f.Mend(t.Context()))
	f.tidemark("rejoin", "--yes")
	f.catchUp()
	f.expectAnswer(west, limit, before)
	f.expectAnswer(west, "SELECT count(*) FROM tidemark.lost_writes WHERE change::text ~ 'CONNECTION LIMIT -1'", "1")
	f.expectAnswer(west, "SELECT count(*) FROM tidemark.role_change_notes", "0")
}
