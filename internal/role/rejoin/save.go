package rejoin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/promote"
	"github.com/tidemark-db/tidemark/internal/standby/apply"
)

const (
	// Changes are stored at the end of a transaction once this many bytes have gathered. They are stored in the middle of
	// one only at the higher bound, because the rows there may break a deferred constraint.
	storeAt     = 2 << 20
	storeAnyway = 32 << 20
	// changeOverhead is roughly what a change takes in memory beside its bytes.
	changeOverhead = 256
)

var errUnread = errors.New("the log cannot be read to its end")

// save stores the lost commits in one transaction. known is what stepping down has found out.
func (f *follower) save(ctx context.Context, base base, known progress) error {
	if err := f.needConsent(ctx); err != nil {
		return err
	}
	floor, err := f.undoFloor(ctx)
	if err != nil {
		return err
	}
	var unread string
	err = f.endStage(ctx, func(tx pgx.Tx) (next progress, err error) {
		s := &saver{tx: tx, reign: f.role.Reign, definitions: maps.Clone(base.Definitions), pairs: map[change.TableID][]change.Pair{}}
		s.scratchDir = filepath.Join(f.Config.StateDir, string(f.Server.Name))
		above := f.role.Base.U
		twinHadAll := true
		if f.role.Forked() && f.role.Course != fleet.Back {
			if above, twinHadAll, err = f.saveAbandoned(ctx, s); err != nil {
				return next, err
			}
		}
		s.u = max(above, floor) + 1
		var unsaved error
		first, found, err := f.readLog(ctx, above, func(r *change.Record, long io.Reader) error {
			if long != nil {
				unsaved = s.addLongRow(ctx, r, long)
			} else {
				unsaved = s.add(ctx, r)
			}
			return unsaved
		})
		switch e := database.ServerError(err); {
		case problem.Has(err, archive.Damaged):
			unread = err.Error()
		case unsaved != nil:
			return next, unsaved
		case e.Code == database.BrokenStream || unreadable(err):
			unread = e.Message
		case err != nil:
			return next, err
		case !found:
			unread = "its replication slot is gone"
		}
		if unread != "" {
			return next, errUnread // what was read so far must not be stored twice
		}
		if err := s.addRoleChanges(ctx); err != nil {
			return next, err
		}
		logHasAll, err := f.logReachesFork(ctx, tx, above, first)
		if err != nil {
			return next, err
		}
		resume, err := resumeAbove(ctx, tx, above, base.resume)
		if err != nil {
			return next, err
		}
		skips, err := slotSkips(ctx, tx, above, resume)
		switch {
		case err != nil:
			return next, err
		case known.incomplete && known.recopy != "": // else the disk is whole, and only a prepared transaction was in doubt
			next = doubt(known.recopy)
		case !twinHadAll && !logHasAll:
			// A scan could not settle this, since it does not see a function, a privilege, or a row that came and went.
			next = doubt(fmt.Sprintf("its twin's history does not lead back to sync point %d", f.role.Origin().Number))
		case skips:
			next = doubt(fmt.Sprintf("its replication slot was made anew or moved after sync point %d", f.role.Origin().Number))
		case resume == 0 && base.unknown:
			next = doubt(fmt.Sprintf("nothing shows where sync point %d lies in its log, and there are no checksums to compare with", f.role.Origin().Number))
		case s.schemaChanged:
			next = progress{stage: stageCompare}
		default:
			next = progress{stage: stageRewind}
		}
		if err := s.store(ctx); err != nil || next.incomplete {
			return next, err
		}
		return next, recordListed(ctx, tx, f.role.Reign-1)
	})
	if err == errUnread {
		return f.giveUp(ctx, unread)
	} else if unstorable(err) {
		return f.giveUp(ctx, "the server cannot store one of them, with SQLSTATE "+database.ServerError(err).Code) // its message may quote a value
	}
	return err
}

// unstorable reports whether the server has refused a value, or met one of its own limits. Another attempt would end in the same way.
func unstorable(err error) bool {
	code := database.ServerError(err).Code
	return strings.HasPrefix(code, "22") || strings.HasPrefix(code, "54")
}

