package handoff

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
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

// findBlockingPrepared notes the transaction of another database that would keep a node from raising its ids, and so from opening.
func (s *scout) findBlockingPrepared(ctx context.Context, n *scouted, course fleet.Course) error {
	name, err := history.PreparedElsewhere(ctx, n.conn)
	if err != nil || name == "" {
		return err
	}
	if course != fleet.Back && s.hasRaisedXids(ctx, n) {
		return nil
	}
	if err := supervise.Pause(ctx, preparedGrace); err != nil {
		return err
	}
	later, err := history.PreparedElsewhere(ctx, n.conn)
	if later == name {
		n.blockedBy = name
	}
	return err
}

// hasRaisedXids reports whether a node's ids are known to be above all that the head's rows can hold. That cannot be known of a node that
// lacks the head, and a refill needs a raise too.
func (s *scout) hasRaisedXids(ctx context.Context, n *scouted) bool {
	contents, err := history.ContentsAt(ctx, n.conn, s.head.U)
	if err != nil {
		return false
	}
	xids, err := readXids(ctx, n.conn)
	return err == nil && xids.current >= contents.UnusedXidEpoch()
}

// describeBlocked names the nodes that findBlockingPrepared has found, and the transaction of the first. It is empty if there are none.
func (s *scout) describeBlocked() string {
	var nodes []fleet.NodeName
	var first string
	for _, n := range s.nodes {
		if n.blockedBy != "" {
			nodes = append(nodes, n.node.Name)
			first = cmp.Or(first, n.blockedBy)
		}
	}
	if len(nodes) == 0 {
		return ""
	}
	return fmt.Sprintf("%s cannot open while a transaction is prepared in another database, since its transaction ids must be raised. %s holds %s.",
		NameNodes(nodes), nodes[0], first)
}

func (plan Plan) requireRaisableXids(wish Wish) error {
	if plan.Blocked == "" || wish.AcceptClosedNodes {
		return nil
	}
	return problem.New(problem.Refused, "cannot fail over: a prepared transaction would keep a node closed").
		WithDetail("%s Nothing was changed.", plan.Blocked).
		WithHint("Commit or roll back what pg_prepared_xacts lists there for other databases, and run this again. " +
			"To open the other nodes first, pass --accept-closed-nodes.")
}
