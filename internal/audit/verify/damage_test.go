package verify_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestDamagedRowsOnTheStandbyAreFoundAndMended(t *testing.T) {
	s := startSite(t, rig.Options{})
	s.write(`UPDATE shard_0000.cold SET note = 'old' WHERE id = 11`)
	before := s.fresh()
	wasRead := s.readAt("shard_0000.cold", before)
	s.write(`UPDATE shard_0000.cold SET note = 'new' WHERE id = 11`)
	s.fresh()
	s.expect("--deep")

	for _, c := range []struct {
		name, sql, column string
		want              []string
	}{
		{"changed", `UPDATE shard_0000.cold SET note = 'x' WHERE id = 7`, "note", []string{"7 note-7/x"}},
		{"missing", `DELETE FROM shard_0000.cold WHERE id = 8`, "note", []string{"8 note-8/"}},
		{"extra", `INSERT INTO shard_0000.cold VALUES (0, 'zero', 'x')`, "note", []string{"0 /x"}},
		{"changed after history touched it", `UPDATE shard_0000.cold SET note = 'x' WHERE id = 11`, "note", []string{"11 new/x"}},
		{"unique values swapped", `
			UPDATE shard_0000.cold SET code = NULL WHERE id = 9;
			UPDATE shard_0000.cold SET code = 'code-9' WHERE id = 10;
			UPDATE shard_0000.cold SET code = 'code-10' WHERE id = 9`, "code", []string{"9 code-9/code-10", "10 code-10/code-9"}},
	} {
		t.Log(c.name)
		s.tamper(c.sql)
		s.expect("", "standby shard_0000.cold")
		s.expect(at(before), "standby shard_0000.cold")
		if got := rows(s.expect("--deep", "standby shard_0000.cold")[0], c.column); !slices.Equal(got, c.want) {
			t.Fatalf("it named the rows %q, not %q", got, c.want)
		}
		s.repair()
		if s.readAt("shard_0000.cold", before) != wasRead {
			t.Fatal("a past sync point no longer reads what it did")
		}
	}

	t.Log("more rows than the small sketch holds, and copies of rows with no key")
	s.tamper(`
		UPDATE shard_0000.cold SET note = note || '!' WHERE id > 5000;
		DELETE FROM shard_0001.keyless WHERE n = 3 OR n IS NULL;
		INSERT INTO shard_0001.keyless SELECT 4, NULL FROM generate_series(1, 65536)`)
	found := s.expect("--deep", "standby shard_0000.cold", "standby shard_0001.keyless")
	if found[0].Differing != 15000 || found[1].Differing != 100+1+65536 {
		t.Fatalf("it counted %d and %d rows", found[0].Differing, found[1].Differing)
	}
	s.repair()
	s.expect("--deep " + at(before))

	t.Log("a table under another name")
	s.tamper(`ALTER TABLE shard_0000.cold RENAME TO hidden`)
	s.expect("", "schema shard_0000.cold")
}

func TestPublicationResumesOnceTheRowThatStoppedItIsMended(t *testing.T) {
	s := startSite(t, rig.Options{Replicas: 1, RTT: 20 * time.Millisecond})
	before := s.fresh()
	wasRead := s.readAt("shard_0000.cold", before)
	s.tamper(`UPDATE shard_0000.cold SET note = 'x' WHERE id = 7; INSERT INTO shard_0000.cold VALUES (-1, 'taken', '')`)
	s.write(`UPDATE shard_0000.cold SET note = 'touched' WHERE id IN (6, 7); INSERT INTO shard_0000.cold VALUES (-2, 'taken', '')`)
	// The scan of the primary has to take all of this back, and must leave out the transaction that is still open.
	s.write(`DELETE FROM shard_0000.cold WHERE id > 10000; ALTER TABLE shard_0001.keyless ADD COLUMN later int DEFAULT 5`)
	open, err := pgx.Connect(t.Context(), s.Leaders("east")[0].Conninfo)
	pgtest.Must(t, err)
	defer open.Close(t.Context())
	_, err = open.Exec(t.Context(), `BEGIN; DELETE FROM shard_0000.cold WHERE id = 100`)
	pgtest.Must(t, err)
	if !s.stalled() {
		t.Fatal("a sync point was published over a row that is wrong")
	}
	if got := rows(s.expect("--deep", "standby shard_0000.cold")[0], "code"); !slices.Equal(got, []string{"7 code-7/code-7", "-1 /taken"}) {
		t.Fatalf("it named the rows %q", got)
	}
	s.repair()
	s.fresh()
	s.expect("--deep " + at(before))
	if s.readAt("shard_0000.cold", before) != wasRead {
		t.Fatal("a past sync point no longer reads what it did")
	}
}

