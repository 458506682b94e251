package initcopy

import (
	"context"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// mayCopy refuses if a copy would destroy rows that nobody asked to give up.
func (c *copier) mayCopy(ctx context.Context, s state) error {
	if s.unfinishedCopy() && s.reign != 0 && s.reign == c.TwinID.GetReign() && !s.wanted {
		return nil // going on drops nothing, and copyTables asks mayStartAgain if the plan does not allow that
	}
	return c.mayStartAgain(ctx, s)
}

// mayStartAgain is mayCopy for a copy that will drop the replicated schemas.
func (c *copier) mayStartAgain(ctx context.Context, s state) error {
	var tracked bool
	if err := c.Conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.tables)`).Scan(&tracked); err != nil {
		return err
	}
	if tracked && s.stage != stageClear && !s.unfinishedCopy() && !s.wanted {
		return problem.New(problem.Refused, "cannot copy into server %q: it holds rows of an earlier reign, and no record of them", c.Server.Name).
			WithHint(`If it was the primary, run "tidemark rejoin". To give its rows up, run "tidemark recopy --node %s".`, c.Server.Node)
	}
	// A replica has unlogged tables and materialized views with no identity, so those count only on a new node.
	// A former primary and a refilled node have no stage either, but their tables have identities.
	if err := schema.RequireNoForeignTables(ctx, c.Conn, c.Server, s.stage == stageNone && !tracked); err != nil {
		return err
	}
	return schema.RequireNoLocalData(ctx, c.Conn)
}

// begin drops the replicated schemas, and stores the plan of a new copy.
func (c *copier) begin(ctx context.Context, plan *wire.CopyPlan) error {
	// Until the plan is stored, this attempt's reign of zero makes the next attempt start here again.
	statements := c.Term.Statements()
	queueStart(statements, stageSchema)
	statements.Queue(`DELETE FROM tidemark.restore`) // one that was given up must not be resumed on top of the copy
	queueSecretsOfCopy(statements, plan.Schema.Roles)
	schema.QueueNoteRolesThatLose(statements, plan.Schema.Roles)
	if err := c.Conn.SendBatch(ctx, statements).Close(); err != nil {
		return err
	}
	if err := c.loader().DropSchemas(ctx, plan.Schema.HasPublic); err != nil {
		return err
	}

	contents := history.NewContents()
	for _, text := range plan.Schema.Definitions {
		d, err := change.ParseDefinition(text)
		if err != nil {
			return err
		}
		contents.Definitions[d.ID] = d
	}
	contents.SeeSample(&wire.Cut{Sequences: plan.Sequences}, 0)
	dump, err := proto.Marshal(plan.Schema)
	if err != nil {
		return err
	}
	return c.Term.Hold(ctx, c.Conn, func(tx pgx.Tx) error {
		if err := c.loader().CopyRoles(ctx, tx, plan.Schema.Roles); err != nil {
			return err
		}
		if err := schema.StoreDump(ctx, tx, plan.Schema); err != nil {
			return err
		}
		if _, err := tx.Exec(ctx, `UPDATE tidemark.copy SET reign = $1, slot_lsn = pg_lsn($2::bigint), fingerprint = $3, summary = $4, schema = $5`,
			int64(c.TwinID.Reign), int64(plan.Slot), planDigest(plan), contents.FullSummary(), dump); err != nil {
			return err
		}
		var tables []int64
		for id, d := range contents.Definitions {
			if d.IsTable() {
				tables = append(tables, int64(id))
			}
		}
		return storePieces(ctx, tx, plan, tables)
	})
}
