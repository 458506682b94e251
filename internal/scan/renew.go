package scan

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// renewEvery is how long a snapshot is used.
const renewEvery = 400 * time.Millisecond

const insertPosition = `(pg_current_wal_insert_lsn() - '0/0')::bigint`

type page struct {
	table  change.TableID
	number int64
}

// Renewed reports whether the snapshot is no longer the first.
func (r *Reader) Renewed() bool { return r.renewed }

// Yield must be called between pieces.
func (r *Reader) Yield(ctx context.Context) error {
	if time.Since(r.takenAt) >= renewEvery {
		return r.Renew(ctx)
	}
	return r.giveWay(ctx)
}

// Pause is Await for some time.
func (r *Reader) Pause(ctx context.Context, d time.Duration) error {
	return r.Await(ctx, func(ctx context.Context) error { return supervise.Pause(ctx, d) })
}

// Await runs something that may take long, and keeps the snapshot young meanwhile. So Count is called while that runs.
func (r *Reader) Await(ctx context.Context, work func(context.Context) error) error {
	working, stop := context.WithCancel(ctx)
	defer stop()
	ended := make(chan error, 1)
	go func() { ended <- work(working) }()
	for err := r.release(ctx); ; err = r.Renew(ctx) {
		if err != nil {
			stop()
			<-ended
			return err
		}
		select {
		case err := <-ended:
			return err
		case <-time.After(max(time.Until(r.takenAt.Add(renewEvery)), time.Millisecond)):
		}
	}
}

// Renew moves on to a snapshot of this moment.
func (r *Reader) Renew(ctx context.Context) error {
	if !r.renewed && r.options.Renewing != nil {
		if err := r.options.Renewing(); err != nil {
			return err
		}
	}
	r.renewed = true
	// A snapshot cannot be exported inside a savepoint.
	clear(r.held)
	if _, err := r.Exec(ctx, `ROLLBACK TO unlocked; RELEASE unlocked`); err != nil {
		return err
	}
	if err := r.needIdle(ctx); err != nil {
		return err
	}
	r.takenAt = time.Now()
	var name string
	if err := r.QueryRow(ctx, `SELECT tidemark.next_snapshot()`).Scan(&name); err != nil {
		return r.explain(err)
	}
	if _, err := r.Exec(ctx, `SAVEPOINT unlocked`); err != nil {
		return err
	}
	if err := r.countChanges(ctx); err != nil {
		return r.explain(err)
	}
	if _, err := r.idle.Exec(ctx, `BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT '`+name+`'; SAVEPOINT unlocked`); err != nil {
		return r.explain(err)
	}
	if _, err := r.Exec(ctx, `COMMIT`); err != nil {
		return err
	}
	clear(r.held)
	r.Conn, r.idle = r.idle, r.Conn
	return r.explain(r.followShapes(ctx))
}

// countChanges takes the pages that have been read to the next snapshot.
func (r *Reader) countChanges(ctx context.Context) error {
	changed, err := r.changedPages(ctx)
	if err != nil {
		return err
	}
	for id, numbers := range changed {
		slices.Sort(numbers)
		for some := range slices.Chunk(slices.Compact(numbers), int(r.tables[id].step)) {
			if err := r.giveWay(ctx); err != nil {
				return err
			}
			if err := r.hold(ctx, id, false); err != nil {
				return err
			}
			for _, arrived := range []bool{false, true} {
				if err := r.count(ctx, id, !arrived, `SELECT tidemark.pieces(tidemark.changed_images($1, $2, $3, $4))`, int64(id), some, int64(r.options.Past), arrived); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// changedPages gives those on which the two snapshots may differ. A transaction that the next one sees has written all its WAL by now.
func (r *Reader) changedPages(ctx context.Context) (map[change.TableID][]int64, error) {
	from := r.logged
	if err := r.QueryRow(ctx, `SELECT `+insertPosition).Scan(&r.logged); err != nil {
		return nil, err
	}
	files := slices.Collect(maps.Keys(r.begunByFile()))
	if len(files) == 0 {
		return nil, nil
	}
	if err := r.noteWrites(ctx, `SELECT * FROM tidemark.logged_writes($1, $2, $3)`, files, from, r.logged); err != nil {
		return nil, err
	}
	changed := map[change.TableID][]int64{}
	var xid int64
	rows, _ := r.Query(ctx, `SELECT xid FROM unnest($1::bigint[]) xid WHERE tidemark.ends_by_next_snapshot(xid)`, slices.Collect(maps.Keys(r.unseen)))
	_, err := pgx.ForEachRow(rows, []any{&xid}, func() error {
		for _, p := range r.unseen[xid] {
			if r.Has(p.table) {
				changed[p.table] = append(changed[p.table], p.number)
			}
		}
		delete(r.unseen, xid)
		return nil
	})
	return changed, err
}

// begunByFile may give several tables for a number, which is unique only within a tablespace. To look at a page too many does no harm.
func (r *Reader) begunByFile() map[uint32][]change.TableID {
	ids := map[uint32][]change.TableID{}
	for id, t := range r.tables {
		if t.step > 0 {
			ids[t.File] = append(ids[t.File], id)
		}
	}
	return ids
}

// noteWrites remembers those that a query lists, if they are to pages that have been read.
func (r *Reader) noteWrites(ctx context.Context, sql string, args ...any) error {
	ids := r.begunByFile()
	var file uint32
	var number, xid int64
	rows, _ := r.Query(ctx, sql, args...)
	_, err := pgx.ForEachRow(rows, []any{&file, &number, &xid}, func() error {
		for _, id := range ids[file] {
			if r.tables[id].hasRead(number) {
				r.unseen[xid] = append(r.unseen[xid], page{id, number})
			}
		}
		return nil
	})
	return err
}