func TestRotOnThePrimaryIsBlamedOnItAndFollowedOnlyIfAllowed(t *testing.T) {
	s := startSite(t, rig.Options{NoPageChecksums: true})
	before := s.fresh()
	wasRead := s.readAt("shard_0000.cold", before)
	primary := s.Leaders("east")[0]
	path := filepath.Join(primary.DataDir, ask[string](s, "east", `SELECT pg_relation_filepath('shard_0000.cold')`))
	conn, err := pgx.Connect(t.Context(), primary.AdminConninfo)
	pgtest.Must(t, err)
	_, err = conn.Exec(t.Context(), `CHECKPOINT`)
	pgtest.Must(t, err)
	pgtest.Must(t, s.Kill(t.Context(), "server:"+primary.Name))
	heap, err := os.ReadFile(path)
	pgtest.Must(t, err)
	pgtest.Must(t, os.WriteFile(path, bytes.Replace(heap, []byte("note-12345"), []byte("nOte-12345"), 1), 0o600))
	pgtest.Must(t, s.Start(t.Context(), "server:"+primary.Name))
	s.fresh()

	s.expect("")
	if got := rows(s.expect("--deep", "primary shard_0000.cold")[0], "note"); !slices.Equal(got, []string{"12345 nOte-12345/note-12345"}) {
		t.Fatalf("it named the rows %q", got)
	}
	var refused struct{ OK bool }
	if s.run(&refused, "repair"); refused.OK || s.readAt("shard_0000.cold", s.fresh()) != wasRead {
		t.Fatal("repair gave up the only good copy without a yes")
	}

	s.write(`UPDATE shard_0000.cold SET code = 'touched' WHERE id = 12345`)
	if !s.stalled() {
		t.Fatal("a sync point was published over a row that differs")
	}
	s.repair("--yes")
	// A new session must neither lose the mend nor make it again.
	pgtest.Must(t, s.Restart(t.Context(), "agent:"+s.Leaders("west")[0].Name))
	s.fresh()
	s.expect("--deep " + at(before))
	if note := ask[string](s, "west", `SELECT code || note FROM shard_0000.cold WHERE id = 12345`); note != "touchednOte-12345" {
		t.Fatalf("the standby has %q", note)
	}
	if s.readAt("shard_0000.cold", before) != wasRead {
		t.Fatal("a past sync point no longer reads what it did")
	}
}

