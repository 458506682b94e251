package rejoin

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/promote"
	"github.com/tidemark-db/tidemark/internal/store"
)

// Retract takes a node of the primary back from what it has committed itself, before it opens a reign that starts from a sync point.
//
// If the course is Again and the node opened in the reign that could not finish, it saves and undoes those commits by the stages
// of a rejoin, and is then the standby that it was before. If its log cannot take it back, or it is an old primary that never
// rejoined, refill is asked to bring it to the new reign's origin. Commits that no report lists go only if role.Discard allows it.
func Retract(ctx context.Context, env lease.Env, conn *pgx.Conn, role fleet.Role, refill func(context.Context) error) error {
	err := retract(ctx, env, conn, role, refill)
	if problem.Has(err, Unreported) {
		err = problem.New(Unreported, "%w", err).WithDetail("Its tables may be the only record of some writes. To open, it must be restored from the archive.").
			WithHint(`Save what you need with %s, then run "tidemark failover --to %s --point %d --accept-loss --discard-unreported".`,
				database.StaleDump,
				role.Primary, role.Origin().Number)
	}
	return promote.Explain(ctx, env, role.Epoch, store.Opened, err)
}

func retract(ctx context.Context, env lease.Env, conn *pgx.Conn, role fleet.Role, refill func(context.Context) error) error {
	o, err := lease.Observe(ctx, conn, env.Server.Name)
	if err != nil || o.Reign >= role.Reign {
		return err
	}
	// The failover's --accept-loss is the consent to undo what can be listed.
	f := &follower{Env: env, conn: conn, role: role, consent: store.Rejoin{Discard: role.Discard, Revision: 1}, refill: refill}
	if err := f.recordIdle(ctx, o); err != nil || role.Course == fleet.Back {
		return err
	}
	if err := f.disableSubscriptionsAfterOrigin(ctx); err != nil {
		return err
	}
	var opened bool
	if err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.reigns WHERE reign = $1 AND pin IS NOT NULL AND NOT resumed)`, int64(o.Reign)).Scan(&opened); err != nil {
		return err
	}
	if role.Course != fleet.Again || !opened || o.Reign <= role.Base.Epoch {
		return f.abandonRejoin(ctx, o)
	}
	if o.Side == fleet.Primary {
		found, err := f.silence(ctx, o)
		if err != nil {
			return err
		}
		statements := &pgx.Batch{}
		// take_side wants a later reign, and the only one is needed for the promotion that follows.
		statements.Queue(`UPDATE tidemark.node SET reign = reign - 1 WHERE side = 'primary' AND reign = $1`, int64(o.Reign))
		statements.Queue(`SELECT tidemark.take_side('standby', $1)`, int64(o.Reign))
		// An old disk can still be rewound, but its report lacks commits. So may that of a node which has guessed.
		statements.Queue(`UPDATE tidemark.reigns r SET todo = $2, incomplete = incomplete OR $3 OR guessed_in = $1 FROM tidemark.node WHERE r.reign = $1`,
			int64(o.Reign), stageSave, found.incomplete)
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

// abandonRejoin refills an old primary that is promoted before it has finished becoming the standby. Its twin is gone, so there is
// nothing to prove a rewind against.
func (f *follower) abandonRejoin(ctx context.Context, o lease.Observation) error {
	own, err := promote.HoldsOwnCommits(ctx, f.conn)
	if err != nil {
		return err
	}
	if own && !f.consent.Discard {
		return f.unreported("it has not rejoined since it was the primary")
	}
	ended := f.role.Reign - 1
	if own {
		if o.Side == fleet.Primary {
			if _, err := f.silence(ctx, o); err != nil {
				return err
			}
		}
		statements := &pgx.Batch{}
		statements.Queue(`SELECT tidemark.take_side('standby', $1)`, int64(ended))
		statements.Queue(`INSERT INTO tidemark.reigns (reign, base_u, todo, incomplete) VALUES ($1, $2, $3, true)
			ON CONFLICT (reign) DO UPDATE SET todo = $3, incomplete = true`,
			int64(ended), int64(f.role.Base.U), stageRecopy)
		if err := f.conn.SendBatch(ctx, statements).Close(); err != nil {
			return err
		}
	}
	const doomed = `tidemark.reigns.reign = (SELECT reign FROM tidemark.node) AND todo = 'recopy'`
	var pending bool
	if err := f.conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.reigns WHERE `+doomed+`)`).Scan(&pending); err != nil || !pending {
		return err
	}
	if err := f.disableAllSubscriptions(ctx); err != nil {
		return err
	}
	if err := f.refill(ctx); err != nil {
		lacking := problem.New(promote.NotAtBase, "cannot open server %q: it does not hold sync point %d", f.Server.Name, f.role.Origin().Number).
			WithDetail("It was to be copied again.")
		return promote.Unfillable(lacking, err)
	}
	_, err = f.conn.Exec(ctx, `UPDATE tidemark.reigns SET todo = NULL WHERE `+doomed)
	return err
}

// base is the state that a node must be brought to.
type base struct {
	history.State
	// unknown says that neither twin has books for it, so the node can only be filled anew.
	unknown bool
	// resume is where the commits above the base begin in this node's log, if the twin knows.
	resume fleet.LSN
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
