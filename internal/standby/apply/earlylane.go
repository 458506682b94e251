package apply

import (
	"context"
	"errors"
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
	// unknownBatch is the U under which a lane files its history and its pages until it is adopted. No row with it is ever committed.
	unknownBatch fleet.Timestamp = -1

	watchWaitsEvery = 50 * time.Millisecond
	// mostWaits is at how many looks in a row a lane may be waiting for a lock. Vacuum holds some for a moment.
	mostWaits = 10

	// chunksOfSums is how much memory a guess may take for the checksums of its tables, as a multiple of Limits.ChunkBytes.
	chunksOfSums = 4
)

var errTooManyColumns = errors.New("the checksums of its tables would take too much memory")

// earlyLane is one open transaction of a guess.
type earlyLane struct {
	work chan earlyStep

	conn    *pgx.Conn // opened for the first step
	pid     atomic.Uint32
	steps   int32
	deltas  int64 // in history
	effects checksum.Effects
	rows    map[change.TableID]int64 // before folding
	room    int                      // for more effects, in bytes
}

// earlyStep has changes in log order, not yet folded.
type earlyStep struct {
	rows   []dealtRow
	pages  pages
	schema *earlySchema
	// onlyHistory says that a shadow has the rows.
	onlyHistory bool
}

func newEarlyLane(room int) *earlyLane {
	return &earlyLane{room: room, work: make(chan earlyStep, 1), effects: checksum.Effects{}, rows: map[change.TableID]int64{}}
}

