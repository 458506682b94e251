package initcopy

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/schema"
)

// This file keeps the state of a salvage, by which a session refills a node that has lost its disk.

// StageSalvage is the Progress.Stage of a node that is restored from the archive, and applies the sync points that this lacks.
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

// QueueSalvaging marks tables that have just been restored to u as those of a salvage. If they have their secrets, they count as a copy
// of this reign. It has no snapshots, since it is a cut by timestamp from the start.
func QueueSalvaging(statements *pgx.Batch, u fleet.Timestamp, hasSecrets bool) {
	statements.Queue(`DELETE FROM tidemark.copy_snapshots`)
	statements.Queue(`DELETE FROM tidemark.copy`)
	statements.Queue(`
		INSERT INTO tidemark.copy (stage, ready_at, salvaged_in, reign, first_point)
		SELECT $1, $2, reign, CASE WHEN $3 THEN reign ELSE 0 END, (SELECT min(number) FROM tidemark.markers) FROM tidemark.node`,
		stageDone, int64(u), hasSecrets)
}

// BeginRewind asks for a new copy, until QueueRewound takes that back. Tables that are left half rewound fit no position in the stream.
func BeginRewind(ctx context.Context, q database.Querier) error {
	_, err := q.Exec(ctx, `UPDATE tidemark.copy SET wanted_in = reign`)
	return err
}

// QueueRewound is QueueSalvaging for a copy that has been taken back to u. It keeps its schema, which the base snapshot will need.
func QueueRewound(statements *pgx.Batch, u fleet.Timestamp) {
	statements.Queue(`DELETE FROM tidemark.copy_snapshots`)
	statements.Queue(`DELETE FROM tidemark.batches WHERE u = 0`)
	statements.Queue(`UPDATE tidemark.copy SET ready_at = $1, salvaged_in = reign, wanted_in = CASE WHEN accepts_unarchived THEN wanted_in END`, int64(u))
}

// KeepSchema makes a salvage that has just been restored count as a copy that was rewound.
func KeepSchema(ctx context.Context, q database.Querier, server config.Server, definitions map[change.TableID]change.Definition) error {
	dump, err := schema.Describe(ctx, server)
	if err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(definitions)) {
		dump.Definitions = append(dump.Definitions, definitions[id].JSON)
	}
	stored, err := proto.Marshal(dump)
	if err == nil {
		_, err = q.Exec(ctx, `UPDATE tidemark.copy SET schema = $1, fingerprint = ''`, stored)
	}
	return err
}

// RewoundTo is SQL for the U at which the books of such a copy were opened. It is NULL, or the U of no such batch, for any other node.
const RewoundTo = `(SELECT ready_at FROM tidemark.copy WHERE fingerprint IS NOT NULL AND NOT EXISTS (SELECT FROM tidemark.copy_snapshots))`

// Salvaging reports whether the node's tables are those of a salvage in this reign.
func Salvaging(ctx context.Context, q database.Querier) (salvaging bool, err error) {
	err = q.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.copy c JOIN tidemark.node n ON c.salvaged_in = n.reign)`).Scan(&salvaging)
	return salvaging, err
}

// SalvagedFrom gives the U of the sync point that such a salvage has restored, or 0.
func SalvagedFrom(ctx context.Context, q database.Querier) (u fleet.Timestamp, err error) {
	err = q.QueryRow(ctx, `SELECT coalesce(max(c.ready_at), 0) FROM tidemark.copy c JOIN tidemark.node n ON c.salvaged_in = n.reign`).Scan(&u)
	return u, err
}

// IsDueForSalvage reports whether a salvage is under way, or would be tried because the node has neither tables nor the start of a copy.
func IsDueForSalvage(ctx context.Context, q database.Querier) (due bool, err error) {
	err = q.QueryRow(ctx, `
		SELECT c.wanted_in IS DISTINCT FROM n.reign
		   AND (c.salvaged_in = n.reign OR coalesce(c.reign, 0) = 0 AND NOT EXISTS (SELECT FROM tidemark.batches)) IS TRUE
		FROM tidemark.node n LEFT JOIN tidemark.copy c ON true`).Scan(&due)
	if errors.Is(err, pgx.ErrNoRows) {
		return true, nil // it is not even enrolled
	}
	return due, err
}

// EndSalvage reports whether the node's tables are those of a salvage. It then asks for a new copy, unless that has succeeded and they have their secrets.
func EndSalvage(ctx context.Context, conn *pgx.Conn, term history.Term, succeeded bool) (salvaged, requested bool, err error) {
	err = term.Hold(ctx, conn, func(tx pgx.Tx) error {
		return tx.QueryRow(ctx, `
			WITH ended AS (
				UPDATE tidemark.copy c SET salvaged_in = CASE WHEN $1 AND c.reign = n.reign THEN NULL ELSE n.reign END,
				                           wanted_in = CASE WHEN $1 AND c.reign = n.reign THEN wanted_in ELSE n.reign END
				FROM tidemark.node n WHERE c.salvaged_in = n.reign RETURNING c.wanted_in = n.reign AS wanted)
			SELECT count(*) > 0, bool_or(wanted) IS TRUE FROM ended`, succeeded).Scan(&salvaged, &requested)
	})
	return salvaged, requested, err
}

// ForgetSalvage is for a node that has been salvaged in order to open as a primary.
func ForgetSalvage(ctx context.Context, conn *pgx.Conn, term history.Term) error {
	statements := term.Statements()
	statements.Queue(`DELETE FROM tidemark.copy`)
	return conn.SendBatch(ctx, statements).Close()
}
