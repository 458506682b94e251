package apply

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A large transaction is applied early: while it still runs on the primary, in open transactions of the standby. When a batch
// comes to its commit, it adopts those transactions, and they are committed as steps of that batch.
//
// Early apply is a guess. Nothing that it does can be seen before the adoption, and the spool keeps every piece. So on any error,
// and whenever it is in somebody's way, it is rolled back, and the batch applies the pieces as it would any other frames. The extension
// checks every old and new row as always, so a guess that ends without an error has the right rows. See earlycode.go for their indexes.

// OpenTransaction is a transaction whose pieces are arriving. A spool has such.
type OpenTransaction interface {
	// ID is the one that its outcome will have.
	ID() uint64
	// Piece waits for a piece, and gives it with the timestamp of the newest commit that came before it. It gives io.EOF if the
	// transaction has committed without that piece.
	Piece(ctx context.Context, i int) (*wire.Frame, fleet.Timestamp, error)
	// Pieces is how many have arrived.
	Pieces() int
	// Watch returns once no batch will come to the transaction any more.
	Watch(ctx context.Context) error
}

// earlyBoard is what an Applier's goroutine shares with those that apply early.
type earlyBoard struct {
	mu      sync.Mutex
	applied fleet.Timestamp // the newest batch that other connections can see
	schema  *earlySchema    // as of that batch; nil before the session's first
	moved   chan struct{}   // closed and replaced when applied moves
	guesses map[uint64]*guess
}

// earlySchema is never changed. Each batch with a schema change makes a new one.
type earlySchema struct {
	definitions map[change.TableID]change.Definition
}

// showApplied lets early apply go on with the pieces that wait for the batch that has just been committed.
func (a *Applier) showApplied(redefined bool) {
	e := &a.early
	e.mu.Lock()
	defer e.mu.Unlock()
	if redefined || e.schema == nil {
		e.schema = &earlySchema{maps.Clone(a.state.Definitions)}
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
	log    commitLog // its records have no B, which the batch adds
	giveUp context.CancelCauseFunc
	// reliesOn is the schema under which it first wrote to one of codedTables, or nil.
	reliesOn *earlySchema
	rewrite  *rewrite                      // nil unless it is known to be one: see earlyrewrite.go
	progress atomic.Pointer[earlyProgress] // nil until it has dealt a piece
	subject  atomic.Pointer[Subject]       // of its newest rows

	adopter   *batch        // set before reached is closed; it then stands still until ended is
	reached   chan struct{} // closed once all that precedes the commit has been applied
	ended     chan struct{} // closed once the lanes are disconnected
	committed bool          // in at least one lane, perhaps
	err       error
}

// ApplyEarly applies a transaction until a batch has adopted it, and then gives nil. An error only says why it gave up. Several
// goroutines may call it, while another applies the batches.
func (a *Applier) ApplyEarly(ctx context.Context, source OpenTransaction) error {
	err := a.guess(ctx, source, nil)
	if errors.Is(err, errRewrites) {
		err = a.guess(ctx, source, &rewrite{room: a.limits.ChunkBytes})
	}
	return err
}

func (a *Applier) guess(ctx context.Context, source OpenTransaction, r *rewrite) error {
	guessing, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	g := &guess{Applier: a, source: source, rewrite: r, giveUp: giveUp, reached: make(chan struct{}), ended: make(chan struct{})}
	g.log.keeps = true
	defer close(g.ended)
	defer a.early.enter(g)()
	watcher, lanes, err := a.connectWatcher(guessing)
	if err != nil {
		return err
	}
	for range lanes {
		lane := newEarlyLane(chunksOfSums * a.limits.ChunkBytes / lanes)
		defer lane.close()
		g.lanes = append(g.lanes, lane)
	}
	go func() { giveUp(g.watchWaits(guessing, watcher)) }()
	go func() { giveUp(source.Watch(guessing)) }()

	if g.err = g.prepare(guessing); g.err == nil {
		g.committed, g.err = true, g.commit(ctx)
	} else if guessing.Err() != nil {
		g.err = context.Cause(guessing)
	}
	return g.err
}

func (e *earlyBoard) enter(g *guess) (leave func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.guesses[g.source.ID()] = g
	return func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		maps.DeleteFunc(e.guesses, func(_ uint64, listed *guess) bool { return listed == g })
	}
}

// prepare does all that can still be rolled back.
func (g *guess) prepare(ctx context.Context) error {
	group, working := errgroup.WithContext(ctx)
	for _, lane := range g.lanes {
		group.Go(func() error { return lane.run(working, g.server, g.term) })
	}
	group.Go(func() error { return g.deal(working) })
	if err := group.Wait(); err != nil {
		return err
	}
	if g.rewrite != nil {
		if err := g.proveShadows(ctx); err != nil {
			return err
		}
	}
	select {
	case <-g.reached:
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := g.checkCode(); err != nil {
		return err
	}
	b := g.adopter
	if g.rewrite != nil {
		if err := b.requireNoSubscribers(context.WithoutCancel(ctx)); err != nil { // it is the batch's connection
			return err
		}
	}
	u, step := g.filing()
	for _, lane := range g.lanes {
		for id, effect := range lane.effects {
			if d, exists := b.state.Definitions[id]; g.rewrite == nil && (!exists || !slices.Equal(d.Binding, effect.Table.Binding())) {
				return errors.New("one of its tables is hashed in another way by now")
			}
		}
		if err := lane.file(ctx, u, step, b.log.count); err != nil {
			return err
		}
	}
	return nil
}

// commit may fail in only some lanes. That ends the session, and those that did commit are undone with the batch.
func (g *guess) commit(ctx context.Context) error {
	b := g.adopter
	var commits errgroup.Group
	for _, lane := range g.lanes {
		commits.Go(func() error { return lane.commit(ctx) })
	}
	b.log.Open, b.log.count = g.log.Open, b.log.count+g.log.count
	return commits.Wait()
}

// countIn makes the lanes' steps the batch's next.
func (g *guess) countIn(b *batch) {
	var steps int32
	for _, lane := range g.lanes {
		steps = max(steps, lane.steps)
		b.count(lane.effects)
		for id, rows := range lane.rows {
			b.changes[b.state.Definitions[id].Schema] += rows
		}
	}
	b.step += steps
}

// adopt is called where the batch comes to the commit of a transaction that was sent in pieces. It gives wire.ErrSkipPieces if an early
// apply of them has been committed, and nil if they are still to be applied.
func (b *batch) adopt(ctx context.Context, outcome *wire.Outcome) error {
	b.early.mu.Lock()
	g := b.early.guesses[outcome.Transaction]
	b.early.mu.Unlock()
	if g == nil {
		return nil
	}
	if len(outcome.RolledBack) > 0 {
		g.giveUp(errors.New("a savepoint has taken back some of its changes"))
	} else {
		b.log.begin(outcome.Commit())
		b.log.endPage()
		if err := b.flush(ctx); err != nil {
			return err
		}
		if err := b.join(); err != nil {
			return err
		}
		if subject := g.subject.Load(); subject != nil {
			b.time.turnTo(*subject)
		}
		g.adopter = b
		close(g.reached)
	}
	switch <-g.ended; {
	case !g.committed:
		return nil
	case g.err != nil:
		return fmt.Errorf("could not commit a transaction that was applied early: %w", g.err)
	case g.rewrite == nil:
		g.countIn(b)
	default:
		if err := b.finishRewrite(ctx, g, outcome.Commit()); err != nil {
			return err
		}
	}
	return wire.ErrSkipPieces
}
