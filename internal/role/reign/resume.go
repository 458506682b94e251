package reign

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/role/lease"
	"github.com/tidemark-db/tidemark/internal/store"
)

// Intact reports whether a node of a former primary still holds just what it committed: it has undone nothing, and has
// applied nothing from its successor. If its disk is an old one, why says so.
func Intact(ctx context.Context, s *store.Store, server config.Server, q database.Querier, role fleet.Role) (intact bool, why string, err error) {
	o, err := lease.Observe(ctx, q, server.Name)
	if err != nil {
		return false, "", err
	}
	if o.Side != fleet.Primary {
		// After a switchover it steps down by itself, and then waits for its twin before it changes a row.
		err := q.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.reigns WHERE reign = $1 AND todo = 'start')`, int64(o.Reign)).Scan(&intact)
		return intact, "", err
	}
	last := role
	last.Reign = o.Reign
	incumbent, err := s.Incumbent(ctx, last, server.Cluster, server.Node)
	if err != nil {
		return false, "", err
	}
	// etcd keeps the ceilings of the reign that the handoff ended, and none that are older.
	if incumbent.Ceiling > o.Vouched || incumbent.Ceiling == 0 {
		return false, "its disk is older than the one that it last showed", nil
	}
	return true, "", nil
}

// resume makes an intact node the primary again, in a reign whose course is Back. It keeps every commit, also those above the
// base. Its twin reads its log on from where it had come to before the handoff, so the slot is left just as it is: if that is
// lost, the twin must find a gap, and not a new slot.
func resume(ctx context.Context, env lease.Env, conn *pgx.Conn, term history.Term, role fleet.Role) error {
	// The nodes that opened in between have given out values from the gap that they left.
	own := history.NewContents()
	var id change.TableID
	var value int64
	rows, _ := conn.Query(ctx, `
		SELECT * FROM (SELECT t.id, pg_sequence_last_value(t.relid) AS value FROM tidemark.tables t JOIN pg_sequence s ON s.seqrelid = t.relid) seen
		WHERE value IS NOT NULL`)
	if _, err := pgx.ForEachRow(rows, []any{(*int64)(&id), &value}, func() error {
		own.SeeSequence(id, value, 0, 0)
		return nil
	}); err != nil {
		return err
	}
	statements := term.Statements()
	own.QueueSequences(statements, 2*gapSince(env, role, role.Origin()))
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
