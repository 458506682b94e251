package handoff

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// xidState is what a switchover must know of a leader's 64-bit transaction ids.
type xidState struct {
	current history.XidEpoch
	unused  history.XidEpoch // what its twin must reach before it takes over
	// preparedElsewhere is as history.PreparedElsewhere gives it.
	preparedElsewhere string
}

func readXids(ctx context.Context, conn *pgx.Conn) (x xidState, err error) {
	err = conn.QueryRow(ctx, `SELECT tidemark.next_xid() >> 32, tidemark.unused_xid_epoch()`).Scan(&x.current, &x.unused)
	if err != nil {
		return x, err
	}
	x.preparedElsewhere, err = history.PreparedElsewhere(ctx, conn)
	return x, err
}

// checkCanPass fails if a standby's promotion would have to raise its ids, and would wait for a transaction that Tidemark may not
// end. Neither side would take writes meanwhile.
func (x xidState) checkCanPass(primary xidState) error {
	if x.current >= primary.unused || x.preparedElsewhere == "" {
		return nil
	}
	return fmt.Errorf("its transaction ids cannot be raised until you commit or roll back the prepared transaction %s", x.preparedElsewhere)
}

// preparedGrace is how long a failover's plan gives a transaction of another database to end by itself, as one in flight does.
const preparedGrace = 500 * time.Millisecond

// findBlockingPrepared names the transaction of another database that would keep a node from raising its ids above those in the rows at
// u, and so from opening.
func findBlockingPrepared(ctx context.Context, conn *pgx.Conn, u fleet.Timestamp, course fleet.Course) (string, error) {
	name, err := history.PreparedElsewhere(ctx, conn)
	if err != nil || name == "" || course != fleet.Back && hasRaisedXids(ctx, conn, u) {
		return "", err
	}
	if err := supervise.Pause(ctx, preparedGrace); err != nil {
		return "", err
	}
	if later, err := history.PreparedElsewhere(ctx, conn); later != name {
		return "", err
	}
	return name, nil
}

// hasRaisedXids reports whether a node's ids are known to be above all that the rows at u can hold. That cannot be known of a node that
// lacks those, and a refill needs a raise too.
func hasRaisedXids(ctx context.Context, conn *pgx.Conn, u fleet.Timestamp) bool {
	contents, err := history.ContentsAt(ctx, conn, u)
	if err != nil {
		return false
	}
	xids, err := readXids(ctx, conn)
	return err == nil && xids.current >= contents.UnusedXidEpoch()
}
