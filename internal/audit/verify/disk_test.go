package verify_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const pageSize = 8192

// spoilCold changes the file of shard_0000.cold while the leader of n0 is down.
func (s site) spoilCold(cluster string, spoil func(heap []byte)) {
	s.Helper()
	s.spoil(cluster, "shard_0000.cold", spoil)
}

func (s site) pathOf(cluster, relation string) string {
	return filepath.Join(s.Leaders(cluster)[0].DataDir, ask[string](s, cluster, `SELECT pg_relation_filepath($1::text::regclass)`, relation))
}

// spoil is spoilCold for that table or one of its indexes.
func (s site) spoil(cluster, relation string, spoil func(heap []byte)) {
	s.Helper()
	server, path := s.Leaders(cluster)[0], s.pathOf(cluster, relation)
	pgtest.Must(s.T, trial.Exec(s.Context(), server.AdminConninfo, `VACUUM FREEZE shard_0000.cold`, `CHECKPOINT`))
	pgtest.Must(s.T, s.Kill(s.Context(), "server:"+server.Name))
	heap, err := os.ReadFile(path)
	pgtest.Must(s.T, err)
	spoil(heap)
	pgtest.Must(s.T, os.WriteFile(path, heap, 0o600))
	pgtest.Must(s.T, s.Start(s.Context(), "server:"+server.Name))
	s.fresh()
}

func TestABadPageOfTheStandbyIsNeverPromoted(t *testing.T) {
	s := startSite(t, rig.Options{Replicas: 1})
	// The rewrite has to build an index whose function finds another only by its owner's search path.
	s.write(`CREATE FUNCTION shard_0000.inner_part(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper($1)';
		SET search_path = shard_0000;
		CREATE FUNCTION outer_part(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN inner_part($1); END';
		CREATE INDEX ON cold (outer_part(note))`)
	s.fresh()

	t.Log("a page of zeroes is mended, also in the indexes and on the replica")
	s.spoilCold("west", func(heap []byte) { clear(heap[5*pageSize : 6*pageSize]) })
	s.repair()
	s.fresh()
	// The index has one entry for each row. An entry that is left over would find whatever is stored in that page next.
	pgtest.Must(t, trial.Exec(t.Context(), s.Leaders("west")[0].AdminConninfo, "SET tidemark.internal = on", "CREATE EXTENSION pageinspect SCHEMA public"))
	entries := ask[int64](s, "west", `
		SELECT sum(live_items + dead_items - (btpo_next <> 0)::int)::bigint
		FROM generate_series(1, pg_relation_size('shard_0000.cold_pkey') / 8192 - 1) page, public.bt_page_stats('shard_0000.cold_pkey', page) WHERE type = 'l'`)
	s.tamper("DROP EXTENSION pageinspect")
	if entries != 20000 {
		t.Errorf("the index has %d entries for 20000 rows", entries)
	}
	written := ask[string](s, "west", `SELECT pg_current_wal_lsn()::text`)
	for _, server := range s.Servers() {
		if server.Cluster != "west" || server.Node != "n0" || server.Name == s.Leaders("west")[0].Name {
			continue
		}
		pgtest.Eventually(t, "the replica has replayed the mend", func() bool {
			replayed, _ := trial.Ask[bool](t.Context(), server.AdminConninfo, `SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn`, written)
			return replayed
		})
		if rows, err := trial.Ask[int](t.Context(), server.AdminConninfo, `SELECT count(*) FROM shard_0000.cold`); rows != 20000 {
			t.Errorf("the replica has %d rows: %v", rows, err)
		}
	}

	t.Log("a page that cannot be read puts its table in quarantine")
	s.spoilCold("west", func(heap []byte) { copy(heap[5*pageSize:], bytes.Repeat([]byte{0xff}, 512)) })
	if found := s.expect("--deep", "standby shard_0000.cold"); !strings.Contains(found[0].Hint(), "recopy") {
		t.Errorf("its hint is %q", found[0].Hint())
	}
	s.refuses("failover", "--dry-run")
}

func TestADamagedIndexOfTheStandbyIsFoundAndNeverPromoted(t *testing.T) {
	s := startSite(t, rig.Options{})
	// The entries of an index whose function has been replaced, or that goes by a setting, do not fit their rows, and that is no damage of the standby's.
	s.write(`CREATE FUNCTION shard_0000.folded(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper($1)';
		CREATE INDEX by_note ON shard_0000.cold (shard_0000.folded(note)); CREATE INDEX by_length ON shard_0000.cold (length(note)) WHERE id > 9`)
	s.write(`SET bytea_output = escape; CREATE INDEX by_setting ON shard_0000.cold (md5(int4send(id)::text))`)
	s.write(`CREATE OR REPLACE FUNCTION shard_0000.folded(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT initcap($1)'`)
	s.fresh()
	s.expect("--deep")
	expectMended := func(index string) {
		t.Helper()
		if found := s.expect("--deep", "standby shard_0000.cold")[0]; !found.OfIndex || !strings.Contains(found.Detail, index) {
			t.Errorf("it found %+v", found)
		}
		s.refuses("failover", "--dry-run")
		s.repair()
		s.expect("--deep")
	}

	t.Log("a page of zeroes")
	s.spoil("west", "shard_0000.cold_code_key", func(index []byte) { clear(index[5*pageSize : 6*pageSize]) })
	expectMended("cold_code_key")

	t.Log("a write that the disk has lost")
	pgtest.Must(t, trial.Exec(t.Context(), s.Leaders("west")[0].AdminConninfo, `CHECKPOINT`))
	former, err := os.ReadFile(s.pathOf("west", "shard_0000.cold_pkey"))
	pgtest.Must(t, err)
	s.write(`INSERT INTO shard_0000.cold VALUES (0, 'code-0', 'note-0')`)
	s.fresh()
	s.spoil("west", "shard_0000.cold_pkey", func(index []byte) { copy(index, former) })
	expectMended("cold_pkey")
}

