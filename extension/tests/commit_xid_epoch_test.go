package extension_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const xidEpoch = `SELECT txid_current() >> 32`

func TestARaisedXidEpochSurvivesACrashAndReachesTheReplica(t *testing.T) {
	s, admin, app := commitPrimary(t)
	replica := commitReplica(t, s, admin)
	before := commitAsk(t, app, `INSERT INTO t VALUES (1) RETURNING pg_current_xact_id()::text`)
	commitAwait(t, admin, `tidemark.raise_xid_epoch(7) = '{}'`)
	commitExpect(t, app, xidEpoch, "7",
		`SELECT txid_snapshot_xmin(txid_current_snapshot()) >> 32`, "7",
		`SELECT pg_visible_in_snapshot('`+before+`', pg_current_snapshot())`, "t",
		`INSERT INTO t VALUES (2)`, "")
	commitExpect(t, admin, `SELECT tidemark.raise_xid_epoch(3)`, "{}", xidEpoch, "7",
		`SELECT max(age(datfrozenxid)) < 1e6 FROM pg_database`, "t")
	commitAwait(t, replica.Connect("postgres"), `txid_snapshot_xmax(txid_current_snapshot()) >> 32 = 7`)

	// No checkpoint has been made since the raise.
	s.Crash()
	s.Boot()
	commitExpect(t, s.Connect("postgres"), `SELECT tidemark.next_xid() >> 32`, "7", commitInspect, "", `SELECT count(*) FROM t`, "2")
	s.Crash()
	commitExpect(t, replica.Connect("postgres"), `SELECT pg_promote()`, "t", `SELECT tidemark.next_xid() >> 32`, "7", commitInspect, "", `SELECT count(*) FROM t`, "2")
}

func TestNoSnapshotLivesAcrossARaiseOfTheXidEpoch(t *testing.T) {
	s, admin, app := commitPrimary(t)
	replica := commitReplica(t, s, admin)
	const snapshot = `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class WHERE false`
	for _, open := range []string{snapshot, `BEGIN; SELECT txid_current() >> 32`} {
		commitExpect(t, app, open, "0")
		commitExpect(t, admin, fmt.Sprintf(`SELECT %d = ANY (tidemark.raise_xid_epoch(1))`, app.PgConn().PID()), "t", `SELECT tidemark.next_xid() >> 32`, "0")
		commitExpect(t, app, `ROLLBACK`, "")
	}

	// On a replica it is an ordinary conflict with recovery.
	watcher := replica.Connect("postgres")
	reader := replica.Connect("postgres")
	commitExpect(t, watcher, `ALTER SYSTEM SET max_standby_streaming_delay = 0`, "", `SELECT pg_reload_conf()`, "t")
	commitExpect(t, reader, snapshot, "0")
	commitAwait(t, admin, `tidemark.raise_xid_epoch(1) = '{}'`)
	// The reader only listens. Any query on the replica would have a snapshot of its own, and could meet the same conflict.
	ctx, cancel := context.WithTimeout(t.Context(), pgtest.Patience)
	defer cancel()
	if err := reader.PgConn().WaitForNotification(ctx); database.ServerError(err).Code != "40001" || !reader.IsClosed() {
		t.Fatalf("the reader's session was not ended: %v", err)
	}
}

// pg_upgrade drops and restores the database that the extension's workers connect to.
func TestPgUpgradeKeepsARaisedXidEpoch(t *testing.T) {
	t.Parallel()
	old := pgtest.Start(t)
	next := pgtest.New(t)
	old.Exec(`CREATE TABLE t AS SELECT 1 a`)
	commitAwait(t, old.Connect("postgres"), `tidemark.raise_xid_epoch(7) = '{}'`)
	old.Crash() // pg_upgrade wants a clean shutdown, which single-user mode makes
	pgtest.Must(t, old.Install.Run("postgres", "--single", "-D", old.Dir, "postgres"))
	pgtest.Must(t, next.Init())
	pgtest.Must(t, next.Configure(next.Install.Settings...))

	upgrade := next.Install.Command("pg_upgrade", "--no-sync", "-U", "postgres", "-b", old.Install.BinDir, "-d", old.Dir, "-D", next.Dir,
		"-p", fmt.Sprint(old.Port), "-P", fmt.Sprint(next.Port))
	upgrade.Dir = next.Dir
	if said, err := upgrade.CombinedOutput(); err != nil {
		logs, _ := filepath.Glob(filepath.Join(next.Dir, "pg_upgrade_output.d/*/log/pg_upgrade_dump_*.log"))
		for _, name := range logs {
			log, _ := os.ReadFile(name)
			if _, failure, failed := strings.Cut(string(log), "error:"); failed {
				t.Logf("%.600s", failure)
			}
		}
		t.Fatalf("%v:\n%s", err, said)
	}
	next.Boot()
	commitExpect(t, next.Connect("postgres"), xidEpoch, "7", `SELECT count(*) FROM t`, "1", `SELECT enrolled FROM tidemark.state()`, "f")
}

func TestNoPreparedTransactionLivesAcrossARaiseOfTheXidEpoch(t *testing.T) {
	s, admin, app := commitPrimary(t)
	commitExpect(t, app, `BEGIN; PREPARE TRANSACTION 'tidemark:n0:a'`, "", `BEGIN; PREPARE TRANSACTION 'tidemark:n0:b'`, "")
	const refused = `SELECT 0 = ANY (tidemark.raise_xid_epoch(1)) AND tidemark.next_xid() >> 32 = 0`
	commitExpect(t, admin, refused, "t", `ROLLBACK PREPARED 'tidemark:n0:b'`, "", refused, "t")
	s.Crash()
	s.Boot()
	admin = s.Connect("postgres")
	commitExpect(t, admin, refused, "t", `SET tidemark.internal = on`, "", `ROLLBACK PREPARED 'tidemark:n0:a'`, "")
	commitAwait(t, admin, `tidemark.raise_xid_epoch(1) = '{}'`)
}

func TestAPreparedTransactionOfAnotherDatabaseIsNotCalledFinished(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	commitExpect(t, admin, `CREATE DATABASE other`, "")
	other, err := pgx.Connect(t.Context(), s.Conninfo("postgres")+" dbname=other")
	pgtest.Must(t, err)
	defer other.Close(t.Context())
	id := commitAsk(t, other, `BEGIN; SELECT pg_current_xact_id()::text`)
	commitExpect(t, other, `PREPARE TRANSACTION 'orphan'`, "")
	commitExpect(t, admin, `SELECT 0 = ANY (tidemark.raise_xid_epoch(1))`, "t")
	commitExpect(t, other, `SELECT pg_visible_in_snapshot('`+id+`', pg_current_snapshot())`, "f", `COMMIT PREPARED 'orphan'`, "")
	commitAwait(t, admin, `tidemark.raise_xid_epoch(1) = '{}'`)
}
