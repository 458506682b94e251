package verify

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const (
	pagesPerQuery = 256
	hashers       = 3
	// A schema change waits about this long for a scan, and so do the queries behind it.
	yieldEvery = 250 * time.Millisecond
	// How long a reader queues for its first lock. One with several tables can go on with fewer instead.
	queueWithMany = 5 * time.Second
	queueWithOne  = time.Minute
	// standbyLinger is how long a reader of one table may keep the applier waiting. No payment waits behind that.
	standbyLinger = time.Second
)

// manners say how a reader shares its tables with schema changes.
type manners struct {
	queue  time.Duration // for the first lock. Holding none, it keeps nobody waiting meanwhile.
	linger time.Duration // for which someone may wait for it before it gives way
}

func onPrimary(tables []int64) manners {
	if len(tables) == 1 {
		return manners{queue: queueWithOne}
	}
	return manners{queue: queueWithMany}
}

func (a *audit) onStandby(tables []int64) manners {
	switch {
	case a.patience == 0:
		return manners{queue: yieldEvery}
	case len(tables) == 1:
		return manners{queue: queueWithOne, linger: standbyLinger}
	}
	return manners{queue: queueWithMany}
}

// Interrupted is the code for a scan that gave way to a schema change. It is tried again.
const Interrupted problem.Code = "scan_interrupted"

// meter counts what is read, and holds the reader to a rate. Its counts may be read at any time.
type meter struct {
	bytesPerSecond int64 // 0 for no bound
	due            time.Time
	rows, bytes    atomic.Int64
}

// spend counts bytes, and waits until the rate allows them. It is for a caller who holds no lock.
func (m *meter) spend(ctx context.Context, bytes int) error {
	m.charge(bytes)
	return supervise.Pause(ctx, time.Until(m.due))
}

// charge counts bytes, and leaves the wait until m.due to the caller.
func (m *meter) charge(bytes int) {
	m.bytes.Add(int64(bytes))
	if m.bytesPerSecond <= 0 {
		return
	}
	// Time spent on anything else earns only a short burst.
	if earliest := time.Now().Add(-yieldEvery); m.due.Before(earliest) {
		m.due = earliest
	}
	m.due = m.due.Add(time.Duration(int64(bytes) * int64(time.Second) / m.bytesPerSecond))
}

// gauge counts the bytes of a delta that have been read.
type gauge struct{ size int }

func (g *gauge) Write(b []byte) (int, error) {
	g.size += len(b)
	return len(b), nil
}

func measured(delta *change.Flow) *gauge {
	g := &gauge{len(delta.Head)}
	if delta.Rest != nil {
		delta.Rest = io.TeeReader(delta.Rest, g)
	}
	return g
}

// reader is a snapshot in which some tables can be read exactly. A rewrite would hide rows from an older snapshot, so
// the tables are locked before it is taken. It gives up when anyone waits for one of those locks.
type reader struct {
	*pgx.Conn
	tally   *tally
	meter   *meter
	pages   map[change.TableID]int64 // of the tables that exist
	linger  time.Duration
	checked time.Time
}

func openReader(ctx context.Context, server config.Server, tables []int64, how manners, t *tally, m *meter) (_ *reader, err error) {
	conn, err := database.Connect(ctx, server, "verify")
	if err != nil {
		return nil, err
	}
	r := &reader{Conn: conn, tally: t, meter: m, pages: map[change.TableID]int64{}, linger: how.linger}
	defer func() {
		if err != nil {
			r.close()
		}
		if database.ServerError(err).SeverityUnlocalized == "ERROR" {
			err = interrupted(server, err)
		}
	}()
	if err := r.lock(ctx, tables, how.queue); err != nil {
		return nil, err
	}
	r.checked = time.Now()
	var id, pages int64
	rows, _ := conn.Query(ctx, `
		SELECT id, CASE WHEN relid IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation')
		           THEN pg_relation_size(relid) / current_setting('block_size')::int ELSE -1 END `+existing, tables)
	_, err = pgx.ForEachRow(rows, []any{&id, &pages}, func() error {
		if r.pages[change.TableID(id)] = pages; pages < 0 {
			return interrupted(server, errors.New("one was renamed"))
		}
		return nil
	})
	return r, err
}

const existing = `FROM ` + history.StoredTables + ` t JOIN pg_class c ON c.oid = t.relid WHERE t.id = ANY ($1)`

