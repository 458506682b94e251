package initcopy

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A piece is the unit of parallel work, and the most that an interruption costs each worker. A node is cut into about
// wantedPieces, so that a small one keeps all workers busy and a large one spends little on round trips.
const (
	wantedPieces  = 64
	minPiecePages = 256   // 2 MiB
	maxPiecePages = 16384 // 128 MiB
)

func piecePages(total int64) int64 { return min(max(total/wantedPieces, minPiecePages), maxPiecePages) }

// storePieces records the plan's snapshot, and cuts these tables into pieces under it. Every table has at least one.
func storePieces(ctx context.Context, tx pgx.Tx, plan *wire.CopyPlan, tables []int64) error {
	var total int64
	lengths := make([]int64, len(tables))
	for i, id := range tables {
		lengths[i] = max(plan.Pages[id], 1)
		total += lengths[i]
	}
	_, err := tx.Exec(ctx, `
		WITH snapshot AS (
			INSERT INTO tidemark.copy_snapshots SELECT count(*), $1, $2, $3 FROM tidemark.copy_snapshots RETURNING number)
		INSERT INTO tidemark.copy_pieces (table_id, first_page, pages, snapshot)
		SELECT id, first, least($6, length - first), number
		FROM snapshot, unnest($4::bigint[], $5::bigint[]) t (id, length), generate_series(0, length - 1, $6::bigint) first`,
		plan.Handle, plan.Snapshot, plan.Clock, tables, lengths, piecePages(total))
	return err
}

// changeSnapshot starts the unfinished tables again, under the plan's snapshot.
func (c *copier) changeSnapshot(ctx context.Context, plan *wire.CopyPlan) error {
	if err := c.emptyUnfinished(ctx); err != nil {
		return err
	}
	return c.Term.Hold(ctx, c.Conn, func(tx pgx.Tx) error {
		var tables []int64
		if err := tx.QueryRow(ctx, `
			WITH stale AS (
				DELETE FROM tidemark.copy_pieces WHERE table_id IN (SELECT table_id FROM tidemark.copy_pieces WHERE sum IS NULL)
				RETURNING table_id)
			SELECT ARRAY(SELECT DISTINCT table_id FROM stale)`).Scan(&tables); err != nil {
			return err
		}
		return storePieces(ctx, tx, plan, tables)
	})
}

// emptyUnfinished removes the rows of every table that has a piece to go, and marks all of its pieces as not stored.
func (c *copier) emptyUnfinished(ctx context.Context) error {
	type table struct {
		ID       int64
		Truncate string
	}
	// DELETE for the rare table that TRUNCATE refuses: an extension's, with a foreign key to it already.
	rows, _ := c.Conn.Query(ctx, `
		SELECT id, CASE WHEN EXISTS (SELECT FROM pg_constraint WHERE confrelid = relid) THEN 'DELETE FROM' ELSE 'TRUNCATE' END || ' ONLY ' || relid::text
		FROM tidemark.tables WHERE id IN (SELECT table_id FROM tidemark.copy_pieces WHERE sum IS NULL) AND pg_relation_size(relid) > 0`)
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[table])
	if err != nil {
		return err
	}
	return database.InParallel(ctx, c.workers[:1], tables, func(ctx context.Context, conn *pgx.Conn, t table) error {
		statements := c.Term.Statements()
		statements.Queue(t.Truncate)
		statements.Queue(`UPDATE tidemark.copy_pieces SET sum = NULL WHERE table_id = $1`, t.ID)
		return conn.SendBatch(ctx, statements).Close()
	})
}

// copyPieces stores every piece that is missing. It goes table by table, so that few are unfinished at any time. Small tables go
// first: one that is emptied often must be read soon after the snapshot, and a new snapshot then costs little. Of the others, those that
// only one worker may store go first, so that the rest are stored beside them.
// Extensions' own tables are finished first: PostGIS looks up the reference system of a value that it parses.
func (c *copier) copyPieces(ctx context.Context, plan *wire.CopyPlan) (err error) {
	if c.definitions, err = readDefinitions(ctx, c.Conn); err != nil {
		return err
	}
	var done, total int64
	var ofExtensions, others []*wire.CopyPiece
	var table, first, pages int64
	var stored, ofExtension bool
	rows, _ := c.Conn.Query(ctx, `
		SELECT table_id, first_page, pages, sum IS NOT NULL, table_id IN (`+schema.ExtensionTables+`) FROM tidemark.copy_pieces
		WINDOW own AS (PARTITION BY table_id) ORDER BY count(*) OVER own > 1, table_id = ANY ($1) IS NOT TRUE, count(*) OVER own, 1, 2`, plan.Ordered)
	if _, err := pgx.ForEachRow(rows, []any{&table, &first, &pages, &stored, &ofExtension}, func() error {
		total += pages
		piece := &wire.CopyPiece{Table: table, FirstPage: first, Pages: pages}
		switch {
		case stored:
			done += pages
		case ofExtension:
			ofExtensions = append(ofExtensions, piece)
		default:
			others = append(others, piece)
		}
		return nil
	}); err != nil {
		return err
	}
	c.startStage("rows", done, total)
	if err := c.copySome(ctx, plan, ofExtensions, piecePages(total)); err != nil {
		return err
	}
	return c.copySome(ctx, plan, others, piecePages(total))
}

// load is the pieces that one request reads, and one transaction stores.
type load []*wire.CopyPiece

