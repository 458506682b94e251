package apply

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A large transaction is applied early: while it still runs on the primary, in open transactions of the standby. When a batch
// comes to its commit, the batch adopts those transactions, and commits them as steps of its own.
//
// Early apply is a guess. Nothing that it does can be seen before the adoption, and the spool keeps every piece. So on any error,
// and whenever it is in somebody's way, it is rolled back, and the batch applies the pieces as it would any other frames.

// earlyIdleTimeout is how long a transaction may send nothing before its early apply is given up. An open transaction holds no
// snapshot between statements, but its id alone keeps the standby from pruning the old versions of its hot rows.
const earlyIdleTimeout = time.Minute

// OpenTransaction is a transaction whose pieces are arriving. A spool has such.
type OpenTransaction interface {
	// Name is the PiecesFile of its outcome.
	Name() uint64
	// Has reports whether Piece would answer at once.
	Has(i int) bool
	// Piece waits for a piece, and gives it with the timestamp of the newest commit that came before it. It gives io.EOF if the
	// transaction has committed without that piece.
	Piece(ctx context.Context, i int) (*wire.Frame, fleet.Timestamp, error)
	// Discarded is closed once the transaction will never be read again.
	Discarded() <-chan struct{}
}

// earlyBoard is what an Applier's goroutine shares with those that apply early.
type earlyBoard struct {
	mu          sync.Mutex
	applied     fleet.Timestamp                      // the newest batch that other connections can see
	definitions map[change.TableID]change.Definition // as of that batch, and never changed; nil before the first
	moved       chan struct{}                        // closed and replaced when applied moves
	batchBegan  time.Time                            // zero between batches
	guesses     map[uint64]*guess                    // by the name of the transaction
}

func (e *earlyBoard) noteBatch(began time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.batchBegan = began
}

// showApplied lets early apply go on with the pieces that wait for the batch that has just been committed.
func (a *Applier) showApplied(redefined bool) {
	e := &a.early
	e.mu.Lock()
	defer e.mu.Unlock()
	if redefined || e.definitions == nil {
		e.definitions = map[change.TableID]change.Definition{}
		maps.Copy(e.definitions, a.state.Definitions)
	}
	e.applied = a.state.U
	close(e.moved)
	e.moved = make(chan struct{})
}

// IsApplyingEarly is safe to call at any time.
func (a *Applier) IsApplyingEarly() bool {
	a.early.mu.Lock()
	defer a.early.mu.Unlock()
	return len(a.early.guesses) > 0
}

// guess is the early apply of one transaction.
type guess struct {
	*Applier
	source OpenTransaction
	lanes  []*earlyLane
	rows   map[change.TableID]int64 // before folding
	giveUp context.CancelCauseFunc

	reached  chan struct{} // closed by the batch that has applied all that precedes the commit
	complete chan struct{} // closed once the lanes have applied every piece, and belong to that batch
	adopted  chan struct{} // closed once the batch has finished with them
	ended    chan struct{} // closed once they are disconnected
}