// lock begins the transaction. It queues for one table, a busy one if there is any, and is given it when that schema change
// commits. The others are most likely free at that moment, even if the next change follows at once.
func (r *reader) lock(ctx context.Context, tables []int64, queue time.Duration) error {
	var names []string
	if err := r.QueryRow(ctx, `
		SELECT ARRAY(SELECT 'ONLY ' || relid `+existing+` ORDER BY c.oid NOT IN (
			SELECT relation FROM pg_locks WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock'), t.id)`, tables).Scan(&names); err != nil {
		return err
	}
	sql := `BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;`
	if len(names) > 0 {
		sql += fmt.Sprintf(`SET LOCAL lock_timeout = %d; LOCK %s IN ACCESS SHARE MODE;`, queue.Milliseconds(), names[0])
	}
	// Once we hold a lock, we give up before the deadlock detector could choose an application's transaction instead.
	sql += `SET LOCAL lock_timeout = 200;`
	if len(names) > 1 {
		sql += `LOCK ` + strings.Join(names[1:], ", ") + ` IN ACCESS SHARE MODE`
	}
	_, err := r.Exec(ctx, sql)
	return err
}

func (r *reader) close() { database.Close(r.Conn) }

// countStored counts the rows that the table holds in the snapshot, with the columns that it has lost since u.
func (r *reader) countStored(ctx context.Context, id change.TableID, u fleet.Timestamp) error {
	return r.counting(ctx, false, func(count func(string, ...any) error) error {
		for page := int64(0); page < r.pages[id]; page += pagesPerQuery {
			if err := r.yield(ctx); err != nil {
				return err
			}
			if err := count(`SELECT $1::bigint, tidemark.pieces(tidemark.page_images_for($1, $2, $3, $4))`, int64(id), page, pagesPerQuery, int64(u)); err != nil {
				return err
			}
			if err := r.countMisplaced(ctx, id, page); err != nil {
				return err
			}
		}
		return nil
	})
}

// countQuery counts, or takes back, what a query gives: table ids and the pieces of deltas.
func (r *reader) countQuery(ctx context.Context, back bool, sql string, args ...any) error {
	if err := r.yield(ctx); err != nil {
		return err
	}
	return r.counting(ctx, back, func(count func(string, ...any) error) error { return count(sql, args...) })
}

// counting hashes on other goroutines while work reads.
func (r *reader) counting(ctx context.Context, back bool, work func(count func(sql string, args ...any) error) error) error {
	var hashing errgroup.Group
	hashing.SetLimit(hashers)
	err := work(func(sql string, args ...any) error {
		var id int64
		rows, _ := r.Query(ctx, sql, args...)
		return database.EachDelta(rows, []any{&id}, func(flow change.Flow) error {
			if flow.Rest != nil {
				counted := measured(&flow)
				images, err := r.tally.countLong(change.TableID(id), flow, back)
				if !back {
					r.meter.rows.Add(images)
				}
				r.meter.charge(counted.size)
				return cmp.Or(err, ctx.Err())
			}
			id, delta := change.TableID(id), change.Delta(bytes.Clone(flow.Head))
			hashing.Go(func() error {
				if !back {
					var n int64
					_ = delta.Each(func(change.Pair) { n++ }) // count reports a bad delta
					r.meter.rows.Add(n)
				}
				return r.tally.count(id, delta, back)
			})
			r.meter.charge(len(delta))
			return ctx.Err()
		})
	})
	if hashErr := hashing.Wait(); err == nil {
		err = hashErr
	}
	if err != nil {
		return err
	}
	return r.keepPace(ctx)
}

// yield is called between queries. It waits for as long as the rate asks, and fails if somebody is waiting for the reader.
func (r *reader) yield(ctx context.Context) error {
	if err := r.keepPace(ctx); err != nil {
		return err
	}
	return r.giveWay(ctx)
}

// keepPace looks for waiters all through its pause. The twin chooses the rate, and so could make that pause as long as it liked.
// For the same reason a reader never pauses inside a query, where its connection could not ask.
func (r *reader) keepPace(ctx context.Context) error {
	for r.meter.bytesPerSecond > 0 && time.Now().Before(r.meter.due) {
		if err := supervise.Pause(ctx, min(time.Until(r.meter.due), yieldEvery)); err != nil {
			return err
		}
		if err := r.giveWay(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) giveWay(ctx context.Context) error {
	if time.Since(r.checked) < yieldEvery {
		return nil
	}
	r.checked = time.Now()
	var blocking bool
	err := r.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'relation' AND NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))
			AND coalesce(clock_timestamp() - waitstart, '0') >= $1)`, r.linger).Scan(&blocking)
	if blocking {
		return problem.New(Interrupted, "could not finish a scan: a schema change was waiting for it").WithHint(afterMigration)
	}
	return err
}

const afterMigration = "Try again when the migration is over."

func interrupted(server config.Server, cause error) error {
	return problem.New(Interrupted, "could not lock tables on server %q: %w", server.Name, cause).WithHint(afterMigration)
}
