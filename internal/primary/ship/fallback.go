package ship

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// errWhole ends a stream that has met a transaction which it cannot send in pieces.
var errWhole = errors.New("a large transaction must be sent whole")

// slotInUse is the SQLSTATE for a slot that the WAL sender of an earlier stream still has.
const slotInUse = "55006"

// fallback says from where a stream sends pieces. They only save time, and waiting for a commit always works. So whatever stands
// in their way ends the stream, and the next one sends none until the transactions that are open at its start have passed.
type fallback struct {
	needed atomic.Bool
	until  atomic.Int64 // the node's clock when it last was
}

// piecesAfter gives the mark for decode.PiecesAfter.
func (f *fallback) piecesAfter(ctx context.Context, q database.Querier, open *wire.ShipOpen) (fleet.Timestamp, error) {
	if open.GetPieces().GetRoom() == 0 {
		return endOfTime, nil
	}
	if f.needed.Load() || open.Pieces.Refused {
		var now int64
		if err := q.QueryRow(ctx, `SELECT clock FROM tidemark.state()`).Scan(&now); err != nil {
			return 0, err
		}
		f.until.Store(now + 1)
		f.needed.Store(false)
	}
	// A commit that a copy may have seen is filtered row by row, which needs its timestamp.
	if mark := max(f.until.Load(), open.GetOverlap().GetReadyAt()); mark > open.GetFrom().GetU() {
		return fleet.Timestamp(mark), nil
	}
	return 0, nil
}

// suspect is given what ends a stream that may have sent pieces. An error of the decoder's may lie in a row that is rolled back
// later, so it is not believed until it also comes without them.
func (f *fallback) suspect(err error) error {
	e := database.ServerError(err)
	if !errors.Is(err, errWhole) && !problem.Has(err, problem.Diverged) && (e.SeverityUnlocalized != "ERROR" || e.Code == slotInUse) {
		return err
	}
	f.needed.Store(true)
	return problem.New(problem.Unreachable, "could not go on shipping transactions while they run: %v", err).
		WithHint("The stream starts again by itself, and ships those that are open after their commits.")
}
