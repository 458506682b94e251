package replicate_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const resyncSchema = `
	CREATE TABLE accounts (id int PRIMARY KEY, balance int);
	INSERT INTO accounts VALUES (1, 100), (2, 100);
	CREATE TABLE people (id int PRIMARY KEY, email text UNIQUE, note text);
	INSERT INTO people SELECT i, 'p' || i, md5(i::text) || md5((-i)::text) FROM generate_series(1, 40000) i;
	CREATE TABLE documents (id int PRIMARY KEY, version int, body text);
	INSERT INTO documents SELECT i, 0, repeat(md5(i::text), 100) FROM generate_series(1, 50) i;
	CREATE TABLE tallies (n int);
	INSERT INTO tallies SELECT i % 3 FROM generate_series(1, 30) i;
	CREATE TABLE scratch (id serial PRIMARY KEY, kind text, extra text);
	INSERT INTO scratch (kind, extra) SELECT 'same', 'x' FROM generate_series(1, 500)`

// running is twins whose agents have been started, and have published a sync point.
type running struct {
	*twins
	stopPrimary, stopStandby func()
}

func startTwins(t *testing.T) *running {
	t.Parallel()
	w := &running{twins: newTwins(t, resyncSchema)}
	w.stopPrimary = w.startAgent("east-n0")
	w.stopStandby = w.startAgent("west-n0")
	pgtest.Eventually(t, "init succeeds, which needs etcd to be up", func() bool { return w.command("init", "--primary", "east").Run() == nil })
	return w
}

// inGap commits statements that the standby's stream will lack. It gives the timestamp of the last.
func (w *running) inGap(statements ...string) (last int64) {
	w.stopStandby()
	for _, sql := range statements {
		last = w.commit(sql)
	}
	admin := w.primary.Connect(pgserver.Superuser)
	pgtest.Eventually(w.t, "the slot is dropped", func() bool {
		_, err := admin.Exec(w.t.Context(), `SELECT pg_drop_replication_slot('tidemark')`)
		return err == nil
	})
	w.log.take()
	w.stopStandby = w.startAgent("west-n0")
	return last
}

func ask[T any](w *running, server *pgtest.Server, sql string) (answer T) {
	w.t.Helper()
	conn := server.Connect(pgserver.Superuser)
	defer conn.Close(w.t.Context())
	pgtest.Must(w.t, conn.QueryRow(w.t.Context(), sql).Scan(&answer))
	return answer
}

// sent is what crossed the link in the last resync.
func (w *running) sent() (rows, bytes int) {
	w.t.Helper()
	match := regexp.MustCompile(`the difference is staged.* rows=(\d+) bytes=(\d+)`).FindStringSubmatch(w.log.take())
	if match == nil {
		w.t.Fatal("the node has not resynced")
	}
	rows, _ = strconv.Atoi(match[1])
	bytes, _ = strconv.Atoi(match[2])
	return rows, bytes
}

// expectAlike also has the stream go on.
func (w *running) expectAlike() {
	w.t.Helper()
	w.pointAfter(w.commit(`UPDATE people SET note = note || '.' WHERE id < 5`))
	pgtest.Must(w.t, w.command("verify", "--deep").Run())
}

const copyHandle = `SELECT string_agg(handle, ',') FROM tidemark.copy_snapshots`

