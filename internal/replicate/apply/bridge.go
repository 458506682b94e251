package apply

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/history"
)

// Cross makes a bridge the start of the next batch, which must end above it. It must come before the first batch.
func (a *Applier) Cross(bridge *history.Bridge) { a.bridge, a.state.Position = bridge, bridge.Position }

// crossBridge removes before it adds, because a unique value may have moved to any other row. The schema changes come in between.
func (b *batch) crossBridge(ctx context.Context) error {
	bridge := b.bridge
	if bridge == nil {
		return nil
	}
	b.bridge = nil
	if err := history.DoubtBases(ctx, b.conn); err != nil {
		return err
	}
	if err := b.applyStaged(ctx, false, bridge.Removed); err != nil {
		return err
	}
	if err := b.replayMissed(ctx, bridge); err != nil {
		return err
	}
	clear(b.rewritten) // their rows do not come through a chunk
	if err := b.findLookups(ctx); err != nil {
		return err
	}
	first, rest := checksum.Sums{}, checksum.Sums{}
	for id, sum := range bridge.Added {
		if b.lookups[id] {
			first[id] = sum
		} else {
			rest[id] = sum
		}
	}
	if err := b.applyStaged(ctx, true, first); err != nil {
		return err
	}
	return b.applyStaged(ctx, true, rest)
}

// replayMissed runs the statements of the gap without letting them read any table, however small. They meet rows that the primary
// never had together: a row's parent has been removed because it was updated, or a row is back after a constraint has come and gone.
func (b *batch) replayMissed(ctx context.Context, bridge *history.Bridge) error {
	if _, err := b.conn.Exec(ctx, `SET tidemark.inline_scan_limit = 0`); err != nil {
		return err
	}
	for _, text := range bridge.SchemaChanges {
		if err := b.changeSchema(ctx, bridge.U, text); err != nil {
			return err
		}
	}
	_, err := b.conn.Exec(ctx, `RESET tidemark.inline_scan_limit`)
	return err
}

// applyStaged applies the deltas of some tables side by side. They never leave the server. The resync has hashed them, and has
// checked the outcome against the primary's rows.
func (b *batch) applyStaged(ctx context.Context, inserts bool, sums checksum.Sums) error {
	b.step++
	tables := make(chan change.TableID, len(sums))
	for _, id := range slices.Sorted(maps.Keys(sums)) {
		tables <- id
	}
	close(tables)
	conns := []*pgx.Conn{b.conn}
	if !b.inTransaction {
		conns = nil
		for i := range min(b.limits.Lanes, len(sums)) {
			conn, err := b.lane(ctx, i)
			if err != nil {
				return err
			}
			conns = append(conns, conn)
		}
	}
	lanes, ctx := errgroup.WithContext(ctx)
	for _, conn := range conns {
		lanes.Go(func() error {
			for id := range tables {
				for number, more := 0, true; more; number++ {
					tag, err := conn.Exec(ctx, `
						SELECT tidemark.apply($1, $2, $3, ARRAY[table_id], ARRAY[delta]) FROM tidemark.resync_deltas
						WHERE (table_id, inserts, number) = ($4, $5, $6)`, int64(b.term), int64(b.end.U), b.step, int64(id), inserts, number)
					if err != nil {
						return err
					}
					more = tag.RowsAffected() > 0
				}
			}
			return nil
		})
	}
	if err := lanes.Wait(); err != nil {
		return err
	}
	for id, sum := range sums {
		b.expected[id] = b.expected[id].Plus(sum.Tag())
		b.changes[b.state.Definitions[id].Schema] += max(sum.Rows, -sum.Rows)
	}
	b.count(sums)
	return nil
}
