package extension_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// useArchive gives the replica a restore_command, and the folder that it reads.
func (p receiverPair) useArchive() string {
	archive := p.replica.Dir + "-archive"
	pgtest.Must(p.t, p.replica.Install.MakeDir(archive))
	commitExpect(p.t, p.onReplica, `ALTER SYSTEM SET restore_command = 'cp `+archive+`/%f %p'`, "", `SELECT pg_reload_conf()`, "t")
	return archive
}

// archiveOpenSegment finishes a server's segment, and does its archiver's work.
func archiveOpenSegment(t *testing.T, server *pgtest.Server, admin *pgx.Conn, archive string) (name string) {
	name = commitAsk(t, admin, `SELECT pg_walfile_name(pg_switch_wal())`)
	segment, err := os.ReadFile(filepath.Join(server.Dir, "pg_wal", name))
	pgtest.Must(t, err)
	pgtest.Must(t, os.WriteFile(filepath.Join(archive, "part"), segment, 0o644))
	pgtest.Must(t, os.Rename(filepath.Join(archive, "part"), filepath.Join(archive, name)))
	return name
}

// archiveAnotherLog loses the leader's payment 1, and has an old disk archive that segment with other payments.
func (p receiverPair) archiveAnotherLog(archive string) (name string) {
	old := p.oldDisk()
	commitExpect(p.t, p.admin, `INSERT INTO payments VALUES (1)`, "")
	p.leader.Crash()
	old.Boot()
	onOld := old.Connect("postgres")
	commitExpect(p.t, onOld, `SET synchronous_commit = local; INSERT INTO payments SELECT generate_series(2, 10000)`, "")
	return archiveOpenSegment(p.t, old, onOld, archive)
}

func (p receiverPair) awaitLog(words string) {
	pgtest.Eventually(p.t, "the replica logs "+words, func() bool {
		log, _ := os.ReadFile(p.replica.LogPath())
		return strings.Contains(string(log), words)
	})
}

func (p receiverPair) awaitFetch(name string) { p.awaitLog(`log file "` + name) }

func TestAReplicaKeepsItsLogWhenAnOldDiskHasArchivedAnother(t *testing.T) {
	for _, level := range []string{"warning", "panic"} {
		t.Run(level, func(t *testing.T) {
			p := startReceiverPair(t)
			commitExpect(t, p.onReplica, `ALTER SYSTEM SET log_min_messages = `+level, "")
			p.awaitFetch(p.archiveAnotherLog(p.useArchive()))
			p.expectPayments("1")
		})
	}
}

// PostgreSQL unlinks the segment before it renames the fetched file, and deletes that file at its next attempt.
func TestAReplicaKeepsItsLogThroughACrashAmidARefusedFetch(t *testing.T) {
	p := startReceiverPair(t)
	name := p.archiveAnotherLog(p.useArchive())
	p.awaitFetch(name)
	commitExpect(t, p.onReplica, `ALTER SYSTEM SET restore_command = 'echo nothing more is fetched >&2; false'`, "", `SELECT pg_reload_conf()`, "t")
	p.awaitLog("nothing more is fetched\n")
	p.replica.Crash()
	pgtest.Must(t, os.Rename(filepath.Join(p.replica.Dir, "pg_wal", name), filepath.Join(p.replica.Dir, "pg_wal", "RECOVERYXLOG")))
	p.replica.Boot()
	p.expectPayments("1")
}

func TestAReplicaTakesTheRestOfItsOwnLogFromTheArchive(t *testing.T) {
	for name, tear := range map[string]bool{"whole": false, "torn": true} {
		t.Run(name, func(t *testing.T) {
			p := startReceiverPair(t)
			archive := p.useArchive()
			commitExpect(t, p.onReplica, `SELECT pg_wal_replay_pause()`, "", `ALTER SYSTEM SET primary_conninfo = ''`, "")
			commitAwait(t, p.onReplica, `pg_get_wal_replay_pause_state() = 'paused'`)
			commitExpect(t, p.admin, `INSERT INTO payments VALUES (1)`, "")
			if tear {
				p.crashWithTornEnd()
			} else {
				p.replica.Crash()
			}
			commitExpect(t, p.admin, `SET synchronous_commit = local; INSERT INTO payments VALUES (2)`, "")
			archiveOpenSegment(t, p.leader, p.admin, archive)
			p.leader.Crash()
			p.replica.Boot()
			p.expectPayments("1 2")
		})
	}
}
