package rejoin

import (
	"context"
	"fmt"
	"maps"
	"math"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/store"
)

// mismatch says how the node differs from its twin at the base.
type mismatch string

func (m mismatch) Error() string { return string(m) }

// rewind undoes the saved history, and then reads every row. The log alone proves nothing: a slot that was moved or made
// anew would simply show fewer commits.
func (f *follower) rewind(ctx context.Context, base history.State) error {
	floor, err := f.undoFloor(ctx)
	if err != nil {
		return err
	}
	err = history.Undo(ctx, f.conn, f.term, floor)
	if e := database.ServerError(err); e.Code == database.RowDiverged {
		err = mismatch("its log does not explain its rows: " + e.Message)
	}
	if err == nil {
		err = f.compareDefinitions(ctx, base)
	}
	if err == nil {
		err = f.compareRows(ctx, base)
	}
	if m, ok := err.(mismatch); ok {
		return f.giveUp(ctx, string(m))
	} else if err != nil {
		return err
	}
	if err := f.quarantineProvisional(ctx, base); err != nil {
		return err
	}
	return f.moveTo(ctx, stageStart, "")
}

// quarantineProvisional keeps the node from being promoted or read until the rows of its provisional tables have been compared with
// its twin's. Their digests could prove only their counts.
func (f *follower) quarantineProvisional(ctx context.Context, base history.State) error {
	var tables []store.DamagedTable
	statements := f.term.Statements()
	for _, id := range base.ProvisionalTables() {
		d := base.Definitions[id]
		tables = append(tables, store.DamagedTable{Node: f.Server.Node, Shard: d.Schema, Table: d.Name, Found: time.Now(), Unproved: true})
		statements.Queue(`
			INSERT INTO tidemark.quarantine (table_id, reign, below_u, damaged, shard, name) VALUES ($1, $2, $3, 'either', $4, $5)
			ON CONFLICT (table_id, damaged) DO UPDATE SET reign = excluded.reign`, int64(id), int64(f.role.Reign), int64(math.MaxInt64), d.Schema, d.Name)
	}
	if len(tables) == 0 {
		return nil
	}
	if err := f.conn.SendBatch(ctx, statements).Close(); err != nil {
		return err
	}
	return f.Store.SetQuarantine(ctx, f.role.Reign, f.Server.Node, tables)
}

func (f *follower) compareDefinitions(ctx context.Context, base history.State) error {
	missing := maps.Clone(base.Definitions)
	var text []byte
	rows, _ := f.conn.Query(ctx, `SELECT tidemark.definitions()`)
	if _, err := pgx.ForEachRow(rows, []any{&text}, func() error {
		own, err := change.ParseDefinition(text)
		if err != nil {
			return err
		}
		if theirs := missing[own.ID]; theirs.String() != own.String() || !theirs.SameColumns(own) {
			return mismatch(fmt.Sprintf("%v is not defined as it was at sync point %d", own, f.role.Origin().Number))
		}
		delete(missing, own.ID)
		return nil
	}); err != nil {
		return err
	}
	for _, d := range missing {
		return mismatch(fmt.Sprintf("it lacks %v", d))
	}
	return nil
}

func (f *follower) compareRows(ctx context.Context, base history.State) error {
	tables := make(chan change.Definition, len(base.Definitions))
	for _, d := range base.Definitions {
		if d.IsTable() {
			tables <- d
		}
	}
	close(tables)
	group, ctx := errgroup.WithContext(ctx)
	for range f.Config.Agent.CopyWorkers {
		group.Go(func() error {
			conn, err := database.Connect(ctx, f.Server, "rejoin")
			if err != nil {
				return err
			}
			defer database.Close(conn)
			for d := range tables {
				var sum checksum.Sum
				var delta []byte
				rows, _ := conn.Query(ctx, `SELECT tidemark.images($1)`, int64(d.ID))
				if _, err := pgx.ForEachRow(rows, []any{&delta}, func() error { return sum.Apply(delta) }); err != nil {
					return fmt.Errorf("could not scan %v: %w", d, err)
				}
				if !base.Holds(d.ID, &sum) {
					return mismatch(fmt.Sprintf("with its log undone, %v still differs from sync point %d", d, f.role.Origin().Number))
				}
			}
			return nil
		})
	}
	return group.Wait()
}
