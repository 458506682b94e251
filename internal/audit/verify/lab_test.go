package verify_test

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/audit/verify"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// cold is tables on node n0 that the load never touches.
const cold = `
	CREATE TABLE shard_0000.cold (id int PRIMARY KEY, code text UNIQUE, note text);
	INSERT INTO shard_0000.cold SELECT i, 'code-' || i, 'note-' || i FROM generate_series(1, 20000) i;
	CREATE TABLE shard_0001.keyless (n int, note text);
	INSERT INTO shard_0001.keyless SELECT i % 10, NULL FROM generate_series(1, 1000) i;
	INSERT INTO shard_0001.keyless VALUES (NULL, NULL)`

// site is a lab of two nodes under the payments load.
type site struct {
	*testing.T
	*rig.Lab
	scanning bool // in the background, so that an older finding may be recorded at any time
}

// withoutScans leaves it to the test when its damage is found. On a slow machine the first background scan could come before that.
func withoutScans(c *config.Config) { c.Verify.Disabled = true }

// startSite has no background scans unless the test tunes its lab.
func startSite(t *testing.T, options rig.Options) site {
	t.Parallel()
	layout := payments.Layout{Nodes: 2, Shards: 4, Accounts: 500, Seed: 1}
	options.Shards, options.Populate = layout.Shards, func(ctx context.Context, lab *rig.Lab) error {
		if err := trial.Populate(layout)(ctx, lab); err != nil {
			return err
		}
		return trial.Exec(ctx, lab.Leaders("east")[0].Conninfo, cold)
	}
	if options.Tune == nil {
		options.Tune = withoutScans
	}
	lab := labtest.Start(t, options)
	load, err := trial.StartLoad(t.Context(), lab, payments.Load{Layout: layout, Rate: 300, Workers: 8}, "")
	pgtest.Must(t, err)
	t.Cleanup(func() { _ = load.Finish() })
	return site{T: t, Lab: lab}
}

// write commits on the primary of n0, as an application.
func (s site) write(sql string) {
	s.Helper()
	pgtest.Must(s.T, trial.Exec(s.Context(), s.Leaders("east")[0].Conninfo, sql))
}

// tamper changes the standby of n0 behind Tidemark's back.
func (s site) tamper(sql string) {
	s.Helper()
	pgtest.Must(s.T, trial.Exec(s.Context(), s.Leaders("west")[0].AdminConninfo, "SET tidemark.internal = on", sql))
}

func ask[T any](s site, cluster, sql string, args ...any) T {
	s.Helper()
	value, err := trial.Ask[T](s.Context(), s.Leaders(cluster)[0].AdminConninfo, sql, args...)
	pgtest.Must(s.T, err)
	return value
}

// fresh waits until n0's standby has a marker that covers all that its primary has committed.
func (s site) fresh() (m fleet.Marker) {
	s.Helper()
	clock := ask[int64](s, "east", `SELECT tidemark.clock()`)
	pgtest.Eventually(s.T, "a sync point covers the primary", func() bool {
		m = ask[fleet.Marker](s, "west", `
			SELECT coalesce((SELECT jsonb_build_object('number', number, 'u', u::text, 'd', d::text) FROM tidemark.markers
			                 WHERE u IN (SELECT u FROM tidemark.batches) ORDER BY number DESC LIMIT 1), '{}')`)
		return int64(m.U) >= clock
	})
	return m
}

// run runs a command, and checks that its exit code agrees with the "ok" that it prints.
func (s site) run(result any, args ...string) {
	s.Helper()
	var complaints strings.Builder
	cmd := s.Tidemark(s.Context(), append(args, "--json")...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	var verdict struct{ OK *bool }
	if json.Unmarshal(out, &verdict) != nil || verdict.OK == nil || *verdict.OK != (err == nil) {
		s.Fatalf("%v ended with %v, and printed:\n%s\n%s", args, err, out, &complaints)
	}
	pgtest.Must(s.T, json.Unmarshal(out, result))
}

// expect verifies, and fails unless the mismatches are exactly these, each as "place shard.table".
func (s site) expect(flags string, want ...string) []verify.Mismatch {
	s.Helper()
	var report verify.Report
	s.run(&report, strings.Fields("verify "+flags)...)
	var got []string
	for _, m := range report.Mismatches {
		got = append(got, strings.TrimSuffix(fmt.Sprintf("%s %s.%s", m.In, m.Shard, m.Table), " ."))
	}
	if !slices.Equal(got, want) || report.OK && report.Rows == 0 {
		s.Fatalf("verify %s should find %q, and gave %+v", flags, want, report)
	}
	return report.Mismatches
}

func (s site) repair(flags ...string) {
	s.Helper()
	var repaired verify.Repaired
	if s.run(&repaired, append([]string{"repair"}, flags...)...); !repaired.OK || len(repaired.Mended) == 0 {
		s.Fatalf("repair gave %+v", repaired)
	}
	if left := ask[string](s, "west", `SELECT mismatches::text FROM tidemark.scans`); left != "[]" && !s.scanning {
		s.Fatalf("the status would still show %s", left)
	}
}

// readAt hashes a table as an auditor reads it, with no help from Tidemark's checksums.
func (s site) readAt(table string, m fleet.Marker) string {
	s.Helper()
	return ask[string](s, "west", `SELECT md5(string_agg(t::text, ',' ORDER BY t::text)) FROM tidemark.at(NULL::`+table+`, $1) t`, int64(m.D))
}

func at(m fleet.Marker) string { return fmt.Sprint("--point ", m.Number) }

// rows gives the rows of a mismatch as "key primary's-value/standby's-value".
func rows(m verify.Mismatch, column string) (described []string) {
	for _, row := range m.Rows {
		described = append(described, fmt.Sprintf("%s %s/%s", row.Key["id"], row.Primary[column], row.Standby[column]))
	}
	return described
}

func (s site) stalled() bool {
	clock := ask[int64](s, "east", `SELECT tidemark.clock()`)
	time.Sleep(time.Second) // only time can show that something does not happen
	return ask[int64](s, "west", `SELECT max(u) FROM tidemark.markers`) < clock
}