func TestDamagedHistoryAndRecordsAreLocated(t *testing.T) {
	s := startSite(t, rig.Options{})
	before := s.fresh()
	s.write(`UPDATE shard_0000.cold SET note = 'first' WHERE id = 7`)
	between := s.fresh()
	s.write(`UPDATE shard_0000.cold SET note = 'second' WHERE id = 8`)
	s.fresh()
	const (
		table = `table_id = (SELECT id FROM tidemark.tables WHERE relid = 'shard_0000.cold'::regclass)`
		first = table + ` AND u = (SELECT min(u) FROM tidemark.history WHERE ` + table + `)`
	)
	u := ask[int64](s, "west", `SELECT u FROM tidemark.history WHERE `+first)
	point := ask[uint64](s, "west", `SELECT min(number) FROM tidemark.markers WHERE u >= $1`, u)
	// Past the checkpoint, so that a session does not meet the damage first.
	pgtest.Eventually(t, "the checkpoint passes", func() bool {
		return ask[bool](s, "west", `SELECT min(u) > $1 FROM tidemark.sums WHERE table_id = 0`, int64(between.U))
	})
	located := func() {
		t.Helper()
		s.expect(at(before), "standby shard_0000.cold")
		s.expect(at(between))
		if m := s.expect("--deep", "history shard_0000.cold")[0]; m.First != point || !strings.Contains(m.Detail, fmt.Sprint(u)) {
			t.Fatalf("batch %d of sync point %d is damaged, and it found %+v", u, point, m)
		}
	}
	bits := ask[int](s, "west", `SELECT 8 * length(delta) FROM tidemark.history WHERE `+first)
	for _, bit := range []int{0, 7, 9, bits / 3, bits - 3} { // lengths, a column's id, an old value and a new one
		flip := fmt.Sprintf(`UPDATE tidemark.history SET delta = set_bit(delta, %d, 1 - get_bit(delta, %[1]d)) WHERE %s`, bit, first)
		s.tamper(flip)
		located()
		s.tamper(flip)
	}
	s.tamper(`CREATE TABLE tidemark.aside AS SELECT * FROM tidemark.history WHERE ` + first + `; DELETE FROM tidemark.history WHERE ` + first)
	located()
	s.tamper(`INSERT INTO tidemark.history SELECT * FROM tidemark.aside`)
	s.expect("--deep " + at(before))

	flip := fmt.Sprintf(`UPDATE tidemark.batches SET digest = set_bit(digest, 5, 1 - get_bit(digest, 5)) WHERE u = %d`, between.U)
	s.tamper(flip)
	s.expect(at(between), "records")
	s.tamper(flip)
	s.tamper(`UPDATE tidemark.sums SET sum = set_bit(sum, 5, 1 - get_bit(sum, 5)) WHERE ` + table)
	s.expect("--deep", "records shard_0000.cold")

	t.Log("what cannot be mended is copied again")
	if _, err := s.Lab.Output(t.Context(), "recopy", "--node", "n0"); err == nil {
		t.Fatal("recopy did not wait for a yes")
	}
	_, err := s.Lab.Output(t.Context(), "recopy", "--node", "n0", "--yes")
	pgtest.Must(t, err)
	pgtest.Eventually(t, "the copy is new", func() bool {
		return ask[bool](s, "west", `SELECT (ready_at > $1) IS TRUE FROM tidemark.copy`, int64(between.U))
	})
	s.fresh()
	s.expect("--deep")
	if _, err := s.Lab.Output(t.Context(), "verify", "--point", fmt.Sprint(between.Number)); err == nil || !strings.Contains(err.Error(), "no_such_point") {
		t.Fatalf("a sync point from before the copy gave %v", err)
	}
	// The ledger is whole. A batch that the new copy happened to seal at an old U must not pass for that sync point.
	if !ask[bool](s, "west", `SELECT count(*) = max(number) FROM tidemark.sync_points`) {
		t.Fatal("the copy has lost markers")
	}
	s.tamper(fmt.Sprintf(`UPDATE tidemark.batches SET u = %d WHERE u = 0`, between.U))
	_, err = trial.Ask[int](t.Context(), s.Leaders("west")[0].Conninfo, `SELECT count(*) FROM tidemark.at(NULL::shard_0000.cold, $1)`, int64(between.D))
	if err == nil || !strings.Contains(err.Error(), "last copied") {
		t.Fatalf("a read from before the copy gave %v", err)
	}
}

