package overflow

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const sweepEvery = time.Hour

// tidy removes the spans that the twin has released, and all of them once the slot lies beyond the last.
//
// The records go first. A record without its objects would make a reader wait for them, while objects without a record only take room.
func (k *Keeper) tidy(ctx context.Context, q database.Querier, logger *slog.Logger) error {
	rows, _ := q.Query(ctx, `
		DELETE FROM tidemark.overflow WHERE to_lsn <= pg_lsn($1::bigint)
		    OR (SELECT max(to_lsn) FROM tidemark.overflow) < (SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = $2)
		RETURNING `+database.SpanColumns, int64(k.released.Load()), database.SlotName)
	spans, err := pgx.CollectRows(rows, pgx.RowToStructByPos[database.Span])
	if err != nil || len(spans) == 0 {
		return err
	}
	store, err := archive.Open(k.config)
	for i := 0; err == nil && i < len(spans); i++ {
		err = remove(ctx, store, k.server.Node, spans[i])
	}
	if err != nil {
		logger.Warn("could not remove a part of the log from the archive, so that is done in a week", "error", err)
	}
	return nil
}

// Clear is for a leader that has become a standby, and has saved the report of its lost writes. It returns once no span is left.
func (k *Keeper) Clear(ctx context.Context, logger *slog.Logger) error {
	conn, err := database.Connect(ctx, k.server, "overflow")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	k.released.Store(0)
	for {
		var left bool
		if err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.overflow)`).Scan(&left); err != nil || !left {
			return err
		}
		if err := k.tidy(ctx, conn, logger); err != nil {
			return err
		}
		if err := supervise.Pause(ctx, idleEvery); err != nil {
			return err
		}
	}
}

// sweep removes this cluster's objects that no record names, as when an agent died amid a span. The server may be on an older disk than
// the one that has their records, so it waits until they are older than any overflow can be.
func (k *Keeper) sweep(ctx context.Context, q database.Querier, logger *slog.Logger, now time.Time) {
	store, err := archive.Open(k.config)
	if err != nil {
		return // there is none
	}
	var recorded []string
	objects, err := store.ListOverflow(ctx, k.server.Node)
	if err == nil {
		err = q.QueryRow(ctx, `SELECT ARRAY(SELECT name FROM tidemark.overflow ORDER BY name COLLATE "C")`).Scan(&recorded)
	}
	for i := 0; err == nil && i < len(objects); i++ {
		name, made, ok := parsePartName(k.server.Cluster, objects[i])
		if _, isRecorded := slices.BinarySearch(recorded, name); ok && !isRecorded && now.Sub(made) > longestKept {
			err = store.DeleteOverflow(ctx, k.server.Node, objects[i])
		}
	}
	if err != nil && ctx.Err() == nil {
		logger.Warn("could not remove leftover parts of the log from the archive", "error", err)
	}
}
