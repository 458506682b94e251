package history

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// XidEpochSample is the id under which the primary's tidemark.unused_xid_epoch() is sampled along with its sequences. No relation
// has this id. As a sample it reaches the spool, the batches' summaries, a first copy and the archive with no format of its own.
const XidEpochSample change.TableID = 0

// XidEpoch is the upper half of a 64-bit transaction id.
type XidEpoch int32

// highestXidEpoch keeps a wrong sample from using up the ids, which applications store as bigint.
const highestXidEpoch = 1 << 30

// UnusedXidEpoch is an epoch whose transaction ids are above all that the node's rows can hold.
func (c Contents) UnusedXidEpoch() XidEpoch {
	return XidEpoch(min(max(c.Sequences[XidEpochSample].High.Value, 0), highestXidEpoch))
}

// Raise tries once to bring a server's transaction ids up to this epoch. That needs an instant at which no other process has a
// snapshot. If there was none, Raise gives the ids of the processes that were in the way. A prepared transaction is in
// the way too, as the process 0.
func (e XidEpoch) Raise(ctx context.Context, q database.Querier) (busy []int32, err error) {
	err = q.QueryRow(ctx, `SELECT tidemark.raise_xid_epoch($1)`, int32(e)).Scan(&busy)
	return busy, err
}

// PreparedElsewhere names the oldest transaction that is prepared in another database of the server, or gives "". Only its own
// application or an operator can end it, and until then it is in the way of every raise.
func PreparedElsewhere(ctx context.Context, q database.Querier) (name string, err error) {
	err = q.QueryRow(ctx, `
		SELECT coalesce((SELECT format('%L in database %I', gid, database) FROM pg_prepared_xacts
		                  WHERE database <> current_database() ORDER BY prepared LIMIT 1), '')`).Scan(&name)
	return name, err
}

// RaiseWithin is Raise, tried again after each pause until the timeout has passed.
func (e XidEpoch) RaiseWithin(ctx context.Context, q database.Querier, pause, timeout time.Duration) (busy []int32, err error) {
	for deadline := time.Now().Add(timeout); ; {
		busy, err = e.Raise(ctx, q)
		if err != nil || len(busy) == 0 || time.Now().After(deadline) {
			return busy, err
		}
		if err := supervise.Pause(ctx, pause); err != nil {
			return busy, err
		}
	}
}

// ForgetRaises is for a server whose library may soon be taken out. A raise is a WAL record that only the library can replay, so a
// checkpoint must follow it: the server and its replicas then start from there.
func ForgetRaises(ctx context.Context, q database.Querier) error {
	_, err := q.Exec(ctx, `CHECKPOINT`)
	return err
}