// run applies steps until there are no more.
func (l *earlyLane) run(ctx context.Context, server config.Server, term history.Term) error {
	for {
		select {
		case step, more := <-l.work:
			if !more {
				return nil
			}
			if err := l.apply(ctx, server, term, step); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (l *earlyLane) apply(ctx context.Context, server config.Server, term history.Term, step earlyStep) error {
	var c chunk
	for _, row := range step.rows {
		effect := l.effects[row.table]
		if effect == nil {
			table := step.schema.definitions[row.table]
			if l.room -= (1 + len(table.Columns)) * checksum.SumSize; l.room < 0 {
				return errTooManyColumns
			}
			effect = &checksum.Effect{Table: checksum.NewTableByColumn(table.Binding)}
			l.effects[row.table] = effect
		}
		c.add(row.table, row.Pair)
	}
	for id, f := range c.tables {
		l.rows[id] += f.changes
	}
	shares := c.whole(func(id change.TableID, tag checksum.Tag) { l.effects[id].Tag = l.effects[id].Tag.Plus(tag) })
	if len(shares)+len(step.pages) == 0 {
		return nil
	}
	if err := l.begin(ctx, server); err != nil {
		return err
	}
	if err := step.pages.store(ctx, l.conn, term, unknownBatch); err != nil {
		return err
	}
	l.steps++
	statements := term.Statements()
	for _, s := range shares {
		if l.deltas += int64(len(s.tables)); !step.onlyHistory {
			s.queue(statements, term, unknownBatch, l.steps)
			continue
		}
		for i, table := range s.tables {
			statements.Queue(`INSERT INTO tidemark.history (u, step, table_id, delta) VALUES ($1, $2, $3, $4)`, int64(unknownBatch), l.steps, table, s.deltas[i])
		}
	}
	// A query's portal keeps its snapshot until the next statement. This one takes none.
	statements.Queue(`SET LOCAL lock_timeout = 0`)
	results := l.conn.SendBatch(ctx, statements)
	for _, s := range shares {
		s.hash(l.effects) // while the server works
	}
	return results.Close()
}

func (l *earlyLane) begin(ctx context.Context, server config.Server) (err error) {
	if l.conn != nil {
		return nil
	}
	if l.conn, err = database.ConnectUnsynced(ctx, server, "early apply"); err != nil {
		return err
	}
	l.pid.Store(l.conn.PgConn().PID())
	// A lane is given up by closing its connection, which it must notice in the middle of a statement too.
	_, err = l.conn.Exec(ctx, `BEGIN; SET client_connection_check_interval = 50`)
	return err
}

// file moves the lane's history into batch u, after a step and a page of it.
func (l *earlyLane) file(ctx context.Context, u fleet.Timestamp, afterStep, afterPage int32) (err error) {
	if l.conn != nil {
		_, err = refile(ctx, l.conn, unknownBatch, u, afterStep, afterPage)
	}
	return err
}

// refile counts the deltas that it has moved. It rewrites no large one, since those are stored out of line.
func refile(ctx context.Context, conn *pgx.Conn, from, to fleet.Timestamp, afterStep, afterPage int32) (int64, error) {
	moved, err := conn.Exec(ctx, `
		WITH pages AS (UPDATE tidemark.commits SET u = $1, page = page + $4 WHERE u = $3)
		UPDATE tidemark.history SET u = $1, step = step + $2 WHERE u = $3`, int64(to), afterStep, int64(from), afterPage)
	return moved.RowsAffected(), err
}

func (l *earlyLane) commit(ctx context.Context) (err error) {
	if l.conn != nil {
		_, err = l.conn.Exec(ctx, `COMMIT`)
	}
	return err
}

func (l *earlyLane) close() {
	if l.conn != nil {
		database.Close(l.conn)
	}
}

// connectWatcher fails unless the lanes can do without the connections that are reserved for the agent, which the batches may need.
// It also gives their number. More than the least take only a small part of the connections that are free.
func (a *Applier) connectWatcher(ctx context.Context) (_ *pgx.Conn, lanes int, _ error) {
	conn, err := database.Connect(ctx, a.server, "early watch")
	if err != nil {
		return nil, 0, err
	}
	var free int
	err = conn.QueryRow(ctx, `
		SELECT current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int - count(*)
		FROM pg_stat_get_activity(NULL) WHERE backend_type = 'client backend' AND application_name !~ '^tidemark (?!early)'`).Scan(&free)
	if err == nil && free <= a.limits.Lanes {
		err = errors.New("the server has no connections to spare")
	}
	if err != nil {
		database.Close(conn)
		return nil, 0, err
	}
	return conn, max(a.limits.Lanes, min(a.limits.EarlyLanes, free/4)), nil
}

// waitsSQL gives a session that waits for one of some processes, and whether one of those waits itself. The locks for extending a file
// and for a page are held only for an instant. A wait for a virtual transaction id is that of a concurrent index build, which has time.
const waitsSQL = `
	SELECT min(application_name) FILTER (WHERE pg_blocking_pids(pid) && $1::int[]), coalesce(bool_or(pid = ANY ($1)), false)
	FROM pg_stat_get_activity(NULL) WHERE wait_event_type = 'Lock' AND wait_event NOT IN ('extend', 'page', 'virtualxid')`

// watchWaits fails once somebody waits for a lane, or a lane for somebody. If that is a batch or another lane, it is a deadlock
// that PostgreSQL cannot see, because a batch and the guess that it adopts wait for each other too.
// It closes conn.
func (g *guess) watchWaits(ctx context.Context, conn *pgx.Conn) error {
	defer database.Close(conn)
	waits := 0
	return supervise.Every(ctx, watchWaitsEvery, func(ctx context.Context) error {
		var pids []int32
		for _, lane := range g.lanes {
			if pid := lane.pid.Load(); pid != 0 {
				pids = append(pids, int32(pid))
			}
		}
		var waiter *string
		var laneWaits bool
		if err := conn.QueryRow(ctx, waitsSQL, pids).Scan(&waiter, &laneWaits); err != nil {
			return err
		}
		switch waits++; {
		case waiter != nil:
			return fmt.Errorf("the session %q waits for it", *waiter)
		case !laneWaits:
			waits = 0
		case waits == mostWaits:
			return errors.New("it waits for a lock")
		}
		return nil
	})
}
