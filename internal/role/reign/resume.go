package reign

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/role/lease"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Intact reports whether a node of a former primary still holds just what it committed: it has undone nothing, and has
// applied nothing from its successor. If its disk is an old one, why says so.
func Intact(ctx context.Context, s *store.Store, server config.Server, q database.Querier, role fleet.Role) (intact bool, why string, err error) {
	o, err := lease.Observe(ctx, q, server.Name)
	if err != nil {
		return false, "", err
	}
	if o.Side != fleet.Primary {
		// A node that has stepped down waits for its twin before it changes a row. Once it is past the save, only one that lost
		// nothing is as it was. A row with a pin is from a reign that the node led itself.
		var stage string
		var lost bool
		err := q.QueryRow(ctx, `
			SELECT coalesce((SELECT todo FROM tidemark.reigns WHERE reign = $1 AND pin IS NULL AND recopy IS NULL), ''),
			       EXISTS (SELECT FROM tidemark.lost_writes WHERE reign = $1)`, int64(o.Reign)).Scan(&stage, &lost)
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
		if err != nil || never {
			return never, "", err
		}
		return false, "its disk is older than the one that it last showed", nil
	}
	why, err = lease.Lacks(ctx, q, o, incumbent)
	return err == nil && why == "", why, err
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
	locked, err := awaitPreparedSequences(ctx, conn, resolvedWithinLeases*role.Lease)
	if err != nil {
		return err
	}
	if len(locked) > 0 {
		env.Log.Warn("some sequences go on without a gap, because prepared transactions that cannot be resolved yet have altered them", "sequences", len(locked))
	}
	if err := resumeSequences(ctx, conn, term, role.Reign, history.Move{Gap: gapSince(env, role, role.Origin()), Gaps: 2, Except: locked}); err != nil {
		return err
	}
	if err := resumeXids(ctx, env, conn); err != nil {
		return err
	}
	statements := term.Statements()
	statements.Queue(`SELECT tidemark.advance_clock($1)`, int64(max(role.Base.U, role.Base.D)+1))
	statements.Queue(`SELECT tidemark.take_side('primary', $1)`, int64(role.Reign))
	statements.Queue(`
		INSERT INTO tidemark.reigns (reign, base_u, pin, resumed)
		SELECT $1, coalesce(max(base_u), 0), coalesce(max(pin), '0/1'), true
		FROM (SELECT base_u, pin FROM tidemark.reigns WHERE pin IS NOT NULL ORDER BY reign DESC LIMIT 1) last`, int64(role.Reign))
	statements.Queue(`SELECT tidemark.take_term()`)
	if err := conn.SendBatch(ctx, statements).Close(); err != nil {
		return err
	}
	env.Log.Info("became the primary again, with all that it had committed", "reign", role.Reign)
	return nil
}

// resolvedWithinLeases is how long a resuming node waits for the homes of its prepared transactions to open, in leases.
const resolvedWithinLeases = 2

// awaitPreparedSequences waits until no prepared transaction holds a lock that setval would wait for, and gives the ids of the
// sequences that are still locked when patience ends. Only a home that has opened can resolve such a transaction, and that home
// may be waiting for this node in the same way. A sequence that is left as it is goes on from its own last value, so it repeats none
// that is in the data.
func awaitPreparedSequences(ctx context.Context, conn *pgx.Conn, patience time.Duration) (locked []int64, err error) {
	giveUp := time.Now().Add(patience)
	err = Await(ctx, func() (bool, error) {
		err := conn.QueryRow(ctx, `
			SELECT ARRAY(
				SELECT t.id FROM pg_locks l JOIN tidemark.tables t ON t.relid = l.relation AND t.kind = 'sequence'
				WHERE l.pid IS NULL AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database())
				  AND l.mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock'))`).Scan(&locked)
		return len(locked) == 0 || time.Now().After(giveUp), err
	})
	return locked, err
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