func TestAGapIsMendedByDifference(t *testing.T) {
	w := startTwins(t)
	before := w.pointAfter(w.commit(`INSERT INTO accounts VALUES (3, 0)`))
	copied := ask[string](w, w.standby, copyHandle)

	after := w.pointAfter(w.inGap(
		`UPDATE people SET note = md5(random()::text) || md5(random()::text) WHERE abs(hashint4(id)) % 100 = 0`,
		// A unique value passes from one row to another.
		`UPDATE people SET email = 'spare' WHERE id = 1; UPDATE people SET email = 'p1' WHERE id = 39999; UPDATE people SET email = 'p39999' WHERE id = 1`,
		`UPDATE documents SET version = 1 WHERE id = 1; UPDATE documents SET body = body || '!' WHERE id = 2; DELETE FROM documents WHERE id = 3`,
		`DELETE FROM tallies WHERE ctid = (SELECT min(ctid) FROM tallies WHERE n = 0); INSERT INTO tallies VALUES (1), (NULL), (NULL)`,
		`DELETE FROM accounts WHERE id = 2`))
	_, bytes := w.sent()
	data := ask[int](w, w.primary, `SELECT sum(octet_length(id || email || note)) FROM people`)
	if t.Logf("%d bytes crossed the link, for %d of text", bytes, data); bytes > data/20 {
		t.Error("that is over 5%")
	}
	w.expectBalances(before, "1=100 2=100 3=0")
	w.expectBalances(after, "1=100 3=0")
	w.expectAlike()

	// The standby's rows would break the constraints, if they were still there by then.
	altered := w.pointAfter(w.inGap(
		`ALTER TABLE people ADD vip boolean; UPDATE people SET vip = true WHERE id = 7`,
		`DELETE FROM tallies WHERE n <> 2 OR ctid > (SELECT min(ctid) FROM tallies WHERE n = 2) OR n IS NULL; ALTER TABLE tallies ADD PRIMARY KEY (n)`,
		`ALTER TABLE scratch DROP extra; INSERT INTO scratch (kind) VALUES ('new')`,
		`SET tidemark.small_table_size = 0; TRUNCATE documents; INSERT INTO documents VALUES (1, 1, 'only'); CREATE TABLE gone AS TABLE people; DROP TABLE gone`,
		`CREATE INDEX CONCURRENTLY ON people (note)`,
		`CREATE TABLE letters AS SELECT 1 AS id; CREATE ROLE clerk; GRANT SELECT ON letters TO clerk`,
		`UPDATE accounts SET balance = 5`))
	if rows, _ := w.sent(); rows > 600 {
		t.Errorf("%d rows were sent, though the large table kept nearly all of its own", rows)
	}
	w.expectBalances(before, "1=100 2=100 3=0")
	w.expectBalances(altered, "1=5 3=5")
	w.expectAlike()

	w.pointAfter(w.inGap(`UPDATE people SET note = 'all new'; DROP TABLE documents`))
	w.expectAlike()
	w.pointAfter(w.inGap(`ALTER TABLE people ALTER id TYPE bigint USING id + 1; UPDATE people SET vip = false WHERE id = 5`))
	w.expectAlike()
	w.pointAfter(w.inGap(`ALTER TABLE people DROP note; ALTER TABLE people ADD note text DEFAULT 'born'`))
	w.expectAlike()
	if ask[string](w, w.standby, copyHandle) != copied {
		t.Error("the node was copied again")
	}
	pgtest.Eventually(t, "what was staged is gone", func() bool {
		return ask[bool](w, w.standby, `SELECT NOT EXISTS (SELECT FROM tidemark.resync) AND NOT EXISTS (SELECT FROM tidemark.resync_deltas)`)
	})
}

func TestANodeThatNoBatchCanMendWaitsForConsentAndThenKeepsItsRows(t *testing.T) {
	w := startTwins(t)
	w.pointAfter(w.commit(`INSERT INTO accounts VALUES (3, 0)`))
	w.stopStandby()
	// As a former primary's lost transactions would.
	w.standby.Exec(`SET tidemark.internal = on;
		UPDATE people SET note = 'damaged' WHERE id = 9;
		ALTER TABLE people ADD lost int DEFAULT 3; CREATE INDEX ON people (note); COMMENT ON TABLE people IS 'it''s lost'; GRANT SELECT ON people TO PUBLIC;
		ALTER TABLE documents ADD FOREIGN KEY (id) REFERENCES people; CREATE VIEW seen AS TABLE people;
		CREATE TABLE lost (id serial PRIMARY KEY, person int REFERENCES people); CREATE VIEW seen_lost AS TABLE lost;
		SELECT tidemark.track(r) FROM tidemark.untracked() r;
		CREATE FUNCTION lost(int, text) RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE TYPE mood AS ENUM ('lost');
		DROP TABLE tallies; ALTER TABLE scratch ALTER kind TYPE varchar(9); ALTER TABLE accounts DROP CONSTRAINT accounts_pkey;
		SELECT tidemark.note_replayed_change(77)`)
	missed := w.inGap(`DELETE FROM accounts WHERE id = 2`)
	w.awaitLog("cannot follow the twin without a new copy")
	pgtest.Must(t, w.command("recopy", "--node", "n0", "--yes").Run())
	w.expectBalances(w.pointAfter(missed), "1=100 3=0")
	if rows, _ := w.sent(); rows > 600 {
		t.Errorf("%d rows were sent, though the large table lacked only one", rows)
	}
	w.expectAlike()
}

