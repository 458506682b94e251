package promote

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/primary/resolver"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Intact reports whether a node of a former primary still holds just what it committed: it has undone nothing, and has
// applied nothing from its successor. If its disk is an old one, or it has ended a transaction by a guess, why says so.
func Intact(ctx context.Context, env lease.Env, q database.Querier, role fleet.Role) (intact bool, why string, err error) {
	if intact, why, err = holdsItsCommits(ctx, env, q, role); !intact || err != nil {
		return false, why, err
	}
	if guessed, err := resolver.HasGuessed(ctx, q); err != nil {
		return false, "", err
	} else if guessed {
		return false, "it has ended a prepared transaction whose outcome it did not know", nil
	}
	return true, "", nil
}

func holdsItsCommits(ctx context.Context, env lease.Env, q database.Querier, role fleet.Role) (intact bool, why string, err error) {
	s, server := env.Store, env.Server
	o, err := lease.Observe(ctx, q, server.Name)
	if err != nil {
		return false, "", err
	}
	if o.Side != fleet.Primary {
		// A node that has stepped down waits for its twin before it changes a row, and may list its commits without undoing them.
		// Otherwise only one that lost nothing is as it was. A row with a pin is from a reign that the node led itself.
		var stage string
		var untouched, lost bool
		err := q.QueryRow(ctx, `
			SELECT coalesce((SELECT todo FROM tidemark.reigns WHERE reign = $1 AND pin IS NULL AND recopy IS NULL), ''),
			       EXISTS (SELECT FROM tidemark.reigns WHERE reign = $1 AND untouched AND todo <> 'recopy'),
			       EXISTS (SELECT FROM tidemark.lost_writes WHERE reign = $1)`, int64(o.Reign)).Scan(&stage, &untouched, &lost)
		if untouched {
			return true, "", err
		}
		if lost {
			return false, "it has begun to undo its commits", err
		}
		return stage == "save" || stage == "rewind" || stage == "start", "", err
	}
	last := role
	last.Reign = o.Reign
	incumbent, err := s.Incumbent(ctx, last, server.Cluster, server.Node)
	if err != nil {
		return false, "", err
	}
	if incumbent.Ceiling == 0 {
		// etcd keeps the ceilings of the reign that the handoff ended, and none that are older. So either the disk is from such an
		// older reign, or the node was lost before its first lease and has shown no disk at all.
		never, err := s.NeverLeasedFrom(ctx, role, o.Reign, server.Cluster, server.Node)
		if err != nil {
			return false, "", err
		}
		if !never {
			return false, "its disk is older than the one that it last showed", nil
		}
	}
	verdict, err := lease.JudgeDisk(ctx, env, q, last, o, incumbent)
	if err == nil {
		err = verdict.Pending(server.Name)
	}
	if err != nil {
		return false, "", err
	}
	return verdict.Finding == lease.Whole, verdict.Why, nil
}

