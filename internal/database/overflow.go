package database

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Span is a row of tidemark.overflow: a stretch of a primary's decoded log that is kept in the archive, so that the slot could move past it.
type Span struct {
	// It has the commits and marks at or after From, and before To.
	From, To fleet.LSN
	// No commit before To has a timestamp above Through.
	Through fleet.Timestamp
	// Its objects are called Name, with a number below Parts. Key decrypts them.
	Name  string
	Parts int
	Key   string
}

// Log says what can still be read of a primary's decoded log.
type Log struct {
	// Slot is the SlotPosition. If that is 0, nothing can be read.
	Slot fleet.LSN
	// Overflow leads up to the slot without a gap, oldest first. The slot may have yet to move past the last spans.
	Overflow []Span
}

// ReadLog reads the slot first. A span is recorded before the slot moves past it, so none can be missed.
func ReadLog(ctx context.Context, q Querier) (Log, error) {
	slot, err := SlotPosition(ctx, q)
	if err != nil || slot == 0 {
		return Log{}, err
	}
	rows, _ := q.Query(ctx, `SELECT `+SpanColumns+` FROM tidemark.overflow ORDER BY from_lsn`)
	spans, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Span])
	return Log{Slot: slot, Overflow: leadingTo(slot, spans)}, err
}

// SpanColumns selects a Span from tidemark.overflow.
const SpanColumns = `(from_lsn - '0/0')::bigint, (to_lsn - '0/0')::bigint, through, name, parts, key`

// leadingTo gives the unbroken run of spans that the slot lies in. A slot that was moved by hand or made anew lies in none.
// Spans can overlap, since a crash may take the slot back. Each then counts only from where the one before ends.
func leadingTo(slot fleet.LSN, spans []Span) (run []Span) {
	var end fleet.LSN
	for _, span := range spans {
		switch {
		case span.From > max(end, slot):
		case span.From > end:
			run, end = []Span{span}, span.To
		case span.To > end:
			span.From = end
			run, end = append(run, span), span.To
		}
	}
	if end < slot {
		return nil
	}
	return run
}

// Start is the position from which every commit can still be read, or 0.
func (l Log) Start() fleet.LSN {
	if len(l.Overflow) == 0 {
		return l.Slot
	}
	return l.Overflow[0].From
}

// End is the position from which only the slot has the commits.
func (l Log) End() fleet.LSN {
	if len(l.Overflow) == 0 {
		return l.Slot
	}
	return l.Overflow[len(l.Overflow)-1].To
}
