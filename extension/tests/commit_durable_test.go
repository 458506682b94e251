package extension_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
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
