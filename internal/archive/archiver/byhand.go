package archiver

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/schema"
)

// An operator may change the schema by hand, as when a statement has failed on the standby. No history has that change, so a restore
// would fail where the standby did. A base snapshot is therefore due, with its schema from a dump, once the stream may have come to rest
// on such a change: when it was made for a node that had stopped at a row, when a statement has been replayed since, or when it has been
// made on both sides. twins.go has the part that takes a look at the primary.

// noteArchived keeps one row of those that a base snapshot now has, and no dump that has only such changes.
func noteArchived(ctx context.Context, q database.Querier, covered []uint64) (err error) {
	if len(covered) > 0 {
		_, err = q.Exec(ctx, `
			WITH gone AS (DELETE FROM tidemark.hand_changes WHERE archived OR made_by = ANY ($1) RETURNING made_by),
			dumps AS (DELETE FROM tidemark.hand_dumps
			          WHERE NOT covers && ARRAY(SELECT made_by FROM tidemark.hand_changes WHERE NOT archived AND made_by <> ALL ($1)))
			INSERT INTO tidemark.hand_changes SELECT made_by, true FROM gone LIMIT 1`, covered)
	}
	return err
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
	if err != nil || len(hand.Pending) == 0 {
		return err
	}
	waiting, err := waitingDumps(ctx, q, hand)
	if err != nil || len(waiting) > 0 && slices.Equal(waiting[len(waiting)-1].covers, hand.Pending) {
		return err
	}
	last, err := LastStop(ctx, q)
	if err != nil || last.Number == 0 {
		return err
	}
	var needless *handDump
	if len(waiting) > 0 {
		kept := &waiting[len(waiting)-1]
		if changed, err := lastSchemaChange(ctx, q, kept.u); err != nil {
			return err
		} else if changed == kept.u { // no statement rests on it
			needless = kept
		}
	}
	if needless == nil && len(waiting) >= mostHandDumps {
		return errors.New("too many earlier changes by hand are waiting for their base snapshots")
	}
	fresh := handDump{covers: hand.Pending}
	if fresh.u, err = lastSchemaChange(ctx, q, last.U); err != nil {
		return err
	}
	dump, err := schema.Describe(ctx, a.server)
	if err != nil {
		return err
	}
	if err := a.storeDump(ctx, q, fresh, dump); err != nil || needless == nil || needless.u == fresh.u {
		return err
	}
	return forgetDump(ctx, q, *needless)
}

// chooseDump gives the newest dump from before earliest, or else the oldest. It gives nil if the node's history leads from none.
//
// An older one may still wait because its base snapshot was not noted, as after a restart. It lacks what the later statements rest on.
func (t *baseTaker) chooseDump(ctx context.Context, earliest fleet.Timestamp, hand history.HandChanges) (chosen *handDump, err error) {
	waiting, err := waitingDumps(ctx, t.conn, hand)
	if err != nil {
		return nil, err
	}
	for _, dump := range waiting {
		intact, err := historyLeadsFrom(ctx, t.conn, dump.u)
		if err == nil && !intact {
			err = forgetDump(ctx, t.conn, dump)
		}
		if err != nil {
			return nil, err
		}
		if intact && (chosen == nil || dump.u < earliest) {
			chosen = &dump
		}
	}
	return chosen, nil
}

// describeByHandDump is describe for the first sync point after a dump that KeepHandChanges has made. The result is false if there is none
// to which the node's history leads.
func (t *baseTaker) describeByHandDump(ctx context.Context, earliest fleet.Timestamp, hand history.HandChanges) (bool, error) {
	kept, err := t.chooseDump(ctx, earliest, hand)
	if err != nil || kept == nil {
		return false, err
	}
	t.covers, t.dumped = kept.covers, true
	schema, err := t.readDump(ctx, t.conn, *kept)
	if err != nil {
		return false, err
	}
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

func (s *shift) hasPendingHandChanges() bool {
	pending := s.handPending.Load()
	return pending != nil && len(*pending) > 0
}

// lookForHandChanges sets handBaseAfter or sharedBaseAfter if a base snapshot is due for some.
func (s *shift) lookForHandChanges(ctx context.Context) error {
	hand, err := history.ReadHandChanges(ctx, s.conn)
	if err != nil {
		return err
	}
	if s.handDumps, err = waitingDumps(ctx, s.conn, hand); err != nil {
		return err
	}
	switch {
	case len(hand.Pending) == 0:
		s.handBaseAfter = 0
	case len(s.handDumps) > 0:
		s.handBaseAfter = s.handDumps[0].u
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
