package verify_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// At 1 MiB a second the table takes a quarter of a minute to verify on each side, and as long to back up. Its rows move all the while.
func TestSlowScansHoldNoOldSnapshot(t *testing.T) {
	s := startSite(t, rig.Options{Tune: func(c *config.Config) {
		c.Verify.Every, c.Verify.RateMiB, c.Agent.ScanPages = time.Second, 1, 32
		c.Archive.Every, c.Archive.BaseEvery, c.Archive.RateMiB = 500*time.Millisecond, time.Second, 1
	}})
	s.write(`CREATE TABLE shard_0000.large (id int PRIMARY KEY, n int, pad text);
		INSERT INTO shard_0000.large SELECT i, 0, repeat(md5(i::text), 12) FROM generate_series(1, 36000) i`)
	filled := s.fresh().Number
	backedUp := func() bool {
		bases, _ := filepath.Glob(filepath.Join(s.Dir, "archive", "*", "nodes", "n0", "bases", "*"))
		for _, path := range bases {
			var point uint64
			if _, err := fmt.Sscanf(filepath.Base(path), "%20d-", &point); err == nil && point >= filled {
				return true
			}
		}
		return false
	}
	// A pass begins only once the one before has ended, and a crowded machine may take long over each.
	for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		s.write(`UPDATE shard_0000.large SET n = n + 1 WHERE id = ANY (ARRAY(SELECT (random() * 36000)::int FROM generate_series(1, 20)))`)
		for _, cluster := range []string{"east", "west"} {
			if old := ask[string](s, cluster, `
				SELECT coalesce(string_agg(application_name || ': ' || query, '; '), '') FROM pg_stat_activity
				WHERE application_name LIKE 'tidemark%' AND xact_start < now() - interval '10 s'`); old != "" {
				t.Fatalf("a transaction in %s has been open for over 10 s: %s", cluster, old)
			}
		}
		if found := ask[string](s, "west", `SELECT coalesce((SELECT mismatches::text FROM tidemark.scans), '[]')`); found != "[]" {
			t.Fatalf("the scan found %s", found)
		}
		if ask[bool](s, "west", `SELECT EXISTS (SELECT FROM tidemark.scans WHERE good_point >= $1)`, int64(filled)) && backedUp() {
			break
		}
		if time.Now().After(deadline) {
			t.Fatal("the table has not been both verified and backed up")
		}
	}
	s.expect("--archive " + at(s.fresh()))
}
