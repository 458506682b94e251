package extension_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// commitReplica gives the leader a synchronous replica.
func commitReplica(t *testing.T, leader *pgtest.Server, admin *pgx.Conn) *pgtest.Server {
	r := pgtest.New(t)
	pgtest.Must(t, r.Install.MakeDir(r.Dir))
	pgtest.Must(t, r.Install.Run("pg_basebackup", "-d", leader.Conninfo("postgres")+" application_name=replica", "-D", r.Dir,
		"--checkpoint=fast", "--no-sync", "--write-recovery-conf"))
	r.Boot()
	commitExpect(t, admin, `ALTER SYSTEM SET synchronous_standby_names = 'replica'`, "", `SELECT pg_reload_conf()`, "t")
	commitAwait(t, admin, `EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync')`)
	// Commits go by what the checkpointer has heard, and it reads its configuration before it starts a checkpoint.
	commitExpect(t, admin, `CHECKPOINT`, "")
	// Until then no commit waited for the replica, and the keeper makes four a second. "sync" does not say that it has those.
	flushed := commitAsk(t, admin, `SELECT pg_current_wal_flush_lsn()`)
	commitAwait(t, admin, `EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync' AND flush_lsn >= '`+flushed+`')`)
	return r
}

// commitPlainServer gives a server without the library, as the other end of a subscription usually is.
func commitPlainServer(t *testing.T) *pgtest.Server {
	s := pgtest.New(t)
	pgtest.Must(t, s.Init())
	pgtest.Must(t, s.Configure("wal_level = logical", "shared_buffers = 32MB"))
	s.Boot()
	return s
}

func TestClockAndMarksNeverGoBackOverAPromotion(t *testing.T) {
	s, admin, app := commitPrimary(t)
	replica := commitReplica(t, s, admin)
	// An hour's lead, so that the wall clock cannot hide a step back.
	ahead := commitAsk(t, admin, `SELECT tidemark.advance_clock(tidemark.clock() + 3600e6::bigint)`)
	commitAwait(t, admin, `resolved > `+ahead+` FROM tidemark.state()`)
	acknowledged := commitAsk(t, app, `SET synchronous_commit = off; BEGIN; INSERT INTO t VALUES (1); COMMIT; SELECT tidemark.last_commit_ts()`)
	token := commitAsk(t, admin, `SELECT tidemark.begin_lease()`)

	// Alone, the leader's clock leaps again. It must show none of that, and acknowledge nothing.
	replica.Crash()
	leaper, answers := s.Connect("postgres"), make(chan string, 2)
	go func() { answers <- commitAsk(t, leaper, `SELECT tidemark.advance_clock(`+ahead+` + 3600e6::bigint)`) }()
	go func() { answers <- commitAsk(t, app, `INSERT INTO t VALUES (2)`) }()
	commitAwait(t, admin, `tidemark.next_ceiling() > `+ahead+` + 3600e6`)
	commitAwait(t, admin, `count(*) = 2 FROM pg_stat_activity WHERE backend_type = 'client backend' AND wait_event ~ '^(SyncRep|Extension|Tidemark(?!Pace))'`)
	shown, marked := commitAsk(t, admin, `SELECT tidemark.clock()`), commitAsk(t, admin, `SELECT resolved FROM tidemark.state()`)
	s.Crash()
	for range 2 {
		if got := <-answers; got != "cut off" {
			t.Errorf("with no replica, a client got %q", got)
		}
	}

	replica.Boot()
	admin, app = replica.Connect("postgres"), replica.Connect("app")
	commitExpect(t, admin, `SELECT pg_promote(wait_seconds => 120)`, "t", commitInspect, "", `SELECT string_agg(a::text, ' ') FROM t`, "1",
		fmt.Sprintf(`SELECT tidemark.clock() > greatest(%s, %s, %s)`, shown, acknowledged, marked), "t")
	commitAwait(t, admin, `resolved > 0 FROM tidemark.state()`)
	commitExpect(t, admin, `SELECT resolved > `+marked+` FROM tidemark.state()`, "t")
	commitExpect(t, app, `INSERT INTO t VALUES (3)`, "25006")
	commitExpect(t, admin, `SELECT tidemark.grant_lease(`+token+`, 1, 600000, 20000)`, "f", fmt.Sprintf(commitGrant, 1, 600_000), "t")
	commitExpect(t, app, `BEGIN; INSERT INTO t VALUES (3); COMMIT; SELECT tidemark.last_commit_ts() > greatest(`+shown+`, `+marked+`)`, "t")
}