func TestANodeWhoseSchemaCannotBeReconciledIsCopied(t *testing.T) {
	w := startTwins(t)
	w.pointAfter(w.commit(`INSERT INTO accounts VALUES (3, 0)`))
	w.stopStandby()
	w.standby.Exec(`SET tidemark.internal = on; ALTER TABLE people DROP CONSTRAINT people_email_key; UPDATE people SET email = 'twice' WHERE id < 3;
		SELECT tidemark.note_replayed_change(77)`)
	missed := w.inGap(`DELETE FROM accounts WHERE id = 2`)
	w.awaitLog("cannot follow the twin without a new copy")
	pgtest.Must(t, w.command("recopy", "--node", "n0", "--yes").Run())
	w.awaitLog("the node needs a whole copy")
	w.expectBalances(w.pointAfter(missed), "1=100 3=0")
	w.expectAlike()
}

func TestRepairResyncsATableWithMoreDamageThanItCanList(t *testing.T) {
	w := startTwins(t)
	w.commit(`CREATE TABLE scans (id int PRIMARY KEY, page text); INSERT INTO scans SELECT i, repeat('x', 500) FROM generate_series(1, 60000) i`)
	before := w.pointAfter(w.commit(`INSERT INTO accounts VALUES (3, 0)`))
	copied := ask[string](w, w.standby, copyHandle)
	w.standby.Exec(`SET tidemark.internal = on; DELETE FROM scans WHERE id > 100; UPDATE scans SET page = 'damaged' WHERE id = 1`)
	pgtest.Must(t, w.command("repair").Run())
	if !strings.Contains(w.log.take(), "the damaged tables are restored") {
		t.Error("the damage was small enough for an ordinary repair")
	}
	if ask[int](w, w.standby, fmt.Sprintf(`SELECT count(*) FROM tidemark.at(NULL::scans, %d) WHERE page <> 'damaged'`, before)) != 60000 {
		t.Error("an earlier sync point does not read as it should")
	}
	if ask[string](w, w.standby, copyHandle) != copied {
		t.Error("the node was copied again")
	}
	w.expectAlike()
}

// recipe gives the words of the runbook's command that starts in this way.
func recipe(t *testing.T, start string, variables map[string]string) []string {
	text, err := os.ReadFile("../../docs/runbooks/start-from-backup.md")
	pgtest.Must(t, err)
	words := strings.Fields(regexp.MustCompile(`(?m)^ +` + start + `.*$`).FindString(string(text)))
	for i, word := range words {
		words[i] = os.Expand(strings.ReplaceAll(word, `"`, ""), func(name string) string { return variables[name] })
	}
	return words
}

func TestAStandbyStartsFromAPhysicalBackup(t *testing.T) {
	w := startTwins(t)
	w.pointAfter(w.commit(`INSERT INTO accounts VALUES (3, 0)`))
	adopt := recipe(t, "tidemark adopt", nil)[1:]
	if w.command(adopt...).Run() == nil {
		t.Fatal("an ordinary standby was taken for a backup")
	}
	w.stopStandby()
	w.standby.Crash()
	own := map[string][]byte{}
	files, _ := filepath.Glob(filepath.Join(w.standby.Dir, "*.conf"))
	for _, file := range files {
		own[file], _ = os.ReadFile(file)
	}
	pgtest.Must(t, os.RemoveAll(w.standby.Dir))
	pgtest.Must(t, w.standby.Install.MakeDir(w.standby.Dir))

	w.commit(`CREATE TABLE letters AS SELECT 1 AS id`)
	w.primary.Exec(`BEGIN; UPDATE accounts SET balance = 1 WHERE id = 1; PREPARE TRANSACTION 'tidemark:n9:late'`)
	backup := recipe(t, "pg_basebackup", map[string]string{"TWIN": w.primary.Conninfo(pgserver.Superuser), "PGDATA": w.standby.Dir})
	pgtest.Must(t, w.standby.Install.Run(backup[0], backup[1:]...))
	w.primary.Exec(`ROLLBACK PREPARED 'tidemark:n9:late'`)
	w.commit(`UPDATE accounts SET balance = 1 WHERE id = 1`)
	missed := w.commit(`ALTER TABLE people ADD vip boolean; UPDATE people SET vip = true WHERE id % 1000 = 0; DELETE FROM accounts WHERE id = 2`)

	for file, text := range own {
		pgtest.Must(t, w.standby.Install.WriteFile(file, text))
	}
	w.standby.Boot()
	pgtest.Must(t, w.command(adopt...).Run())
	w.startAgent("west-n0")
	w.expectBalances(w.pointAfter(missed), "1=1 3=0")
	if rows, _ := w.sent(); rows != 41 {
		t.Errorf("%d rows were sent, and 41 had changed", rows)
	}
	w.expectAlike()
}
