package scan

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
)

const (
	// pieceTime is what a piece should take. A schema change waits that long for it, and so do the queries behind that.
	pieceTime = 50 * time.Millisecond
	// lockTry bounds one wait for a table's lock, because a backend that waits holds a snapshot of the catalog.
	lockTry = time.Second

	// A table that is read under one snapshot gives way between queries, if someone has waited for its lock. That may
	// take a little longer on a standby, where no payment waits behind the applier, though every sync point does.
	pagesPerQuery = 256
	yieldEvery    = 50 * time.Millisecond
	standbyLinger = 100 * time.Millisecond

	// bookmarkOutlived is the SQLSTATE for a bookmark that can no longer tell old rows from new ones.
	bookmarkOutlived = "40001"

	afterMigration = "Try again when the migration is over."
)

// errMoved says that the pieces that have been read no longer fit together with those to come.
var errMoved = errors.New("the table's rows have moved")

// errNeedsOneSnapshot says that a table without a key cannot be read by a bookmark after all.
var errNeedsOneSnapshot = errors.New("the table has not only gained rows")

// reading is one attempt to read a table. Exactly one of whole, bookmark and seen is set, from its first piece on.
type reading struct {
	table  change.TableID
	number uint32
	name   string
	whole  bool // it is read under one snapshot, or can no longer change

	gone, discarded bool

	layout      layout
	first, last view
	bookmark    []byte      // of the first snapshot, which the pieces then show exactly
	seen        *partitions // the fingerprints of what the pieces have shown, which may be wrong
}

// layout is what must stay the same from a table's first piece to its last.
type layout struct {
	file uint32
	key  string // names the constraint that keeps its rows distinct, or is empty
	// setAside says that these are the files of a discarded id. They never change, so any snapshots show them as one would.
	setAside bool
}

// describe gives a locked table's layout and size. Where there is no primary key, a unique index will do while its columns are NOT NULL.
const describe = `
	SELECT c.relfilenode, coalesce((
			SELECT CASE WHEN indisprimary THEN (SELECT oid::text FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p')
			            ELSE indexrelid || ' ' || columns.versions END
			FROM pg_index, LATERAL (
				SELECT bool_and(attnotnull) AS filled, string_agg(a.xmin::text, ' ' ORDER BY attnum) AS versions
				FROM pg_attribute a WHERE attrelid = c.oid AND attnum = ANY (indkey[:indnkeyatts - 1])) columns
			WHERE indrelid = c.oid AND indisunique AND indimmediate AND indisvalid AND indpred IS NULL AND indexprs IS NULL AND columns.filled
				AND (indisprimary OR NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary AND indimmediate))
			ORDER BY indexrelid LIMIT 1), ''),
		pg_relation_size(c.oid) / size, coalesce(pg_relation_size(nullif(c.reltoastrelid, 0)), 0) / size
	FROM pg_class c, (SELECT current_setting('block_size')::int) block (size)
	WHERE c.oid = tidemark.stored_relation($1) AND c.oid = to_regclass($2) AND c.relfilenode = pg_relation_filenode(c.oid)`

// read gives the sink a table's pieces. Pages that are added after the first piece hold only rows that changes name.
func (s *Scan) read(ctx context.Context, r *reading) error {
	var next, end int64
	most := int64(s.options.PiecePages)
	step := most
	for isFirst := true; isFirst || next < end; isFirst = false {
		err := s.piece(ctx, r, isFirst, func(pages, toastPages int64) error {
			if isFirst {
				end, step = pages, max(1, most*pages/max(1, pages+toastPages))
				if err := s.chooseWay(ctx, r, end <= step); err != nil {
					return err
				}
			}
			if r.whole && !r.layout.setAside {
				step = end
			}
			started, from := time.Now(), next
			next = min(next+step, end)
			if err := s.readPages(ctx, r, from, next); err != nil {
				return err
			}
			if took := time.Since(started); took > 2*pieceTime {
				step = max(1, step*int64(pieceTime)/int64(took))
			} else if took < pieceTime/2 {
				step = min(2*step, most)
			}
			switch {
			case next < end || r.whole:
				return nil
			case r.bookmark != nil:
				// These are noted for no reading. It matters only whether one of them removes a row.
				return s.source.noteUnpublished(ctx, &reading{table: r.table, last: r.last})
			}
			return s.source.noteUnpublished(ctx, r)
		})
		if err == nil && r.bookmark != nil {
			err = s.requireOnlyInserts(ctx, r, next == end)
		}
		if err != nil {
			return err
		}
	}
	if r.seen == nil {
		return nil
	}
	if err := s.notes.flush(r.seen); err != nil {
		return err
	}
	return s.fetchMoved(ctx, r)
}

// chooseWay decides, in a table's first piece, how its pieces are to be made to add up.
func (s *Scan) chooseWay(ctx context.Context, r *reading, isSmall bool) error {
	mayDivide := !isSmall && !r.whole && !r.layout.setAside
	if mayDivide && r.layout.key != "" {
		r.seen = new(partitions)
		return nil
	}
	if err := s.source.noteUnpublished(ctx, r); err != nil {
		return err
	}
	if mayDivide && !s.notes.hasRemovals(r.table) {
		if err := s.conn.QueryRow(ctx, `SELECT tidemark.bookmark()`).Scan(&r.bookmark); err != nil {
			return err
		}
	}
	r.whole = r.bookmark == nil
	return nil
}

