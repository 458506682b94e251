package scan

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
)

// Tables are locked inside the savepoint "unlocked". Rolling back to it frees them, and keeps the snapshot.

const (
	// holdFor is how long the locks are kept from one piece to the next. A migration waits that long, and for one piece.
	holdFor = 25 * time.Millisecond

	lockNotAvailable = "55P03"
)

const existing = `FROM ` + history.StoredTables + ` t JOIN pg_class c ON c.oid = t.relid WHERE t.id = ANY ($1)`

// begin locks the first table before it takes the snapshot, so that a small one can be read however often it is rewritten. It locks the
// others too if they are all free.
func (r *Reader) begin(ctx context.Context) error {
	var names []string
	if err := r.QueryRow(ctx, `SELECT ARRAY(SELECT 'ONLY ' || relid::text `+existing+` ORDER BY t.id)`, r.options.Tables).Scan(&names); err != nil {
		return err
	}
	_, err := r.Exec(ctx, `BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SAVEPOINT unlocked`)
	if err == nil && len(names) > 0 {
		err = r.queue(ctx, `LOCK `+names[0]+` IN ACCESS SHARE MODE`, func() error {
			_, err := r.Exec(ctx, `COMMIT AND CHAIN; SAVEPOINT unlocked`)
			return err
		})
	}
	if err == nil && len(names) > 1 {
		if _, err = r.Exec(ctx, `SAVEPOINT others; LOCK `+strings.Join(names[1:], ", ")+` IN ACCESS SHARE MODE NOWAIT`); err != nil {
			_, err = r.Exec(ctx, `ROLLBACK TO others`)
		}
	}
	if err != nil {
		return err
	}
	r.takenAt, r.heldAt = time.Now(), time.Now()
	var locked []change.TableID // a name may have come to mean another table
	if err := r.QueryRow(ctx, `
		SELECT `+insertPosition+`, ARRAY(SELECT id `+existing+` AND relid IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation'))`,
		r.options.Tables).Scan(&r.logged, &locked); err != nil {
		return err
	}
	for _, id := range locked {
		r.held[id] = true
	}
	shapes, err := r.readShapes(ctx, r.Conn, r.options.Tables)
	for id, s := range shapes {
		r.tables[id] = &table{shape: s, dropped: map[change.ColumnID]bool{}}
	}
	return err
}

// queue runs a statement that takes one lock. A backend that waits has a snapshot, so it waits a little at a time, and calls between in between.
func (r *Reader) queue(ctx context.Context, statement string, between func() error) error {
	for giveUp := time.Now().Add(r.options.Queue); ; {
		_, err := r.Exec(ctx, fmt.Sprintf(`SET LOCAL lock_timeout = %d; %s; SET LOCAL lock_timeout = 200`, min(r.options.Queue, renewEvery).Milliseconds(), statement))
		if database.ServerError(err).Code != lockNotAvailable || !time.Now().Before(giveUp) {
			return r.explain(err)
		}
		if err := r.release(ctx); err != nil {
			return err
		}
		if err := between(); err != nil {
			return err
		}
	}
}

// hold locks a table, and makes sure that it has not been altered since the snapshot.
//
// A renewal cannot be made while it waits for a lock itself, so its snapshots then grow old. That holds back vacuum hardly longer than the
// lock's owner does, which has had a transaction id since it asked for the lock.
func (r *Reader) hold(ctx context.Context, id change.TableID, mayRenew bool) (err error) {
	if r.held[id] {
		return nil
	}
	t := r.tables[id]
	if err := r.release(ctx); err != nil {
		return err
	}
	if err := r.needIdle(ctx); err != nil {
		return err
	}
	if err := r.queue(ctx, fmt.Sprintf(`SELECT tidemark.page_images(%d, 0, 0)`, id), func() error {
		if !mayRenew {
			return nil
		}
		return r.Renew(ctx)
	}); err != nil {
		return err
	}
	r.heldAt = time.Now()
	newest, err := r.readShapes(ctx, r.idle, []int64{int64(id)})
	if err != nil {
		return r.explain(err)
	}
	if !r.Has(id) || !r.survives(t, newest[id]) {
		return t.altered()
	}
	r.held[id] = true
	return nil
}

func (r *Reader) needIdle(ctx context.Context) (err error) {
	if r.idle == nil {
		r.idle, err = r.connect(ctx)
	}
	return err
}

func (r *Reader) release(ctx context.Context) error {
	clear(r.held)
	_, err := r.Exec(ctx, `ROLLBACK TO unlocked`)
	return err
}

// giveWay lets a migration have the tables if they have been held for long enough.
func (r *Reader) giveWay(ctx context.Context) error {
	if len(r.held) == 0 || time.Since(r.heldAt) < holdFor {
		return nil
	}
	return r.release(ctx)
}
