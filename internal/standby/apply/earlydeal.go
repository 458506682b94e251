package apply

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// earlyLinger is how long rows wait for more, before they are applied as a small step.
	earlyLinger = 50 * time.Millisecond
	// earlyIdleTimeout is how long a guess may have nothing to do. Its lanes hold no snapshot between statements, but their transaction
	// ids alone keep the standby from pruning the old versions of its hot rows.
	earlyIdleTimeout = time.Minute
)

// dealer hands the rows of a transaction's pieces to the lanes of a guess.
type dealer struct {
	*guess
	schema *earlySchema
	// ordered has the tables whose rows must keep their place among those of other tables, which lanes cannot see to. See addRow.
	ordered map[change.TableID]bool
	coded   map[change.TableID]bool // see codedTables
	hands   [][]dealtRow            // for each lane
	bytes   int                     // of the messages that those point into
	turn    int                     // see dealRewrite
	xid     uint32                  // the transaction's, on the primary
}

type dealtRow struct {
	table change.TableID
	change.Pair
}

// deal returns once the lanes have been given every piece.
func (g *guess) deal(ctx context.Context) error {
	decompressor, err := newDecompressor()
	if err != nil {
		return err
	}
	defer decompressor.Close()
	d := &dealer{guess: g, hands: make([][]dealtRow, len(g.lanes))}
	deal := d.dealMessage
	if g.rewrite != nil {
		deal = d.dealRewrite
	}
	var message []byte
	var took time.Duration
	for i := 0; ; i++ {
		frame, err := d.next(ctx, i)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		began := time.Now()
		if uint64(len(message))+frame.Remaining > change.Long {
			return errors.New("it has a long row")
		}
		if message, err = decompress(decompressor, message, frame); err != nil {
			return err
		}
		if frame.Remaining == 0 {
			if err := deal(message); err != nil {
				return err
			}
			if d.bytes += cap(message); d.bytes >= d.limits.ChunkBytes/4 {
				if err := d.handOver(ctx); err != nil {
					return err
				}
			}
			message = nil
		}
		took += time.Since(began)
		g.progress.Store(&earlyProgress{xid: d.xid, pieces: i + 1, took: took, dealtAt: time.Now()})
	}
	err = d.handOver(ctx)
	for _, lane := range g.lanes {
		close(lane.work)
	}
	return err
}

// next gives a piece once it can be dealt.
func (d *dealer) next(ctx context.Context, i int) (*wire.Frame, error) {
	frame, schema, err := d.await(ctx, i, earlyLinger)
	if errors.Is(err, context.DeadlineExceeded) {
		if err := d.handOver(ctx); err != nil {
			return nil, err
		}
		frame, schema, err = d.await(ctx, i, earlyIdleTimeout)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("it has had nothing to do for %v", earlyIdleTimeout)
	}
	if err != nil || schema == d.schema {
		return frame, err
	}
	if err := d.handOver(ctx); err != nil {
		return nil, err
	}
	d.schema = schema
	if err := d.classifyTables(ctx); err != nil {
		return nil, fmt.Errorf("could not read the catalogs: %v", err) // not %w, since io.EOF has a meaning
	}
	return frame, nil
}

// await waits for a piece, and until the commits that came before it are applied, since its rows may be ones that they stored.
func (g *guess) await(ctx context.Context, i int, patience time.Duration) (*wire.Frame, *earlySchema, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	frame, after, err := g.source.Piece(ctx, i)
	if err != nil && ctx.Err() != nil {
		return nil, nil, ctx.Err()
	} else if err != nil {
		return nil, nil, err
	}
	for e := &g.early; ; {
		e.mu.Lock()
		applied, schema, moved := e.applied, e.schema, e.moved
		e.mu.Unlock()
		if schema != nil && applied >= after {
			return frame, schema, nil
		}
		select {
		case <-moved:
		case <-g.reached:
			if schema == nil {
				return nil, nil, errors.New("its batch is the session's first")
			}
			after = 0
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
	}
}

func (d *dealer) classifyTables(ctx context.Context) error {
	conn, err := database.Connect(ctx, d.server, "early apply")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	if d.ordered, err = findTables(ctx, conn, readerTables); err != nil {
		return err
	}
	if d.coded, err = findTables(ctx, conn, codedTables); err != nil {
		return err
	}
	lookups, err := findTables(ctx, conn, lookupTables)
	maps.Copy(d.ordered, lookups)
	return err
}

// dealMessage gives all changes to one key to one lane, because no lane can see what another has stored. Where a table has a
// second unique index, lanes may still meet. One of them then fails or waits, which ends the guess.
func (d *dealer) dealMessage(message []byte) error {
	var table change.Definition
	handOf := func(image change.Image) *[]dealtRow {
		return &d.hands[(uint64(table.ID)+neighbourhood(image, table.Key))%uint64(len(d.hands))]
	}
	give := func(hand *[]dealtRow, p change.Pair) { *hand = append(*hand, dealtRow{table.ID, p}) }
	return change.EachRecord(message, func(r *change.Record) error {
		switch {
		case r.Kind == change.KindSchema && mayHaveShadows(r.Schema):
			return errRewrites
		case r.Kind == change.KindSchema:
			return errors.New("it changes the schema")
		case r.Kind != change.KindRow:
			d.xid = r.Commit.XID
			return nil
		case r.Table != table.ID:
			table = d.schema.definitions[r.Table]
			if _, isOrdered := d.ordered[r.Table]; isOrdered || table.ID != r.Table {
				return errors.New("it writes a table that is new, or whose rows depend on those of another")
			}
			d.noteTable(r.Table)
			d.subject.Store(new(subjectOfRows(table, r.Row)))
		}
		d.log.add(r.Raw)
		switch p := r.Row; {
		case p.Old == nil:
			give(handOf(p.New), p)
		case p.New == nil || handOf(p.Old) == handOf(p.New):
			give(handOf(p.Old), p)
		case p.New.Omits():
			return errors.New("it changes the key of a row whose large values it leaves out")
		default:
			give(handOf(p.Old), change.Pair{Old: p.Old})
			give(handOf(p.New), change.Pair{New: p.New})
		}
		return nil
	})
}

// neighbourhood is the same for keys that differ only in the last three characters of each column, and rises by one from one
// thousand of whole numbers to the next. Such rows tend to share pages, for which lanes would otherwise queue.
func neighbourhood(image change.Image, key []change.ColumnID) (sum uint64) {
	left := len(key)
	for id, text := range image.Columns() {
		if slices.Contains(key, id) {
			var number uint64
			for _, character := range text[:max(0, len(text)-3)] {
				number = 10*number + uint64(character)
			}
			sum += number
			left--
		}
		if left == 0 {
			break
		}
	}
	return sum
}

// handOver starts the next step of each lane that has been dealt anything.
func (d *dealer) handOver(ctx context.Context) error {
	d.log.endPage()
	busy := 0
	for _, rows := range d.hands {
		busy += min(len(rows), 1)
	}
	onlyPages := busy == 0 && len(d.log.full) > 0 // of records that a rewrite has kept
	pages, schema := d.log.deal(max(busy, 1)), d.schema
	if d.rewrite != nil {
		schema = d.rewrite.schema
	}
	for i, rows := range d.hands {
		if len(rows) == 0 && !(onlyPages && i == 0) {
			continue
		}
		select {
		case d.lanes[i].work <- earlyStep{rows, pages[0], schema, d.rewrite != nil}:
			pages = pages[1:]
			d.hands[i] = make([]dealtRow, 0, len(rows))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	d.bytes = 0
	return nil
}
