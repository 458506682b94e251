package overflow

import (
	"context"
	"io"
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/primary/decode"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Reader gives the twin's stream the log from a position on: the overflow first, and then the slot. One goroutine may call Next while
// another calls Release.
type Reader struct {
	keeper  *Keeper
	ctx     context.Context
	conn    database.Querier
	options []decode.Option

	at   fleet.LSN // where the present source began
	span *SpanReader
	slot *holder // written under the keeper's lock
}

// Open starts with the commits at or after from. The options are for the slot. The Reader uses conn during Next, and is closed when ctx ends.
func (k *Keeper) Open(ctx context.Context, conn database.Querier, from fleet.LSN, options ...decode.Option) (*Reader, error) {
	r := &Reader{keeper: k, ctx: ctx, conn: conn, options: options, at: from}
	if err := r.open(); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// open finds the source that has r.at. Under the lock the Keeper confirms nothing, so the slot is at most at the overflow's end.
func (r *Reader) open() error {
	k := r.keeper
	k.mu.Lock()
	defer k.mu.Unlock()
	log, err := database.ReadLog(r.ctx, r.conn)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(log.Overflow, func(s database.Span) bool { return s.From <= r.at && r.at < s.To }); i >= 0 {
		r.span = ReadSpan(r.ctx, k.config, k.server, log.Overflow[i], r.at, log.Overflow[i].To)
		return nil
	}
	if r.slot, err = k.take(r.ctx, r.conn, log, r.at, r.options...); err != nil {
		return err
	}
	// conn is the older connection, so if it is alive, the slot is of the same life of the server as the spans before it.
	_, err = r.conn.Exec(r.ctx, `SELECT`)
	return err
}

// Next is decode.Stream.Next.
func (r *Reader) Next() (records []byte, long *change.LongRow, err error) {
	for r.span != nil {
		if records, long, err = r.span.Next(); err != io.EOF {
			return records, long, err
		}
		r.span.Close()
		r.at, r.span = r.span.to, nil
		if err := r.open(); err != nil {
			return nil, nil, err
		}
	}
	if records, long, err = r.slot.Next(); err != nil && !r.keeper.letGo(r.slot) && r.ctx.Err() == nil {
		err = problem.New(problem.Unreachable, "could not go on reading the log of %q: the part that comes next has gone to the archive", r.keeper.server.Name).
			WithHint("The stream starts again by itself, and reads it there.")
	}
	return records, long, err
}

// SlotFrom is the position at which the slot was opened, once it has been.
func (r *Reader) SlotFrom() fleet.LSN { return r.at }

// Release lets the server and the archive forget the commits before lsn.
func (r *Reader) Release(lsn fleet.LSN) error {
	k := r.keeper
	k.mu.Lock()
	defer k.mu.Unlock()
	if r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	}
	k.released.Store(max(k.released.Load(), uint64(lsn)))
	if r.slot == nil || r.slot != k.holder {
		return nil
	}
	return r.slot.confirm(lsn)
}

// Close belongs to the goroutine that calls Next. It may be repeated.
func (r *Reader) Close() {
	if r.span != nil {
		r.span.Close()
	}
	if r.slot != nil {
		r.keeper.letGo(r.slot)
	}
}
