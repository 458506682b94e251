package seed

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// outOfMemory is also what PostgreSQL says when its table of locks is full.
const outOfMemory = "53200"

// ErrInconclusive says that a rehearsal failed for a reason that the real work need not meet.
var ErrInconclusive = errors.New("the rehearsal could not be completed")

// Rehearse does what Install and Complete would, and then what follows, in one transaction that it rolls back. So it shows that a
// schema can be built on this server before anything is dropped for it. Readers of the replicated schemas wait meanwhile.
func Rehearse(ctx context.Context, env Env, schema *wire.CopySchema, follow func(database.Querier) error) error {
	conn, err := ConnectWorker(ctx, env.Server, "restore") // a promotion ends the readers that keep a session of this name waiting
	if err != nil {
		return err
	}
	defer database.Close(conn)
	tx, err := conn.Begin(ctx)
	if err != nil {
		return err
	}
	defer tx.Rollback(ctx)
	c := &copier{Env: env}
	if err = c.rehearseInstall(ctx, tx, schema); err == nil {
		err = follow(tx)
	}
	// The real work takes many transactions, so that each needs few locks.
	if database.ServerError(err).Code == outOfMemory {
		return fmt.Errorf("%w: %w", ErrInconclusive, err)
	}
	return err
}

func (c *copier) rehearseInstall(ctx context.Context, tx pgx.Tx, schema *wire.CopySchema) error {
	if err := tx.SendBatch(ctx, c.Term.Statements()).Close(); err != nil {
		return err
	}
	script, err := dropScript(ctx, tx, schema.HasPublic)
	if err != nil {
		return err
	}
	if _, err := tx.Exec(ctx, strings.Join(append(script, `DELETE FROM tidemark.copy_steps`), ";\n")); err != nil {
		return err
	}
	if err := c.copyRoles(ctx, tx, schema.Roles); err != nil {
		return err
	}
	if err := storeSteps(ctx, tx, schema.Steps); err != nil {
		return err
	}
	if err := c.rehearseSteps(ctx, tx, true); err != nil {
		return err
	}
	statements := &pgx.Batch{}
	for _, definition := range schema.Definitions {
		statements.Queue(`SELECT tidemark.bind($1::text::jsonb)`, string(definition))
	}
	if err := tx.SendBatch(ctx, statements).Close(); err != nil {
		return err
	}
	if err := copySettingsAgain(ctx, tx, schema.Roles); err != nil {
		return err
	}
	return c.rehearseSteps(ctx, tx, false)
}

// rehearseSteps tries each step in the ways that runStep does, each under a savepoint.
func (c *copier) rehearseSteps(ctx context.Context, tx pgx.Tx, beforeRows bool) error {
	steps, err := pendingSteps(ctx, tx, beforeRows)
	if err != nil {
		return err
	}
	for _, s := range steps {
		if s.Kind == "EXTENSION" {
			err = c.rehearseExtension(ctx, tx, s)
		} else {
			err = s.try(func(w way) error {
				statements := &pgx.Batch{}
				s.queue(statements, w)
				return pgx.BeginFunc(ctx, tx, func(savepoint pgx.Tx) error { return savepoint.SendBatch(ctx, statements).Close() })
			})
		}
		if err != nil {
			return fmt.Errorf("could not create %s %s: %w", s.Kind, s.Name, err)
		}
	}
	return nil
}

// rehearseExtension cannot give the script a session of its own, as createExtension does. So only a missing extension is a verdict.
func (c *copier) rehearseExtension(ctx context.Context, tx pgx.Tx, s step) error {
	var available, superuser bool
	if err := tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_available_extensions WHERE name = $1), EXISTS (SELECT FROM pg_authid WHERE rolname = $2 AND rolsuper)`,
		s.Name, s.Owner).Scan(&available, &superuser); err != nil {
		return err
	}
	if !available {
		return errors.New("it is not installed on this server")
	}
	owner := pgx.Identifier{s.Owner}.Sanitize()
	statements := &pgx.Batch{}
	if !superuser {
		statements.Queue(`ALTER ROLE ` + owner + ` SUPERUSER`)
	}
	s.queue(statements, way{asOwner: true})
	if !superuser {
		statements.Queue(`ALTER ROLE ` + owner + ` NOSUPERUSER`)
	}
	err := tx.SendBatch(ctx, statements).Close()
	if database.ServerError(err).SeverityUnlocalized == "ERROR" {
		return fmt.Errorf("%w: %w", ErrInconclusive, err)
	}
	return err
}