// logReachesFork reports whether the node's own log, which was read for the commits above a timestamp, has all that a fork gave up.
// first is the time of the first record in that log.
//
// A stream moves the slot only to where the log resumes after some cut. The record at that place is a commit above the cut, or the mark
// that closed it. So the cut lies at or below first, and the slot has passed no commit above that.
func (f *follower) logReachesFork(ctx context.Context, q database.Querier, above, first fleet.Timestamp) (bool, error) {
	if !f.role.Forked() || above != f.role.Fork.To.U {
		return false, nil
	}
	led, err := lastLed(ctx, q)
	return above > led.baseU && first != 0 && first <= above, err
}

// resumeAbove gives where the commits above a timestamp begin in the node's log, or 0. told is the twin's word on that.
func resumeAbove(ctx context.Context, q database.Querier, above fleet.Timestamp, told fleet.LSN) (fleet.LSN, error) {
	led, err := lastLed(ctx, q)
	if above <= led.baseU {
		// No sync point covers any commit of the node's reign, so the slot must still lie before all of them.
		return led.pin, err
	}
	return told, err
}

// slotSkips reports whether the slot is known to have passed commits that may lie above a timestamp. resume is where
// those begin in the log, or 0 if that is not known.
func slotSkips(ctx context.Context, q database.Querier, above fleet.Timestamp, resume fleet.LSN) (bool, error) {
	if gap, err := database.SlotGap(ctx, q, above); err != nil || gap {
		return gap, err
	}
	log, err := database.ReadLog(ctx, q)
	return resume != 0 && log.Start() > resume, err
}

// saveAbandoned stores the published changes that the twin undid. It gives the timestamp above which the log must supply the
// rest, and whether the twin had all of them.
func (f *follower) saveAbandoned(ctx context.Context, s *saver) (through fleet.Timestamp, complete bool, err error) {
	since, err := f.forksSince(ctx, s.tx)
	if err != nil {
		return 0, false, err
	}
	extent, err := promote.FetchAbandoned(ctx, f.Env, f.role, f.twin, since, func(a promote.Abandoned) error { return s.addAbandoned(ctx, a) })
	return max(extent.Through, f.role.Fork.To.U), extent.Covers(f.role.Fork), err
}

// forksSince gives the first reign in which a fork of the twin can have undone commits that this node still holds. The twin keeps
// the history of all its forks, also of those from before "tidemark remove". This node may have had its extension dropped since, and
// then has no record of the reigns that it led. So only the role record shows that those forks were dealt with.
func (f *follower) forksSince(ctx context.Context, q database.Querier) (fleet.Epoch, error) {
	led, err := lastLed(ctx, q)
	return max(led.reign, f.role.FirstEpoch) + 1, err
}

// addAbandoned files a step under its own batch. Its rows in the report have no transaction, since history has folded those.
func (s *saver) addAbandoned(ctx context.Context, a promote.Abandoned) error {
	if a.Rest != nil {
		return s.addLong(ctx, a.U, int64(a.Step), a.Table, change.Commit{Timestamp: a.U}, change.Flow{Head: a.Delta, Rest: a.Rest}.Reader())
	}
	changes, err := describeStep(a, s.definitions)
	if err != nil {
		return err
	}
	for _, c := range changes {
		if err := s.note(change.Commit{Timestamp: a.U}, c); err != nil {
			return err
		}
	}
	if a.Table == 0 {
		s.schemaChanged = true
		s.steps = append(s.steps, []any{int64(a.U), a.Step, 0, outline(a.Delta)})
	} else {
		s.steps = append(s.steps, []any{int64(a.U), a.Step, int64(a.Table), a.Delta})
		s.size += len(a.Delta)
	}
	if s.size < storeAt {
		return nil
	}
	return s.store(ctx)
}

// saver turns lost changes into rows of the report and steps of history.
//
// Undoing only these, in reverse, is sound although commits that are kept lie between them in the log: a commit that
// read or overwrote a lost one has a later timestamp, and so is lost too.
type saver struct {
	tx            pgx.Tx
	reign         fleet.Epoch
	u             fleet.Timestamp // the batch that the history is filed under
	definitions   map[change.TableID]change.Definition
	schemaChanged bool
	scratchDir    string // for a change that is too long to hold

	commit         change.Commit
	position, step int64
	// Not stored yet.
	report [][]any
	steps  [][]any
	pairs  map[change.TableID][]change.Pair
	size   int
}

