// Package maxloss is the part of the setting tidemark.max_loss that lies outside the server.
//
// A transaction with that setting is answered only once it is near enough to the secured watermark, and is refused while the
// watermark stands still (extension/src/commit/max_loss.c). The Teller brings the watermark from etcd to a primary's server. A suspension
// lets such transactions through while nothing can be secured. See journal/commits-that-cannot-be-lost.md.
package maxloss

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const (
	// sleepFor bounds one call of await_max_loss, whose snapshot keeps the old versions of a hot row from being pruned.
	sleepFor = 100 * time.Millisecond
	// repeatEvery lets the server tell a watermark that has stopped from an agent that has.
	repeatEvery = 250 * time.Millisecond
)

// Teller passes the secured watermark on to the leader of a primary node, while transactions there ask for it.
//
// It passes on no more than would outlive a machine of the standby (store/twice.go), once the format is one in which nodes report that.
//
// It believes only etcd. The twin would know sooner, but a failover catches up to what etcd holds, and a twin whose key was stolen
// could say anything. A watch that is stale only delays replies.
type Teller struct {
	Server config.Server
	Store  *store.Store
	Role   fleet.Role
}

// Run returns when ctx ends.
func (t Teller) Run(ctx context.Context, log *slog.Logger) error {
	return supervise.Retry(ctx, log, "passing on the secured watermark", func(ctx context.Context) error {
		conn, err := database.Connect(ctx, t.Server, "max_loss")
		if err != nil {
			return err
		}
		defer database.Close(conn)
		for err == nil {
			var asked bool
			if err = conn.QueryRow(ctx, `SELECT tidemark.await_max_loss($1)`, sleepFor.Milliseconds()).Scan(&asked); asked {
				err = t.tell(ctx, conn)
			}
		}
		return err
	})
}

// tell returns once no transaction has asked for a while.
func (t Teller) tell(ctx context.Context, conn *pgx.Conn) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tips, records, suspensions := t.Store.WatchTip(ctx), t.Store.WatchSecured(ctx), t.watchSuspension(ctx)
	seconds := t.Store.WatchSecuredTwice(ctx)
	var waits atomic.Int64
	go t.hurryStandby(ctx, &waits)
	var secured, twice fleet.Timestamp
	var suspendedUntil time.Time
	var hasTip, hasRecord, hasTwice, hasSuspension bool
	for asked, repeat := true, time.Tick(repeatEvery); asked; {
		told := min(secured, twice)
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case tip := <-tips:
			if secured = max(secured, t.securedByTip(tip)); hasTip && min(secured, twice) == told {
				continue
			}
			hasTip = true
		case record := <-records:
			if secured = max(secured, t.securedByRecord(record)); hasRecord && min(secured, twice) == told {
				continue
			}
			hasRecord = true
		case record := <-seconds:
			if twice = max(twice, t.securedByRecord(record)); hasTwice && min(secured, twice) == told {
				continue
			}
			hasTwice = true
		case suspendedUntil = <-suspensions:
			hasSuspension = true
		case <-repeat:
		}
		if !hasTip || !hasRecord || !hasTwice || !hasSuspension {
			continue // the server would refuse on half of the news
		}
		awaitsRejoin := t.Role.Diverged && secured <= t.Role.Base.U
		var waited int64
		err := conn.QueryRow(ctx, `SELECT tidemark.note_secured($1, $2, $3, $4), (tidemark.max_loss_state()).waits`,
			int64(t.Role.Reign), int64(min(secured, twice)), awaitsRejoin, max(time.Until(suspendedUntil), 0).Milliseconds()).Scan(&asked, &waited)
		if err != nil {
			return err
		}
		waits.Store(waited)
	}
	return nil
}

// hurryStandby tells the standby while the server's count of waits rises. With a bound of some seconds, it does not.
func (t Teller) hurryStandby(ctx context.Context, waits *atomic.Int64) {
	var noted int64
	_ = supervise.Every(ctx, repeatEvery, func(ctx context.Context) error {
		if count := waits.Load(); count > noted && t.Store.NoteAwaited(ctx) == nil {
			noted = count
		}
		return nil
	})
}

// securedByTip gives how far the ledger's head vouches for this node's commits, or 0.
//
// A deposed primary may hear of the head before it hears of the role record. Its successor's sync points, and the record of a fork,
// lie above commits that were left behind.
func (t Teller) securedByTip(tip store.Tip) fleet.Timestamp {
	isForkAway := tip.BackTo != 0 && tip.Number != t.Role.Base.Number
	if tip.Epoch > t.Role.Epoch || isForkAway || !t.isCountedUnder(tip.Under) || slices.Contains(t.Role.Uncovered(tip.Marker, tip.Under), t.Server.Node) {
		return 0
	}
	return tip.U
}

// securedByRecord is the same for the stored watermark.
func (t Teller) securedByRecord(record store.SecuredRecord) fleet.Timestamp {
	if record.Reign != t.Role.Reign || !t.isCountedUnder(record.RaisedUnder) {
		return 0
	}
	return record.Through
}

// isCountedUnder reports whether the node was a member at a revision of the role record.
func (t Teller) isCountedUnder(revision int64) bool {
	addedAfter, added := t.Role.AddedAfter[t.Server.Node]
	return !added || revision > addedAfter
}

// watchSuspension yields until when the server may take tidemark.max_loss for suspended. A stale watch must not prolong that, so it is
// renewed like a lease, by reads.
func (t Teller) watchSuspension(ctx context.Context) <-chan time.Time {
	deadlines := make(chan time.Time)
	offer := func(ctx context.Context, until time.Time) {
		select {
		case deadlines <- until:
		case <-ctx.Done():
		}
	}
	go supervise.Follow(ctx, t.Store.WatchSuspensions(ctx), func(ctx context.Context, watched store.Suspensions) error {
		if watched.InForce(t.Role.Reign) == nil {
			offer(ctx, time.Time{})
			return nil
		}
		return supervise.Every(ctx, t.Role.Lease/6, func(ctx context.Context) error {
			asked := time.Now()
			if read, err := t.Store.Suspensions(ctx); err == nil && read.InForce(t.Role.Reign) != nil {
				offer(ctx, asked.Add(t.Role.Lease))
			}
			return nil
		})
	})
	return deadlines
}

// TellOfSwitchover releases the last replies of a primary that is about to step down. The new reign starts from a sync point that has
// all of its commits, but the Teller may have been stopped before it heard of that one.
func TellOfSwitchover(ctx context.Context, q database.Querier, role fleet.Role) error {
	if role.Diverged {
		return nil
	}
	_, err := q.Exec(ctx, `SELECT tidemark.note_secured(reign, $1, false, 0) FROM tidemark.node WHERE side = 'primary' AND drained_epoch = $2 AND drained_at <= $1`,
		int64(role.Base.U), int64(role.Reign-1))
	return err
}
