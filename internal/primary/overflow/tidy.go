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

// Sweep removes this cluster's objects that no record names, as when an agent died amid a span, or a primary lost its disk.
// It is for a leader in either role, and looks once an hour until ctx ends.
func (k *Keeper) Sweep(ctx context.Context, logger *slog.Logger) {
	for k.config.Archive.URL != "" && supervise.Pause(ctx, time.Until(k.sweptAt.Add(sweepEvery))) == nil {
		k.sweptAt = time.Now()
		if err := k.sweep(ctx, k.recorded); err != nil && ctx.Err() == nil {
			logger.Warn("could not remove leftover parts of the log from the archive", "error", err)
		}
	}
}

// recorded gives the names of the server's spans.
func (k *Keeper) recorded(ctx context.Context) (names []string, err error) {
	conn, err := database.Connect(ctx, k.server, "overflow")
	if err != nil {
		return nil, err
	}
	defer database.Close(conn)
	err = conn.QueryRow(ctx, `SELECT ARRAY(SELECT name FROM tidemark.overflow ORDER BY name COLLATE "C")`).Scan(&names)
	return names, err
}

// sweep is one look. The server may be on an older disk than the one that has an object's record, so an object stays until it is older
// than any overflow can be.
func (k *Keeper) sweep(ctx context.Context, recorded func(context.Context) (sorted []string, err error)) error {
	store, err := archive.Open(k.config)
	if err != nil {
		return err
	}
	objects, err := store.ListOverflow(ctx, k.server.Node)
	if err != nil || len(objects) == 0 {
		return err
	}
	names, err := recorded(ctx)
	for i := 0; err == nil && i < len(objects); i++ {
		name, made, ok := parsePartName(k.server.Cluster, objects[i])
		if _, isRecorded := slices.BinarySearch(names, name); ok && !isRecorded && time.Since(made) > longestKept {
			err = store.DeleteOverflow(ctx, k.server.Node, objects[i])
		}
	}
	return err
}
