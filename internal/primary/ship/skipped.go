package ship

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/primary/decode"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// The twin says where a stream starts, and the stream skips the log between the slot and that place. If the twin's word is false,
// that part holds commits which the stream's interval ends do not account for. So the slot stays where it is until the ledger covers
// every commit that was skipped.

// recountEvery is how long the ledger gets to pass the simple bound on those commits, before the skipped log is read for a lower one.
const recountEvery = 10 * time.Second

// boundSkipped gives a timestamp that no skipped commit lies above, without reading the log.
func boundSkipped(ctx context.Context, q database.Querier, log database.Log, resume fleet.LSN) (fleet.Timestamp, error) {
	if resume <= log.End() {
		return newestInOverflow(log, resume), nil
	}
	var end fleet.LSN
	if err := q.QueryRow(ctx, `SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint`).Scan(&end); err != nil || resume > end {
		return endOfTime, err
	}
	var bound fleet.Timestamp
	err := q.QueryRow(ctx, `SELECT greatest(clock, ceiling) FROM tidemark.state()`).Scan(&bound)
	return bound, err
}

// newestInOverflow gives a timestamp that no commit in the overflow before a position lies above.
func newestInOverflow(log database.Log, end fleet.LSN) (newest fleet.Timestamp) {
	for _, span := range log.Overflow {
		if span.From < end {
			newest = max(newest, span.Through)
		}
	}
	return newest
}

// recountSkipped lowers the bound for a twin that is working off a backlog, whose slot would otherwise stand still until it had
// caught up. It returns when ctx ends, or when the slot is free to move.
func (s *Service) recountSkipped(ctx context.Context, resume fleet.LSN, r *release) {
	for before := s.head.Load(); supervise.Pause(ctx, recountEvery) == nil; {
		head := s.head.Load()
		if head == nil || before != nil && head.U == before.U {
			continue // nothing has been published that could let the slot move
		}
		if r.isFree(*head) {
			return
		}
		newest, err := s.newestBefore(ctx, resume)
		if err == nil { // else there may be no slot to spare at the moment
			r.noteSkipped(newest)
			return
		}
	}
}

// newestBefore reads the log from the slot up to a position, and gives the highest timestamp of a commit there.
func (s *Service) newestBefore(ctx context.Context, end fleet.LSN) (newest fleet.Timestamp, err error) {
	log, _, err := decode.OpenCopy(ctx, s.server)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	conn, err := database.Connect(ctx, s.server, "ship")
	if err != nil {
		return 0, err
	}
	kept, err := database.ReadLog(ctx, conn) // after the slot was copied, so it has all that the copy has passed
	database.Close(conn)
	if err != nil || kept.Slot == 0 {
		return 0, cmp.Or(err, errors.New("the slot is lost"))
	}
	newest = newestInOverflow(kept, end)
	reached := errors.New("the end is reached")
	for {
		message, _, err := log.Next() // a long row's commit has begun in the message
		if err != nil {
			return 0, err
		}
		err = change.EachRecord(message, func(r *change.Record) error {
			switch {
			case r.Kind == change.KindMark && r.Mark.LSN >= end, r.Kind == change.KindBegin && r.Commit.LSN >= end:
				return reached
			case r.Kind == change.KindBegin:
				newest = max(newest, r.Commit.Timestamp)
			}
			return nil
		})
		if errors.Is(err, reached) {
			return newest, nil
		}
		if err != nil {
			return 0, err
		}
	}
}