func TestPreparedTransactionAndRefusalSurviveAPromotion(t *testing.T) {
	s, admin, app := commitPrimary(t)
	replica := commitReplica(t, s, admin)
	early := commitAsk(t, app, `SELECT tidemark.clock()`)
	prepared := commitAsk(t, app, `SET synchronous_commit = local; BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'tidemark:n0:a'; SELECT tidemark.ticket()`)
	ts := commitAsk(t, app, `BEGIN; SELECT tidemark.decide('tidemark:n0:a', '`+prepared+`'); COMMIT; SELECT tidemark.last_commit_ts()`)
	commitExpect(t, admin, `SELECT tidemark.resolve('tidemark:n0:late')`, "")
	s.Crash()

	admin, app = replica.Connect("postgres"), replica.Connect("app")
	commitExpect(t, admin, `SELECT pg_promote(wait_seconds => 120)`, "t", fmt.Sprintf(commitGrant, 1, 600_000), "t",
		commitIsNamed, "t", `SELECT tidemark.resolve('tidemark:n0:a')`, ts)
	commitAwait(t, admin, `clock > boot_ceiling + 200000 FROM tidemark.state()`)
	commitExpect(t, admin, `SELECT resolved FROM tidemark.state()`, "0")
	commitExpect(t, app, commitDecide("tidemark:n0:late"), "40001",
		`COMMIT PREPARED 'tidemark:n0:a@`+early+`'`, "22023", `COMMIT PREPARED 'tidemark:n0:a@`+ts+`'`, "")
	commitAwait(t, admin, `resolved > `+ts+` FROM tidemark.state()`)
}

// A resharding tool may be built on a subscription. Its workers run no statements, and have an origin of their own.
// A subscription's worker truncates without running a statement, so the rows would vanish from the primary alone.
func TestSubscriptionCannotTruncateAReplicatedTable(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	source := commitPlainServer(t)
	source.Exec(`CREATE TABLE moved (a int PRIMARY KEY); INSERT INTO moved VALUES (1); CREATE PUBLICATION p FOR TABLE moved`)
	s.Exec(`CREATE TABLE moved (a int PRIMARY KEY)`)
	s.Exec(`CREATE SUBSCRIPTION s CONNECTION '` + source.Conninfo("postgres") + `' PUBLICATION p WITH (disable_on_error)`)
	commitAwait(t, admin, `bool_and(srsubstate = 'r') FROM pg_subscription_rel`)
	source.Exec(`TRUNCATE moved`)
	commitAwait(t, admin, `NOT subenabled OR NOT EXISTS (SELECT FROM moved) FROM pg_subscription`)
	commitExpect(t, admin, `SELECT count(*) FROM moved`, "1")
	if !t.Failed() {
		commitExpectLog(t, s, `cannot replicate a TRUNCATE of "moved" that came through a subscription`)
	}
}

func TestSubscriptionsWritesAreStampedAndFenced(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	source := commitPlainServer(t)
	source.Exec(`CREATE TABLE moved (a int PRIMARY KEY); INSERT INTO moved VALUES (1); CREATE PUBLICATION p FOR TABLE moved`)
	s.Exec(`CREATE TABLE moved (a int PRIMARY KEY)`)
	s.Exec(`ALTER SYSTEM SET wal_retrieve_retry_interval = '100ms'`)
	s.Exec(`SELECT pg_reload_conf(), pg_create_logical_replication_slot('tidemark', 'tidemark')`)
	// The source's commits are then an hour too old to pass for ours.
	var ahead fleet.Timestamp
	pgtest.Must(t, admin.QueryRow(t.Context(), `SELECT tidemark.advance_clock(tidemark.clock() + 3600e6::bigint)`).Scan(&ahead))
	s.Exec(`CREATE SUBSCRIPTION s CONNECTION '` + source.Conninfo("postgres") + `' PUBLICATION p`)
	commitAwait(t, admin, `bool_and(srsubstate = 'r') FROM pg_subscription_rel`)
	source.Exec(`INSERT INTO moved VALUES (2)`)
	commitAwait(t, admin, `count(*) = 2 FROM moved`)

	commitExpect(t, admin, `SELECT tidemark.void_lease(false)`, "")
	source.Exec(`UPDATE moved SET a = 3 WHERE a = 2`)
	commitExpectLog(t, s, "this server is fenced")
	commitExpect(t, admin, `SELECT max(a) FROM moved`, "2", fmt.Sprintf(commitGrant, 1, 600_000), "t")
	commitAwait(t, admin, `max(a) = 3 FROM moved`)

	var message []byte
	var changes int
	rows, _ := admin.Query(t.Context(), `SELECT data FROM pg_logical_slot_peek_binary_changes('tidemark', NULL, NULL)`)
	_, err := pgx.ForEachRow(rows, []any{&message}, func() error {
		return change.EachRecord(message, func(r *change.Record) error {
			if r.Kind == change.KindMark {
				ahead = max(ahead, r.Mark.Resolved)
			} else if r.Kind == change.KindRow {
				if changes++; r.Commit.Timestamp <= ahead {
					t.Errorf("a change has the timestamp %v, which is not above %v", r.Commit.Timestamp, ahead)
				}
			}
			return nil
		})
	})
	if err != nil || changes != 3 {
		t.Errorf("decoded %d changes, and not the copy, the insert and the update: %v", changes, err)
	}
}
