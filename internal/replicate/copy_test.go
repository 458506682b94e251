package replicate_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestACopyKeepsItsRateAndRenewsItsSnapshot(t *testing.T) { copySlowly(t, false) }

func TestACopyThatOutlivesItsSlotIsNotMadeAgain(t *testing.T) { copySlowly(t, true) }

// copySlowly copies two tables while both change.
func copySlowly(t *testing.T, loseSlot bool) {
	t.Parallel()
	const mib = 11
	w := &running{twins: newTwins(t, `
		CREATE TABLE first (id int PRIMARY KEY, n int, filler text);
		INSERT INTO first SELECT i, 0, repeat('x', 500) FROM generate_series(1, 11500) i;
		CREATE TABLE second (LIKE first INCLUDING ALL);
		INSERT INTO second TABLE first`, "agent: {copy_rate_mib: 1}")}
	w.startAgent("east-n0")
	w.startAgent("west-n0")
	began := time.Now()
	pgtest.Eventually(t, "init succeeds, which needs etcd to be up", func() bool { return w.command("init", "--primary", "east").Run() == nil })
	const change = `UPDATE first SET n = n + 1 WHERE id = 1; UPDATE second SET n = n + 1 WHERE id = 1`
	w.commit(change)
	ctx, stop := context.WithCancel(t.Context())
	writer, stopped := w.primary.Connect(pgserver.Superuser), make(chan struct{})
	go func() {
		defer close(stopped)
		for ctx.Err() == nil {
			_, _ = writer.Exec(t.Context(), change+`; SELECT pg_sleep(0.02)`)
		}
	}()
	pgtest.Eventually(t, "the copy has a snapshot", func() bool { return ask[bool](w, w.standby, `SELECT EXISTS (SELECT FROM tidemark.copy_snapshots)`) })
	first := ask[string](w, w.standby, `SELECT handle FROM tidemark.copy_snapshots WHERE number = 0`)
	if loseSlot {
		w.primary.Exec(`SELECT pg_drop_replication_slot('tidemark')`)
	}
	pgtest.Eventually(t, "the copy is complete", func() bool { return ask[bool](w, w.standby, `SELECT EXISTS (SELECT FROM tidemark.batches)`) })
	if took := time.Since(began); took < (mib-1)*time.Second {
		t.Errorf("%d MiB were read in %v", mib, took)
	}
	stop()
	<-stopped
	if !ask[bool](w, w.standby, `SELECT count(DISTINCT snapshot) = 2 FROM tidemark.copy_pieces`) {
		t.Error("both tables were read under one snapshot")
	}
	w.pointAfter(w.commit(change))
	pgtest.Must(t, w.command("verify", "--deep").Run())
	if ask[string](w, w.standby, `SELECT handle FROM tidemark.copy_snapshots WHERE number = 0`) != first {
		t.Error("the copy started again")
	}
}
