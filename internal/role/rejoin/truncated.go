package rejoin

import (
	"cmp"
	"context"
	"encoding/json"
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

// The log does not have the rows that a TRUNCATE took from a large table, so such a table cannot be rewound. It gets its rows from the
// archive instead, and all the others are rewound as ever.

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
		"format": release.Format, "discarded": s.Discarded, "truncates": strconv.FormatBool(s.Truncates), "unlogged_drops": drops,
	})
	return text // none of those can fail to encode
}

// lostChanges is what the outlines of the lost schema changes add up to.
type lostChanges struct {
	// firstID has every id that was discarded or came of one, with the first that its table had.
	firstID       map[change.TableID]change.TableID
	discarded     []change.TableID
	onlyTruncates bool
	unloggedDrops map[change.TableID]map[change.ColumnID]bool
}

func (f *follower) readLostChanges(ctx context.Context, floor fleet.Timestamp) (lostChanges, error) {
	lost := lostChanges{firstID: map[change.TableID]change.TableID{}, onlyTruncates: true}
	lost.unloggedDrops = map[change.TableID]map[change.ColumnID]bool{}
	var text []byte
	rows, _ := f.conn.Query(ctx, `SELECT delta FROM tidemark.history WHERE u > $1 AND table_id = 0 ORDER BY u, step`, int64(floor))
	_, err := pgx.ForEachRow(rows, []any{&text}, func() error {
		s, err := change.ParseSchemaChange(text)
		lost.onlyTruncates = lost.onlyTruncates && s.Truncates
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

// reloadTruncated takes the truncated tables back to the base and proves them. It then removes all that history has of them.
func (f *follower) reloadTruncated(ctx context.Context, base history.State, floor fleet.Timestamp, lost lostChanges) error {
	tables, definitions := map[change.TableID]bool{}, map[change.TableID]change.Definition{}
	for _, id := range lost.firstID {
		tables[id], definitions[id] = true, base.Definitions[id]
	}
	empty := func() error {
		for _, d := range definitions {
			statements := f.term.Statements()
			statements.Queue(`SELECT tidemark.bind($1::text::jsonb)`, string(d.JSON))
			statements.Queue(`SELECT tidemark.clear_table(relid) FROM tidemark.tables WHERE id = $1`, int64(d.ID))
			if err := f.conn.SendBatch(ctx, statements).Close(); err != nil {
				return err
			}
		}
		return nil
	}
	defer database.StartEndingBlockers(ctx, f.Server, f.Config.Agent.ReaderPatience, f.Log)()
	if err := restore.Reload(ctx, f.Config, f.Server, f.conn, f.term, f.role.Origin(), tables, empty, f.Log); err != nil {
		return err
	}
	if err := f.compareRows(ctx, definitions, base.Sums); err != nil {
		return err
	}
	statements := f.term.Statements()
	statements.Queue(`DELETE FROM tidemark.history WHERE u > $1 AND table_id = 0`, int64(floor))
	for id := range lost.firstID {
		statements.Queue(`DELETE FROM tidemark.history WHERE u > $1 AND table_id = $2`, int64(floor), int64(id))
	}
	return f.conn.SendBatch(ctx, statements).Close()
}
