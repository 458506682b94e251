package archiver

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// maxBooksBytes bounds the summaries in one segment, which are one block in memory.
const maxBooksBytes = 8 << 20

// readHistory runs work under one snapshot of the node's books. The locks come first, because an older snapshot would see
// a table that a new copy has truncated as empty.
func readHistory(ctx context.Context, conn *pgx.Conn, work func(pgx.Tx) error) error {
	return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{BeginQuery: `
		BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
		LOCK tidemark.batches, tidemark.history, tidemark.commits, tidemark.markers IN ACCESS SHARE MODE`}, work)
}

// writeSegment archives the history after a stop. The segment is zero if no history leads on from there.
//
// One sync point may have more changes than state_dir has room for. Only then does the transaction stay open while the store takes them.
func (s *shift) writeSegment(ctx context.Context, from archive.Point) (archive.Segment, error) {
	segment, err := s.writeSegmentTo(ctx, from, func(key string) (*archive.Writer, error) { return s.archive.Create(key, s.scratch) })
	if isFull(err) && !problem.Has(err, archive.Unavailable) {
		return s.writeSegmentTo(ctx, from, func(key string) (*archive.Writer, error) { return s.archive.CreateStreamed(ctx, key) })
	}
	return segment, err
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func (s *shift) writeSegmentTo(ctx context.Context, from archive.Point, create func(key string) (*archive.Writer, error)) (segment archive.Segment, err error) {
	var w *archive.Writer
	err = readHistory(ctx, s.conn, func(tx pgx.Tx) error {
		markers, err := s.chainFrom(ctx, tx, from)
		if err != nil || len(markers) < 2 {
			return err
		}
		batches, err := batchesFrom(ctx, tx, from.U, markers[1].U, markers[len(markers)-1].U)
		if err != nil {
			return err
		}
		index, batches := indexOf(markers, batches)
		if len(index.Markers) < 2 {
			return nil
		}
		segment = archive.Segment{Node: s.server.Node, From: from, To: archive.PointOf(markers[len(index.Markers)-1])}
		contents, err := history.ContentsAt(ctx, tx, from.U)
		if err != nil {
			return err
		}
		first := batches[0]
		batches[0] = archive.NewBatch(from.U, contents)
		batches[0].Link, batches[0].LinkInDoubt = first.Link, first.LinkInDoubt
		if index.SchemaChanges, err = schemaChanges(ctx, tx, from.U, segment.To.U); err != nil {
			return err
		}
		if w, err = create(segment.Key()); err != nil {
			return err
		}
		if err := w.Block(index); err != nil {
			return err
		}
		if err := w.Block(&wire.SegmentBooks{Batches: batches}); err != nil {
			return err
		}
		return writeChanges(ctx, tx, w, index)
	})
	if w != nil {
		defer w.Close()
		if err == nil {
			err = w.Store(ctx)
			segment.Size = w.Size()
		}
	}
	return segment, err
}

// writeChanges goes from the newest sync point back, which is how a restore reads. The commits that lead to each follow its deltas at once. They
// have mostly the same images, so there they take a quarter of the room that they would by themselves.
func writeChanges(ctx context.Context, tx pgx.Tx, w *archive.Writer, index *wire.SegmentIndex) error {
	var stops []int64
	for _, m := range slices.Backward(index.Markers) {
		if !slices.Contains(index.PassedOver, m.Number) {
			stops = append(stops, m.U)
		}
	}
	// A plan that was made while the tables were small would read them whole for each sync point.
	if _, err := tx.Exec(ctx, `SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off`); err != nil {
		return err
	}
	// A nested loop is the only plan for this, and keeps the order. An outer ORDER BY would sort all the bytes.
	rows, _ := tx.Query(ctx, `
		SELECT changes.* FROM unnest($1::bigint[], $2::bigint[]) stops (through, above), LATERAL (
			(SELECT u, table_id, tidemark.pieces(delta) FROM tidemark.history
			 WHERE u > above AND u <= through AND `+history.Applied+` ORDER BY u DESC, step DESC)
			UNION ALL
			(SELECT u, $3::bigint, tidemark.pieces(records) FROM tidemark.commits WHERE u > above AND u <= through ORDER BY u, page)) changes`,
		stops[:len(stops)-1], stops[1:], archive.CommitsTable)
	var u, table int64
	return database.EachDelta(rows, []any{&u, &table}, func(delta change.Flow) error {
		_, err := w.Delta(u, change.TableID(table), delta, false)
		return err
	})
}

// chainFrom gives markers that are one chain from a stop on. Where the node's table breaks the chain, etcd's are taken if
// it still has them.
func (s *shift) chainFrom(ctx context.Context, tx pgx.Tx, from archive.Point) ([]fleet.Marker, error) {
	markers, err := history.Markers(ctx, tx, from.Number, archive.MaxSegmentMarkers)
	if err != nil {
		return nil, err
	}
	sound := unbroken(markers, from)
	if len(sound) == len(markers) {
		return sound, nil
	}
	published, err := s.ledger.Markers(ctx, from.Number, len(markers))
	if published = unbroken(published, from); len(published) > 0 || err != nil {
		return published, err
	}
	// A marker that the next one does not vouch for may be the one that was altered.
	if n := len(sound); n > 0 && markers[n].Predecessor() == sound[n-1].Number {
		sound = sound[:n-1]
	}
	return sound, nil
}

func unbroken(markers []fleet.Marker, from archive.Point) []fleet.Marker {
	for i, m := range markers {
		if i == 0 && archive.PointOf(m) != from || i > 0 && !m.Follows(markers[i-1]) {
			return markers[:i]
		}
	}
	return markers
}

// batchesFrom reads the batch at from and those that history leads to from it. It ends at last, or sooner if they are large.
func batchesFrom(ctx context.Context, tx pgx.Tx, from, least, last fleet.Timestamp) ([]*wire.ArchivedBatch, error) {
	rows, _ := tx.Query(ctx, `
		SELECT u, digest, is_full, summary, (resume_lsn - '0/0')::bigint, link, has_commits, link_in_doubt OR opens FROM (
			SELECT *, sum(octet_length(summary)) OVER below AS bytes, count(*) OVER below AS n,
			       bool_or(opens AND u > $1) OVER below AS broken
			FROM tidemark.batches WHERE u BETWEEN $1 AND $3 WINDOW below AS (ORDER BY u)) b
		WHERE NOT broken AND (bytes <= $4 OR u <= $2 OR n <= 2) ORDER BY u`, int64(from), int64(least), int64(last), maxBooksBytes)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (*wire.ArchivedBatch, error) {
		b := &wire.ArchivedBatch{}
		return b, row.Scan(&b.U, &b.Digest, &b.Full, &b.Summary, &b.Resume, &b.Link, &b.HasCommits, &b.LinkInDoubt)
	})
}

