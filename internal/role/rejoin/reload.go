package rejoin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/release"
)

// Neither a schema change nor the TRUNCATE of a large table can be undone from the log. The schemas that the former reached, and the
// tables that the latter emptied, are taken from the archive instead. All other tables are rewound as ever.

// outline is what history keeps of a lost schema change. It has no statement, and so no secret. An undo refuses to pass it.
func outline(whole []byte) []byte {
	s, _ := change.ParseSchemaChange(whole) // the report has refused one that is malformed
	var drops []change.UnloggedDrop
	for id, columns := range s.UnloggedDrops {
		for column := range columns {
			drops = append(drops, change.UnloggedDrop{ID: id, Column: column})
		}
	}
	text, _ := json.Marshal(map[string]any{
		"format": release.FileFormat, "discarded": s.Discarded, "truncates": strconv.FormatBool(s.Truncates), "unlogged_drops": drops, "schemas": s.Schemas,
	})
	return text // none of those can fail to encode
}

// lostChanges is what the outlines of the lost schema changes add up to.
type lostChanges struct {
	// firstID has every id that was discarded or came of one, with the first that its table had.
	firstID       map[change.TableID]change.TableID
	discarded     []change.TableID
	schemas       map[string]bool // that they reached, other than by a TRUNCATE
	unconfined    bool            // one changed something that is in no schema, or may have
	unloggedDrops map[change.TableID]map[change.ColumnID]bool
}

func (f *follower) readLostChanges(ctx context.Context, floor fleet.Timestamp) (lostChanges, error) {
	lost := lostChanges{firstID: map[change.TableID]change.TableID{}, schemas: map[string]bool{}}
	lost.unloggedDrops = map[change.TableID]map[change.ColumnID]bool{}
	var text []byte
	rows, _ := f.conn.Query(ctx, `SELECT delta FROM tidemark.history WHERE u > $1 AND table_id = 0 ORDER BY u, step`, int64(floor))
	_, err := pgx.ForEachRow(rows, []any{&text}, func() error {
		s, err := change.ParseSchemaChange(text)
		if !s.Truncates {
			lost.unconfined = lost.unconfined || len(s.Schemas) == 0
			for _, name := range s.Schemas {
				lost.schemas[name] = true
			}
		}
		for id, columns := range s.UnloggedDrops {
			maps.Copy(columns, lost.unloggedDrops[id])
			lost.unloggedDrops[id] = columns
		}
		for _, g := range s.Discarded {
			lost.discarded = append(lost.discarded, g.ID)
			lost.firstID[g.ID] = cmp.Or(lost.firstID[g.ID], g.ID)
			if g.Next != 0 {
				lost.firstID[g.Next] = lost.firstID[g.ID]
			}
		}
		return err
	})
	return lost, err
}

// reloadOrCopy ends the stage compare, which has shown that the report lacks nothing. So a copy loses nothing either, and whatever goes
// wrong here leads to one. That is recorded before anything is changed, since a reload cannot be resumed.
func (f *follower) reloadOrCopy(ctx context.Context, base history.State, floor fleet.Timestamp, lost lostChanges) error {
	why := "a lost transaction changed the schema"
	if lost.unconfined || f.refill != nil {
		return f.moveTo(ctx, progress{stage: stageRecopy, recopy: why})
	}
	if len(lost.schemas) == 0 {
		why = "a lost transaction truncated a large table"
	}
	if f.Config.Archive.URL == "" {
		return f.moveTo(ctx, progress{stage: stageRecopy, recopy: why + ", and there is no archive"})
	}
	truncated := map[change.TableID]bool{}
	for _, id := range lost.firstID {
		if base.Definitions[id].IsTable() {
			truncated[id] = true
		}
	}
	reload, err := restore.PlanReload(ctx, f.Config, f.Server, f.role.Origin(), lost.schemas, truncated, f.Log)
	if err == nil {
		err = f.moveTo(ctx, progress{stage: stageRecopy, recopy: why + ", and the restore of what it reached was interrupted"})
	}
	if err == nil {
		err = f.reload(ctx, base, floor, reload)
	}
	if err != nil {
		return f.moveTo(ctx, progress{stage: stageRecopy, recopy: fmt.Sprintf("%s, and what it reached could not be restored alone: %v", why, err)})
	}
	return f.endStage(ctx, func(tx pgx.Tx) (progress, error) {
		_, err := tx.Exec(ctx, `UPDATE tidemark.reigns SET recopy = NULL WHERE reign = $1`, int64(f.role.Reign))
		return progress{stage: stageStart}, err
	})
}

func (f *follower) reload(ctx context.Context, base history.State, floor fleet.Timestamp, reload *restore.Reload) error {
	defer database.StartEndingBlockers(ctx, f.Server, f.Config.Agent.ReaderPatience, f.Log)()
	if err := f.noteTouched(ctx, floor); err != nil {
		return err
	}
	if err := reload.Run(ctx, f.conn, f.term); err != nil {
		return err
	}
	others := []int64{}
	for id := range base.Definitions {
		if !reload.Tables[id] {
			others = append(others, int64(id))
		}
	}
	statements := f.term.Statements()
	statements.Queue(`DELETE FROM tidemark.history WHERE u > $1 AND table_id NOT IN (SELECT unnest($2::bigint[]))`, int64(floor), others)
	if err := f.conn.SendBatch(ctx, statements).Close(); err != nil {
		return err
	}
	return f.undoAndScan(ctx, base, floor)
}
