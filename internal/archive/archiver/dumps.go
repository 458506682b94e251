package archiver

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// The archive has the primary's schema. A standby that has only ever replayed the primary's statements has that too, and dumps its own.
// Once either twin has been changed by hand, the standby's base snapshots take over the archive's schema instead, and new dumps come
// from the primary. Those travel in the stream, so a dump is as safe as the sync points that rest on it, and no handoff waits for one.
//
// A row of tidemark.hand_changes that is not "archived" asks for such a dump. extension/src/copy/by_hand.c has the server's part.

const (
	// dumpLockPatience bounds the wait for a running migration, since later ones queue behind us.
	dumpLockPatience = "2s"
	askPatience      = 10 * time.Second
	// A dump may well fail during a migration. The status tells of it once the pause between attempts has grown to lastingPause.
	lastingPause = 30 * time.Second
)

// mayDiffer reports whether the server's schema may be another than the archive's.
func mayDiffer(ctx context.Context, q database.Querier) (differs bool, err error) {
	err = q.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.hand_changes)`).Scan(&differs)
	return differs, err
}

func wantDump(ctx context.Context, q database.Querier) error {
	_, err := q.Exec(ctx, `
		INSERT INTO tidemark.hand_changes SELECT pg_current_xact_id(), false WHERE NOT EXISTS (SELECT FROM tidemark.hand_changes WHERE NOT archived)`)
	return err
}

// tendPrimary has a primary log each dump that is wanted, and a standby pass the wish on. It runs until ctx ends or the server fails.
func (a *Archiver) tendPrimary(ctx context.Context, role fleet.Role) error {
	conn, err := database.Connect(ctx, a.server, "archive schema")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	serve, standby := a.logDump, role.SideOf(a.server.Cluster) == fleet.Standby
	if standby {
		serve = a.askForDump
	}
	var pause backoff
	defer a.update(func(p *Progress) { p.dumpErr = nil })
	return supervise.Every(ctx, pollEvery, func(ctx context.Context) error {
		if !standby {
			if err := a.releaseOldRows(ctx, conn, role); err != nil {
				return err
			}
		}
		var wishes []uint64
		err := conn.QueryRow(ctx, `SELECT array_agg(made_by) FROM tidemark.hand_changes WHERE NOT archived`).Scan(&wishes)
		if err != nil || len(wishes) == 0 || !a.Enabled() || !pause.isOver() {
			return err
		}
		failure := serve(ctx, conn, role, wishes)
		if pause.note(failure); failure != nil && ctx.Err() == nil {
			a.log.Warn("could not get a dump of the primary's schema for the archive, and will try again", "error", failure, "in", pause.length)
		}
		a.update(func(p *Progress) {
			if p.dumpErr = nil; !standby && pause.length >= lastingPause {
				p.dumpErr = problem.New(Behind, "could not log a dump of the schema: %w", failure).
					WithHint("It is tried again by itself. Until then, restores may lack what was changed by hand, or before a handoff.")
			}
		})
		return nil
	})
}

// logDump does nothing until the server takes writes.
func (a *Archiver) logDump(ctx context.Context, conn *pgx.Conn, _ fleet.Role, wishes []uint64) error {
	if state, err := database.ReadState(ctx, conn); err != nil || !state.Writable {
		return err
	}
	began := time.Now()
	err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		// No client relies on this commit, and after a failover there is no standby to wait for.
		if _, err := tx.Exec(ctx, `SET LOCAL tidemark.max_loss = off; SET LOCAL lock_timeout = '`+dumpLockPatience+`'; SELECT tidemark.hold_schema_for_dump()`); err != nil {
			return err
		}
		text, err := a.dumpAsSchemaChange(ctx, tx)
		if err != nil {
			return err
		}
		statements := &pgx.Batch{}
		statements.Queue(`DELETE FROM tidemark.hand_changes WHERE archived OR made_by = ANY ($1)`, wishes)
		statements.Queue(`INSERT INTO tidemark.hand_changes VALUES (pg_current_xact_id(), true)`)
		statements.Queue(`SELECT tidemark.log_schema_dump($1)`, text)
		return tx.SendBatch(ctx, statements).Close()
	})
	if err == nil {
		a.log.Info("logged a dump of the schema for the archive", "took", time.Since(began).Round(time.Millisecond))
	}
	return err
}

// dumpAsSchemaChange is for a transaction that keeps schema changes out.
func (a *Archiver) dumpAsSchemaChange(ctx context.Context, tx pgx.Tx) ([]byte, error) {
	var detaching bool
	if err := tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_inherits WHERE inhdetachpending)`).Scan(&detaching); err != nil {
		return nil, err
	} else if detaching { // the log has the detach already, but pg_dump would show the partition as attached
		return nil, errors.New("a partition is being detached")
	}
	definitions, err := readDefinitions(ctx, tx)
	if err != nil {
		return nil, err
	}
	dump, err := schema.Describe(ctx, a.server)
	if err != nil {
		return nil, err
	}
	if err := a.seal(ctx, tx, dump); err != nil {
		return nil, err
	}
	return archive.DumpAsSchemaChange(dump, definitions)
}

// readDefinitions keeps none of the locks that it takes.
func readDefinitions(ctx context.Context, tx pgx.Tx) ([]change.Definition, error) {
	savepoint, err := tx.Begin(ctx)
	if err != nil {
		return nil, err
	}
	defer savepoint.Rollback(ctx)
	rows, _ := savepoint.Query(ctx, `SELECT tidemark.definitions()::text`)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (change.Definition, error) {
		var text []byte
		if err := row.Scan(&text); err != nil {
			return change.Definition{}, err
		}
		return change.ParseDefinition(text)
	})
}

// askForDump needs only the twin's leader to answer.
func (a *Archiver) askForDump(ctx context.Context, conn *pgx.Conn, role fleet.Role, wishes []uint64) error {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	err := a.withAnyTwin(ctx, role, func(ctx context.Context, twin wire.ArrearsClient) error {
		_, err := twin.WantDump(ctx, &wire.ArrearsRequest{})
		return err
	})
	if err == nil {
		_, err = conn.Exec(ctx, `UPDATE tidemark.hand_changes SET archived = true WHERE made_by = ANY ($1)`, wishes)
	}
	return err
}

// WantDump implements wire.ArrearsServer. It fails on a replica.
func (d *debtor) WantDump(ctx context.Context, _ *wire.ArrearsRequest) (*wire.ArrearsRequest, error) {
	conn, err := database.Connect(ctx, d.server, "archive schema")
	if err != nil {
		return nil, err
	}
	defer database.Close(conn)
	// A dump that is under way may be older than the twin's reason to ask, so this wish is one of its own.
	_, err = conn.Exec(ctx, `INSERT INTO tidemark.hand_changes VALUES (pg_current_xact_id(), false)`)
	return &wire.ArrearsRequest{}, err
}