// HoldsOwnCommits reports whether a node's tables may hold commits from its time as the primary, which it has neither undone nor
// been allowed to give up. Whatever its books say of a sync point, such a node does not stand there.
func HoldsOwnCommits(ctx context.Context, q database.Querier) (own bool, err error) {
	err = q.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM tidemark.node n LEFT JOIN tidemark.reigns r USING (reign) WHERE n.side = 'primary' OR r.todo NOT IN ('start', 'recopy'))`).Scan(&own)
	return own, err
}

// resume makes an intact node the primary again, in a reign whose course is Back. It keeps every commit, also those above the
// base. Its twin reads its log on from where it had come to before the handoff, so the slot is left just as it is: if that is
// lost, the twin must find a gap, and not a new slot.
func resume(ctx context.Context, env lease.Env, conn *pgx.Conn, term history.Term, role fleet.Role) error {
	if err := awaitResolved(ctx, conn, term, env.Server.Name, resolvedWithinLeases*role.Lease); err != nil {
		return err
	}
	short, err := skipGaps(ctx, env, func(tell func(history.ShortGap)) error {
		return resumeSequences(ctx, conn, term, role.Reign, history.Move{Gap: gapSince(env, role, role.Origin()), Gaps: 2, Short: tell})
	})
	if err != nil {
		return err
	}
	if err := short.requireConsent(ctx, env, role); err != nil {
		return err
	}
	if err := resumeXids(ctx, env, conn); err != nil {
		return err
	}
	statements := term.Statements()
	queueForgetRejoin(statements)
	statements.Queue(`SELECT tidemark.advance_clock($1)`, int64(max(role.Base.U, role.Base.D)+1))
	statements.Queue(`SELECT tidemark.take_side('primary', $1)`, int64(role.Reign))
	statements.Queue(`
		INSERT INTO tidemark.reigns (reign, base_u, pin, resumed)
		SELECT $1, coalesce(max(base_u), 0), coalesce(max(pin), '0/1'), true
		FROM (SELECT base_u, pin FROM tidemark.reigns WHERE pin IS NOT NULL ORDER BY reign DESC LIMIT 1) last`, int64(role.Reign))
	statements.Queue(`DELETE FROM tidemark.resuming`)
	statements.Queue(`SELECT tidemark.take_term()`)
	if err := conn.SendBatch(ctx, statements).Close(); err != nil {
		return err
	}
	env.Log.Info("became the primary again, with all that it had committed", "reign", role.Reign)
	return nil
}

// queueForgetRejoin takes back what an unfinished rejoin has stored on a node that resumes. Those commits are not lost after all,
// so no report may list them, and no later rejoin may undo them by this history. The node's history from its time as the standby
// ends at the base of the last reign that it led.
func queueForgetRejoin(statements *pgx.Batch) {
	const rejoin = `(SELECT reign FROM tidemark.node JOIN tidemark.reigns USING (reign) WHERE side = 'standby' AND untouched)`
	statements.Queue(`
		DELETE FROM tidemark.history WHERE EXISTS ` + rejoin + `
		   AND u > coalesce((SELECT base_u FROM tidemark.reigns WHERE pin IS NOT NULL ORDER BY reign DESC LIMIT 1), 0)`)
	statements.Queue(`DELETE FROM tidemark.lost_writes WHERE reign = ` + rejoin)
	statements.Queue(`UPDATE tidemark.reigns SET recopy = NULL, incomplete = false WHERE reign = ` + rejoin)
}

// resolvedWithinLeases is how long one attempt to resume waits for the node's prepared transactions to end, in leases.
const resolvedWithinLeases = 2

// awaitResolved waits until the agent's resolver has ended every transaction across nodes that is prepared here. Such a transaction
// may lock a sequence, which could then get no gap, and it keeps the transaction ids from being raised. Its home may be waiting for
// this node in the same way, so this node first begins to answer for its own transactions: see tidemark.resuming.
func awaitResolved(ctx context.Context, conn *pgx.Conn, term history.Term, server fleet.ServerName, timeout time.Duration) error {
	statements := term.Statements()
	statements.Queue(`DELETE FROM tidemark.resuming`)
	// It lasts until the next attempt has renewed it.
	statements.Queue(`INSERT INTO tidemark.resuming VALUES (tidemark.incarnation(), tidemark.monotonic() + $1)`, 2*timeout.Microseconds())
	if err := conn.SendBatch(ctx, statements).Close(); err != nil {
		return err
	}
	giveUp := time.Now().Add(timeout)
	var prepared []string
	err := Await(ctx, func() (bool, error) {
		err := conn.QueryRow(ctx, `SELECT ARRAY(SELECT gid FROM pg_prepared_xacts WHERE database = current_database() ORDER BY gid LIMIT 10)`).Scan(&prepared)
		return len(prepared) == 0 || time.Now().After(giveUp), err
	})
	if err != nil || len(prepared) == 0 {
		return err
	}
	return problem.New(problem.Refused, "cannot open server %q yet: it holds prepared transactions that their homes have not resolved", server).
		WithDetail("Among them are %q.", prepared).
		WithHint(`It keeps trying. Start the node that each name gives after "tidemark:". End one with any other name by hand.`)
}

// resumeSequences skips two gaps. A twin that opened in between has skipped the first, and has given out values from the second.
func resumeSequences(ctx context.Context, conn *pgx.Conn, term history.Term, reign fleet.Epoch, move history.Move) error {
	statements := term.Statements()
	statements.Queue(`DELETE FROM tidemark.resumed_positions WHERE reign <> $1`, int64(reign))
	statements.Queue(`
		INSERT INTO tidemark.resumed_positions
		SELECT $1, id, value, called FROM tidemark.sequence_values() WHERE NOT EXISTS (SELECT FROM tidemark.resumed_positions)`, int64(reign))
	var sample wire.Cut
	statements.Queue(`SELECT id, value, called FROM tidemark.resumed_positions`).Query(func(rows pgx.Rows) (err error) {
		sample.Sequences, err = history.CollectPositions(rows)
		return err
	})
	if err := conn.SendBatch(ctx, statements).Close(); err != nil {
		return err
	}
	own := history.NewContents()
	own.SeeSample(&sample, 0)
	return own.MoveSequences(ctx, conn, term, move)
}
