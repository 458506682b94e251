package session

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/primary/ship"
	"github.com/tidemark-db/tidemark/internal/standby/apply"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A node that loses its disk before its base snapshot is stored has nothing to restore: a second spool holds only changes. But the twin
// has the rows as they are now, and each change has its old row. So the node is copied, and the copy is rewound: the changes since the
// first of the lost sync points are stored as history, and undone. From there it is an ordinary salvage, after which the archiver takes the
// base snapshot.
//
// A schema change cannot be undone. If there was one, the rows are moved into the schema that the node left with its twin, its outline.
// A statement that destroys rows without logging them cannot be passed at all, so the rewind then goes to a later outline.

const (
	// rewindStep is about how many bytes of changes are folded together.
	rewindStep = 8 << 20
	// pairBytes is what a change takes beside its images.
	pairBytes = 48
)

// rewindFile is empty. While it exists, the node's next copy is to be rewound.
func (s *session) rewindFile() string {
	return filepath.Join(s.Config.StateDir, string(s.Server.Name), "rewind")
}

func (s *session) planRewind() error {
	if err := os.MkdirAll(filepath.Dir(s.rewindFile()), 0o700); err != nil {
		return err
	}
	return os.WriteFile(s.rewindFile(), nil, 0o600)
}

// keptFrom gives where the newest unbroken run of frames in the second spools begins, or the head's U if that is lower. The twin's log has
// whatever follows that run.
func (s *session) keptFrom(head fleet.Marker) fleet.Timestamp {
	from, end := head.U, fleet.Timestamp(0)
	for _, source := range s.seconds {
		end = max(end, source.Received)
	}
	for _, source := range s.seconds {
		if source.Starts < end && s.seconds.Reach(source.Starts) == end {
			from = min(from, source.Starts)
		}
	}
	return from
}

// rewindIfPlanned comes between a copy and its first batch. Like salvage, it fails only if it should be tried again.
func (s *session) rewindIfPlanned(ctx context.Context) error {
	if _, err := os.Stat(s.rewindFile()); err != nil {
		return nil
	}
	copied, found, err := history.Newest(ctx, s.conn, endOfTime)
	if err != nil {
		return err
	}
	// A failover takes the tables as they are, even if a new copy has been asked for. But these would not have the rows that their books say.
	if halfRewound, err := initcopy.Requested(ctx, s.conn); err != nil {
		return err
	} else if halfRewound && found && copied.U == 0 && s.role.CatchingUp {
		return errors.New("the rewind of this node's copy was interrupted, so it cannot catch up")
	}
	if !found || copied.U != 0 || s.role.CatchingUp {
		return os.Remove(s.rewindFile())
	}
	failure := s.rewind(ctx, copied)
	if failure != nil {
		if again := s.whyTryAgain(ctx, failure); again != nil {
			return again
		}
	}
	s.Monitor.update(func(p *Progress) { p.gaveUp = false })
	if err := os.Remove(s.rewindFile()); err != nil {
		return err
	}
	if failure != nil {
		s.Log.Error("the sync points that this node had not archived can never be restored", "error", failure)
		return failure // its connection may be broken
	}
	return s.copyIfEmpty(ctx) // which goes on with the salvage
}

func (s *session) rewind(ctx context.Context, copied history.Batch) (err error) {
	s.Receiver.pause()
	s.Monitor.enter(Copying)
	s.surveyKeepers(ctx)
	if s.head, err = s.lastHead(ctx); err != nil {
		return err
	}
	outlines, err := s.Archive.Outlines(ctx, s.role)
	if err != nil {
		return err
	}
	from := s.keptFrom(s.head)
	if err := s.awaitKeeperOf(outlines, from); err != nil {
		return err
	}
	outline := firstOutline(outlines, from, s.head.U)
	if err := s.storeMarkerBefore(ctx, from); err != nil {
		return err
	}
	for {
		missed, err := s.missedPoints(ctx, from-1)
		if err != nil {
			return err
		} else if len(missed) == 0 {
			return fmt.Errorf("%w: they have no base snapshot, and the twin no longer has their rows or their schema", errUnsalvageable)
		}
		if err := history.SaveMarkers(ctx, s.conn, missed); err != nil {
			return err
		}
		state, err := history.Load(ctx, s.conn, copied)
		if err != nil {
			return err
		}
		// Only an outline has the node's link in the chain of commits. Without it, the instants between these sync points cannot be proved.
		if state.Position = (fleet.Position{U: missed[0].U}); outline != nil {
			state.Position, state.Link = positionOf(outline), fleet.DigestFrom(outline.Batch.Link)
		}
		var discarded []change.Generation
		if from, err = s.storeChangesSince(ctx, state, &rewrites{}, func(c change.SchemaChange) bool {
			discarded = append(discarded, c.Discarded...)
			return true
		}); err != nil {
			return err
		} else if from == 0 {
			return lastChance(s.undoTo(ctx, state, missed[0], outline))
		}
		if outline != nil {
			destroyedAt, err := s.refit(ctx, outline, state.Definitions, discarded)
			if err != nil || destroyedAt == 0 {
				return err
			}
			if outline = firstOutline(outlines, destroyedAt, s.head.U); outline != nil {
				from = positionOf(outline).U
			}
		}
	}
}

