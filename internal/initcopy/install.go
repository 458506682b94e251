package initcopy

import (
	"context"
	"errors"
	"regexp"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// This file lends the copy's way of moving a schema to the archive.

// Describe dumps a server's schema and roles under a new snapshot. It leaves the definitions to the caller.
func Describe(ctx context.Context, server config.Server) (*wire.CopySchema, error) {
	const purpose = "archive dump" // tidemark.end_blockers knows it by this name, and lets no schema change wait for it
	conn, err := database.Connect(ctx, server, purpose)
	if err != nil {
		return nil, err
	}
	defer database.Close(conn)
	schema := &wire.CopySchema{}
	return schema, pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(tx pgx.Tx) (err error) {
		var export string
		updated, err := database.Updated(ctx, tx)
		if err != nil {
			return err
		}
		if err := tx.QueryRow(ctx, `SELECT pg_export_snapshot(), to_regnamespace('public') IS NOT NULL, (`+readRoles+`)`, updated).
			Scan(&export, &schema.HasPublic, &schema.Roles); err != nil {
			return err
		}
		schema.Steps, err = DumpSchema(ctx, server, tx, export, purpose)
		return err
	})
}

// CopiedSchema gives the schema that the node was copied with, if it still has all its history since. Else it is nil.
func CopiedSchema(ctx context.Context, q database.Querier) (*wire.CopySchema, error) {
	var stored []byte
	err := q.QueryRow(ctx, `
		SELECT schema FROM tidemark.copy
		WHERE stage = $1 AND schema IS NOT NULL AND ARRAY(SELECT u FROM tidemark.batches WHERE opens) IN ('{0}', ARRAY[`+RewoundTo+`])`, stageDone).Scan(&stored)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	schema := &wire.CopySchema{}
	return schema, proto.Unmarshal(stored, schema)
}

// mayHaveSecrets spares most steps the way to the server, which has the last word.
var mayHaveSecrets = regexp.MustCompile(`(?i)\b(OPTIONS|SET)\b`)

// OpenForms gives the text of each step without the values of foreign objects' options and of custom settings.
func OpenForms(ctx context.Context, q database.Querier, steps []*wire.CopyStep) ([]string, error) {
	open := make([]string, len(steps))
	statements := &pgx.Batch{}
	for i, step := range steps {
		if open[i] = step.Sql; step.Kind != KindTraits && mayHaveSecrets.MatchString(step.Sql) {
			statements.Queue(`SELECT tidemark.without_secrets($1, true)`, step.Sql).QueryRow(func(row pgx.Row) error { return row.Scan(&open[i]) })
		}
	}
	return open, q.SendBatch(ctx, statements).Close()
}

// Install replaces the replicated schemas with empty tables that have their identities, and can take rows. After an error it
// goes on where it stopped, until the caller deletes the row of tidemark.copy. It does not use the twin. The workers come from
// ConnectWorker.
func Install(ctx context.Context, env Env, workers []*pgx.Conn, schema *wire.CopySchema) error {
	c := &copier{Env: env, workers: workers}
	state, err := readState(ctx, c.Conn)
	if err != nil || state.stage == stageRows {
		return err
	}
	if state.stage != stageSchema {
		if err := c.dropSchemas(ctx, schema.HasPublic); err != nil {
			return err
		}
		if err := holding(ctx, c.Conn, c.Term, func(tx pgx.Tx) error {
			statements := &pgx.Batch{}
			queueStart(statements, stageSchema)
			if err := tx.SendBatch(ctx, statements).Close(); err != nil {
				return err
			}
			if err := c.copyRoles(ctx, tx, schema.Roles); err != nil {
				return err
			}
			return storeSteps(ctx, tx, schema.Steps)
		}); err != nil {
			return err
		}
	}
	if err := c.runSteps(ctx, "schema", true); err != nil {
		return err
	}
	return c.bind(ctx, &wire.CopyPlan{Schema: schema})
}

// Complete creates what Install has left out: indexes, constraints, views, grants and so on. It too can be repeated.
func Complete(ctx context.Context, env Env, workers []*pgx.Conn) error {
	c := &copier{Env: env, workers: workers}
	return c.runSteps(ctx, "indexes", false)
}
