// Package spares builds an index on a standby while its twin builds the same one. The batch that replays the
// statement then adopts that spare, and holds no sync point back. Likewise it fills a shadow while the twin rewrites a table.
//
// A spare is only a guess. Whatever goes wrong here, the batch builds the index itself. Nothing is remembered but in the
// server's catalogs: each round compares them with the twin's newest list of builds.
package spares

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// maxWorkers is how many spares are built at once. Each takes a connection and maintenance_work_mem.
	maxWorkers = 4
	// maxFailures is more than a new session or a row that soon goes again explains.
	maxFailures = 4
	lookEvery   = 20 * time.Millisecond
	// restAfter is the pause after a failure, and between two looks at a complete spare, which a new session retires.
	restAfter  = 250 * time.Millisecond
	sweepEvery = time.Second

	lockNotAvailable = "55P03"
)

// Builder looks after the spares of one server.
type Builder struct {
	server  config.Server
	log     *slog.Logger
	applied func() fleet.Timestamp
	hashers int // for each shadow
	list    atomic.Pointer[wire.BuildList]
	heard   chan struct{} // holds a token after each list
	untidy  atomic.Bool   // the server may have spares

	mu      sync.Mutex
	workers map[int64]*worker // by the number of their build
}

type worker struct {
	stop    context.CancelFunc
	settled atomic.Bool
	shadow  *Shadow // nil for an index
	// endedBy is 0 while the twin lists the build, and then a time by which that has committed or never will.
	endedBy atomic.Int64
}

// NewBuilder gives a Builder that does nothing until Run. applied tells how far apply has come, or gives 0 while it is not running.
func NewBuilder(server config.Server, log *slog.Logger, applied func() fleet.Timestamp, hashers int) *Builder {
	b := &Builder{server: server, log: log, applied: applied, hashers: hashers, heard: make(chan struct{}, 1), workers: map[int64]*worker{}}
	b.untidy.Store(true)
	return b
}

// Hear takes the twin's newest list.
func (b *Builder) Hear(list *wire.BuildList) {
	b.list.Store(list)
	select {
	case b.heard <- struct{}{}:
	default:
	}
}

// Settled gives the builds whose spares are complete, or have been given up.
func (b *Builder) Settled() []int64 { return b.numbers(true) }

// UnderWay gives the builds whose spares are being built.
func (b *Builder) UnderWay() []int64 { return b.numbers(false) }

func (b *Builder) numbers(settled bool) (numbers []int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for number, w := range b.workers {
		if w.settled.Load() == settled {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// Run returns when ctx has ended.
func (b *Builder) Run(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() {
		_ = supervise.Retry(ctx, b.log, "dropping spares", func(ctx context.Context) error { return supervise.Every(ctx, sweepEvery, b.sweep) })
	})
	for {
		b.assign(ctx, &running)
		var again <-chan time.Time
		if !b.isIdle() {
			again = time.After(lookEvery)
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-b.heard:
		case <-again:
		}
	}
}

// isIdle reports whether only a new list can give assign anything to do.
func (b *Builder) isIdle() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.workers) == 0 && len(b.list.Load().GetBuilds()) == 0
}

func numbersOf(list *wire.BuildList) []int64 {
	numbers := []int64{}
	for _, build := range list.GetBuilds() {
		numbers = append(numbers, build.Number)
	}
	return numbers
}

// assign starts a worker for each build whose start apply has passed, and stops it once apply has passed the end. Until then the
// batch with the statement may be waiting for the spare.
func (b *Builder) assign(ctx context.Context, running *sync.WaitGroup) {
	list, applied := b.list.Load(), b.applied()
	b.mu.Lock()
	defer b.mu.Unlock()
	for number, w := range b.workers {
		if !slices.Contains(numbersOf(list), number) {
			w.endedBy.CompareAndSwap(0, list.Clock)
		}
		if endedBy := fleet.Timestamp(w.endedBy.Load()); applied == 0 || endedBy != 0 && applied >= endedBy {
			w.stop()
			delete(b.workers, number)
			b.untidy.Store(true)
		}
	}
	for _, build := range list.GetBuilds() {
		if b.workers[build.Number] != nil || b.connected() == maxWorkers || applied < fleet.Timestamp(build.Number) {
			continue
		}
		ctx, stop := context.WithCancel(ctx)
		w := &worker{stop: stop}
		b.workers[build.Number] = w
		if isRewrite(build) {
			w.shadow = &Shadow{table: change.TableID(build.Table), done: make(chan struct{})}
		}
		running.Go(func() { b.work(ctx, build, w) })
	}
}