// firstOutline gives the oldest between two timestamps, or nil.
func firstOutline(outlines []*wire.BaseManifest, from, through fleet.Timestamp) *wire.BaseManifest {
	for _, outline := range outlines {
		if u := positionOf(outline).U; from <= u && u <= through {
			return outline
		}
	}
	return nil
}

// storeMarkerBefore tells missedPoints where to look in the archive. The other nodes may have pruned the markers from u on long ago.
func (s *session) storeMarkerBefore(ctx context.Context, u fleet.Timestamp) error {
	kept, err := archive.Open(s.Config)
	if err != nil {
		return err
	}
	view, err := kept.ViewFor(ctx, s.Server.Node)
	if err != nil {
		return nil // then the other nodes cannot have pruned any since it went away
	}
	if m, _, err := view.MarkerAt(ctx, (u - 1).Time()); err == nil && m.Number != 0 && m.U < u {
		return history.SaveMarkers(ctx, s.conn, []fleet.Marker{m})
	}
	return nil
}

// storeChangesSince makes history of the commits above state.U that the copy holds, and takes them out of the state's sums if it has any. If there
// are schema changes among them that stop it, or rewrites that cannot be reversed, it stores nothing, and gives the timestamp of the last.
func (s *session) storeChangesSince(ctx context.Context, state history.State, rewritten *rewrites,
	stops func(change.SchemaChange) bool) (schemaChanged fleet.Timestamp, err error) {
	overlap, err := initcopy.Overlap(ctx, s.conn)
	if err != nil {
		return 0, err
	} else if overlap == nil {
		return 0, fmt.Errorf("%w: the copy is of an earlier reign", errUnsalvageable)
	}
	copyLacks, err := ship.CopyLacks(overlap)
	if err != nil {
		return 0, err
	}
	readyAt := fleet.Timestamp(overlap.ReadyAt)
	tx, err := s.conn.Begin(ctx)
	if err != nil {
		return 0, err
	}
	defer tx.Rollback(ctx)
	kept := &keptChanges{tx: tx, term: s.term, state: state, rewritten: rewritten, u: s.role.Grid.Ceil(readyAt), pairs: map[change.TableID][]change.Pair{}}
	err = s.eachChangeAside(ctx, state.Position, kept.u, func(r *change.Record) error {
		switch at := r.Commit.Timestamp; {
		case at > readyAt:
		case r.Kind == change.KindSchema:
			statement, err := change.ParseSchemaChange(r.Schema)
			if stops(statement) {
				schemaChanged = max(schemaChanged, at)
			}
			rewritten.follow(statement, at, func(id change.TableID) bool { return copyLacks(r.Commit, id) })
			return err
		case schemaChanged != 0:
		case rewritten.filling[r.Table] != nil:
			return rewritten.takeRow(ctx, kept, r)
		case state.Definitions[r.Table].IsTable() && !copyLacks(r.Commit, r.Table):
			return kept.add(ctx, r.Commit, r.Table, change.Pair{Old: bytes.Clone(r.Row.Old), New: bytes.Clone(r.Row.New)})
		}
		return nil
	})
	if err != nil || schemaChanged != 0 {
		return schemaChanged, err
	}
	if err := errors.Join(kept.store(ctx), initcopy.BeginRewind(ctx, tx)); err != nil {
		return 0, err
	}
	if at := rewritten.lastIrreversible(); at != 0 {
		return at, nil
	}
	return 0, tx.Commit(ctx)
}

