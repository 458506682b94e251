package rejoin

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/lease"
	"github.com/tidemark-db/tidemark/internal/role/reign"
	"github.com/tidemark-db/tidemark/internal/store"
)

// Retract prepares a node of the primary for a reign whose course is Again. If the node opened in the reign that could not
// finish, it saves and undoes what it committed there, by the stages of a rejoin, and is then the standby that it was before.
// If its log cannot take it back, refill is asked to bring it to the new reign's origin.
func Retract(ctx context.Context, env lease.Env, conn *pgx.Conn, role fleet.Role, refill func(context.Context) error) error {
	if role.Course != fleet.Again {
		return nil
	}
	return reign.Explain(ctx, env, role.Epoch, store.Opened, retract(ctx, env, conn, role, refill))
}

func retract(ctx context.Context, env lease.Env, conn *pgx.Conn, role fleet.Role, refill func(context.Context) error) error {
	o, err := lease.Observe(ctx, conn, env.Server.Name)
	if err != nil || o.Reign >= role.Reign {
		return err
	}
	// The operator has consented with the failover's --accept-loss.
	f := &follower{Env: env, conn: conn, role: role, consent: store.Rejoin{Discard: true, Revision: 1}, refill: refill}
	if o.Side == fleet.Primary {
		if _, err := f.silence(ctx, o); err != nil {
			return err
		}
		statements := &pgx.Batch{}
		// take_side wants a later reign, and the only one is needed for the promotion that follows.
		statements.Queue(`UPDATE tidemark.node SET reign = reign - 1 WHERE side = 'primary' AND reign = $1`, int64(o.Reign))
		statements.Queue(`SELECT tidemark.take_side('standby', $1)`, int64(o.Reign))
		statements.Queue(`UPDATE tidemark.reigns SET todo = $2 WHERE reign = $1`, int64(o.Reign), stageSave)
		if err := conn.SendBatch(ctx, statements).Close(); err != nil {
			return err
		}
	}
	f.role = fleet.Role{Reign: o.Reign, Base: fleet.Marker{Number: role.Base.Number}}
	err = conn.QueryRow(ctx, `SELECT base_u FROM tidemark.reigns WHERE reign = $1 AND pin IS NOT NULL AND todo IS NOT NULL`, int64(o.Reign)).Scan(&f.role.Base.U)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil // it never opened, or is done
	} else if err != nil {
		return err
	}
	base, err := ownBase(ctx, conn, f.role.Base.U)
	if err != nil {
		return err
	}
	return f.runStages(ctx, base)
}

// base is the state that a node must be brought to.
type base struct {
	history.State
	// unknown says that neither twin has books for it, so the node can only be filled anew.
	unknown bool
}

// ownBase gives the state that the node's own books have for a batch. They stay as they were while the node is the primary.
func ownBase(ctx context.Context, q database.Querier, u fleet.Timestamp) (base, error) {
	none := base{State: history.State{Contents: history.NewContents()}, unknown: true}
	batch, found, err := history.Newest(ctx, q, u)
	if err != nil || !found {
		return none, err
	}
	state, err := history.Load(ctx, q, batch)
	if problem.From(err) != nil {
		return none, nil
	}
	if batch.U != u {
		none.Definitions = state.Definitions // good enough to name the columns in a report
		return none, err
	}
	return base{State: state}, err
}
