package handoff

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/history"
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
