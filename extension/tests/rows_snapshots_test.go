package extension_test

import (
	"strings"
	"testing"
)

func TestAnOpenTransactionKeepsNoSnapshotsThatItDoesNotUse(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t)
	s.run(`SET logical_decoding_work_mem = '4MB'`)
	job, others := s.as("postgres"), s.as("postgres")
	others.run(`SET synchronous_commit = off; CREATE TEMP TABLE basket ()`)
	job.run(`BEGIN; INSERT INTO t VALUES (1)`)
	// The snapshots of these commits have 18 MB together, and their invalidations under 1 MB.
	others.run(`DO $$BEGIN FOR i IN 1..3000 LOOP EXECUTE format('ALTER TABLE basket SET (fillfactor = %s)', 50 + i % 2); COMMIT; END LOOP; END$$`)
	job.run(`INSERT INTO t VALUES (2); COMMIT`)
	if rows, _ := rowsDecodeAll(s, "-1"); len(rows) != 2 {
		t.Fatalf("there are %d rows", len(rows))
	}
	s.expect("0", `SELECT spill_bytes::text FROM pg_stat_replication_slots WHERE slot_name = 'slot'`)
}

// A row shows by its label which snapshot it was read with.
func TestEachRowOfAnOpenTransactionIsReadWithItsOwnSnapshot(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t)
	s.define(`CREATE TYPE mood AS ENUM (); CREATE TABLE moods (id int, mood mood)`)
	job, others := s.as("postgres"), s.as("postgres")
	const inSavepoint = `SAVEPOINT a; INSERT INTO moods SELECT i, '@' FROM generate_series(1, 1000) i; RELEASE a`
	writes := map[string]string{"calm": `INSERT INTO moods VALUES (1, '@')`, "busy": inSavepoint, "glad": inSavepoint}
	job.run(`BEGIN; INSERT INTO t VALUES (1)`)
	for label, write := range writes {
		others.run(`ALTER TYPE mood ADD VALUE 'early_` + label + `'`)
		others.run(`CREATE TEMP TABLE basket () ON COMMIT DROP`)
		job.run(strings.ReplaceAll(write, "@", "early_"+label))
		others.run(`CREATE TEMP TABLE basket () ON COMMIT DROP`)
	}
	job.run(`COMMIT`)
	for _, memory := range []string{"64MB", "64kB"} {
		s.run(`SET logical_decoding_work_mem = '` + memory + `'`)
		for _, pieces := range []string{"-1", "0"} {
			rows, _ := rowsDecodeAll(s, pieces)
			for label, want := range map[string]int{"calm": 1, "busy": 1000, "glad": 1000} {
				if got := strings.Count(strings.Join(rows, ""), "early_"+label); got != want {
					t.Errorf("with %s and pieces after %s, %d rows are %s, and not %d", memory, pieces, got, label, want)
				}
			}
		}
	}
}
