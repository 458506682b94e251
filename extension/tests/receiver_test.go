package extension_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const receiverRefusal = "refusing to follow a server whose WAL differs"

// receiverPair is a leader that is not enrolled, so that nothing but the test writes to its log, and its synchronous replica.
type receiverPair struct {
	t                *testing.T
	leader, replica  *pgtest.Server
	admin, onReplica *pgx.Conn
}

func startReceiverPair(t *testing.T) receiverPair {
	t.Parallel()
	leader := pgtest.Start(t, "wal_retrieve_retry_interval = 100ms", "wal_receiver_status_interval = 1s", "wal_keep_size = 64MB", "autovacuum = off")
	leader.Exec(`CREATE TABLE payments (id int)`)
	admin := leader.Connect("postgres")
	replica := commitReplica(t, leader, admin)
	return receiverPair{t, leader, replica, admin, replica.Connect("postgres")}
}

// oldDisk gives a server, not yet started, whose disk is the leader's as it is now.
func (p receiverPair) oldDisk() *pgtest.Server {
	old := pgtest.New(p.t)
	pgtest.Must(p.t, exec.Command("cp", "-a", p.leader.Dir, old.Dir).Run())
	pgtest.Must(p.t, os.Remove(filepath.Join(old.Dir, "postmaster.pid")))
	return old
}

func (p receiverPair) follow(upstream *pgtest.Server) {
	commitExpect(p.t, p.onReplica, `ALTER SYSTEM SET primary_conninfo = '`+upstream.Conninfo("postgres")+` application_name=replica'`, "", `SELECT pg_reload_conf()`, "t")
}

func (p receiverPair) hasRefused() bool {
	log, _ := os.ReadFile(p.replica.LogPath())
	return strings.Contains(string(log), receiverRefusal)
}

// expectPayments promotes the replica after a crash, so that all must come from its log.
func (p receiverPair) expectPayments(want string) {
	p.replica.Crash()
	p.replica.Boot()
	commitExpect(p.t, p.replica.Connect("postgres"), `SELECT pg_promote(wait_seconds => 120)`, "t", `SELECT string_agg(id::text, ' ') FROM payments`, want)
}

// awaitVerdict returns once the replica has either refused the server, or confirmed all of its log.
func (p receiverPair) awaitVerdict(old *pgx.Conn) {
	pgtest.Eventually(p.t, "the replica has met the other log", func() bool {
		return p.hasRefused() || commitAsk(p.t, old, `SELECT write_lsn = pg_current_wal_flush_lsn() FROM pg_stat_replication`) == "t"
	})
}

func TestAReplicaKeepsItsLogWhenAnOldDiskHasWrittenMore(t *testing.T) {
	p := startReceiverPair(t)
	old := p.oldDisk()
	commitExpect(t, p.admin, `INSERT INTO payments VALUES (1)`, "")
	p.leader.Crash()

	old.Boot()
	onOld := old.Connect("postgres")
	commitExpect(t, onOld, `SET synchronous_commit = local; INSERT INTO payments SELECT generate_series(2, 10000)`, "")
	p.follow(old)
	p.awaitVerdict(onOld)
	old.Crash()
	p.expectPayments("1")
}

// A machine that is taken back with its memory has a part of the replica's log, and nothing else, until it writes. Here that is a second
// replica, which stays behind and does not write.
func TestAReplicaConfirmsNothingToAServerThatIsBehindIt(t *testing.T) {
	p := startReceiverPair(t)
	old := p.oldDisk()
	pgtest.Must(t, os.WriteFile(filepath.Join(old.Dir, "standby.signal"), nil, 0o644))
	commitExpect(t, p.admin, `INSERT INTO payments VALUES (1)`, "")
	old.Boot()
	onOld := old.Connect("postgres")
	p.leader.Crash()

	p.follow(old)
	commitAwait(t, onOld, `reply_time IS NOT NULL AND state = 'streaming' FROM pg_stat_replication`)
	commitExpect(t, onOld, `SELECT concat(write_lsn, flush_lsn, replay_lsn) FROM pg_stat_replication`, "")

	// The same disk as a leader, on the same timeline.
	old.Crash()
	pgtest.Must(t, os.Remove(filepath.Join(old.Dir, "standby.signal")))
	old.Boot()
	onOld = old.Connect("postgres")
	writer, answer := old.Connect("postgres"), make(chan string, 1)
	go func() { answer <- commitAsk(t, writer, `INSERT INTO payments SELECT generate_series(2, 10000)`) }()
	pgtest.Eventually(t, "the commit waits or is over", func() bool {
		return len(answer) > 0 || commitAsk(t, onOld, `SELECT true FROM pg_stat_activity WHERE wait_event = 'SyncRep'`) == "t"
	})
	p.awaitVerdict(onOld)
	old.Crash()
	if got := <-answer; got != "cut off" {
		t.Errorf("the old disk's client got %q", got)
	}
	p.expectPayments("1")
}