// connected counts the workers that have a connection. That of a shadow ends with its work.
func (b *Builder) connected() (n int) {
	for _, w := range b.workers {
		if w.shadow == nil || !w.settled.Load() {
			n++
		}
	}
	return n
}

func (b *Builder) work(ctx context.Context, build *wire.Build, w *worker) {
	defer b.untidy.Store(true)
	defer w.settled.Store(true)
	if w.shadow != nil {
		b.castShadow(ctx, build, w)
		return
	}
	for failures := 1; ; failures++ {
		err := b.keepComplete(ctx, build, w)
		if w.rest(ctx) != nil {
			return
		}
		if failures == maxFailures {
			// The error's text may quote a row.
			b.log.Warn("could not build a spare, so sync points will wait while the index is built", "index", build.Definition,
				"sqlstate", database.ServerError(err).Code)
			return
		}
	}
}

// rest fails once the build has ended. The spare may then have been adopted, and another step would begin a new one.
func (w *worker) rest(ctx context.Context) error {
	if err := supervise.Pause(ctx, restAfter); err != nil || w.endedBy.Load() == 0 {
		return err
	}
	return errors.New("the build has ended")
}

// keepComplete returns only with an error.
func (b *Builder) keepComplete(ctx context.Context, build *wire.Build, w *worker) error {
	conn, err := connect(ctx, b.server)
	if err != nil {
		return err
	}
	defer database.Close(conn)
	for {
		var complete bool
		err := conn.QueryRow(ctx, `SELECT tidemark.advance_spare($1, $2, $3)`, build.Number, build.Table, build.Definition).Scan(&complete)
		w.settled.Store(complete)
		if complete || database.ServerError(err).Code == lockNotAvailable {
			err = w.rest(ctx)
		}
		if err != nil {
			return err
		}
	}
}

// connect gives a connection whose statement ends soon after it is closed. Its commits are synced by the seal that relies on them.
func connect(ctx context.Context, server config.Server) (*pgx.Conn, error) {
	conn, err := database.ConnectUnsynced(ctx, server, "spare")
	if err != nil {
		return nil, err
	}
	if _, err := conn.Exec(ctx, `SET client_connection_check_interval = '100ms'`); err != nil {
		database.Close(conn)
		return nil, err
	}
	return conn, nil
}

// sweep removes the spares of the builds that have ended. It first waits for apply to pass their statements, which may adopt them.
func (b *Builder) sweep(ctx context.Context) (err error) {
	if b.list.Load() == nil || !b.untidy.Swap(false) {
		return nil
	}
	busy := false
	defer func() { b.untidy.CompareAndSwap(false, busy || err != nil) }()
	list := b.list.Load()
	for b.applied() < fleet.Timestamp(list.Clock) {
		if err := supervise.Pause(ctx, restAfter); err != nil {
			return err
		}
	}
	conn, err := connect(ctx, b.server)
	if err != nil {
		return err
	}
	defer database.Close(conn)
	// A build is listed only once it has lasted a moment, so one may be older than a list that lacks it.
	if _, err := conn.Exec(ctx, `SELECT tidemark.retire_spares($1, $2)`, list.Clock, append(numbersOf(list), numbersOf(b.list.Load())...)); err != nil {
		return err
	}
	busy, err = dropRetired(ctx, conn)
	return err
}

// dropRetired says whether a long transaction has kept it from some spare.
func dropRetired(ctx context.Context, conn *pgx.Conn) (busy bool, _ error) {
	rows, _ := conn.Query(ctx, `SELECT index::oid FROM tidemark.spares() WHERE is_retired`)
	retired, err := pgx.CollectRows(rows, pgx.RowTo[uint32])
	for _, index := range retired {
		if _, err := conn.Exec(ctx, `SELECT tidemark.drop_retired_spare($1::oid)`, index); database.ServerError(err).Code == lockNotAvailable {
			busy = true
		} else if err != nil {
			return false, err
		}
	}
	return busy, err
}

// DropRetired removes the spares that a server's promotion has retired.
func DropRetired(ctx context.Context, server config.Server) error {
	conn, err := connect(ctx, server)
	if err != nil {
		return err
	}
	defer database.Close(conn)
	for {
		if busy, err := dropRetired(ctx, conn); err != nil || !busy {
			return err
		}
		if err := supervise.Pause(ctx, sweepEvery); err != nil {
			return err
		}
	}
}
