package archiver

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// While a standby has the catalog of format 3, history cannot hold a change by hand, and yet the next row or statement may rest on one.
// So the session dumps the schema before it begins another batch. The dump waits in tidemark.hand_dumps, as the former release's do,
// and goes to the archive ahead of the next segment. "tidemark upgrade" waits for that. This file serves only that upgrade.

// handDumpUse names the key that seals a waiting dump, which has passwords.
const handDumpUse = "dumps after changes by hand"

// undumpedChanges gives the transactions that have changed the schema by hand and that the archive lacks, if no waiting dump has them all.
func (a *Archiver) undumpedChanges(ctx context.Context, q database.Querier) (pending []uint64, err error) {
	if updated, err := database.Updated(ctx, q); err != nil || updated || !a.Enabled() {
		return nil, err
	}
	err = q.QueryRow(ctx, `
		SELECT (SELECT pending WHERE NOT EXISTS (SELECT FROM tidemark.hand_dumps WHERE covers @> pending))
		FROM (SELECT array_agg(DISTINCT made_by) FROM tidemark.hand_changes WHERE NOT archived) h (pending)`).Scan(&pending)
	return pending, err
}

// RequireHandChangesKept fails if KeepHandChanges has work. A batch that replays a statement asks at its end, since no later dump could
// show the schema before that statement. The next session then applies the batch again.
func (a *Archiver) RequireHandChangesKept(ctx context.Context, q database.Querier) error {
	if pending, err := a.undumpedChanges(ctx, q); err != nil || len(pending) == 0 {
		return err
	}
	return errors.New("the schema has been changed by hand, and is dumped for the archive before the next statement")
}

// KeepHandChanges dumps the schema if it has been changed by hand. The session that has the term calls it after the batch at u.
func (a *Archiver) KeepHandChanges(ctx context.Context, conn *pgx.Conn, term history.Term, u fleet.Timestamp) error {
	pending, err := a.undumpedChanges(ctx, conn)
	if err != nil || len(pending) == 0 {
		return err
	}
	dump, err := schema.Describe(ctx, a.server)
	if err != nil {
		return fmt.Errorf("could not dump the schema after a change by hand: %w", err)
	}
	keys, err := identity.NodeKeys(a.config, a.server)
	if err != nil {
		return err
	}
	plain, err := proto.Marshal(dump)
	if err != nil {
		return err
	}
	sealed, err := keys.Derive(handDumpUse).Seal(plain, nil)
	if err != nil {
		return err
	}
	statements := term.Statements()
	statements.Queue(`
		INSERT INTO tidemark.hand_dumps VALUES ($1, $2, $3) ON CONFLICT (u) DO UPDATE SET covers = excluded.covers, sealed = excluded.sealed`,
		int64(u), pending, sealed)
	// The former release's restores know only base snapshots, and its agent may have applied rows since the change. So one is due too.
	// It goes back to the last change and no further, since older rows may break a constraint that this has added.
	statements.Queue(`
		INSERT INTO tidemark.dump_owed SELECT greatest(1, max(u)) FROM tidemark.batches
		WHERE age(xmin) > (SELECT min(age(made_by::xid)) FROM unnest($1::xid8[]) made_by)`, pending)
	return conn.SendBatch(ctx, statements).Close()
}

// archiveHandDumps stores the dumps that wait, also on a node that has been promoted since.
func (s *shift) archiveHandDumps(ctx context.Context) error {
	for !s.role.Upgraded() {
		if updated, err := database.Updated(ctx, s.conn); err != nil || updated {
			return err
		}
		var u fleet.Timestamp
		var sealed []byte
		err := s.conn.QueryRow(ctx, `SELECT u, sealed FROM tidemark.hand_dumps ORDER BY u LIMIT 1`).Scan(&u, &sealed)
		if errors.Is(err, pgx.ErrNoRows) {
			return nil
		} else if err != nil {
			return err
		}
		if err := s.archiveHandDump(ctx, u, sealed); err != nil {
			return fmt.Errorf("could not archive the dump of a change by hand: %w", err)
		}
		if _, err := s.conn.Exec(ctx, `
			WITH stored AS (DELETE FROM tidemark.hand_dumps WHERE (u, sealed) = ($1, $2) RETURNING covers)
			UPDATE tidemark.hand_changes SET archived = true FROM stored WHERE made_by = ANY (covers)`, int64(u), sealed); err != nil {
			return err
		}
	}
	return nil
}

func (s *shift) archiveHandDump(ctx context.Context, u fleet.Timestamp, sealed []byte) error {
	keys, err := identity.NodeKeys(s.config, s.server)
	if err != nil {
		return err
	}
	plain, err := keys.Derive(handDumpUse).Open(sealed, nil)
	if err != nil {
		return err
	}
	dump := &wire.CopySchema{}
	if err := proto.Unmarshal(plain, dump); err != nil {
		return err
	}
	if err := s.seal(ctx, s.conn, dump); err != nil {
		return err
	}
	if err := s.requireSameArchive(ctx); err != nil {
		return err
	}
	if err := s.archive.KeepStandbyDump(ctx, s.server.Node, u, dump, s.scratch); err != nil {
		return err
	}
	return s.requireSameArchive(ctx) // the mount may have gone in between
}
