package extension_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// A disk that has lost nothing must show every mark that it logged, or its server would be refused after each crash.
func TestTheLastMarkOfALifeIsKnownAfterACrashAndAfterAPromotion(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	replica := commitReplica(t, s, admin)
	life := commitAsk(t, admin, `SELECT tidemark.incarnation()`)
	// With the ceiling's row locked, the last marks are in the log alone.
	commitExpect(t, admin, `SELECT tidemark.set_time(tidemark.monotonic(), `+clockWall+`)`, "")
	// The server has no slot, so it keeps only the segment that the base backup switched to.
	switched := commitAsk(t, admin, `SELECT pg_current_wal_insert_lsn()`)
	commitAwait(t, admin, `marked > 0 AND marked_by >= '`+switched+`' FROM tidemark.clock_ceiling`)
	commitExpect(t, s.Connect("postgres"), `SET tidemark.internal = on; BEGIN; SELECT 1 FROM tidemark.clock_ceiling FOR UPDATE`, "1")
	commitAwait(t, admin, `resolved = ceiling - ceiling % 20000 AND ceiling = (SELECT ceiling FROM tidemark.clock_ceiling) FROM tidemark.state()`)
	last := commitAsk(t, admin, `SELECT resolved FROM tidemark.state()`)
	commitAwait(t, admin, `flush_lsn >= pg_current_wal_flush_lsn() FROM pg_stat_replication`)
	s.Crash()

	s.Boot()
	commitExpect(t, replica.Connect("postgres"), `SELECT pg_promote(true, 120)`, "t")
	lastMark := `SET tidemark.internal = on; SELECT tidemark.lease_life('` + life + `')`
	for _, admin := range []*pgx.Conn{s.Connect("postgres"), replica.Connect("postgres")} {
		commitExpect(t, admin, `SELECT enrolled FROM tidemark.state()`, "t", lastMark, last, `SELECT tidemark.lease_life('1') IS NULL`, "t",
			`ALTER SYSTEM SET synchronous_standby_names = ''`, "", `SELECT pg_reload_conf()`, "t")
		commitAwait(t, admin, `life = tidemark.incarnation() FROM tidemark.clock_ceiling`)
		commitExpect(t, admin, lastMark, last)
	}
}

func TestADiskThatLacksAnAcknowledgedCommitIsKnownToHoweverOftenItStarts(t *testing.T) {
	s, admin, app := commitPrimary(t)
	life := commitAsk(t, admin, `SELECT tidemark.incarnation()`)
	commitAwait(t, admin, `life = tidemark.incarnation() FROM tidemark.clock_ceiling`)
	commitExpect(t, admin, `CHECKPOINT`, "")
	// The commit begins a segment of the log, so that taking that segment away loses it.
	commitAsk(t, admin, `SELECT pg_switch_wal()`)
	commitExpect(t, app, `INSERT INTO t VALUES (1)`, "")
	segment := filepath.Join("pg_wal", commitAsk(t, admin, `SELECT pg_walfile_name(pg_current_wal_flush_lsn())`))
	s.Crash()
	whole := filepath.Join(t.TempDir(), "whole")
	copyFolder := func(from, to string) {
		pgtest.Must(t, os.RemoveAll(to))
		pgtest.Must(t, exec.Command("cp", "-a", from, to).Run())
	}
	copyFolder(s.Dir, whole)
	expect := func(rows, short string) {
		t.Helper()
		s.Boot()
		admin := s.Connect("postgres")
		cutShort := `SET tidemark.internal = on; SELECT tidemark.lease_facts() -> 'cut_short' ? '` + life + `'`
		commitExpect(t, admin, commitInspect, "", `SELECT count(*) FROM t`, rows, cutShort, short)
		commitAwait(t, admin, `life = tidemark.incarnation() FROM tidemark.clock_ceiling`)
		commitExpect(t, admin, cutShort, short, `CHECKPOINT`, "")
		s.Crash()
	}

	pgtest.Must(t, os.Remove(filepath.Join(s.Dir, segment)))
	expect("0", "t")
	expect("0", "t")
	copyFolder(whole, s.Dir)
	expect("1", "f")
}

// The disk was put aside after a clean shutdown, so it needs no recovery, and knows nothing of the life that wrote last.
func TestAnOldDiskOfAServerThatNeverHadALeaseIsFenced(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t, "tidemark.stall_timeout = 2min")
	s.Exec(`CREATE ROLE app LOGIN; CREATE TABLE t (a int); GRANT ALL ON t TO app`)
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	copyFolder := func(from, to string) {
		pgtest.Must(t, os.RemoveAll(to))
		pgtest.Must(t, exec.Command("cp", "-a", from, to).Run())
	}
	const write = `INSERT INTO t VALUES (1)`
	const short = `SET tidemark.internal = on; SELECT tidemark.lease_facts() -> 'cut_short' <> '[]'`
	old := filepath.Join(t.TempDir(), "old")
	whole := filepath.Join(t.TempDir(), "whole")
	for _, folder := range []string{old, whole} {
		commitExpect(t, s.Connect("app"), write, "")
		s.Stop()
		copyFolder(s.Dir, folder)
		s.Boot()
	}

	s.Stop()
	copyFolder(old, s.Dir)
	for range 2 {
		s.Boot()
		if answer := commitAsk(t, s.Connect("app"), write); answer != "25006" && answer != "cut off" {
			t.Fatalf("a write to the old disk gave %q", answer)
		}
		commitExpect(t, s.Connect("postgres"), short, "t", `CHECKPOINT`, "")
		s.Crash()
	}

	copyFolder(whole, s.Dir)
	s.Boot()
	commitExpect(t, s.Connect("app"), write, "", `SELECT count(*) FROM t`, "3")
	commitExpect(t, s.Connect("postgres"), short, "f")
}
