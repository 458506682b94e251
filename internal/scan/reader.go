package scan

import (
	"context"
	"math"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Interrupted is the code for a scan that could not go on because of a schema change. It may be tried again.
const Interrupted problem.Code = "scan_interrupted"

// AfterMigration is the hint for that code.
const AfterMigration = "Try again when the migration is over."

// Present is the Options.Past of a scan that wants no dropped column.
const Present = fleet.Timestamp(math.MaxInt64)

// piecePages is the size of a piece, with its share of the table's out-of-line values.
const piecePages = 256

// Options say what to scan, and how.
type Options struct {
	Server  config.Server
	Purpose string // shows in pg_stat_activity
	Tables  []int64
	// Past is a batch of a standby. The images have the columns that were dropped after it.
	Past fleet.Timestamp
	// Queue is how long to wait for a table's lock. The Reader holds no other meanwhile.
	Queue time.Duration
	// WatchNames is for a scan whose result nobody checks. A table with a column such as a regclass is then interrupted whenever any object
	// is created, renamed or dropped, since that may have changed its images.
	WatchNames bool

	// Count adds rows to a table, or takes them back. The delta has only new images, and is good only during the call. A lock is held, so
	// it must not wait.
	Count func(table change.TableID, delta change.Flow, back bool) error
	// DropColumns, if set, takes columns out of all that has been counted for a table, and reports whether it could. The scan of a table
	// that loses a column is interrupted otherwise.
	DropColumns func(table change.TableID, columns map[change.ColumnID]bool) bool
	// Renewing, if set, is called before the first renewal.
	Renewing func() error
}

// Reader is one scan. Its connection is in a transaction with the present snapshot, and changes with each renewal. After any error but
// that of Piece, it can only be closed.
type Reader struct {
	*pgx.Conn
	options Options
	idle    *pgx.Conn // takes the next snapshot, and shows the newest catalog; nil until it is needed
	tables  map[change.TableID]*table

	takenAt time.Time
	renewed bool
	final   bool // there will be no more renewals
	// unseen has the pages that were written before the WAL position logged, by transactions that the snapshot does not see.
	unseen map[int64][]page
	logged int64

	held   map[change.TableID]bool // locked, and of the right shape
	heldAt time.Time
}

// table is one that exists in the snapshot.
type table struct {
	shape
	// The pages from next up to end are still to be read, step at a time. Pages beyond were empty when the reading began. step is 0 until then.
	next, end, step int64
	dropped         map[change.ColumnID]bool // since then
}

func (t *table) hasRead(number int64) bool { return t.step > 0 && (number < t.next || number >= t.end) }

// Open takes the first snapshot. The Reader must be closed.
func Open(ctx context.Context, o Options) (_ *Reader, err error) {
	r := &Reader{options: o, tables: map[change.TableID]*table{}, unseen: map[int64][]page{}, held: map[change.TableID]bool{}}
	if r.Conn, err = r.connect(ctx); err != nil {
		return nil, err
	}
	if err := r.begin(ctx); err != nil {
		r.Close()
		return nil, r.explain(err)
	}
	return r, nil
}

// connect gives a session that gives up any wait before the deadlock detector could choose an application's transaction instead.
func (r *Reader) connect(ctx context.Context) (*pgx.Conn, error) {
	conn, err := database.Connect(ctx, r.options.Server, r.options.Purpose)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Exec(ctx, `SET lock_timeout = 200; SET max_parallel_workers_per_gather = 0`); err != nil {
		database.Close(conn)
		return nil, err
	}
	return conn, nil
}

// Close may be called more than once.
func (r *Reader) Close() {
	if database.Close(r.Conn); r.idle != nil {
		database.Close(r.idle)
	}
}

// explain is for a step in which the server's errors say nothing of any row.
func (r *Reader) explain(err error) error {
	if database.ServerError(err).SeverityUnlocalized != "ERROR" || problem.From(err) != nil {
		return err
	}
	return problem.New(Interrupted, "could not lock tables on server %q: %v", r.options.Server.Name, err).WithHint(AfterMigration)
}

// Has reports whether the snapshot has a table.
func (r *Reader) Has(id change.TableID) bool { return r.tables[id] != nil }

// IsRead reports whether no piece of a table is left.
func (r *Reader) IsRead(id change.TableID) bool {
	t := r.tables[id]
	return t == nil || t.step > 0 && t.next >= t.end
}

// Size locks a table, and gives its own pages, and those together with the pages of its out-of-line values.
func (r *Reader) Size(ctx context.Context, id change.TableID) (own, all int64, err error) {
	if err := r.hold(ctx, id, !r.final); err != nil {
		return 0, 0, err
	}
	err = r.QueryRow(ctx, `SELECT pg_relation_size($1::oid) / size, pg_table_size($1::oid) / size FROM CAST(current_setting('block_size') AS int) size`,
		r.tables[id].Relation).Scan(&own, &all)
	return own, max(own, all), r.explain(err)
}

// Piece counts the next range of a table's pages, which stays locked until the next call of any method.
func (r *Reader) Piece(ctx context.Context, id change.TableID) (first, pages int64, err error) {
	t := r.tables[id]
	if t.step == 0 {
		own, all, err := r.Size(ctx, id)
		if err != nil {
			return 0, 0, err
		}
		t.end, t.step = own, max(1, piecePages*own/max(1, all))
	} else if err := r.hold(ctx, id, true); err != nil {
		return 0, 0, err
	}
	if first, pages = t.next, min(t.step, t.end-t.next); pages == 0 {
		return first, 0, nil
	}
	t.next += pages
	if err := r.count(ctx, id, false, `SELECT tidemark.pieces(tidemark.page_images_for($1, $2, $3, $4))`, int64(id), first, pages, int64(r.options.Past)); err != nil {
		return first, pages, err
	}
	return first, pages, r.noteWrites(ctx, `SELECT * FROM tidemark.unseen_writes($1, $2, $3)`, int64(id), first, pages)
}

// GiveUp lets the scan go on without a table of which the server could not read a piece.
func (r *Reader) GiveUp(ctx context.Context, id change.TableID) error {
	delete(r.tables, id)
	return r.release(ctx)
}

func (r *Reader) count(ctx context.Context, id change.TableID, back bool, sql string, args ...any) error {
	rows, _ := r.Query(ctx, sql, args...)
	return database.EachDelta(rows, nil, func(delta change.Flow) error { return r.options.Count(id, delta, back) })
}

// Settle renews the snapshot if Finish would have to.
func (r *Reader) Settle(ctx context.Context) (err error) {
	for err == nil && r.showsLaterDrop() {
		err = r.Renew(ctx)
	}
	return err
}

// Finish keeps the present snapshot from now on. What has been counted for each table that IsRead is then what that snapshot sees.
func (r *Reader) Finish(ctx context.Context) error {
	if err := r.Settle(ctx); err != nil {
		return err
	}
	r.final = true
	for id, t := range r.tables {
		if len(t.dropped) > 0 && !r.options.DropColumns(id, t.dropped) {
			return t.altered()
		}
	}
	return nil
}
