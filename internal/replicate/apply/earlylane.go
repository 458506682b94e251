package apply

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const (
	// unknownBatch is the U under which a lane files its history until it is adopted. No row with it is ever committed.
	unknownBatch fleet.Timestamp = -1

	watchWaitersEvery = 50 * time.Millisecond
	// slowBatch is how long a batch may take before an index build that waits for the lanes is suspected of holding it up.
	slowBatch = 500 * time.Millisecond
)

// earlyLane is one open transaction of a guess.
type earlyLane struct {
	// dealt has the changes, in log order and not yet folded, that the guess is collecting for the lane's next step.
	dealt      map[change.TableID]change.Delta
	dealtBytes int
	work       chan map[change.TableID]change.Delta

	conn  *pgx.Conn // opened for the first step
	pid   atomic.Uint32
	steps int32
	sums  checksum.Sums
}

func newEarlyLane() *earlyLane {
	return &earlyLane{dealt: map[change.TableID]change.Delta{}, work: make(chan map[change.TableID]change.Delta, 1), sums: checksum.Sums{}}
}

func (l *earlyLane) add(table change.TableID, p change.Pair) {
	l.dealt[table] = l.dealt[table].Append(p)
	l.dealtBytes += len(p.Old) + len(p.New) + rowOverhead/8
}

// run applies steps until there are no more. It folds one while the server works on the one before.
func (l *earlyLane) run(ctx context.Context, server config.Server, term history.Term) error {
	var inFlight pgx.BatchResults
	land := func() (err error) {
		if inFlight != nil {
			err, inFlight = inFlight.Close(), nil
		}
		return err
	}
	defer land()
	for {
		if len(l.work) == 0 {
			if err := land(); err != nil {
				return err
			}
		}
		var dealt map[change.TableID]change.Delta
		select {
		case dealt = <-l.work:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if dealt == nil {
			return land()
		}
		shares, err := foldDealt(dealt)
		if err != nil {
			return err
		}
		for _, s := range shares {
			if err := land(); err != nil {
				return err
			}
			if err := l.begin(ctx, server); err != nil {
				return err
			}
			l.steps++
			statements := &pgx.Batch{}
			queueIndexCheck(statements, s.tables)
			s.queue(statements, term, unknownBatch, l.steps)
			queueIndexCheck(statements, s.tables) // a new enum label can empty an index at any time
			// A query's portal keeps its snapshot until the next statement. This one takes none.
			statements.Queue(`SET LOCAL lock_timeout = 0`)
			inFlight = l.conn.SendBatch(ctx, statements)
			for id, sum := range s.hash() {
				l.sums.Of(id).Add(sum)
			}
		}
	}
}

// queueIndexCheck fails if one of the tables has an unbuilt unique index. Only a built one notices that a value passes from one
// lane to another. The history of two lanes has no order, so it could then not be undone once the index is there.
func queueIndexCheck(statements *pgx.Batch, tables []int64) {
	statements.Queue(`
		SELECT min(index::text) FROM tidemark.index_builds JOIN tidemark.tables ON relid = "table" WHERE enforces AND id = ANY ($1)`, tables).
		QueryRow(func(row pgx.Row) error {
			var index *string
			if err := row.Scan(&index); err != nil || index == nil {
				return err
			}
			return fmt.Errorf("the index %s is not built yet", *index)
		})
}

func foldDealt(dealt map[change.TableID]change.Delta) ([]share, error) {
	var c chunk
	for table, changes := range dealt {
		if err := changes.Each(func(p change.Pair) { c.add(table, p) }); err != nil {
			return nil, err
		}
	}
	return c.divide(1, nil, nil)
}

func (l *earlyLane) begin(ctx context.Context, server config.Server) (err error) {
	if l.conn != nil {
		return nil
	}
	if l.conn, err = database.ConnectUnsynced(ctx, server, "early apply"); err != nil {
		return err
	}
	l.pid.Store(l.conn.PgConn().PID())
	_, err = l.conn.Exec(ctx, `BEGIN`)
	return err
}

// commit moves the lane's history into batch u, after a step of it. That rewrites no delta, since those are stored out of line.
func (l *earlyLane) commit(ctx context.Context, u fleet.Timestamp, afterStep int32) error {
	if l.conn == nil {
		return nil
	}
	moved, err := l.conn.Exec(ctx, `UPDATE tidemark.history SET u = $1, step = step + $2 WHERE u = $3`, int64(u), afterStep, int64(unknownBatch))
	if err != nil {
		return err
	}
	if moved.RowsAffected() < int64(l.steps) {
		return fmt.Errorf("it has %d rows of history for %d steps", moved.RowsAffected(), l.steps)
	}
	_, err = l.conn.Exec(ctx, `COMMIT`)
	return err
}

func (l *earlyLane) close() {
	if l.conn != nil {
		database.Close(l.conn)
	}
}

// waiterSQL finds a session that waits for one of some processes. The locks for extending a file and for a page are held only
// for an instant. A wait for a virtual transaction id is that of a concurrent index build.
const waiterSQL = `
	SELECT coalesce((SELECT application_name FROM pg_stat_get_activity(NULL)
	                 WHERE CASE WHEN wait_event_type = 'Lock' AND wait_event NOT IN ('extend', 'page') AND (wait_event <> 'virtualxid' OR $2)
	                            THEN pg_blocking_pids(pid) && $1::int[] END
	                 LIMIT 1) || '.', '')`

// watchWaiters fails once somebody waits for a lane. If that is a batch or another lane it would wait for ever, in a deadlock
// that PostgreSQL cannot see, because the lanes commit only when the batches have come to their transaction.
func (g *guess) watchWaiters(ctx context.Context) error {
	conn, err := database.Connect(ctx, g.server, "early watch")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	return supervise.Every(ctx, watchWaitersEvery, func(ctx context.Context) error {
		var pids []int32
		for _, lane := range g.lanes {
			if pid := lane.pid.Load(); pid != 0 {
				pids = append(pids, int32(pid))
			}
		}
		g.early.mu.Lock()
		began := g.early.batchBegan
		g.early.mu.Unlock()
		batchIsSlow := !began.IsZero() && time.Since(began) > slowBatch && !isClosed(g.reached)
		var waiter string
		if err := conn.QueryRow(ctx, waiterSQL, pids, batchIsSlow).Scan(&waiter); err != nil || waiter == "" {
			return err
		}
		return fmt.Errorf("the session %q waits for it", waiter[:len(waiter)-1])
	})
}
