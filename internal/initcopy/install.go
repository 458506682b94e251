package initcopy

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// This file lets a restore load a schema in the stages of a copy, so that it can go on after an interruption.

// CopiedSchema gives the schema that the node was copied with, if it still has all its schema changes since. Else it is nil.
func CopiedSchema(ctx context.Context, q database.Querier) (*wire.CopySchema, error) {
	var stored []byte
	err := q.QueryRow(ctx, `
		SELECT schema FROM tidemark.copy
		WHERE stage = $1 AND schema IS NOT NULL
		  AND ARRAY(SELECT CASE WHEN u < ready_at THEN 0 ELSE u END FROM tidemark.batches WHERE opens) IN ('{0}', ARRAY[`+RewoundTo+`])`, stageDone).Scan(&stored)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	dump := &wire.CopySchema{}
	return dump, proto.Unmarshal(stored, dump)
}

// Install replaces the replicated schemas with empty tables that have their identities, and can take rows. After an error it
// goes on where it stopped, until the caller deletes the row of tidemark.copy. It does not use the twin. The workers come from
// ConnectWorker.
func Install(ctx context.Context, env Env, workers []*pgx.Conn, dump *wire.CopySchema) error {
	c := &copier{Env: env, workers: workers}
	state, err := readState(ctx, c.Conn)
	if err != nil || state.stage == stageRows {
		return err
	}
	if state.stage != stageSchema {
		if err := c.loader().DropSchemas(ctx, dump.HasPublic); err != nil {
			return err
		}
		if err := c.Term.Hold(ctx, c.Conn, func(tx pgx.Tx) error {
			statements := &pgx.Batch{}
			queueStart(statements, stageSchema)
			if err := tx.SendBatch(ctx, statements).Close(); err != nil {
				return err
			}
			if err := c.loader().CopyRoles(ctx, tx, dump.Roles); err != nil {
				return err
			}
			return schema.StoreDump(ctx, tx, dump)
		}); err != nil {
			return err
		}
	}
	if err := c.loader().RunSteps(ctx, "schema", true); err != nil {
		return err
	}
	return c.bind(ctx, &wire.CopyPlan{Schema: dump})
}

// Complete creates what Install has left out: indexes, constraints, views, grants and so on. It too can be repeated.
func Complete(ctx context.Context, env Env, workers []*pgx.Conn) error {
	c := &copier{Env: env, workers: workers}
	return c.loader().RunSteps(ctx, "indexes", false)
}

// bind gives the tables their identities, and ends the stage.
func (c *copier) bind(ctx context.Context, plan *wire.CopyPlan) error {
	if err := c.loader().Bind(ctx, plan.Schema.Definitions); err != nil {
		return err
	}
	// An extension's script may have filled its own tables.
	if err := c.emptyUnfinished(ctx); err != nil {
		return err
	}
	return c.Term.Hold(ctx, c.Conn, func(tx pgx.Tx) error {
		if err := schema.CopySettingsAgain(ctx, tx, plan.Schema.Roles); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, `UPDATE tidemark.copy SET stage = $1`, stageRows)
		return err
	})
}
