package verify_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// createLong makes a table that takes some seconds to read at 1 MiB a second.
const createLong = `CREATE SCHEMA shard_0009; CREATE TABLE shard_0009.long (id int PRIMARY KEY, n int, body text);
	INSERT INTO shard_0009.long SELECT id, 0, repeat(md5(id::text), 20) FROM generate_series(1, 6000) id`

func TestALongScanGoesOnThroughUpdatesAndMigrations(t *testing.T) {
	s := startSite(t, rig.Options{})
	s.write(createLong)
	s.fresh()
	var changing sync.WaitGroup
	t.Cleanup(changing.Wait)
	changing.Go(func() {
		for trial.Sleep(t.Context(), 300*time.Millisecond) == nil {
			_ = trial.Exec(t.Context(), s.Leaders("east")[0].Conninfo,
				`UPDATE shard_0009.long SET n = n + 1 WHERE id > 1 AND random() < 0.02`, `ALTER TABLE shard_0009.long ALTER n SET DEFAULT 0`)
		}
	})
	s.expect("--deep --rate 1 --shard shard_0009")
	s.expect("--rate 1 --shard shard_0009")
	s.tamper(`UPDATE shard_0009.long SET n = -1 WHERE id = 1`)
	if m := s.expect("--deep --rate 2 --shard shard_0009", "standby shard_0009.long")[0]; len(m.Rows) != 1 || m.Rows[0].Key["id"] != "1" {
		t.Errorf("it named the rows %+v", m.Rows)
	}
}

func TestTheBackgroundScanGoesOnAfterARestart(t *testing.T) {
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Verify.Every = time.Second }})
	s.write(createLong)
	s.fresh()
	pgtest.Must(t, s.Kill(t.Context(), "agent:west-n0"))
	folder := filepath.Join(s.Dir, "state", s.Leaders("west")[0].Name)
	pgtest.Must(t, os.RemoveAll(filepath.Join(folder, "verified.json")))
	lock := func(which string) (release func()) {
		conn, err := pgx.Connect(t.Context(), s.Leaders("east")[0].AdminConninfo)
		pgtest.Must(t, err)
		_, err = conn.Exec(t.Context(), `BEGIN; LOCK `+which)
		pgtest.Must(t, err)
		return func() { conn.Close(t.Context()) }
	}
	// The tables are read in order of id.
	order := ask[[]string](s, "east", `SELECT array_agg(relid::text ORDER BY id) FROM tidemark.tables WHERE relid::text IN ('shard_0000.cold', 'shard_0009.long')`)
	awaitPassed := func(table string) {
		id := ask[int64](s, "east", `SELECT id FROM tidemark.tables WHERE relid::text = $1`, table)
		pgtest.Eventually(t, "the scan has passed "+table, func() bool {
			var noted struct {
				Note struct {
					Through int64 `json:",string"`
				}
			}
			text, _ := os.ReadFile(filepath.Join(folder, "verified.json"))
			return json.Unmarshal(text, &noted) == nil && noted.Note.Through >= id
		})
	}
	release := lock(order[1])
	pgtest.Must(t, s.Start(t.Context(), "agent:west-n0"))
	awaitPassed(order[0])

	t.Log("a scan that began again would now wait for the first table")
	pgtest.Must(t, s.Kill(t.Context(), "agent:west-n0"))
	defer lock(order[0])()
	release()
	pgtest.Must(t, s.Start(t.Context(), "agent:west-n0"))
	awaitPassed(order[1])
}
