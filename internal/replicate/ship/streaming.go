package ship

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// Sending a transaction while it is open only saves time, and waiting for its commit always works. So whatever stands in the way
// of the first ends the stream, and the next stream does the second. Once the transactions that were open then are out of the way,
// that stream ends too, and the one after it sends pieces again.

// errCannotStream ends a stream that has met an open transaction which it cannot send in pieces.
var errCannotStream = errors.New("a large transaction will be sent after its commit")

const resumeStreamingEvery = time.Second

// suspectStreaming is given what ended a stream that sent open transactions. An error of the decoder's may lie in a row that is
// rolled back later, so it is not believed until it also comes without streaming.
func (s *Service) suspectStreaming(err error) error {
	fromDecoder := database.ServerError(err).SeverityUnlocalized == "ERROR" && database.ServerError(err).Code != slotInUse
	if !errors.Is(err, errCannotStream) && !problem.Has(err, problem.Diverged) && !fromDecoder {
		return err
	}
	s.unstreamed.Store(true)
	return problem.New(problem.Unreachable, "could not ship an open transaction of %q: %v", s.server.Name, err).
		WithHint("The stream starts again by itself, and ships each transaction after its commit until this one has passed.")
}

// slotInUse is the SQLSTATE for a slot that the WAL sender of an earlier stream still has.
const slotInUse = "55006"

// resumeStreaming ends a stream that sends no pieces, once the twin is past every transaction that was open at its start.
func (s *Service) resumeStreaming(ctx context.Context, twin *release) error {
	conn, err := database.Connect(ctx, s.server, "ship")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	var horizon int64
	if err := conn.QueryRow(ctx, `SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint`).Scan(&horizon); err != nil {
		return err
	}
	var passedAt fleet.LSN // 0 while one of them is open
	return supervise.Every(ctx, resumeStreamingEvery, func(ctx context.Context) error {
		if passedAt == 0 {
			// A transaction with the horizon's own id may have been open too. Idle servers pass it with their next write.
			return conn.QueryRow(ctx, `
				SELECT CASE WHEN pg_snapshot_xmin(pg_current_snapshot())::text::bigint > $1 THEN (pg_current_wal_lsn() - '0/0')::bigint ELSE 0 END`,
				horizon).Scan(&passedAt)
		}
		if !twin.isConfirmed(passedAt) {
			return nil
		}
		s.unstreamed.Store(false)
		return errors.New("the stream starts again, in order to ship large transactions while they run")
	})
}
