package rejoin

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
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
	if err := f.noteTouched(ctx, floor); err != nil {
		return err
	}
	return f.judge(ctx, f.undoAndScan(ctx, base, floor), func() error { return f.moveTo(ctx, progress{stage: stageStart}) })
}

// noteTouched records that the node cannot return as the primary with all its commits any more, unless it has none to undo.
func (f *follower) noteTouched(ctx context.Context, floor fleet.Timestamp) error {
	statements := f.term.Statements()
	statements.Queue(`UPDATE tidemark.reigns SET untouched = false WHERE reign = $1 AND EXISTS (SELECT FROM tidemark.history WHERE u > $2)`,
		int64(f.role.Reign), int64(floor))
	return f.conn.SendBatch(ctx, statements).Close()
}

func (f *follower) undoAndScan(ctx context.Context, base history.State, floor fleet.Timestamp) error {
	err := history.Undo(ctx, f.conn, f.term, floor)
	if e := database.ServerError(err); e.Code == database.RowDiverged {
		err = mismatch("its log does not explain its rows: " + e.Message)
	}
	if err == nil {
		err = f.compareDefinitions(ctx, base)
	}
	if err == nil {
		err = f.compareRows(ctx, base.Definitions, base.Sums)
	}
	return err
}

// compare is the scan for a node whose saved history cannot be undone. A schema change logs every row that it adds, removes or
// alters, or else ends the id of its table. So if the log has shown everything, each table's checksum is that of the base plus that of the saved history.
func (f *follower) compare(ctx context.Context, base history.State) error {
	floor, err := f.undoFloor(ctx)
	if err != nil {
		return err
	}
	expected := checksum.Tables{}
	for id, sum := range base.Sums {
		expected[id] = sum.Clone()
	}
	lost, err := f.readLostChanges(ctx, floor)
	if err != nil {
		return err
	}
	for id, dropped := range lost.unloggedDrops {
		atBase := expected.Of(id, nil)
		atBase.DropColumns(dropped)
		expected[id] = atBase.Ignoring(dropped)
		expected[id].Add(atBase)
	}
	if err := addLostRows(ctx, f.conn, floor, expected, lost); err != nil {
		return err
	}
	for _, id := range lost.discarded {
		delete(expected, id)
	}
	own, err := f.definitions(ctx)
	if err != nil {
		return err
	}
	for id, sum := range expected {
		if _, exists := own[id]; !exists && !sum.IsEmpty() {
			return f.giveUp(ctx, "its log does not show what became of the rows of a table that it no longer has")
		}
	}
	return f.judge(ctx, f.compareRows(ctx, own, expected), func() error { return f.reloadOrCopy(ctx, base, floor, lost) })
}

// judge ends a stage by the outcome of its scan.
func (f *follower) judge(ctx context.Context, outcome error, goOn func() error) error {
	switch m, differs := outcome.(mismatch); {
	case differs:
		return f.giveUp(ctx, string(m))
	case unreadable(outcome):
		return f.giveUp(ctx, "its tables cannot be read: "+database.ServerError(outcome).Message)
	case outcome != nil:
		return outcome
	}
	return goOn()
}

// unreadable reports whether the server has met damage in its files, which another attempt would meet again. These are PostgreSQL's
// classes of internal and of system errors. An operator who has mended the cause runs the rejoin again, and need discard nothing.
func unreadable(err error) bool {
	code := database.ServerError(err).Code
	return strings.HasPrefix(code, "XX") || strings.HasPrefix(code, "58")
}

func (f *follower) definitions(ctx context.Context) (map[change.TableID]change.Definition, error) {
	own := map[change.TableID]change.Definition{}
	var text []byte
	rows, _ := f.conn.Query(ctx, `SELECT tidemark.definitions()`)
	_, err := pgx.ForEachRow(rows, []any{&text}, func() error {
		d, err := change.ParseDefinition(bytes.Clone(text))
		own[d.ID] = d
		return err
	})
	return own, err
}

func (f *follower) compareDefinitions(ctx context.Context, base history.State) error {
	definitions, err := f.definitions(ctx)
	if err != nil {
		return err
	}
	missing := maps.Clone(base.Definitions)
	for _, own := range definitions {
		if theirs := missing[own.ID]; theirs.String() != own.String() || !slices.Equal(theirs.Columns, own.Columns) {
			return mismatch(fmt.Sprintf("%v is not defined as it was at sync point %d", own, f.role.Origin().Number))
		}
		delete(missing, own.ID)
	}
	for _, d := range missing {
		return mismatch(fmt.Sprintf("it lacks %v", d))
	}
	return nil
}
