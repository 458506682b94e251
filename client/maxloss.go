package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// What a server says of tidemark.max_loss. docs/concepts/max-loss.md and docs/reference/sql.md have the meanings.
const (
	refusalCode     = "TM001"
	unprotectedCode = "TM002"
	decidedCode     = "TM003"
)

// ErrMaxLoss comes with ErrRefused if a failover could now lose more than the transaction allows, as when the link is cut. The Client
// does not retry that, since it may last.
var ErrMaxLoss = errors.New("the commit cannot be protected now")

// Protected runs transactions with a bound on their loss. See [Client.WithMaxLoss].
type Protected struct {
	client  *Client
	setting string // a statement, or empty to leave it to the role and the database
}

// WithMaxLoss gives a way to run transactions that are Committed only once they are within maxLoss of being safe in the standby's
// region. At 0, no failover loses them unless an operator accepts that, and each takes nearly two round trips of the link. It is cheap,
// and shares the Client's connections. A server refuses a negative value.
//
// If the link fails meanwhile, the outcome is Unknown: the primary has the commit, and a failover may lose it.
func (c *Client) WithMaxLoss(maxLoss time.Duration) Protected {
	if maxLoss > 0 {
		maxLoss = maxLoss.Truncate(time.Millisecond) // the server would round
	}
	return Protected{c, fmt.Sprintf("SET LOCAL tidemark.max_loss = '%gms'", float64(maxLoss)/float64(time.Millisecond))}
}

// passDecisionOn handles the notice by which a home says that it has committed, and is holding its reply. One that a statement has
// raised names a routine of PostgreSQL's.
func passDecisionOn(conn *pgconn.PgConn, notice *pgconn.Notice) {
	decided, waits := conn.CustomData()[decidedCode].(func(Timestamp))
	if ts, err := strconv.ParseInt(notice.Message, 10, 64); waits && err == nil && notice.Routine == "" {
		delete(conn.CustomData(), decidedCode)
		decided(Timestamp(ts))
	}
}

// commitPartsOnceDecided has step 3 run while the home holds its reply. That reply waits for the secured watermark, which waits for the
// prepared parts, and an agent would commit those only after an interval. done must be called after the home's commit.
func (t *attempt) commitPartsOnceDecided(ctx context.Context) (done func()) {
	kept := t.home.conn.Conn().PgConn().CustomData()
	kept[decidedCode] = func(ts Timestamp) {
		ctx, cancel := context.WithTimeout(ctx, tidyTimeout)
		defer cancel()
		_ = eachLeg(t.legs, func(l *leg) error { // an agent finishes a part that fails here
			if !l.prepared {
				return nil
			}
			l.prepared = false
			return t.commitPart(ctx, l, ts)
		})
	}
	return func() { delete(kept, decidedCode) }
}
