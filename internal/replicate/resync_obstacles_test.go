package replicate_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAGapsStatementsDoNotJudgeRowsThatTheyNeverMet(t *testing.T) {
	w := startTwins(t)
	w.pointAfter(w.commit(`
		CREATE TABLE cards (id int PRIMARY KEY, account int, document int REFERENCES documents, holder text);
		INSERT INTO cards VALUES (1, 1, 1, NULL), (2, 1, 2, NULL)`))
	w.pointAfter(w.inGap(
		// The account that the cards refer to is removed before the statement, and added after it.
		`UPDATE accounts SET balance = 7; ALTER TABLE cards ADD FOREIGN KEY (account) REFERENCES accounts`,
		// So is every document.
		`ALTER TABLE documents ALTER id TYPE bigint`,
		// The cards end as they began, so they stay.
		`UPDATE cards SET holder = 'known', account = id`,
		`ALTER TABLE cards ALTER holder SET NOT NULL, ADD CONSTRAINT brief UNIQUE (account)`,
		`ALTER TABLE cards ALTER holder DROP NOT NULL, DROP CONSTRAINT brief`,
		`UPDATE cards SET holder = NULL, account = 1`))
	w.sent()
	w.expectAlike()
}

func TestAResyncThatCannotFinishIsFollowedByAWholeCopy(t *testing.T) {
	for name, harm := range map[string]func(*running){
		"a page cannot be read": func(w *running) {
			w.standby.Exec(`CHECKPOINT`)
			path := filepath.Join(w.standby.Dir, ask[string](w, w.standby, `SELECT pg_relation_filepath('people')`))
			w.standby.Crash()
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			pgtest.Must(w.t, err)
			defer file.Close()
			_, err = file.WriteAt(bytes.Repeat([]byte{0xff}, 8192), 10*8192)
			pgtest.Must(w.t, err)
			w.standby.Boot()
		},
		"a missed statement fails once the books are given up": func(w *running) {
			w.standby.Exec(`SET tidemark.internal = on; UPDATE people SET note = 'damaged' WHERE id = 9; CREATE TYPE mood AS ENUM ()`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startTwins(t)
			w.pointAfter(w.commit(`INSERT INTO accounts VALUES (3, 0)`))
			w.stopStandby()
			harm(w)
			missed := w.inGap(`CREATE TYPE mood AS ENUM ('calm'); DELETE FROM accounts WHERE id = 2`)
			w.awaitLog("cannot follow the twin without a new copy")
			pgtest.Must(t, w.command("recopy", "--node", "n0", "--yes").Run())
			w.awaitLog("the node needs a whole copy")
			w.expectBalances(w.pointAfter(missed), "1=100 3=0")
			w.expectAlike()
		})
	}
}

// The primary comes back as an asynchronous replica would: with no slot, and too little behind to be refused as an old disk.
func TestAPrimaryThatLostItsSlotAndAPublishedCommitIsNotFollowed(t *testing.T) {
	w := startTwins(t)
	w.pointAfter(w.commit(`INSERT INTO accounts VALUES (3, 0)`))
	replica := w.primary.Dir + "-replica"
	t.Cleanup(func() { _ = os.RemoveAll(replica) })
	pgtest.Must(t, w.primary.Install.MakeDir(replica))
	pgtest.Must(t, w.primary.Install.Run("pg_basebackup", "--dbname", w.primary.Conninfo(pgserver.Superuser), "--pgdata", replica, "--checkpoint=fast"))
	published := w.pointAfter(w.commit(`INSERT INTO accounts VALUES (4, 0)`))
	w.stopPrimary()
	w.primary.Crash()
	pgtest.Must(t, os.RemoveAll(w.primary.Dir))
	pgtest.Must(t, os.Rename(replica, w.primary.Dir))
	w.primary.Boot()
	// The first makes the lag a short one however slow this machine is. The second takes the log past the standby's position.
	w.primary.Exec(`SET tidemark.internal = on; UPDATE tidemark.clock_ceiling SET vouched = vouched + 3600e6`)
	w.primary.Exec(`SELECT pg_logical_emit_message(false, 'other', repeat('x', 40 << 20)); CHECKPOINT`)
	w.startAgent("east-n0")
	w.awaitLog("the primary's log is not the one that the standby followed")
	w.expectBalances(published, "1=100 2=100 3=0 4=0")
	if ask[bool](w, w.standby, `SELECT EXISTS (SELECT FROM tidemark.resync)`) {
		t.Error("the standby has begun to resync")
	}

	pgtest.Must(t, w.command("recopy", "--node", "n0", "--yes").Run())
	w.expectBalances(w.pointAfter(w.commit(`INSERT INTO accounts VALUES (5, 0)`)), "1=100 2=100 3=0 5=0")
}

// Nobody reads the slot of a forked primary, so it overflows in the end. That must not make the fork look like a mere gap.
func TestAForkThatTheStreamFoundOutlivesTheSlot(t *testing.T) {
	w := startTwins(t)
	w.pointAfter(w.commit(`INSERT INTO accounts VALUES (3, 0)`))
	old := w.primary.Dir + "-old"
	t.Cleanup(func() { _ = os.RemoveAll(old) })
	w.stopPrimary()
	w.primary.Crash()
	pgtest.Must(t, exec.Command("cp", "-a", w.primary.Dir, old).Run())
	w.primary.Boot()
	w.stopPrimary = w.startAgent("east-n0")
	published := w.pointAfter(w.commit(`INSERT INTO accounts VALUES (4, 0)`))
	w.stopPrimary()
	w.primary.Crash()
	pgtest.Must(t, os.RemoveAll(w.primary.Dir))
	pgtest.Must(t, os.Rename(old, w.primary.Dir))
	w.primary.Boot()
	w.primary.Exec(`SET tidemark.internal = on; UPDATE tidemark.clock_ceiling SET vouched = vouched + 3600e6`)
	w.primary.Exec(`SELECT pg_logical_emit_message(false, 'other', repeat('x', 40 << 20)); CHECKPOINT`)
	w.stopPrimary = w.startAgent("east-n0")
	w.awaitLog("the primary's log is not the one that the standby followed")

	w.stopPrimary()
	w.primary.Exec(`SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots WHERE active`)
	w.primary.Exec(`SELECT pg_drop_replication_slot('tidemark')`)
	w.stopPrimary = w.startAgent("east-n0")
	w.awaitLog("cannot resync: an earlier stream found")
	w.expectBalances(published, "1=100 2=100 3=0 4=0")

	pgtest.Must(t, w.command("recopy", "--node", "n0", "--yes").Run())
	w.expectBalances(w.pointAfter(w.commit(`INSERT INTO accounts VALUES (5, 0)`)), "1=100 2=100 3=0 5=0")
}
