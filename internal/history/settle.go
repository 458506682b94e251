package history

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// undoStep bounds the history that one transaction undoes.
const undoStep = 16 << 20

// Term is the right to change a standby node. Every transaction that does so holds it, so an agent that was paused or
// replaced can change nothing once its successor has taken a newer one.
type Term int64

// settlerLock is the advisory lock by which a session shows that it has taken a term.
const settlerLock = 0x746964656d61726b

// TakeTerm waits out every holder of the present term and starts a new one. conn is the connection to Settle on.
//
// COMMIT PREPARED and ROLLBACK PREPARED run outside any transaction, so they cannot hold the term. They are sent only on
// the connection that took it, and the next taker ends that connection first.
func TakeTerm(ctx context.Context, conn *pgx.Conn) (t Term, err error) {
	for locked := false; !locked; {
		if _, err := conn.Exec(ctx, `
			SELECT pg_terminate_backend(pid), pg_sleep(0.002) FROM pg_locks
			WHERE locktype = 'advisory' AND (classid::bigint << 32 | objid::bigint) = $1 AND pid <> pg_backend_pid()`, settlerLock); err != nil {
			return 0, err
		}
		if err := conn.QueryRow(ctx, `SELECT pg_try_advisory_lock($1::bigint)`, settlerLock).Scan(&locked); err != nil {
			return 0, err
		}
	}
	err = conn.QueryRow(ctx, `SELECT tidemark.take_term()`).Scan(&t)
	return t, err
}

// Statements starts a pipeline that runs as one transaction, and only while the term is current.
func (t Term) Statements() *pgx.Batch {
	statements := &pgx.Batch{}
	statements.Queue(`SELECT tidemark.hold_term($1)`, int64(t))
	return statements
}

// HeldName is the identifier under which batch u is prepared, if it changes the schema.
func HeldName(u fleet.Timestamp) string { return fmt.Sprintf("tidemark-apply:%d", u) }

// Staged is the U under which history and commits wait for the transaction of batch u to take them in. Nothing reads them there, and
// Settle removes them.
func Staged(u fleet.Timestamp) fleet.Timestamp { return -u }

// Settle returns the tables to the newest sealed batch at or below u, and gives that batch. If there is none it changes
// no rows. Nothing above u may be published, now or later. Settle can be interrupted and repeated.
func Settle(ctx context.Context, conn *pgx.Conn, term Term, u fleet.Timestamp) (b Batch, found bool, err error) {
	if err := finishHeld(ctx, conn, u); err != nil {
		return b, false, err
	}
	statements := term.Statements()
	statements.Queue(`SELECT tidemark.finish_interrupted_changes()`)
	statements.Queue(`WITH pages AS (DELETE FROM tidemark.commits WHERE u < 0) DELETE FROM tidemark.history WHERE u < 0`)
	if err := conn.SendBatch(ctx, statements).Close(); err != nil {
		return b, false, fmt.Errorf("could not clear away interrupted schema changes: %w", err)
	}
	if err := discardLocalContents(ctx, conn, term); err != nil {
		return b, false, err
	}
	if b, found, err = Newest(ctx, conn, u); !found {
		return b, false, err
	}
	if err := restore(ctx, conn, term); err != nil {
		return b, false, fmt.Errorf("could not mend a table: %w", err)
	}
	err = Undo(ctx, conn, term, b.U)
	return b, err == nil, err
}

// Undo takes back all history above u, in steps that each commit.
func Undo(ctx context.Context, conn *pgx.Conn, term Term, u fleet.Timestamp) error {
	for done := false; !done; {
		if err := conn.QueryRow(ctx, `SELECT tidemark.undo($1, $2, $3)`, int64(term), int64(u), undoStep).Scan(&done); err != nil {
			return fmt.Errorf("could not undo the history above %v: %w", u, err)
		}
	}
	return nil
}

// finishHeld commits a prepared batch at or below u, and rolls back one above it.
func finishHeld(ctx context.Context, conn *pgx.Conn, u fleet.Timestamp) error {
	rows, _ := conn.Query(ctx, `
		SELECT split_part(gid, ':', 2)::bigint FROM pg_prepared_xacts
		WHERE gid LIKE 'tidemark-apply:%' AND database = current_database()`)
	held, err := pgx.CollectRows(rows, pgx.RowTo[fleet.Timestamp])
	if err != nil {
		return err
	}
	for _, at := range held {
		verb := "COMMIT"
		if at > u {
			verb = "ROLLBACK"
		}
		if _, err := conn.Exec(ctx, verb+" PREPARED '"+HeldName(at)+"'"); err != nil {
			return err
		}
	}
	return nil
}

// HasSealedInStep reports whether the node has sealed or prepared a batch at u, and has one at its last marker too.
func HasSealedInStep(ctx context.Context, q database.Querier, u fleet.Timestamp) (has bool, err error) {
	err = q.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM tidemark.batches WHERE u = (SELECT u FROM tidemark.markers ORDER BY number DESC LIMIT 1))
		   AND (EXISTS (SELECT FROM tidemark.batches WHERE u = $1) OR EXISTS (SELECT FROM pg_prepared_xacts WHERE gid = $2 AND database = current_database()))`,
		int64(u), HeldName(u)).Scan(&has)
	return has, err
}

// CommitHeldIfPublished commits a prepared batch whose marker is the node's last. conn is the connection that took the term.
func CommitHeldIfPublished(ctx context.Context, conn *pgx.Conn) error {
	var u fleet.Timestamp
	var isHeld bool
	err := conn.QueryRow(ctx, `SELECT coalesce((SELECT u FROM tidemark.markers ORDER BY number DESC LIMIT 1), 0)`).Scan(&u)
	if err == nil {
		err = conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_prepared_xacts WHERE gid = $1 AND database = current_database())`, HeldName(u)).Scan(&isHeld)
	}
	if isHeld {
		_, err = conn.Exec(ctx, "COMMIT PREPARED '"+HeldName(u)+"'")
	}
	return err
}

// Hold runs a transaction that holds the term.
func (t Term) Hold(ctx context.Context, conn *pgx.Conn, work func(pgx.Tx) error) error {
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if err := tx.SendBatch(ctx, t.Statements()).Close(); err != nil {
			return err
		}
		return work(tx)
	})
}