// indexOf cuts markers and batches at the last stop that they share. It gives no markers unless both start at one.
func indexOf(markers []fleet.Marker, batches []*wire.ArchivedBatch) (*wire.SegmentIndex, []*wire.ArchivedBatch) {
	index := &wire.SegmentIndex{}
	sealed := func(m fleet.Marker) (int, bool) {
		return slices.BinarySearchFunc(batches, int64(m.U), func(b *wire.ArchivedBatch, u int64) int { return int(b.U - u) })
	}
	if _, found := sealed(markers[0]); !found {
		return index, nil
	}
	for {
		if end, found := sealed(markers[len(markers)-1]); found {
			batches = batches[:end+1]
			break
		}
		markers = markers[:len(markers)-1]
	}
	for _, m := range markers {
		index.Markers = append(index.Markers, wire.NewMarker(m))
		if _, found := sealed(m); !found {
			index.PassedOver = append(index.PassedOver, m.Number)
		}
	}
	return index, batches
}

func schemaChanges(ctx context.Context, tx database.Querier, above, through fleet.Timestamp) (changes []*wire.ArchivedChange, err error) {
	rows, _ := tx.Query(ctx, `SELECT u, table_id, delta FROM tidemark.history WHERE u > $1 AND u <= $2 AND table_id = 0 ORDER BY u, step`,
		int64(above), int64(through))
	err = eachChange(rows, func(c *wire.ArchivedChange) error {
		changes = append(changes, c)
		return nil
	})
	return changes, err
}

func eachChange(rows pgx.Rows, visit func(*wire.ArchivedChange) error) error {
	var u, table int64
	var delta []byte
	_, err := pgx.ForEachRow(rows, []any{&u, &table, &delta}, func() error {
		return visit(&wire.ArchivedChange{U: u, Table: table, Delta: delta})
	})
	return err
}
