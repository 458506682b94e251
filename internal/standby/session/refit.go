package session

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/archiver"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func positionOf(outline *wire.BaseManifest) fleet.Position {
	return fleet.Position{U: fleet.Timestamp(outline.Batch.U), Resume: fleet.LSN(outline.Batch.Resume)}
}

// refit rewinds a copy to an outline, across schema changes. copied are the copy's definitions, and discarded the ids that have ended
// since the outline. If the twin has destroyed some of the outline's rows, it changes nothing, and gives the timestamp of that.
func (s *session) refit(ctx context.Context, outline *wire.BaseManifest, copied map[change.TableID]change.Definition,
	discarded []change.Generation) (fleet.Timestamp, error) {
	then := history.State{Position: positionOf(outline), Contents: history.NewContents()}
	if err := then.Advance(history.Batch{Full: true, Summary: outline.Batch.Summary}); err != nil {
		return 0, err
	}
	drops := func(c change.SchemaChange) bool { return dropsValues(c, then.Contents) }
	if destroyedAt, err := s.storeChangesSince(ctx, then, newRewrites(then.Contents, discarded), drops); err != nil || destroyedAt != 0 {
		return destroyedAt, err
	}
	s.Log.Warn("moving the copy's rows into an earlier schema, to salvage the sync points that have no base snapshot", "through", s.head.Number)
	statements := s.term.Statements()
	for id, now := range copied {
		if before, existed := then.Definitions[id]; existed && !slices.Equal(before.Binding, now.Binding) {
			history.Turn{Table: id, Before: checksum.NewTable(before.Binding), After: checksum.NewTable(now.Binding)}.Queue(statements, then.U+1, 0)
		}
	}
	err := s.conn.SendBatch(ctx, statements).Close()
	if err == nil {
		err = s.restoreOutline(ctx, outline, then.Contents)
	}
	if err == nil {
		err = initcopy.KeepSchema(ctx, s.conn, s.Server, then.Definitions)
	}
	return 0, lastChance(err)
}

// dropsValues reports whether a statement drops a column from rows that a node held, and does not log its values.
func dropsValues(c change.SchemaChange, held history.Contents) bool {
	for table := range c.UnloggedDrops {
		if held.Tables[table].Rows > 0 {
			return true
		}
	}
	return false
}

// restoreOutline waits for an archive that is away, until an operator ends the wait.
func (s *session) restoreOutline(ctx context.Context, outline *wire.BaseManifest, contents history.Contents) error {
	for {
		failure := s.Archive.RestoreOutline(ctx, s.conn, s.term, outline, contents, s.head)
		if !problem.Has(failure, archive.Unavailable) {
			s.Monitor.archiveAnswered()
			return failure
		}
		s.Monitor.update(func(p *Progress) { p.Err = archiver.AwaitedBySalvage(s.Server.Node, failure) })
		if accepted, err := initcopy.AcceptsUnarchived(ctx, s.conn); err != nil || accepted || supervise.Pause(ctx, drainEvery) != nil {
			return failure
		}
	}
}
