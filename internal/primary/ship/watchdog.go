package ship

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// SenderHung is the code for a WAL sender that has log to read, and has stopped reading it.
const SenderHung problem.Code = "sender_hung"

const (
	watchSenderEvery = time.Second
	// stillLimit is how long a WAL sender may do nothing at all.
	stillLimit = 10 * time.Second
	// busyLimit is how long it may work and send nothing. It does so while it replays a large transaction that has no rows for us.
	busyLimit = 15 * time.Minute
	// mostDoublings bounds how far the limits grow.
	mostDoublings = 8
)

// reading tells the watchdog what the stream's own goroutine is doing. While that waits for the twin's credit, the WAL sender
// has to wait too, and is not to blame.
type reading struct {
	waiting  atomic.Bool
	messages atomic.Int64
}

// senderSQL gives the slot's WAL sender if it has log to read, its position, and a text that changes whenever its process runs.
// Where there is no /proc, that text is empty.
const senderSQL = `
	SELECT pid, coalesce(sent_lsn::text, ''), coalesce(pg_read_file('/proc/' || pid::text || '/stat', 0, 1024, true), '')
	FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid
	WHERE slot_name = $1 AND coalesce(sent_lsn, '0/0') < pg_current_wal_flush_lsn()`

// watchSender fails once the WAL sender hangs, which ends the stream. The next stream ends that process and starts another.
// Each time that this has not helped, the limits double, so that work which is merely long is finished in the end.
func (s *Service) watchSender(ctx context.Context, r *reading) error {
	var conn *pgx.Conn // only while the stream is silent
	disconnect := func() {
		if conn != nil {
			database.Close(conn)
			conn = nil
		}
	}
	defer disconnect()
	var messages int64
	var position, activity string
	// Ticks and not the clock, so that a pause of this process is not held against the server.
	var still, stuck time.Duration
	shipped := s.counters.shipped.Load()
	return supervise.Every(ctx, watchSenderEvery, func(ctx context.Context) (err error) {
		if s.counters.shipped.Load() > shipped {
			s.hangs.Store(0)
		}
		if now := r.messages.Load(); now != messages || !r.waiting.Load() {
			messages, still, stuck = now, 0, 0
			disconnect()
			return nil
		}
		if conn == nil {
			if conn, err = database.Connect(ctx, s.server, "watchdog"); err != nil {
				return nil // that is the server's trouble, which status names
			}
		}
		var pid int
		var newPosition, newActivity string
		if err := conn.QueryRow(ctx, senderSQL, database.SlotName).Scan(&pid, &newPosition, &newActivity); err != nil {
			if !errors.Is(err, pgx.ErrNoRows) {
				disconnect()
			}
			still, stuck = 0, 0
			return nil
		}
		still += watchSenderEvery
		stuck += watchSenderEvery
		if newPosition != position {
			still, stuck = 0, 0
		} else if newActivity != activity {
			still = 0
		}
		position, activity = newPosition, newActivity
		if doublings := min(s.hangs.Load(), mostDoublings); still < stillLimit<<doublings && stuck < busyLimit<<doublings {
			return nil
		}
		s.hangs.Add(1)
		return problem.New(SenderHung, "could not read the log of %q: its WAL sender, pid %d, has not moved for %v", s.server.Name, pid, stuck).
			WithHint("The agent ends it and starts another. If this repeats, look at that server's disk, and at the process in pg_stat_activity.")
	})
}
