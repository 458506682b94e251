package verify_test

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestSyncPointsAreProvedAcrossOmittedValuesDroppedColumnsAndNewKeys(t *testing.T) {
	s := startSite(t, rig.Options{Tune: func(c *config.Config) {
		withoutScans(c)
		c.Archive.Every = 200 * time.Millisecond
	}})
	var points []fleet.Marker
	step := func(sql string) {
		s.write("SET tidemark.small_table_size = 0; SET search_path = shard_0000; " + sql + "; UPDATE documents SET n = n + 1 WHERE random() < 0.3")
		points = append(points, s.fresh())
	}
	step(`CREATE TABLE documents AS SELECT i AS id, -i AS next, 0 AS n, repeat(md5(i::text), 30) AS body, repeat(i || ' ', 300) AS old FROM generate_series(1, 50) i`)
	step(`RESET tidemark.small_table_size; ALTER TABLE documents ADD PRIMARY KEY (id)`)
	step(`ALTER TABLE documents DROP old`)
	step(`ALTER TABLE documents DROP CONSTRAINT documents_pkey, ADD PRIMARY KEY (next)`)
	pgtest.Must(t, s.Restart(t.Context(), "agent:"+s.Leaders("west")[0].Name))
	step(`UPDATE documents SET body = reverse(body), id = 0 WHERE id < 9`)
	for _, point := range points {
		s.expect(at(point) + " --shard shard_0000")
		s.expect("--archive " + at(point))
	}

	// Apply does not read a value that an update omits, so only a scan finds its damage.
	s.tamper(`UPDATE shard_0000.documents SET body = upper(body) WHERE id = 20`)
	s.write(`UPDATE shard_0000.documents SET n = n + 1`)
	s.fresh()
	if m := s.expect("--deep --shard shard_0000", "standby shard_0000.documents")[0]; len(m.Rows) != 1 || m.Rows[0].Key["next"] != "-20" {
		t.Fatalf("it named the rows %+v", m.Rows)
	}
	s.repair()

	s.write(`SET tidemark.small_table_size = 0; DROP TABLE shard_0000.documents`)
	s.fresh()
	s.expect("--deep --shard shard_0000")
}

func TestLargeValuesAreMendedInABusyRowAndInATableWithNoBinding(t *testing.T) {
	s := startSite(t, rig.Options{})
	s.write(`CREATE TABLE shard_0000.bound (id int PRIMARY KEY, n int, body text); INSERT INTO shard_0000.bound VALUES (1, 0, repeat('x', 600));
		CREATE TABLE shard_0000.unbound AS TABLE shard_0000.bound`)
	go func() {
		for trial.Sleep(t.Context(), 10*time.Millisecond) == nil {
			_ = trial.Exec(t.Context(), s.Leaders("east")[0].Conninfo, `UPDATE shard_0000.bound SET n = n + 1`)
		}
	}()
	before := s.fresh()
	want := s.readAt("shard_0000.bound", before)
	s.tamper(`UPDATE shard_0000.bound SET body = upper(body); UPDATE shard_0000.unbound SET body = upper(body)`)
	s.repair()
	s.fresh()
	s.expect("--deep")
	if s.readAt("shard_0000.bound", before) != want {
		t.Error("the sync point from before the damage has other rows now")
	}
}

func TestLargeValuesThatWereCutAreMendedInBusyRows(t *testing.T) {
	s := startSite(t, rig.Options{})
	s.write(`CREATE TABLE shard_0000.bound (id int PRIMARY KEY, body text, n int, annex text);
		INSERT INTO shard_0000.bound SELECT i, repeat('x', 600), 0, CASE i WHEN 3 THEN repeat('y', 600) END FROM generate_series(1, 4) i`)
	go func() {
		for trial.Sleep(t.Context(), 10*time.Millisecond) == nil {
			_ = trial.Exec(t.Context(), s.Leaders("east")[0].Conninfo, `UPDATE shard_0000.bound SET n = n + 1`)
		}
	}()
	before := s.fresh()
	want := s.readAt("shard_0000.bound", before)
	s.tamper(`LOCK shard_0000.bound; UPDATE shard_0000.bound SET body = repeat('cut', id - 1) WHERE id < 4`)
	s.repair()
	s.fresh()
	s.expect("--deep")
	if s.readAt("shard_0000.bound", before) != want {
		t.Error("the sync point from before the damage has other rows now")
	}
}
