package verify

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// discarding is a batch that emptied or dropped large tables, whose files were set aside unread, or that dropped columns whose values stayed in their rows.
type discarding struct {
	U fleet.Timestamp
	// Before is the batch before it, and First the first sync point that does not need the files.
	Before fleet.Timestamp
	First  uint64
	Tables []int64
}

// keptColumns lists the drops of columns whose values a read of the past still takes from what the table held. After a repair it takes none.
const keptColumns = `(SELECT DISTINCT table_id, u FROM tidemark.dropped_columns kept WHERE NOT EXISTS (
	SELECT FROM tidemark.dropped_columns WHERE table_id = kept.table_id AND u >= kept.u AND state NOT IN ('h', 's')))`

// checkSetAside hashes those files and values. They are part of the live history, but the walk through its deltas does not read them.
func (a *audit) checkSetAside(ctx context.Context, shard string) error {
	var all []discarding
	err := a.connected(ctx, func(conn *pgx.Conn) (err error) {
		rows, _ := conn.Query(ctx, `
			WITH unread AS (
				SELECT table_id, u FROM tidemark.discarded_tables
				UNION SELECT * FROM `+keptColumns+` k WHERE table_id NOT IN (SELECT table_id FROM tidemark.quarantine WHERE damaged = $2))
			SELECT t.u, before.u, first.number, tables FROM (SELECT u, array_agg(table_id) tables FROM unread WHERE u > $1 GROUP BY u) t,
				LATERAL (SELECT u FROM tidemark.batches b WHERE b.u < t.u ORDER BY u DESC LIMIT 1) before,
				LATERAL (SELECT number FROM tidemark.markers m WHERE m.d > t.u AND m.u >= t.u ORDER BY d LIMIT 1) first`, int64(a.role.Base.U), InStandby)
		all, err = pgx.CollectRows(rows, pgx.RowToStructByPos[discarding])
		return err
	})
	for i := 0; err == nil && i < len(all); i++ {
		if err = a.checkDiscarding(ctx, all[i], shard); problem.Has(err, problem.NoSuchPoint) {
			err = nil // they have expired meanwhile
		}
	}
	return err
}

func (a *audit) checkDiscarding(ctx context.Context, d discarding, shard string) error {
	var contents history.Contents
	if err := a.connected(ctx, func(conn *pgx.Conn) (err error) {
		contents, err = contentsAt(ctx, conn, d.Before)
		return err
	}); err != nil {
		return err
	}
	tables := slices.DeleteFunc(d.Tables, func(id int64) bool {
		definition := contents.Definitions[change.TableID(id)]
		return !definition.IsTable() || shard != "" && definition.Schema != shard
	})
	look := a.aside()
	for some := range slices.Chunk(tables, roundTables) {
		if err := look.inParts(ctx, some, func(part []int64) error { return look.checkRead(ctx, part, contents, fleet.Marker{U: d.Before}) }, nil); err != nil {
			return err
		}
	}
	for _, wrong := range look.found {
		m := inTable(contents.Definitions[wrong.TableID], InHistory, "The rows that it had before it was emptied, was dropped or lost a column are damaged, so earlier sync points read wrongly.")
		m.First, m.Last = d.First, d.First
		// Of two findings about one table's history, the later says all that matters.
		if i := slices.IndexFunc(a.found, func(f Mismatch) bool { return f.In == InHistory && f.Shard == m.Shard && f.Table == m.Table }); i >= 0 {
			if a.found[i].First < m.First {
				a.found[i].First, a.found[i].Last, a.found[i].Detail = m.First, m.Last, m.Detail
			}
		} else {
			a.report(m)
		}
		if err := a.amendQuarantine(ctx, func(statements *pgx.Batch) { a.queueQuarantine(statements, m, d.U) }); err != nil {
			return err
		}
	}
	return nil
}
