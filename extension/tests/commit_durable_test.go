package extension_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// commitAlter changes a setting, and waits until a session goes by it.
func commitAlter(t *testing.T, admin, session *pgx.Conn, name, value string) {
	t.Helper()
	commitExpect(t, admin, `ALTER SYSTEM SET `+name+` = '`+value+`'`, "", `SELECT pg_reload_conf()`, "t")
	commitAwait(t, session, `current_setting('`+name+`') = '`+value+`'`)
}

func TestAPrimaryRefusesWritesWhileFsyncIsOff(t *testing.T) {
	_, admin, app := commitPrimary(t)
	commitExpect(t, app, `BEGIN; INSERT INTO t VALUES (1)`, "")
	commitAlter(t, admin, app, "fsync", "off")
	commitExpect(t, app, `COMMIT`, "25006", `INSERT INTO t VALUES (2)`, "25006", `SELECT count(*) FROM t`, "0")
	commitAwait(t, admin, `tidemark.write_stall() = 'fsync is off'`)
	commitAlter(t, admin, app, "fsync", "on")
	commitAwait(t, admin, `writable FROM tidemark.state()`)
	commitExpect(t, app, `INSERT INTO t VALUES (3)`, "")
}

// Patroni empties the list when the last replica has gone, unless it is strict. That ends the wait of every commit.
func TestNoCommitIsAcknowledgedOnceANodesReplicasAreAsynchronous(t *testing.T) {
	s, admin, app := commitPrimary(t)
	replica := commitReplica(t, s, admin)
	commitAlter(t, admin, app, "tidemark.require_replica", "on")
	commitExpect(t, app, `INSERT INTO t VALUES (1)`, "")
	// A ceiling far ahead lets the commit reach its own wait for the replica.
	s.Exec(`SET tidemark.internal = on; UPDATE tidemark.clock_ceiling SET ceiling = ceiling + 600e6`)
	commitAwait(t, admin, `ceiling > clock + 300e6 FROM tidemark.state()`)
	replica.Crash()
	answer := make(chan string, 1)
	go func() { answer <- commitAsk(t, app, `INSERT INTO t VALUES (2)`) }()
	commitAwait(t, admin, `EXISTS (SELECT FROM pg_stat_activity WHERE usename = 'app' AND wait_event = 'SyncRep')`)

	commitAlter(t, admin, admin, "synchronous_standby_names", "")
	if got := <-answer; got != "cut off" {
		t.Errorf("the commit that was waiting gave %q", got)
	}
	next := s.Connect("app")
	commitExpect(t, next, `INSERT INTO t VALUES (3)`, "25006")

	// The operator has taken the replica out of the configuration.
	commitAlter(t, admin, next, "tidemark.require_replica", "off")
	commitAwait(t, admin, `writable FROM tidemark.state()`)
	commitExpect(t, next, `INSERT INTO t VALUES (4)`, "")
}

// Patroni sets synchronous_standby_names to "*" while the replica is down.
func TestNoOtherConsumerOfTheLogPassesForTheReplica(t *testing.T) {
	for program, options := range map[string][]string{
		"pg_recvlogical": {"--slot=other", "--create-slot", "--plugin=pgoutput", "--start", "-o", "proto_version=1", "-o", "publication_names=p", "-F1", "-s1", "--file"},
		"pg_receivewal":  {"--synchronous", "--directory"},
	} {
		t.Run(program, func(t *testing.T) {
			s, admin, app := commitPrimary(t)
			s.Exec(`SET tidemark.internal = on; CREATE PUBLICATION p`)
			replica := commitReplica(t, s, admin)
			target := t.TempDir()
			if program == "pg_recvlogical" {
				target = filepath.Join(target, "changes")
			}
			consumer := exec.CommandContext(t.Context(), filepath.Join(commitAsk(t, admin, `SELECT setting FROM pg_config WHERE name = 'BINDIR'`), program),
				append(options, target, "-d", s.Conninfo("postgres")+" application_name=other")...)
			pgtest.Must(t, consumer.Start())
			t.Cleanup(func() { _ = consumer.Wait() })
			commitAlter(t, admin, app, "tidemark.require_replica", "on")
			commitAlter(t, admin, app, "tidemark.stall_timeout", "10min")
			commitAlter(t, admin, app, "synchronous_standby_names", "ANY 1 (*)")
			commitAwait(t, admin, `count(*) = 2 FROM pg_stat_replication WHERE sync_state = 'quorum'`)
			commitExpect(t, app, `INSERT INTO t VALUES (1)`, "")

			replica.Stop()
			commitAwait(t, admin, `count(*) = 0 FROM `+database.SynchronousSQL)
			answer := frozenSend(t, app, `INSERT INTO t VALUES (2)`)
			for range 3 {
				logged := commitAsk(t, admin, `SELECT pg_logical_emit_message(false, 'test', '')`)
				commitExpect(t, admin, `CHECKPOINT`, "")
				commitAwait(t, admin, `flush_lsn >= '`+logged+`' FROM pg_stat_replication`)
			}
			select {
			case got := <-answer:
				t.Fatalf("with the replica down, the commit gave %q", got)
			default:
			}
			replica.Boot()
			hearingExpect(t, answer, "")
		})
	}
}
