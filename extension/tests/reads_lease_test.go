package extension_test

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const readsTables = `INSERT INTO t VALUES (1); CREATE VIEW v AS TABLE t; CREATE MATERIALIZED VIEW m AS TABLE t; GRANT SELECT ON v, m TO app;
	CREATE FUNCTION paid() RETURNS bigint PARALLEL SAFE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t); END'`

func TestALeaderOfThePrimaryIsReadOnlyUnderItsLease(t *testing.T) {
	s, admin, app := commitPrimary(t)
	s.Exec(readsTables)
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{local}')`)
	s.Exec(`CREATE SCHEMA local; CREATE TABLE local.t (); GRANT USAGE ON SCHEMA local TO app; GRANT SELECT ON local.t TO app`)
	dump := s.Connect("app")
	commitExpect(t, dump, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`, "1")
	commitExpect(t, admin, `SELECT tidemark.void_lease(false)`, "")

	reads := map[string]string{
		`TABLE t`: "1", `TABLE v`: "1", `TABLE m`: "1", `COPY t TO STDOUT`: "", `SELECT last_value FROM q`: "1", `SELECT last_value IS NULL FROM pg_sequences`: "t",
		`SELECT paid()`: "1", `SELECT pg_export_snapshot() <> ''`: "t", `BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t; COMMIT`: "1",
		`SELECT set_config(name, 'on', false) FROM pg_settings WHERE name IN ('force_parallel_mode', 'debug_parallel_query'); SELECT paid()`: "1",
	}
	for read, want := range reads {
		commitExpect(t, s.Connect("app"), read, "25006")
		commitExpect(t, s.Connect("app"), commitInspect, "", read, want)
	}
	commitExpect(t, s.Connect("postgres"), `TABLE t`, "25006")
	commitExpect(t, app, `SELECT count(*) > 0 FROM pg_stat_activity`, "t", `SELECT count(*) FROM local.t`, "0", `CREATE TEMP TABLE mine AS SELECT 2; TABLE mine`, "2")
	// Its snapshot was current when it was taken.
	commitExpect(t, dump, `TABLE t`, "1", `COMMIT`, "", `TABLE t`, "25006")

	s.Exec(fmt.Sprintf(commitGrant, 1, 600_000))
	for read, want := range reads {
		commitExpect(t, s.Connect("app"), read, want)
	}
}

// The server has forgotten which of its commits a second machine has heard of, and may have an old disk.
func TestAPrimaryThatHasRestartedAnswersNoRetryBeforeItsFirstLease(t *testing.T) {
	s, _, _ := commitPrimary(t)
	s.Exec(readsTables)
	s.Crash()
	s.Boot()
	commitExpect(t, s.Connect("app"), `SELECT paid()`, "25006", `TABLE t`, "25006")
	s.Exec(fmt.Sprintf(commitGrant, 1, 600_000))
	commitExpect(t, s.Connect("app"), `SELECT paid()`, "1")
}

// The other side opens after the drain, and does not wait for the end of this one's lease.
func TestADrainEndsReadsUnderTheLease(t *testing.T) {
	s, admin, app := commitPrimary(t)
	s.Exec(readsTables)
	commitExpect(t, admin, `SELECT tidemark.seal_epoch(1)`, "")
	commitExpect(t, app, `TABLE t`, "1")
	commitExpect(t, admin, `SELECT tidemark.drain(1) > 0`, "t")
	commitExpect(t, app, `SELECT paid()`, "25006", `SET statement_timeout = 200`, "", `TABLE t`, "57014", `RESET statement_timeout`, "")
	s.Exec(fmt.Sprintf(commitGrant, 2, 600_000)) // as after an aborted switchover
	commitExpect(t, app, `TABLE t`, "1")
}

func TestAServerThatHasLostItsEnrolmentIsNotRead(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`CREATE TABLE t AS SELECT 1 AS a; DROP EXTENSION tidemark`)
	admin := s.Connect("postgres")
	commitExpect(t, admin, `TABLE t`, "1", `ALTER SYSTEM SET tidemark.require_enrolment = on`, "", `SELECT pg_reload_conf()`, "t")
	pgtest.Eventually(t, "it is fenced", func() bool { return commitAsk(t, admin, `DELETE FROM t WHERE false`) == "25006" })
	commitExpect(t, admin, `TABLE t`, "25006", commitInspect, "", `TABLE t`, "1")
}

func TestAReplicaOfThePrimaryIsReadOnlyUnderItsAgentsLease(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	s.Exec(readsTables)
	s.Exec(`SET tidemark.internal = on; UPDATE tidemark.pins SET follows_ledger = true`)
	replica := commitReplica(t, s, admin)
	agent := replica.Connect("postgres")
	lease := func(length time.Duration, mustReach fleet.Timestamp) {
		pgtest.Must(t, history.LeaseToReaders(t.Context(), agent, history.AsReplica, length, func(context.Context) (fleet.Timestamp, error) { return mustReach, nil }))
	}
	vouched, err := strconv.ParseInt(commitAsk(t, agent, `SELECT vouched FROM tidemark.clock_ceiling`), 10, 64)
	pgtest.Must(t, err)
	app, dump := replica.Connect("app"), replica.Connect("app")

	commitExpect(t, app, `TABLE t`, "40001", commitInspect, "", `TABLE t`, "1", `RESET tidemark.stale_reads`, "")
	lease(time.Hour, fleet.Timestamp(vouched))
	commitExpect(t, app, `TABLE t`, "1")
	commitExpect(t, dump, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`, "1")
	snapshot := commitAsk(t, dump, `SELECT pg_export_snapshot()`)

	lease(time.Hour, history.Unreachable)
	commitExpect(t, app, `SET statement_timeout = 200`, "", `TABLE t`, "57014")
	commitExpect(t, dump, `TABLE t`, "1")
	commitExpect(t, replica.Connect("app"), `BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '`+snapshot+`'; TABLE t`, "1")
	lease(time.Microsecond, fleet.Timestamp(vouched))
	commitExpect(t, app, `TABLE t`, "57014")
}
