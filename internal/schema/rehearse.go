package schema

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Rehearsal does what Install and Complete would, in one transaction that never commits. So it shows that a schema can be built
// on this server before anything is dropped for it. Readers of the replicated schemas wait until it is closed.
type Rehearsal struct {
	// Conn is inside the transaction. The caller may do more there, but must not end it.
	Conn *pgx.Conn

	loader *Loader
	schema *wire.CopySchema
	tx     pgx.Tx
}

// BeginRehearsal must be followed by Close, unless it fails.
func (l *Loader) BeginRehearsal(ctx context.Context, schema *wire.CopySchema) (*Rehearsal, error) {
	// A promotion ends the readers that keep a session of this name waiting.
	conn, err := connectWithPath(ctx, l.Server, "restore", pathOfExtensions(schema.Steps))
	if err != nil {
		return nil, err
	}
	tx, err := conn.Begin(ctx)
	if err != nil {
		database.Close(conn)
		return nil, err
	}
	return &Rehearsal{Conn: conn, loader: l, schema: schema, tx: tx}, nil
}

// Close takes everything back.
func (r *Rehearsal) Close(ctx context.Context) {
	_ = r.tx.Rollback(ctx) // if this fails, the end of the session does the same
	database.Close(r.Conn)
}

// Attempt runs work under a savepoint, so that the rehearsal can go on if it fails.
func (r *Rehearsal) Attempt(ctx context.Context, statements *pgx.Batch) error {
	return pgx.BeginFunc(ctx, r.tx, func(savepoint pgx.Tx) error { return savepoint.SendBatch(ctx, statements).Close() })
}

var extensionSchema = regexp.MustCompile(` WITH SCHEMA (` + identifier + `)`)

// pathOfExtensions is the search path that a rehearsal's session starts with. It cannot give each extension's script a session of
// its own, as createExtension does, so this one path serves them all.
func pathOfExtensions(steps []*wire.CopyStep) string {
	path := []string{"pg_catalog"}
	for _, s := range steps {
		if s.Kind != "EXTENSION" {
			continue
		}
		if match := extensionSchema.FindStringSubmatch(s.Sql); match != nil {
			path = append(path, strings.TrimSuffix(match[1], ";"))
		}
	}
	return strings.Join(path, ", ")
}

// Install drops the replicated schemas, and creates empty tables that have their identities.
func (r *Rehearsal) Install(ctx context.Context) error {
	statements := r.loader.Term.Statements()
	statements.Queue(useDumpedPath)
	if err := r.tx.SendBatch(ctx, statements).Close(); err != nil {
		return err
	}
	script, err := dropScript(ctx, r.tx, r.schema.HasPublic)
	if err != nil {
		return err
	}
	if _, err := r.tx.Exec(ctx, strings.Join(append(script, `DELETE FROM tidemark.copy_steps`), ";\n")); err != nil {
		return err
	}
	if err := r.loader.CopyRoles(ctx, r.tx, r.schema.Roles); err != nil {
		return err
	}
	if err := storeSteps(ctx, r.tx, r.schema.Steps); err != nil {
		return err
	}
	if err := r.runSteps(ctx, true); err != nil {
		return err
	}
	statements = &pgx.Batch{}
	for _, definition := range r.schema.Definitions {
		statements.Queue(`SELECT tidemark.bind($1::text::jsonb)`, string(definition))
	}
	if err := r.tx.SendBatch(ctx, statements).Close(); err != nil {
		return err
	}
	return CopySettingsAgain(ctx, r.tx, r.schema.Roles)
}

// Complete creates what Install has left out. A second call does nothing.
func (r *Rehearsal) Complete(ctx context.Context) error {
	return r.runSteps(ctx, false)
}

// runSteps tries each step in the ways that runStep does.
func (r *Rehearsal) runSteps(ctx context.Context, beforeRows bool) error {
	steps, err := pendingSteps(ctx, r.tx, beforeRows)
	if err != nil {
		return err
	}
	for _, s := range steps {
		if s.Kind == "EXTENSION" {
			err = r.createExtension(ctx, s)
		} else {
			err = s.try(func(w way) error {
				statements := &pgx.Batch{}
				s.queueOnce(statements, w)
				return r.Attempt(ctx, statements)
			})
		}
		if r.loader.leavesOut(s, err) {
			_, err = r.tx.Exec(ctx, `DELETE FROM tidemark.copy_steps WHERE number = $1`, s.Number)
		}
		if err != nil {
			return fmt.Errorf("could not create %s %s: %w", s.Kind, s.Name, err)
		}
	}
	return nil
}

func (r *Rehearsal) createExtension(ctx context.Context, s step) error {
	var superuser bool
	if err := r.tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_authid WHERE rolname = $1 AND rolsuper)`, s.Owner).Scan(&superuser); err != nil {
		return err
	}
	owner := pgx.Identifier{s.Owner}.Sanitize()
	return r.loader.inAnyVersion(s, func(s step) error {
		statements := &pgx.Batch{}
		if !superuser {
			statements.Queue(`ALTER ROLE ` + owner + ` SUPERUSER`)
		}
		s.queueOnce(statements, way{asOwner: true})
		if !superuser {
			statements.Queue(`ALTER ROLE ` + owner + ` NOSUPERUSER`)
		}
		statements.Queue(useDumpedPath)
		return r.Attempt(ctx, statements)
	})
}
