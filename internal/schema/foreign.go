package schema

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// This file keeps a copy or a refill from dropping a table that Tidemark did not make. From the transaction that creates it on,
// each of Tidemark's own has an identity in tidemark.tables or a row in tidemark.copy_tables. So the same test holds at every stage.
// That includes the tables that an extension's script makes in a copy or a restore.

// foreignTables lists the first few tables that Tidemark did not make, among the rows c of pg_class that pass a condition.
// The table that pg_repack fills is the primary's although it has no identity: see is_copy_for_repack in the extension.
func foreignTables(condition string) string {
	return `ARRAY(
		SELECT c.oid::regclass::text FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
		WHERE ` + replicatedSchema + ` AND (` + condition + `)
		  AND NOT EXISTS (SELECT FROM tidemark.tables WHERE relid = c.oid)
		  AND NOT EXISTS (SELECT FROM tidemark.copy_tables WHERE relid = c.oid)
		  AND NOT (n.nspname = 'repack' AND c.relname ~ '^table_[0-9]+$' AND EXISTS (SELECT FROM pg_extension WHERE extname = 'pg_repack'))
		ORDER BY 1 LIMIT 5)`
}

const loggedTable = `c.relkind = 'r' AND c.relpersistence = 'p'`

// pruneMadeTables forgets the tables that are gone or have an identity, since another table may get such an OID one day.
const pruneMadeTables = `
	DELETE FROM tidemark.copy_tables m
	WHERE NOT EXISTS (SELECT FROM pg_class c WHERE c.oid = m.relid AND NOT EXISTS (SELECT FROM tidemark.tables t WHERE t.relid = c.oid))`

// QueuePruneMadeTables ends a refill or a salvage. Until then a replayed statement may still take a table's identity away.
func QueuePruneMadeTables(statements *pgx.Batch) { statements.Queue(pruneMadeTables) }

func RequireNoForeignTables(ctx context.Context, q database.Querier, server config.Server, unloggedToo bool) error {
	var foreign []string
	err := q.QueryRow(ctx, `SELECT `+foreignTables(loggedTable+` OR $1 AND c.relkind IN ('r', 'm')`), unloggedToo).Scan(&foreign)
	if err != nil || len(foreign) == 0 {
		return err
	}
	return foreignTablesRefusal(server, foreign)
}

func foreignTablesRefusal(server config.Server, foreign []string) error {
	return problem.New(problem.Refused, "cannot copy into server %q: it holds tables that Tidemark did not make", server.Name).
		WithDetail("Among them are %s.", strings.Join(foreign, ", ")).
		WithHint("Drop them, or move them to a schema that is in exclude_schemas. " +
			"For an extension's table, do that to the extension. The copy then starts by itself.")
}

// Drop runs sql on worker, and commits it unless it has dropped something that is not Tidemark's. worker must not be l.Conn.
func (l *Loader) Drop(ctx context.Context, worker *pgx.Conn, sql string) error {
	return l.Term.Hold(ctx, worker, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, sql); err != nil {
			return err
		}
		return l.mayCommitDrop(ctx, tx)
	})
}

// mayCommitDrop refuses if a transaction has dropped a table that Tidemark did not make, or values of an excluded schema.
//
// No look before a drop can tell, because the drop waits for whoever is creating a table, and then takes that too. Afterwards the
// transaction holds an exclusive lock on all that it has dropped, and another session, l.Conn, still sees every one of those.
func (l *Loader) mayCommitDrop(ctx context.Context, drop pgx.Tx) error {
	// A table that has only lost a foreign key is locked too. It must not count, since RequireNoLocalData is too slow to ask for each shard.
	// OFFSET 0 keeps the planner from hashing a whole catalog.
	var gone []uint32
	var lostColumn bool
	if err := drop.QueryRow(ctx, `
		SELECT array_agg(relation) FILTER (WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = relation OFFSET 0)),
		       bool_or(EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation AND attisdropped AND xmin = pg_current_xact_id()::xid OFFSET 0)) IS TRUE
		FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode = 'AccessExclusiveLock'`).
		Scan(&gone, &lostColumn); err != nil || len(gone) == 0 && !lostColumn {
		return err
	}
	// Any table may store the rows of what has lost a column, and such a table is not locked.
	if lostColumn {
		if err := RequireNoForeignTables(ctx, l.Conn, l.Server, false); err != nil {
			return err
		}
		return RequireNoLocalData(ctx, l.Conn)
	}
	var foreign []string
	var reachesLocal bool
	if err := l.Conn.QueryRow(ctx, `
		SELECT `+foreignTables(loggedTable+` AND c.oid = ANY ($1)`)+`, EXISTS (
			SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
			WHERE c.oid = ANY ($1) AND c.relkind IN ('r', 'm', 'c') AND n.nspname = ANY ((SELECT excluded_schemas FROM tidemark.node)::name[]))`, gone).
		Scan(&foreign, &reachesLocal); err != nil {
		return err
	}
	if len(foreign) > 0 {
		return foreignTablesRefusal(l.Server, foreign)
	}
	if reachesLocal {
		return RequireNoLocalData(ctx, l.Conn)
	}
	return nil
}

// MayRefill refuses if a refill would destroy rows that the archive never had, by the rules for a copy.
func MayRefill(ctx context.Context, q database.Querier, server config.Server) error {
	return RequireNoForeignTables(ctx, q, server, false)
}