// eachChangeAside visits each change between a position and a U once. A second spool's last frames may hold commits above its last cut.
// The next source sends those again, which would end a reader that has seen them. So each source gets a spool of its own, and counts only
// up to that cut.
func (s *session) eachChangeAside(ctx context.Context, at fleet.Position, through fleet.Timestamp, visit func(*change.Record) error) error {
	for at.U < through {
		end := through
		if received := s.seconds.After(at.U).Received; received > at.U {
			end = min(received, through)
		}
		if err := s.streamAside(ctx, at, end, func(ctx context.Context, _ *spool.Spool, frames *spool.Reader) (err error) {
			at, err = eachChangeBetween(at, end, func(visit func(*wire.Frame) error) error { return frames.Read(ctx, end, visit) }, visit)
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// eachChangeBetween leaves out what the frames hold beyond end, and gives the position there.
func eachChangeBetween(from fleet.Position, end fleet.Timestamp, read func(func(*wire.Frame) error) error, visit func(*change.Record) error) (fleet.Position, error) {
	reached := fleet.Position{U: end, Resume: from.Resume}
	err := apply.EachChange(func(visit func(*wire.Frame) error) error {
		return read(func(frame *wire.Frame) error {
			for _, cut := range frame.Cuts {
				if at := cut.Position.Value(); at.U <= end {
					reached.Resume = max(reached.Resume, at.Resume)
				}
			}
			return visit(frame)
		})
	}, func(r *change.Record) error {
		if at := r.Commit.Timestamp; at <= from.U || at > end {
			return nil
		}
		return visit(r)
	})
	return reached, err
}

// keptChanges stores changes as the history of one batch.
type keptChanges struct {
	tx    pgx.Tx
	term  history.Term
	state history.State
	u     fleet.Timestamp

	rewritten *rewrites

	step   int32
	pairs  map[change.TableID][]change.Pair
	bytes  int
	commit change.Commit
}

// add ends a step inside a transaction only if it must, because the rows there may break a deferred constraint.
func (k *keptChanges) add(ctx context.Context, commit change.Commit, table change.TableID, row change.Pair) error {
	if k.bytes >= rewindStep && commit != k.commit || k.bytes >= 4*rewindStep {
		if err := k.store(ctx); err != nil {
			return err
		}
	}
	k.commit = commit
	k.bytes += pairBytes + len(row.Old) + len(row.New)
	k.pairs[table] = append(k.pairs[table], row)
	k.rewritten.count(table, row)
	return nil
}

func (k *keptChanges) store(ctx context.Context) error {
	k.step++
	statements := k.term.Statements()
	for table, pairs := range k.pairs {
		delta := apply.Fold(pairs)
		k.rewritten.takeBack(table, delta)
		if k.state.Sums != nil {
			effect := k.state.Sum(table).Blank()
			if err := effect.Apply(delta); err != nil {
				return err
			}
			k.state.Sum(table).Subtract(effect)
		}
		if len(delta) > 0 {
			statements.Queue(`INSERT INTO tidemark.history (u, step, table_id, delta) VALUES ($1, $2, $3, $4)`, int64(k.u), k.step, int64(table), []byte(delta))
		}
	}
	clear(k.pairs)
	k.bytes = 0
	return k.tx.SendBatch(ctx, statements).Close()
}

// undoTo leaves the node as a salvage that has just restored the outline, or the sync point if there is none.
func (s *session) undoTo(ctx context.Context, state history.State, point fleet.Marker, outline *wire.BaseManifest) error {
	s.Log.Warn("rewinding the copy, to salvage the sync points that have no base snapshot", "from", point.Number, "through", s.head.Number)
	for id, sum := range state.Sums {
		state.SetTable(id, sum)
	}
	if outline == nil {
		for _, approve := range s.withChecks(ctx, []fleet.Marker{point}) {
			if err := approve(&history.Batch{Digest: state.Digest()}); err != nil {
				return err
			}
		}
	} else if state.Digest() != fleet.DigestFrom(outline.Batch.Digest) {
		return fmt.Errorf("%w: the copy and the kept changes do not add up to the rows that the node had", errUnsalvageable)
	}
	if err := history.Undo(ctx, s.conn, s.term, state.U); err != nil {
		return err
	}
	return pgx.BeginFunc(ctx, s.conn, func(tx pgx.Tx) error {
		if err := history.Start(ctx, tx, s.term, state); err != nil {
			return err
		}
		statements := &pgx.Batch{}
		initcopy.QueueRewound(statements, state.U)
		return tx.SendBatch(ctx, statements).Close()
	})
}