// requireOnlyInserts fails once a table that is read by a bookmark has lost a row. A later piece may have missed that row.
func (s *Scan) requireOnlyInserts(ctx context.Context, r *reading, isLast bool) error {
	if isLast {
		if err := s.source.await(ctx, r.last.through); err != nil {
			return err
		}
	}
	if s.notes.hasRemovals(r.table) {
		return errNeedsOneSnapshot
	}
	return nil
}

// piece rests, and then does some work under a new snapshot of a table. It tells the work how long the table is.
func (s *Scan) piece(ctx context.Context, r *reading, isFirst bool, work func(pages, toastPages int64) error) (err error) {
	if err := s.rest(ctx); err != nil {
		return err
	}
	defer func() {
		if _, endErr := s.conn.Exec(ctx, `ROLLBACK`); err == nil {
			err = endErr
		}
	}()
	found, pages, toastPages, err := s.begin(ctx, r)
	if err != nil {
		return err
	}
	if r.last, err = s.source.view(ctx); err != nil {
		return err
	}
	s.clock = max(s.clock, r.last.through)
	if isFirst {
		r.layout, r.first = found, r.last
	} else if found != r.layout || r.last.unrecorded != r.first.unrecorded {
		return errMoved
	}
	return work(pages, toastPages)
}

// begin opens a transaction whose snapshot shows the table exactly. A rewrite hides rows from an older snapshot, so the
// table is locked before the snapshot is taken. It can be locked only by name, and the name may change meanwhile.
func (s *Scan) begin(ctx context.Context, r *reading) (found layout, pages, toastPages int64, err error) {
	const start = `BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL lock_timeout = %d;`
	for giveUp := time.Now().Add(s.options.Patience); ; {
		sql := fmt.Sprintf(start, min(lockTry, s.options.Patience).Milliseconds())
		err = s.conn.QueryRow(ctx, `
			SELECT relid::text, false FROM tidemark.tables t JOIN pg_class c ON c.oid = t.relid WHERE t.id = $1
			UNION ALL SELECT relid::text, true FROM tidemark.set_aside_tables WHERE id = $1 AND $2`, int64(r.table), s.options.ReadsSetAside).
			Scan(&r.name, &found.setAside)
		if r.gone = errors.Is(err, pgx.ErrNoRows); r.gone {
			_, err = s.conn.Exec(ctx, sql)
			return layout{}, 0, 0, err
		} else if err != nil {
			return found, 0, 0, err
		}
		if _, err = s.conn.Exec(ctx, sql+`LOCK ONLY `+r.name+` IN ACCESS SHARE MODE`); err == nil {
			err = s.conn.QueryRow(ctx, describe, int64(r.table), r.name).Scan(&found.file, &found.key, &pages, &toastPages)
		}
		if !errors.Is(err, pgx.ErrNoRows) && database.ServerError(err).SeverityUnlocalized != "ERROR" {
			return found, pages, toastPages, err
		}
		if time.Now().After(giveUp) {
			return found, 0, 0, problem.New(Interrupted, "could not lock %s on server %q: %w", r.name, s.options.Server.Name, err).WithHint(afterMigration)
		}
		if _, err := s.conn.Exec(ctx, `ROLLBACK; SELECT pg_sleep(0.001)`); err != nil {
			return found, 0, 0, err
		}
	}
}

func (s *Scan) readPages(ctx context.Context, r *reading, from, to int64) error {
	checked := time.Now()
	for page := from; page < to; page += pagesPerQuery {
		if r.whole && time.Since(checked) >= yieldEvery {
			if err := s.yield(ctx, r); err != nil {
				return err
			}
			checked = time.Now()
		}
		images, args := `page_images($1, $2, $3)`, []any{int64(r.table), page, min(pagesPerQuery, to-page)}
		if r.bookmark != nil {
			images, args = `page_images_at_bookmark($1, $2, $3, $4)`, append(args, r.bookmark)
		}
		rows, _ := s.conn.Query(ctx, `SELECT tidemark.pieces(tidemark.`+images+`)`, args...)
		err := database.EachDelta(rows, nil, func(delta change.Flow) error {
			size, err := s.notes.watch(r.seen, delta, func(delta change.Flow) error { return s.options.Sink.Count(r.table, delta, false) })
			s.owed += size
			return err
		})
		if r.bookmark != nil && database.ServerError(err).Code == bookmarkOutlived {
			return errNeedsOneSnapshot
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (s *Scan) yield(ctx context.Context, r *reading) error {
	var linger time.Duration
	if s.isStandby {
		linger = standbyLinger
	}
	var blocking bool
	err := s.conn.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'relation' AND NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))
			AND coalesce(clock_timestamp() - waitstart, '0') >= $1)`, linger).Scan(&blocking)
	if blocking {
		return problem.New(Interrupted, "could not finish a scan of %s: a schema change was waiting for it", r.name).WithHint(afterMigration)
	}
	return err
}