// ApplyEarly applies a transaction until a batch has adopted it, and then gives nil. An error only says why it gave up. Several
// goroutines may call it, while another applies the batches.
func (a *Applier) ApplyEarly(ctx context.Context, source OpenTransaction) error {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	g := &guess{
		Applier: a, source: source, rows: map[change.TableID]int64{}, giveUp: giveUp,
		reached: make(chan struct{}), complete: make(chan struct{}), adopted: make(chan struct{}), ended: make(chan struct{}),
	}
	for range a.limits.Lanes {
		g.lanes = append(g.lanes, newEarlyLane())
	}
	a.early.mu.Lock()
	a.early.guesses[source.Name()] = g
	a.early.mu.Unlock()
	defer func() {
		a.early.mu.Lock()
		delete(a.early.guesses, source.Name())
		a.early.mu.Unlock()
		for _, lane := range g.lanes {
			lane.close()
		}
		close(g.ended)
	}()
	go func() { giveUp(g.watchWaiters(ctx)) }()
	go func() {
		select {
		case <-source.Discarded():
			giveUp(errors.New("it was rolled back, or its stream has ended"))
		case <-ctx.Done():
		}
	}()

	err := g.applyPieces(ctx)
	if err == nil {
		select {
		case <-g.reached:
			close(g.complete)
			<-g.adopted
			return nil
		case <-ctx.Done():
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (g *guess) applyPieces(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, lane := range g.lanes {
		group.Go(func() error { return lane.run(ctx, g.server, g.term) })
	}
	group.Go(func() error {
		if err := g.deal(ctx); err != nil {
			return err
		}
		for _, lane := range g.lanes {
			close(lane.work)
		}
		return nil
	})
	return group.Wait()
}

// deal hands the rows of every piece to the lanes.
func (g *guess) deal(ctx context.Context) error {
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	var message []byte
	for i := 0; ; i++ {
		if !g.source.Has(i) {
			if err := g.handOver(ctx, 1); err != nil {
				return err
			}
		}
		waiting, stop := context.WithTimeoutCause(ctx, earlyIdleTimeout, fmt.Errorf("it has sent nothing for %v", earlyIdleTimeout))
		frame, after, err := g.source.Piece(waiting, i)
		stop()
		if errors.Is(err, io.EOF) {
			return g.handOver(ctx, 1)
		} else if err != nil {
			return err
		}
		if uint64(len(message))+frame.Remaining > change.Long {
			return errors.New("it has a long row")
		}
		if message, err = decompress(decompressor, message, frame); err != nil {
			return err
		}
		if frame.Remaining > 0 {
			continue
		}
		definitions, err := g.awaitApplied(ctx, after)
		if err != nil {
			return err
		}
		if err := g.dealMessage(message, definitions); err != nil {
			return err
		}
		if err := g.handOver(ctx, g.limits.ChunkBytes/4/len(g.lanes)); err != nil {
			return err
		}
		message = message[:0]
	}
}

// awaitApplied waits until the commits that came before a piece are applied, since its rows may be ones that they stored.
func (g *guess) awaitApplied(ctx context.Context, after fleet.Timestamp) (map[change.TableID]change.Definition, error) {
	for e := &g.early; ; {
		e.mu.Lock()
		applied, definitions, moved := e.applied, e.definitions, e.moved
		e.mu.Unlock()
		if definitions != nil && applied >= after || isClosed(g.reached) {
			return definitions, nil
		}
		if err := g.handOver(ctx, 1); err != nil {
			return nil, err
		}
		select {
		case <-moved:
		case <-g.reached:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// dealMessage gives all changes to one key to one lane, because no lane can see what another has stored. Where a table has a
// second unique index, lanes may still meet. One of them then fails or waits, which ends the guess.
func (g *guess) dealMessage(message []byte, definitions map[change.TableID]change.Definition) error {
	var table change.TableID
	var key []change.ColumnID
	var rows int64
	defer func() { g.rows[table] += rows }()
	laneOf := func(image change.Image) *earlyLane {
		return g.lanes[(uint64(table)+neighbourhood(image, key))%uint64(len(g.lanes))]
	}
	return change.EachRecord(message, func(r *change.Record) error {
		if r.Kind == change.KindSchema {
			return errors.New("it changes the schema")
		}
		if r.Kind != change.KindRow {
			return nil
		}
		if r.Table != table {
			g.rows[table] += rows
			table, key, rows = r.Table, definitions[r.Table].Key, 0
		}
		rows++
		switch p := r.Row; {
		case p.Old == nil:
			laneOf(p.New).add(table, p)
		case p.New == nil:
			laneOf(p.Old).add(table, p)
		default:
			if from, to := laneOf(p.Old), laneOf(p.New); from == to {
				to.add(table, p)
			} else {
				from.add(table, change.Pair{Old: p.Old})
				to.add(table, change.Pair{New: p.New})
			}
		}
		return nil
	})
}

// neighbourhood is the same for keys that differ only in the last three characters of each column, and rises by one from one
// thousand of whole numbers to the next. Such rows tend to share pages, for which lanes would otherwise queue.
func neighbourhood(image change.Image, key []change.ColumnID) (sum uint64) {
	left := len(key)
	for id, text := range image.Columns() {
		for _, wanted := range key {
			if id != wanted {
				continue
			}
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

// handOver starts the work of each lane that has been dealt at least so many bytes.
func (g *guess) handOver(ctx context.Context, least int) error {
	for _, lane := range g.lanes {
		if lane.dealtBytes < max(least, 1) {
			continue
		}
		select {
		case lane.work <- lane.dealt:
			lane.dealt, lane.dealtBytes = map[change.TableID]change.Delta{}, 0
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// adopt is called where the batch comes to the commit of a transaction that was sent in pieces. It gives wire.ErrSkipPieces if it
// has committed an early apply of them, and nil if they are still to be applied.
func (b *batch) adopt(ctx context.Context, f *wire.Frame) error {
	b.early.mu.Lock()
	g, begun := b.early.guesses[f.PiecesFile], b.early.definitions != nil
	b.early.mu.Unlock()
	if g == nil {
		return nil
	}
	defer func() { <-g.ended }() // until then it may hold the locks of the very rows
	defer close(g.adopted)
	defer g.giveUp(errors.New("its batch has ended"))
	switch {
	case len(f.Outcome.RolledBack) > 0 || len(f.Outcome.LeftOut) > 0:
		g.giveUp(errors.New("some of its changes do not count"))
		return nil
	case b.inTransaction || !begun:
		g.giveUp(errors.New("its batch has changed the schema, or is the session's first"))
		return nil
	}
	if err := b.flush(ctx); err != nil {
		return err
	}
	if err := b.join(); err != nil {
		return err
	}
	close(g.reached)
	select {
	case <-g.complete:
	case <-g.ended:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}

	// From here on a failure ends the session. The lanes that did commit have their history in this batch, and are undone with it.
	var commits errgroup.Group
	before := b.step
	for _, lane := range g.lanes {
		commits.Go(func() error { return lane.commit(ctx, b.end.U, before) })
		b.step = max(b.step, before+lane.steps)
		b.count(lane.sums)
	}
	for id, rows := range g.rows {
		if rows > 0 {
			b.changes[b.state.Definitions[id].Schema] += rows
		}
	}
	if err := commits.Wait(); err != nil {
		return fmt.Errorf("could not commit a transaction that was applied early: %w", err)
	}
	return wire.ErrSkipPieces
}
