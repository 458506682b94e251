package verify_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestFilesThatAreSetAsideAreVerifiedAndQuarantined(t *testing.T) {
	s := startSite(t, rig.Options{})
	const renew = `SET tidemark.small_table_size = 0; TRUNCATE shard_0000.cold; INSERT INTO shard_0000.cold VALUES (7, 'code-7', 'note-7')`
	before := s.fresh()
	s.write(`UPDATE shard_0000.cold SET note = 'first' WHERE id = 9`)
	s.write(renew)
	between := s.fresh()
	s.expect(at(before))
	s.expect("--deep")

	t.Log("the history of a discarded id is still checked")
	s.tamper(`UPDATE tidemark.history SET delta = set_bit(delta, 8 * length(delta) - 8, 1 - get_bit(delta, 8 * length(delta) - 8))
		WHERE table_id = (SELECT table_id FROM tidemark.discarded_tables)`)
	s.expect("--deep", "history shard_0000.cold")

	t.Log("a TRUNCATE ends the quarantine of the present, and not that of the past")
	s.tamper(`UPDATE shard_0000.cold SET note = 'x' WHERE id = 7`)
	s.expect("", "standby shard_0000.cold")
	s.refuses("failover", "--yes")
	s.write(renew)
	after := s.fresh()
	pgtest.Eventually(t, "a failover is allowed", func() bool {
		_, err := s.Lab.Output(t.Context(), "failover", "--dry-run")
		return err == nil
	})
	s.expect("--deep", "history shard_0000.cold")
	if !s.refusesCold(before) || !s.refusesCold(between) || s.refusesCold(after) {
		t.Fatal("the wrong sync points are refused")
	}
}

// The table's former id is then in no checkpoint and in no later batch's summary, so a walk through history first meets it at the damage.
func TestDamagedHistoryInTheBatchOfATruncateIsNotBlamedOnTheCheckpoint(t *testing.T) {
	s := startSite(t, rig.Options{})
	s.fresh()
	s.write(`BEGIN; SET tidemark.small_table_size = 0; UPDATE shard_0000.cold SET note = 'first' WHERE id = 9; TRUNCATE shard_0000.cold; COMMIT`)
	after := s.fresh()
	pgtest.Eventually(t, "the checkpoint passes", func() bool {
		return ask[bool](s, "west", `SELECT min(u) > $1 FROM tidemark.sums WHERE table_id = 0`, int64(after.U))
	})
	s.expect("--deep")
	s.tamper(`UPDATE tidemark.history SET delta = set_bit(delta, 8 * length(delta) - 8, 1 - get_bit(delta, 8 * length(delta) - 8))
		WHERE table_id = (SELECT table_id FROM tidemark.discarded_tables)`)
	s.expect("--deep", "history shard_0000.cold")
}

func TestDamageThatNoScanFoundBeforeATruncateIsFoundAfterIt(t *testing.T) {
	s := startSite(t, rig.Options{})
	before := s.fresh()
	s.tamper(`UPDATE shard_0000.cold SET note = 'x' WHERE id = 7`)
	s.write(`SET tidemark.small_table_size = 0; TRUNCATE shard_0000.cold`)
	after := s.fresh()
	s.expect("--deep", "history shard_0000.cold")
	if !s.refusesCold(before) {
		t.Error("the damaged files can still be read")
	}
	s.expect(at(after))
}

// The values of a column that is dropped without its rows being sent stay in the table, and so does their damage.
func TestDamageInAColumnOutlivesItsDrop(t *testing.T) {
	s := startSite(t, rig.Options{})
	for _, isKnown := range []bool{true, false} {
		s.write(`ALTER TABLE shard_0000.cold ADD payee text; UPDATE shard_0000.cold SET payee = id`)
		before := s.fresh()
		s.tamper(`UPDATE shard_0000.cold SET payee = 'x' WHERE id = 7`)
		if isKnown {
			s.expect("", "standby shard_0000.cold")
		}
		s.write(`SET tidemark.small_table_size = 0; ALTER TABLE shard_0000.cold DROP payee`)
		after := s.fresh()
		// The quarantine may end between two reads, so the wait uses one way to read, and the other must then agree.
		pgtest.Eventually(t, "the present can be read", func() bool {
			_, err := trial.Ask[int](t.Context(), s.Leaders("west")[0].AdminConninfo, `SELECT count(*) FROM tidemark.rows_at('shard_0000.cold', $1)`, int64(after.D))
			if err != nil && !strings.Contains(err.Error(), "quarantine") {
				t.Fatal(err)
			}
			return err == nil
		})
		if s.refusesCold(after) {
			t.Fatal("the present is refused again")
		}
		if isKnown && !s.refusesCold(before) {
			t.Error("the drop has ended the quarantine of the past")
		}
		s.expect("--deep", "history shard_0000.cold")
		if !s.refusesCold(before) || s.refusesCold(after) {
			t.Fatal("the wrong sync points are refused")
		}
	}
}
