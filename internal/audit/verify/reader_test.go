package verify

import (
	"context"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/scan"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAScanGivesWayHoweverSlowItIsToldToBe(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`CREATE TABLE public.t AS SELECT generate_series(1, 100000) n`)
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	ctx, cancel := context.WithTimeout(t.Context(), pgtest.Patience)
	defer cancel()
	admin := s.Connect(pgserver.Superuser)
	_, err := admin.Exec(ctx, `SET tidemark.internal = on`)
	pgtest.Must(t, err)
	tables := make([]int64, 1)
	pgtest.Must(t, admin.QueryRow(ctx, `SELECT tidemark.track('public.t')`).Scan(&tables[0]))

	slow := &meter{bytesPerSecond: 1}
	server := config.Server{Name: "a", Conninfo: s.Conninfo(pgserver.Superuser)}
	r, err := openReader(ctx, scan.Options{Server: server, Tables: tables, Past: scan.Present, Queue: queueFor(tables)}, newTally(&wire.ScanRequest{Tables: tables}), slow)
	pgtest.Must(t, err)
	ended := make(chan error, 1)
	go func() {
		defer r.close()
		ended <- r.countStored(ctx, change.TableID(tables[0]), isDamage)
	}()
	pgtest.Eventually(t, "it has read something", func() bool { return slow.bytes.Load() > 0 })
	_, err = admin.Exec(ctx, `BEGIN; LOCK public.t; COMMIT`)
	stillScans := len(ended) == 0
	cancel()
	if scanErr := <-ended; err != nil || !stillScans {
		t.Errorf("the lock gave %v, and the scan %v", err, scanErr)
	}
}
