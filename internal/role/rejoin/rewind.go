package rejoin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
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
	return f.moveTo(ctx, stageStart, "")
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
		if theirs := missing[own.ID]; theirs.String() != own.String() || !slices.Equal(theirs.Columns, own.Columns) {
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
				var sum, want checksum.Sum
				var delta []byte
				rows, _ := conn.Query(ctx, `SELECT tidemark.images($1)`, int64(d.ID))
				if _, err := pgx.ForEachRow(rows, []any{&delta}, func() error { return sum.Apply(delta) }); err != nil {
					return fmt.Errorf("could not scan %v: %w", d, err)
				}
				if theirs := base.Sums[d.ID]; theirs != nil {
					want = *theirs
				}
				if sum != want {
					return mismatch(fmt.Sprintf("with its log undone, %v still differs from sync point %d", d, f.role.Origin().Number))
				}
			}
			return nil
		})
	}
	return group.Wait()
}