func TestDamagedMarkersAreLocatedAndMended(t *testing.T) {
	s := startSite(t, rig.Options{})
	pgtest.Eventually(t, "there are enough markers", func() bool { return s.fresh().Number > 30 })
	all := `SELECT md5(string_agg(m::text, '' ORDER BY number)) FROM tidemark.markers m WHERE number <= 30`
	good := ask[string](s, "west", all)
	for _, c := range []struct {
		sql         string
		first, last uint64
	}{
		{`DELETE FROM tidemark.markers WHERE number = 10`, 10, 10},
		{`DELETE FROM tidemark.markers WHERE number <= 3`, 1, 3},
		{`UPDATE tidemark.markers SET u = u + 1 WHERE number = 11`, 11, 11},
		{`UPDATE tidemark.markers SET checksum = sha256('') WHERE number = 1`, 1, 1},
		{`UPDATE tidemark.markers SET previous = sha256('') WHERE number = 12`, 12, 12},
		{`UPDATE tidemark.markers SET time = now() WHERE number IN (20, 21)`, 21, 21},
	} {
		s.tamper(c.sql)
		if m := s.expect("", "markers")[0]; m.Node != "n0" || m.First != c.first || m.Last != c.last {
			t.Fatalf("after %s it found %+v", c.sql, m)
		}
		if s.repair(); ask[string](s, "west", all) != good {
			t.Fatalf("after %s the markers are not what they were", c.sql)
		}
	}
	s.expect("--point 1")
}

// A scan races with commits and with schema changes of every kind. None of that may look like damage.
func TestAHealthyLabVerifiesDuringMigrations(t *testing.T) {
	withScans := func(c *config.Config) { c.Verify.Disabled = false } // there is no damage that one could find too early
	s := startSite(t, rig.Options{RTT: 20 * time.Millisecond, Tune: withScans})
	start := s.fresh()
	conn, err := pgx.Connect(t.Context(), s.Leaders("east")[0].AdminConninfo)
	pgtest.Must(t, err)
	defer conn.Close(t.Context())
	var migrating sync.WaitGroup
	defer migrating.Wait()
	done := make(chan struct{})
	defer close(done)
	migrating.Go(func() {
		for generator := migrate.NewGenerator("random", 1); ; {
			select {
			case <-done:
				return
			case <-time.After(10 * time.Millisecond):
			}
			if err := generator.Step(t.Context(), conn); err != nil {
				t.Error(err)
				return
			}
		}
	})
	for range 15 {
		earlier := s.fresh()
		s.expect("--deep")
		s.expect("")
		s.expect(at(earlier))
	}
	s.expect(at(start))
	if ask[int64](s, "west", `SELECT pg_relation_size('tidemark.quarantine')`) != 0 {
		t.Fatal("a healthy table has been in quarantine")
	}

	t.Log("a copy gets through them too")
	before := s.fresh()
	_, err = s.Lab.Output(t.Context(), "recopy", "--node", "n0", "--yes")
	pgtest.Must(t, err)
	pgtest.Eventually(t, "the copy is new", func() bool {
		return ask[bool](s, "west", `SELECT (ready_at > $1) IS TRUE FROM tidemark.copy`, int64(before.U))
	})
	s.fresh()
	s.expect("--deep")
}

func TestTheBackgroundScanRecordsWhatItFinds(t *testing.T) {
	s := startSite(t, rig.Options{Tune: func(c *config.Config) {
		c.Verify.Every, c.Retention.History, c.Retention.Archive = time.Second, 5*time.Second, 5*time.Second
	}})
	s.scanning = true
	recorded := func(what, condition string, args ...any) {
		t.Helper()
		pgtest.Eventually(t, what, func() bool {
			return ask[bool](s, "west", `SELECT EXISTS (SELECT FROM tidemark.scans WHERE `+condition+`)`, args...)
		})
	}
	recorded("a sync point is verified", `good_point >= $1`, int64(s.fresh().Number))
	s.tamper(`DELETE FROM shard_0000.cold WHERE id = 8`)
	damaged := int64(s.fresh().Number)
	recorded("the damage is found", `mismatches @> '[{"table": "cold"}]' AND good_point <= $1 AND mismatches::text NOT LIKE '%note-8%'`, damaged)
	s.repair()
	recorded("a later sync point is verified", `good_point > $1 AND mismatches = '[]'`, damaged)
	pgtest.Eventually(t, "history and markers are pruned", func() bool { return ask[bool](s, "west", `SELECT min(number) > 1 FROM tidemark.markers`) })
	s.expect("--deep")
}