// divide gives the jobs for the workers. A job's loads are stored one after the other.
//
// Workers that share a table take its new pages in turns, so each range of pages gets rows from far apart. An ordered table is therefore one job.
func divide(pieces []*wire.CopyPiece, loadPages int64, ordered []int64) (jobs [][]load) {
	var room int64
	var last *load
	for _, piece := range pieces {
		switch {
		case last != nil && piece.Pages <= room && len(*last) < schema.PerTransaction: // small tables share a round trip
			*last, room = append(*last, piece), room-piece.Pages
			continue
		case last == nil || (*last)[len(*last)-1].Table != piece.Table || !slices.Contains(ordered, piece.Table):
			jobs = append(jobs, nil)
		}
		job := &jobs[len(jobs)-1]
		*job = append(*job, load{piece})
		last, room = &(*job)[len(*job)-1], loadPages-piece.Pages
	}
	return jobs
}

func (c *copier) copySome(ctx context.Context, plan *wire.CopyPlan, missing []*wire.CopyPiece, loadPages int64) error {
	jobs := divide(missing, loadPages, plan.Ordered)
	// When the snapshot can no longer read one table, the jobs before it are left to end, and no later one is begun. They hold the last
	// pieces of other tables, which would otherwise start again too.
	type loss struct {
		job   int
		cause error
	}
	var lost atomic.Pointer[loss]
	numbers := make([]int, len(jobs))
	for i := range numbers {
		numbers[i] = i
	}
	err := database.InParallel(ctx, c.workers, numbers, func(ctx context.Context, conn *pgx.Conn, i int) (err error) {
		if first := lost.Load(); first != nil && i > first.job {
			return nil
		}
		for n := 0; err == nil && n < len(jobs[i]); n++ {
			err = c.copyLoad(ctx, conn, plan, jobs[i][n])
		}
		if problem.Has(err, SnapshotLost) {
			lost.CompareAndSwap(nil, &loss{i, err})
			return nil
		}
		return err
	})
	if first := lost.Load(); err == nil && first != nil {
		return first.cause
	}
	return err
}

// copyLoad stores some pieces in one transaction.
func (c *copier) copyLoad(ctx context.Context, conn *pgx.Conn, plan *wire.CopyPlan, pieces load) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := c.client.Read(ctx, &wire.SeedRead{Twin: c.TwinID, Handle: plan.Handle, Pieces: pieces})
	if err != nil {
		return wire.FromStatus(err)
	}
	in := newUnpacker(stream.Recv)
	var pages int64
	if err := c.Term.Hold(ctx, conn, func(tx pgx.Tx) error {
		for _, piece := range pieces {
			if err := c.storePiece(ctx, tx, piece, newPieceDigest(), in); err != nil {
				return err
			}
			pages += piece.Pages
		}
		return nil
	}); err != nil {
		return err
	}
	c.report(func(p *Progress) { p.Done += pages })
	return nil
}

// storePiece applies a piece's deltas. The extension checks that each row that it stores has the image that it was
// given, so the hash of the deltas is the hash of what the table now holds.
func (c *copier) storePiece(ctx context.Context, tx pgx.Tx, piece *wire.CopyPiece, arrived pieceDigest, in unpacker) error {
	sum := checksum.NewTableByColumn(c.definitions[change.TableID(piece.Table)].Binding)
	for {
		delta, other, err := in.unpack()
		if err != nil {
			return fmt.Errorf("could not read rows from the twin: %w", err)
		}
		if size := other.GetLongSize(); size > 0 {
			sql, before := fmt.Sprintf(`SELECT tidemark.apply(%d, NULL, 0, ARRAY[%d::bigint], ARRAY[$1])`, c.Term, piece.Table), sum.Rows()
			if err := database.ExecLong(ctx, tx.Conn(), sql, size, func(server io.Writer) error {
				return sum.Watch(change.Flow{Rest: io.TeeReader(in.long(size), server)}, arrived.ApplyFlow)
			}); err != nil {
				return err
			}
			c.report(func(p *Progress) { p.Rows, p.Bytes = p.Rows+sum.Rows()-before, p.Bytes+size })
			continue
		}
		if other != nil {
			if !bytes.Equal(arrived.bytes(), other.Digest) {
				return problem.New(problem.Corrupt, "could not copy table %d: the rows that arrived are not those that were read", piece.Table)
			}
			break
		}
		before := sum.Rows()
		var hashing errgroup.Group
		hashing.Go(func() error { return sum.Apply(delta) })
		hashing.Go(func() error { return arrived.ApplyFlow(change.Flow{Head: delta}) })
		_, err = tx.Exec(ctx, `SELECT tidemark.apply($1, NULL, 0, ARRAY[$2::bigint], ARRAY[$3::bytea])`, int64(c.Term), piece.Table, delta)
		if hashErr := hashing.Wait(); err == nil {
			err = hashErr
		}
		if err != nil {
			return err
		}
		c.report(func(p *Progress) { p.Rows, p.Bytes = p.Rows+sum.Rows()-before, p.Bytes+int64(len(delta)) })
	}
	// A worker of an earlier attempt may have committed this piece after we looked.
	tag, err := tx.Exec(ctx, `UPDATE tidemark.copy_pieces SET sum = $3 WHERE table_id = $1 AND first_page = $2 AND sum IS NULL`,
		piece.Table, piece.FirstPage, sum.AppendTo(nil))
	if err == nil && tag.RowsAffected() != 1 {
		return problem.New(problem.Superseded, "could not store a piece of table %d: another worker has", piece.Table)
	}
	return err
}
