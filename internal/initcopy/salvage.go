package initcopy

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
)

// This file keeps the state of a salvage, which a session runs before it copies a node that has lost its disk.

// StageSalvage is the Progress.Stage of a node that recovers its last sync points for the archive, before it is copied.
const StageSalvage = "salvage"

// AwaitsCopy reports whether no copy has begun. If one would not be allowed to replace what the node holds, the error is its refusal.
// A restore from the archive goes through the stages of a copy, but has no reign.
func AwaitsCopy(ctx context.Context, conn *pgx.Conn, server config.Server) (bool, error) {
	s, err := readState(ctx, conn)
	if err != nil || s.reign != 0 {
		return false, err
	}
	// A salvage that goes on drops nothing. It cannot wait for an operator, since the twin keeps its log only for a while.
	var restoring bool
	if err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.restore)`).Scan(&restoring); err != nil || restoring && s.unfinishedCopy() {
		return err == nil, err
	}
	c := &copier{Env: Env{Conn: conn, Server: server}}
	err = c.mayCopy(ctx, s)
	return err == nil, err
}

// QueueSalvaging marks tables that have just been restored as those of a salvage.
func QueueSalvaging(statements *pgx.Batch) {
	statements.Queue(`DELETE FROM tidemark.copy`)
	statements.Queue(`INSERT INTO tidemark.copy (stage, salvaged_in) SELECT $1, reign FROM tidemark.node`, stageDone)
}

// Salvaging reports whether the node's tables are those of a salvage in this reign.
func Salvaging(ctx context.Context, q database.Querier) (salvaging bool, err error) {
	err = q.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.copy c JOIN tidemark.node n ON c.salvaged_in = n.reign)`).Scan(&salvaging)
	return salvaging, err
}

// EndSalvage asks for a new copy if the node's tables are those of a salvage, and reports whether they are.
func EndSalvage(ctx context.Context, conn *pgx.Conn, term history.Term) (requested bool, err error) {
	err = holding(ctx, conn, term, func(tx pgx.Tx) error {
		tag, err := tx.Exec(ctx, `UPDATE tidemark.copy c SET wanted_in = n.reign FROM tidemark.node n WHERE c.salvaged_in = n.reign`)
		requested = tag.RowsAffected() > 0
		return err
	})
	return requested, err
}