// PostgreSQL starts a stream anew at the next segment after primary_conninfo has changed, however much it has yet to replay.
func TestAReplicaKeepsACommitThatItHasNotReplayed(t *testing.T) {
	p := startReceiverPair(t)
	commitExpect(t, p.onReplica, `SELECT pg_wal_replay_pause()`, "")
	commitAwait(t, p.onReplica, `pg_get_wal_replay_pause_state() = 'paused'`)
	commitExpect(t, p.admin, `BEGIN; INSERT INTO payments VALUES (1); SELECT pg_switch_wal() > '0/0'`, "t")
	old := p.oldDisk()
	commitExpect(t, p.admin, `COMMIT`, "")

	old.Boot()
	onOld := old.Connect("postgres")
	commitExpect(t, onOld, `SET synchronous_commit = local; INSERT INTO payments SELECT generate_series(2, 10000)`, "")
	commitExpect(t, p.onReplica, `ALTER SYSTEM SET recovery_min_apply_delay = '1h'`, "")
	p.follow(old)
	commitAwait(t, p.onReplica, `current_setting('recovery_min_apply_delay') = '1h'`)
	commitExpect(t, p.onReplica, `SELECT pg_wal_replay_resume()`, "")
	p.awaitVerdict(onOld)
	old.Crash()
	p.leader.Crash()
	p.expectPayments("1")
}

// switchAt pads a server's log up to a position within a page, and ends the segment there.
func switchAt(t *testing.T, admin *pgx.Conn, position string) {
	commitExpect(t, admin, `DO $$
		DECLARE
			goal pg_lsn := '`+position+`';
			before pg_lsn;
		BEGIN
			WHILE goal - pg_current_wal_insert_lsn() > 3000 LOOP
				PERFORM pg_logical_emit_message(false, 'pad', repeat('x', 1000));
			END LOOP;
			before := pg_current_wal_insert_lsn();
			PERFORM pg_logical_emit_message(false, 'pad', repeat('x', 304));
			PERFORM pg_logical_emit_message(false, 'pad', repeat('x', (304 + (goal - pg_current_wal_insert_lsn()) - (pg_current_wal_insert_lsn() - before))::int));
			PERFORM pg_switch_wal();
		END $$`, "")
}

// PostgreSQL then asks for nothing that the replica has. Both logs switch at the same place here, so the link of the next record fits too.
func TestAReplicaWhoseLogEndsWithASegmentFollowsNoOtherLog(t *testing.T) {
	p := startReceiverPair(t)
	old := p.oldDisk()
	commitExpect(t, p.admin, `INSERT INTO payments VALUES (1)`, "")
	position := commitAsk(t, p.admin, `SELECT lsn - (lsn - '0/0') % 8192 + 10 * 8192 + 7000 FROM pg_current_wal_insert_lsn() lsn`)
	switchAt(t, p.admin, position)
	commitAwait(t, p.onReplica, `pg_last_wal_replay_lsn() > '`+position+`'`)
	p.leader.Crash()

	old.Boot()
	onOld := old.Connect("postgres")
	commitExpect(t, onOld, `SET synchronous_commit = local`, "", `INSERT INTO payments VALUES (2)`, "")
	switchAt(t, onOld, position)
	commitExpect(t, onOld, `INSERT INTO payments VALUES (3)`, "")
	p.follow(old)
	p.awaitVerdict(onOld)
	old.Crash()
	p.expectPayments("1")
}

func TestAReplicaWhoseLogEndsWithASegmentFollowsItsLeader(t *testing.T) {
	for name, kept := range map[string]string{"which has that segment": "64MB", "which has removed it": "0"} {
		t.Run(name, func(t *testing.T) {
			p := startReceiverPair(t)
			commitExpect(t, p.admin, `INSERT INTO payments VALUES (1)`, "", `ALTER SYSTEM SET wal_keep_size = '`+kept+`'`, "", `SELECT pg_reload_conf()`, "t")
			end := commitAsk(t, p.admin, `SELECT pg_switch_wal()`)
			commitAwait(t, p.onReplica, `pg_last_wal_replay_lsn() >= '`+end+`'`)
			p.replica.Crash()
			commitExpect(t, p.admin, `CHECKPOINT`, "", `CHECKPOINT`, "")
			p.replica.Boot()
			commitExpect(t, p.admin, `INSERT INTO payments VALUES (2)`, "")
			p.expectPayments("1 2")
		})
	}
}

// crashWithTornEnd stops the replica, and spoils the last record that it has received.
func (p receiverPair) crashWithTornEnd() {
	t := p.t
	var name string
	var end int64
	pgtest.Must(t, p.admin.QueryRow(t.Context(), `SELECT file_name, file_offset FROM pg_walfile_name_offset(pg_current_wal_flush_lsn())`).Scan(&name, &end))
	commitAwait(t, p.admin, `flush_lsn >= pg_current_wal_flush_lsn() FROM pg_stat_replication`)
	p.replica.Crash()
	segment, err := os.OpenFile(filepath.Join(p.replica.Dir, "pg_wal", name), os.O_WRONLY, 0)
	pgtest.Must(t, err)
	defer segment.Close()
	_, err = segment.WriteAt([]byte(strings.Repeat("torn", 8)), end-16)
	pgtest.Must(t, err)
}

func TestAReplicaWhoseLogHasATornEndFollowsItsLeader(t *testing.T) {
	p := startReceiverPair(t)
	commitExpect(t, p.onReplica, `SELECT pg_wal_replay_pause()`, "")
	commitAwait(t, p.onReplica, `pg_get_wal_replay_pause_state() = 'paused'`)
	commitExpect(t, p.admin, `INSERT INTO payments VALUES (1)`, "")
	p.crashWithTornEnd()

	p.leader.Crash()
	p.leader.Boot()
	p.replica.Boot()
	commitExpect(t, p.leader.Connect("postgres"), `INSERT INTO payments VALUES (2)`, "")
	p.expectPayments("1 2")
}
