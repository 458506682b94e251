package scan

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/replicate/decode"
)

const (
	// markTimeout is how long the log may bring no watermark before a scan stops waiting for one.
	markTimeout = time.Minute
	// confirmEvery is how often the copy of the slot is moved on, which lets the server free WAL and old catalog rows.
	confirmEvery = time.Second
)

// OnPrimary begins a scan of a primary's leader. It follows the log through a temporary copy of the slot, until ctx ends.
//
// The slot is confirmed no further than the ledger's head. So a head that is read after this call will do for Correct.
func OnPrimary(ctx context.Context, o Options) (*Scan, error) {
	s, err := open(ctx, o)
	if err != nil {
		return nil, err
	}
	l := &log{conn: s.conn, notes: s.notes, advanced: make(chan struct{}, 1), ended: make(chan struct{})}
	if l.stream, s.Slot, err = decode.OpenCopy(ctx, o.Server, o.Tables...); err != nil {
		s.Close()
		return nil, err
	}
	s.source = l
	go func() {
		defer close(l.ended)
		l.failure = l.follow()
	}()
	return s, nil
}

// log is a primary's source. A goroutine reads it all the time, so that the slot's copy never falls behind while the scan rests.
type log struct {
	conn   *pgx.Conn
	notes  *notes
	stream *decode.Stream

	resolved atomic.Int64  // the newest watermark
	advanced chan struct{} // holds a token after each message
	ended    chan struct{}

	// These may be read once ended is closed.
	failure  error
	discards []change.TableID
}

func (l *log) follow() error {
	var order uint64
	add := func(commit change.Commit, table change.TableID, delta change.Flow) error {
		if !l.notes.tables[table] {
			return nil
		}
		order++
		_, err := l.notes.add(note{table: table, timestamp: commit.Timestamp, xid: commit.XID, order: order}, delta)
		return err
	}
	var delta change.Delta
	var confirmed time.Time
	for {
		message, long, err := l.stream.Next()
		if err != nil {
			return err
		}
		err = change.EachRecord(message, func(r *change.Record) error {
			switch r.Kind {
			case change.KindRow:
				delta = delta[:0].Append(r.Row)
				return add(r.Commit, r.Table, change.Flow{Head: delta})
			case change.KindSchema:
				statement, err := change.ParseSchemaChange(r.Schema)
				for _, table := range statement.Discarded {
					if l.notes.tables[table] {
						l.discards = append(l.discards, table)
					}
				}
				return err
			case change.KindMark:
				l.resolved.Store(int64(r.Mark.Resolved))
				if time.Since(confirmed) >= confirmEvery {
					confirmed = time.Now()
					return l.stream.Confirm(r.Mark.LSN)
				}
			}
			return nil
		})
		if err == nil && long != nil {
			err = add(long.Commit, long.Table, long.Delta)
		}
		if err != nil {
			return err
		}
		select {
		case l.advanced <- struct{}{}:
		default:
		}
	}
}

func (l *log) view(ctx context.Context) (v view, err error) {
	var text string
	if err := l.conn.QueryRow(ctx, `SELECT pg_current_snapshot()::text, tidemark.clock()`).Scan(&text, &v.through); err != nil {
		return v, err
	}
	v.snapshot, err = database.ParseSnapshot(text)
	return v, err
}

// noteUnpublished has nothing to do, because a primary takes no commit back.
func (l *log) noteUnpublished(context.Context, *reading) error { return nil }

func (l *log) keepUp(context.Context) error {
	select {
	case <-l.ended:
		return l.failure
	default:
		return nil
	}
}

func (l *log) await(ctx context.Context, u fleet.Timestamp) error {
	for fleet.Timestamp(l.resolved.Load()) < u {
		select {
		case <-l.advanced:
		case <-l.ended:
			return l.failure
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(markTimeout):
			return problem.New(problem.Unreachable, "could not finish a scan of the primary: it has logged no mark for %v", markTimeout).
				WithHint("Look for a prepared transaction that nobody finishes, or a synchronous replica that is down.")
		}
	}
	return nil
}

func (l *log) discarded(_ context.Context, table change.TableID) (bool, error) {
	return slices.Contains(l.discards, table), nil
}

func (l *log) close() {
	l.stream.Close()
	<-l.ended
}
