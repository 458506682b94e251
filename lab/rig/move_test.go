package rig_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// againstLeader repeats a step on a connection to whichever server leads east-n0.
func againstLeader(ctx context.Context, lab *rig.Lab, step func(*pgx.Conn) error) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		conn, err := pgx.Connect(ctx, lab.Leaders("east")[0].AdminConninfo+" connect_timeout=2")
		if err != nil {
			continue
		}
		for err == nil {
			err = step(conn)
		}
		conn.Close(ctx)
	}
}

// The lab's own failover must be sound, or Tidemark would be blamed for what it loses. So this test has no Tidemark in
// it: a plain consumer reads the slot while rows are written, catalogs are vacuumed and the leader moves.
func TestALeaderMoveLosesNoCommitAndNoChangeInTheSlot(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 2} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			lab := labtest.Start(t, rig.Options{Mode: rig.ExtensionOnly, Nodes: 1, Replicas: replicas})
			execute(t, lab.Leaders("east")[0].AdminConninfo, "CREATE TABLE t (id bigint PRIMARY KEY)")
			execute(t, lab.Leaders("east")[0].AdminConninfo, "SELECT pg_create_logical_replication_slot('tidemark', 'test_decoding')")

			var next, progress atomic.Int64
			var acknowledged, decoded sync.Map
			writing, stopWriting := context.WithCancel(t.Context())
			var writers, consumer sync.WaitGroup
			defer writers.Wait()
			defer stopWriting()
			// Some transactions are long, so that the slot always restarts in the midst of one.
			for _, seconds := range []float64{0, 0, 0.002, 0.3, 0.7} {
				writers.Go(func() {
					againstLeader(writing, lab, func(conn *pgx.Conn) error {
						id := next.Add(1)
						_, err := conn.Exec(writing, fmt.Sprintf("INSERT INTO t VALUES (%d); SELECT pg_sleep(%g)", id, seconds))
						// A shutdown cancels the wait for the replica, but then ends the session before it can answer.
						if err == nil {
							acknowledged.Store(id, true)
							progress.Add(1)
						}
						return err
					})
				})
			}
			writers.Go(func() {
				againstLeader(writing, lab, func(conn *pgx.Conn) (err error) {
					for _, sql := range []string{"CREATE TABLE IF NOT EXISTS churn (i int); INSERT INTO churn VALUES (1)", "DROP TABLE churn",
						"VACUUM pg_class, pg_attribute, pg_type", "CHECKPOINT", "SELECT pg_sleep(0.2)"} {
						if _, err = conn.Exec(writing, sql); err != nil {
							break
						}
					}
					return err
				})
			})
			reading, stopReading := context.WithCancel(t.Context())
			defer consumer.Wait()
			defer stopReading()
			consumer.Go(func() {
				againstLeader(reading, lab, func(conn *pgx.Conn) error { return consume(reading, conn, &decoded) })
			})

			for _, move := range []rig.Move{
				{How: rig.Planned}, {How: rig.Killed}, {How: rig.Frozen, Away: time.Second, Deluded: time.Second}, {How: rig.Killed}, {How: rig.Planned},
			} {
				enough := progress.Load() + 200
				pgtest.Eventually(t, "commits are acknowledged", func() bool { return progress.Load() > enough })
				old := lab.Leaders("east")[0]
				must(t, lab.MoveLeader(t.Context(), "east-n0", move))
				for _, server := range listed(t, lab)[:replicas+1] {
					if follows := ask[bool](t, server.AdminConninfo, "SELECT pg_is_in_recovery()"); follows == server.Leader || server.Leader && server.Name == old.Name {
						t.Fatalf("after %+v from %s, %s is listed as leader: %v, and is in recovery: %v", move, old.Name, server.Name, server.Leader, follows)
					}
				}
			}
			stopWriting()
			writers.Wait()

			leader := lab.Leaders("east")[0].AdminConninfo
			execute(t, leader, "INSERT INTO t VALUES (-1)")
			pgtest.Eventually(t, "the slot is read to its end", func() bool { _, seen := decoded.Load(int64(-1)); return seen })
			stored := map[int64]bool{}
			for _, id := range ask[[]int64](t, leader, "SELECT array_agg(id) FROM t") {
				stored[id] = true
				if _, seen := decoded.Load(id); !seen {
					t.Fatalf("row %d never came through the slot", id)
				}
			}
			for what, ids := range map[string]*sync.Map{"acknowledged": &acknowledged, "decoded": &decoded} {
				for id := range ids.Range {
					if !stored[id.(int64)] {
						t.Fatalf("row %d was %s, and is lost", id, what)
					}
				}
			}
			t.Logf("%d rows", len(stored))
		})
	}
}

// consume reads the slot as far as a replica has flushed, and then confirms that much.
func consume(ctx context.Context, conn *pgx.Conn, decoded *sync.Map) error {
	var safe string
	if err := conn.QueryRow(ctx, "SELECT max(flush_lsn)::text FROM pg_stat_replication WHERE sync_state = 'quorum'").Scan(&safe); err != nil {
		return err
	}
	rows, _ := conn.Query(ctx, `SELECT substring(data FROM '-?\d+$')::bigint FROM pg_logical_slot_peek_changes('tidemark', $1::text::pg_lsn, NULL)
		WHERE data LIKE 'table public.t: INSERT%' AND xid::text IN (SELECT xid::text
			FROM pg_logical_slot_peek_changes('tidemark', $1::text::pg_lsn, NULL) WHERE data LIKE 'COMMIT%' AND lsn <= $1::text::pg_lsn)`, safe)
	var id int64
	if _, err := pgx.ForEachRow(rows, []any{&id}, func() error { decoded.Store(id, true); return nil }); err != nil {
		return err
	}
	// The position is a whole page at times, in the midst of a record. Only the end of a commit that was read is confirmed.
	_, err := conn.Exec(ctx, `SELECT pg_replication_slot_advance('tidemark', max(lsn)), pg_sleep(0.05)
		FROM pg_logical_slot_peek_changes('tidemark', $1::text::pg_lsn, NULL) WHERE data LIKE 'COMMIT%' AND lsn <= $1::text::pg_lsn HAVING count(*) > 0`, safe)
	return err
}