func (s *saver) add(ctx context.Context, r *change.Record) error {
	if r.Commit != s.commit && s.size >= storeAt || s.size >= storeAnyway {
		if err := s.store(ctx); err != nil {
			return err
		}
	}
	s.commit = r.Commit
	s.size += len(r.Raw)
	if r.Kind == change.KindSetval { // a standby's own sequences are never used, so there is nothing to undo
		return s.note(r.Commit, describeSetval(r, s.definitions[r.Table]))
	}
	if r.Kind == change.KindSchema {
		lost, err := describeSchemaChange(r.Schema, s.definitions)
		if err != nil || len(lost) == 0 { // it was never meant for the twin, and this server may keep it
			return err
		}
		s.schemaChanged = true
		s.step++
		s.steps = append(s.steps, []any{int64(s.u), s.step, 0, outline(r.Schema)})
		return s.note(r.Commit, lost...)
	}
	s.pairs[r.Table] = append(s.pairs[r.Table], change.Pair{Old: bytes.Clone(r.Row.Old), New: bytes.Clone(r.Row.New)})
	return s.note(r.Commit, describe(r.Table, s.definitions[r.Table], r.Row))
}

// addLongRow makes a step of its own for a change to one row. The record lacks the row, which delta gives as one pair.
func (s *saver) addLongRow(ctx context.Context, r *change.Record, delta io.Reader) error {
	if err := s.store(ctx); err != nil {
		return err
	}
	s.commit = r.Commit
	s.step++
	return s.addLong(ctx, s.u, s.step, r.Table, r.Commit, delta)
}

// note adds changes to the report.
func (s *saver) note(commit change.Commit, changes ...Change) error {
	for _, lost := range changes {
		text, err := json.Marshal(lost)
		if err != nil {
			return err
		}
		if len(text) <= longestHeld {
			s.addRow(commit, text)
			continue
		}
		pieces := &pieceWriter{add: func(row []byte) error { s.addRow(commit, row); return nil }}
		if _, err := pieces.Write(text); err != nil {
			return err
		}
		if err := pieces.Close(); err != nil {
			return err
		}
	}
	return nil
}

func (s *saver) addRow(commit change.Commit, text []byte) {
	s.position++
	s.report = append(s.report, []any{int64(s.reign), s.position, int64(commit.Timestamp), int64(commit.LSN), int64(commit.XID), text})
	s.size += len(text) + changeOverhead
}

// addRoleChanges lists the changes to roles that were made from another database, and had not reached the log. They have no
// commit there, so the report files them under the first moment that was lost. The notes stay until the new copy
// that follows, since a node that returns as the primary before then must still log them.
func (s *saver) addRoleChanges(ctx context.Context) error {
	rows, _ := s.tx.Query(ctx, `SELECT note FROM tidemark.role_change_notes ORDER BY number`)
	notes, err := pgx.CollectRows(rows, pgx.RowTo[[]byte])
	for i := 0; err == nil && i < len(notes); i++ {
		err = s.add(ctx, &change.Record{Kind: change.KindSchema, Commit: change.Commit{Timestamp: s.u}, Schema: notes[i]})
	}
	return err
}

func (s *saver) store(ctx context.Context) error {
	if _, err := s.tx.CopyFrom(ctx, pgx.Identifier{"tidemark", "lost_writes"},
		[]string{"reign", "position", "commit_ts", "lsn", "xid", "change"}, pgx.CopyFromRows(s.report)); err != nil {
		return fmt.Errorf("could not store the lost writes: %w", err)
	}
	s.step++
	steps := s.steps
	for table, pairs := range s.pairs {
		if delta := apply.Fold(pairs); len(delta) > 0 {
			steps = append(steps, []any{int64(s.u), s.step, int64(table), []byte(delta)})
		}
	}
	s.report, s.steps, s.size = nil, nil, 0
	clear(s.pairs)
	_, err := s.tx.CopyFrom(ctx, pgx.Identifier{"tidemark", "history"}, []string{"u", "step", "table_id", "delta"}, pgx.CopyFromRows(steps))
	return err
}
