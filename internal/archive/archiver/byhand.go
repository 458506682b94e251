package archiver

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// An operator may change the schema by hand, as when a statement has failed on the standby. No history has that change, so a restore
// would fail where the standby did. A base snapshot is therefore due, with its schema from a dump, once the stream may have come to rest
// on such a change: when it was made for a node that had stopped at a row, when a statement has been replayed since, or when it has been
// made on both sides. twins.go has the part that takes a look at the primary.

// noteArchived keeps one row of those that a base snapshot now has.
func noteArchived(ctx context.Context, q database.Querier, covered []uint64) (err error) {
	if len(covered) > 0 {
		_, err = q.Exec(ctx, `
			WITH gone AS (DELETE FROM tidemark.hand_changes WHERE archived OR made_by = ANY ($1) RETURNING made_by)
			INSERT INTO tidemark.hand_changes SELECT made_by, true FROM gone LIMIT 1`, covered)
	}
	return err
}

// handDump is the schema just after some changes by hand, as of the batch at u.
type handDump struct {
	covers []uint64
	u      fleet.Timestamp
	schema *wire.CopySchema
}

// mostHandDumps bounds the dumps that wait in memory, each for a base snapshot of its own.
const mostHandDumps = 16

// keptDumps gives nil if none is waiting.
func (a *Archiver) keptDumps() (oldest, newest *handDump) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.handDumps) == 0 {
		return nil, nil
	}
	return a.handDumps[0], a.handDumps[len(a.handDumps)-1]
}

func (a *Archiver) forgetDump(dump *handDump) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.handDumps = slices.DeleteFunc(a.handDumps, func(d *handDump) bool { return d == dump })
}

// RequireHandChangesKept fails, once, if the schema has been changed by hand since KeepHandChanges last looked. A batch that replays a
// statement calls it before it is sealed, and is then applied again by the next session.
func (a *Archiver) RequireHandChangesKept(ctx context.Context, q database.Querier) error {
	if !a.Enabled() {
		return nil
	}
	hand, err := history.ReadHandChanges(ctx, q)
	a.mu.Lock()
	defer a.mu.Unlock()
	if err != nil || !slices.ContainsFunc(hand.Pending, func(id uint64) bool { return !slices.Contains(a.handSeen, id) }) {
		return err
	}
	a.handSeen, a.handDumpWanted = hand.Pending, true
	return errors.New("the schema has been changed by hand, and is dumped for the archive before the next statement")
}

// KeepHandChanges dumps the schema if RequireHandChangesKept has asked for that, or if it has been changed by hand for a row that has
// failed. A session calls it before it applies anything.
//
// Statements often come in quick succession. A dump that the base snapshot made later would serve only for the sync points after the last.
func (a *Archiver) KeepHandChanges(ctx context.Context, q database.Querier, hasFailed bool) error {
	var wanted bool
	if a.update(func(*Progress) { wanted, a.handDumpWanted = a.handDumpWanted, false }); !a.Enabled() || !wanted && !hasFailed {
		return nil
	}
	hand, err := history.ReadHandChanges(ctx, q)
	a.update(func(*Progress) { a.handSeen = hand.Pending })
	_, kept := a.keptDumps()
	if err != nil || len(hand.Pending) == 0 || kept != nil && slices.Equal(kept.covers, hand.Pending) {
		return err
	}
	last, err := LastStop(ctx, q)
	if err != nil || last.Number == 0 {
		return err
	}
	var needless *handDump
	if kept != nil {
		if changed, err := lastSchemaChange(ctx, q, kept.u); err != nil {
			return err
		} else if changed == kept.u { // no statement rests on it
			needless = kept
		}
	}
	fresh := &handDump{covers: hand.Pending}
	if fresh.u, err = lastSchemaChange(ctx, q, last.U); err != nil {
		return err
	}
	if fresh.schema, err = initcopy.Describe(ctx, a.server); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.handDumps = slices.DeleteFunc(a.handDumps, func(d *handDump) bool { return d == needless })
	if len(a.handDumps) == mostHandDumps {
		return errors.New("too many earlier changes by hand are waiting for their base snapshots")
	}
	a.handDumps = append(a.handDumps, fresh)
	return nil
}

// describeByHandDump is describe for the first sync point after the dump that KeepHandChanges has made. The result is false if there is none
// to which the node's history leads.
func (t *baseTaker) describeByHandDump(ctx context.Context, earliest fleet.Timestamp) (bool, error) {
	kept, _ := t.keptDumps()
	if kept == nil {
		return false, nil
	}
	if intact, err := t.historyLeadsFrom(ctx, kept.u); err != nil {
		return false, err
	} else if !intact {
		t.forgetDump(kept)
		return false, nil
	}
	t.covers = kept.covers
	schema := proto.CloneOf(kept.schema)
	return true, readHistory(ctx, t.conn, func(tx pgx.Tx) error {
		then, err := history.ContentsAt(ctx, tx, kept.u)
		if err == nil {
			err = t.settleOn(ctx, tx, max(kept.u+1, earliest), schema)
		}
		if err == nil {
			t.manifest.SchemaChanges, err = schemaChanges(ctx, tx, kept.u, t.base.At.U)
		}
		if err != nil {
			return err
		}
		addDefinitions(schema, then)
		return t.seal(ctx, tx, schema)
	})
}

// lookForHandChanges sets handBaseAfter or sharedBaseAfter if a base snapshot is due for some.
func (s *shift) lookForHandChanges(ctx context.Context) error {
	kept, _ := s.keptDumps()
	hand, err := history.ReadHandChanges(ctx, s.conn)
	if err != nil {
		return err
	}
	if kept != nil && !slices.Contains(hand.Pending, kept.covers[len(kept.covers)-1]) {
		s.forgetDump(kept)
	}
	switch kept, _ := s.keptDumps(); {
	case len(hand.Pending) == 0:
		s.handBaseAfter = 0
	case kept != nil:
		s.handBaseAfter = kept.u
	case s.handBaseAfter == 0:
		// A new shift cannot tell which came first, so any statement in the node's history counts then.
		err := s.conn.QueryRow(ctx, `SELECT coalesce(min(u) - 1, 0) FROM tidemark.history WHERE u > $1 AND table_id = 0`, int64(s.handLookedAt)).Scan(&s.handBaseAfter)
		if err != nil {
			return err
		}
	}
	s.handLookedAt = s.newest.U
	s.handPending.Store(&hand.Pending)
	s.sharedBaseAfter = 0
	if shared := s.sharedChanges.Load(); shared != nil && slices.Equal(shared.pending, hand.Pending) {
		s.sharedBaseAfter = shared.after
	}
	return nil
}