func TestABadPageOfThePrimaryIsAFindingAndIsNotFollowed(t *testing.T) {
	s := startSite(t, rig.Options{})
	s.damagePrimary()
	if found := s.expect("--deep", "primary shard_0000.cold"); !found[0].Unreadable || !strings.Contains(found[0].Hint(), "switch over") {
		t.Errorf("it found %+v", found[0])
	}
	var repaired struct{ OK bool }
	if s.run(&repaired, "repair", "--yes"); repaired.OK || ask[int](s, "west", `SELECT count(*) FROM shard_0000.cold`) != 20000 {
		t.Fatal("a repair followed a primary that cannot read its rows")
	}

	t.Log("the hint's way out works")
	s.must("switchover", "--yes", "--deadline", "10m")
	s.must("recopy", "--node", "n0", "--yes")
	pgtest.Eventually(t, "the former primary has the row again", func() bool {
		note, _ := trial.Ask[string](t.Context(), s.Leaders("east")[0].AdminConninfo, `SELECT note FROM shard_0000.cold WHERE id = 12345`)
		return note == "note-12345"
	})
}

func TestDamageOnThePrimaryIsRememberedAfterASwitchover(t *testing.T) {
	s := startSite(t, rig.Options{NoPageChecksums: true})
	s.fresh()
	s.spoilCold("east", func(heap []byte) { heap[bytes.Index(heap, []byte("note-12345"))] = 'N' })
	s.expect("--deep", "primary shard_0000.cold")
	lateYes := s.leaveOpen("repair")
	lateOrder := s.leaveOpen("recopy", "--node", "n1")
	// A trigger sees whether the table is on the list when the transaction that makes the node a standby commits.
	pgtest.Must(t, trial.Exec(t.Context(), s.Leaders("east")[0].AdminConninfo, `SET tidemark.internal = on`, `
		CREATE FUNCTION tidemark.note_quarantine() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			UPDATE tidemark.reigns SET recopy = 'readable' WHERE NOT EXISTS (SELECT FROM tidemark.quarantine WHERE name = 'cold');
			RETURN NULL;
		END $$;
		CREATE CONSTRAINT TRIGGER note AFTER INSERT ON tidemark.reigns INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION tidemark.note_quarantine();
		ALTER TABLE tidemark.reigns ENABLE ALWAYS TRIGGER note`))
	pgtest.Eventually(t, "the switchover succeeds", func() bool {
		_, err := s.Lab.Output(t.Context(), "switchover", "--yes", "--to", "west")
		return err == nil
	})
	pgtest.Eventually(t, "the new standby has put the table in quarantine", func() bool {
		return ask[bool](s, "east", `SELECT EXISTS (SELECT FROM tidemark.quarantine WHERE name = 'cold')`)
	})
	if ask[bool](s, "east", `SELECT EXISTS (SELECT FROM tidemark.reigns WHERE recopy = 'readable')`) {
		t.Fatal("the node became a standby before the table was in quarantine")
	}

	t.Log("a yes to following east's rows is no consent to overwrite them")
	lateYes("handoff since the scan")
	lateOrder("handoff has begun")
	if note := ask[string](s, "east", `SELECT note FROM shard_0000.cold WHERE id = 12345`); note != "Note-12345" {
		t.Fatalf("east has %q", note)
	}
}

// leaveOpen runs a command up to its question. The function that it gives says yes, and expects the command to fail with some words.
func (s site) leaveOpen(args ...string) (sayYes func(words string)) {
	s.Helper()
	cmd := s.Tidemark(s.Context(), args...)
	answers, err := cmd.StdinPipe()
	pgtest.Must(s.T, err)
	complaints, err := cmd.StderrPipe()
	pgtest.Must(s.T, err)
	pgtest.Must(s.T, cmd.Start())
	said := bufio.NewReader(complaints)
	if text, err := said.ReadString('?'); err != nil { // Go ahead?
		s.Fatalf("%v asked nothing: %s", args, text)
	}
	return func(words string) {
		s.Helper()
		fmt.Fprintln(answers, "y")
		rest, _ := io.ReadAll(said)
		if err := cmd.Wait(); err == nil || !strings.Contains(string(rest), words) {
			s.Errorf("after a late yes, %v did not fail with %q: %v %s", args, words, err, rest)
		}
	}
}
