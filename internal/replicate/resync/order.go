package resync

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Order is a node's need of a resync, and how far earlier attempts have come.
type Order struct {
	// Reason says why the node needs it.
	Reason string
	// Staged says that the difference is complete.
	Staged bool
	// Obstacle says why no batch can lead from the node's last to its twin's rows, once that has been found.
	Obstacle string
	// Damaged lists the tables that Restore is to put right. It is empty in an order that comes from a gap.
	Damaged []int64

	from fleet.Timestamp
	plan *wire.ResyncPlan // nil until the twin has answered
}

// Give orders a resync, in place of any earlier one.
func Give(ctx context.Context, q database.Querier, term history.Term, reason string) error {
	statements := term.Statements()
	QueueOrder(statements, reason)
	return q.SendBatch(ctx, statements).Close()
}

// QueueOrder is Give, as part of a transaction. It leaves the staged rows to the next attempt, because a prepared batch may still have a lock on them.
func QueueOrder(statements *pgx.Batch, reason string) {
	statements.Queue(`DELETE FROM tidemark.resync`)
	statements.Queue(`INSERT INTO tidemark.resync (reign, reason) SELECT reign, $1 FROM tidemark.node`, reason)
}

// Obstruct records why no batch can lead from the node's last to its twin's rows.
func (o *Order) Obstruct(ctx context.Context, q database.Querier, term history.Term, why string) error {
	o.Obstacle = why
	statements := term.Statements()
	QueueOrder(statements, o.Reason)
	statements.Queue(`UPDATE tidemark.resync SET obstacle = $1`, why)
	return q.SendBatch(ctx, statements).Close()
}

// ReadOrder gives the node's order, or nil if it has had none in this reign.
func ReadOrder(ctx context.Context, q database.Querier) (*Order, error) {
	var o Order
	var plan []byte
	err := q.QueryRow(ctx, `
		SELECT reason, staged, coalesce(obstacle, ''), damaged, coalesce(from_u, 0), plan FROM tidemark.resync JOIN tidemark.node USING (reign)`).
		Scan(&o.Reason, &o.Staged, &o.Obstacle, &o.Damaged, &o.from, &plan)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if plan != nil {
		o.plan = &wire.ResyncPlan{}
		if err := proto.Unmarshal(plan, o.plan); err != nil {
			return nil, err
		}
	}
	return &o, nil
}

// Pending is ReadOrder for a node that has settled at the batch u. It forgets an order that has been carried out.
func Pending(ctx context.Context, q database.Querier, term history.Term, u fleet.Timestamp) (*Order, error) {
	o, err := ReadOrder(ctx, q)
	switch {
	case o == nil:
		return nil, err
	case o.Staged && u > o.plan.To.Value().U:
		return nil, Forget(ctx, q, term)
	case o.plan != nil && o.from != u: // the node has applied more of its spool since
		return &Order{Reason: o.Reason}, Give(ctx, q, term, o.Reason)
	}
	return o, nil
}

// Forget removes the order, and all that has been staged.
func Forget(ctx context.Context, q database.Querier, term history.Term) error {
	statements := term.Statements()
	history.QueueForgetResync(statements)
	return q.SendBatch(ctx, statements).Close()
}
