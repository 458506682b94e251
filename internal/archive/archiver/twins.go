package archiver

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// The archive is to have the primary's schema, but it is the standby that is dumped. After a change by hand, only a comparison of the twins
// tells whether the change belongs there. If it was made on both sides, the next row may rest on it, so a base snapshot is due at once.
// If it made an object that the primary lacks, a restore should leave that out.

// Twins compares a standby's node with its primary.
type Twins interface {
	// PrimarysHandChanges counts the primary's history.HandChanges that are pending. It is cheap.
	PrimarysHandChanges(ctx context.Context) (int64, error)
	// StandbysObjects dumps both. alike says that the standby has all of the primary's objects, as the primary has them. If so,
	// isStandbys tells the steps of a dump that create any others.
	StandbysObjects(ctx context.Context) (isStandbys func(*wire.CopyStep) bool, alike bool, err error)
}

const (
	// askPrimaryEvery paces watchTwins.
	askPrimaryEvery = 2 * time.Second
	// comparePatience is the longest that a comparison delays a base snapshot.
	comparePatience = 5 * time.Minute
)

// sharedChanges are changes by hand that the primary has too. The batches above after have met all of them.
type sharedChanges struct {
	pending []uint64
	after   fleet.Timestamp
}

// watchTwins sets sharedChanges whenever both sides have been changed by hand, and are alike. It returns when ctx ends.
func (s *shift) watchTwins(ctx context.Context) {
	var ours []uint64
	var theirs int64
	var pause backoff // twins may differ for good, and each comparison dumps the primary
	for supervise.Pause(ctx, askPrimaryEvery) == nil {
		pending := s.handPending.Load()
		if shared := s.sharedChanges.Load(); pending == nil || len(*pending) == 0 || shared != nil && slices.Equal(shared.pending, *pending) {
			continue
		}
		count, err := s.Twins.PrimarysHandChanges(ctx)
		if err != nil || count == 0 {
			continue
		}
		if count != theirs || !slices.Equal(*pending, ours) {
			ours, theirs, pause = *pending, count, backoff{}
		}
		if pause.isOver() {
			if err := s.noteIfShared(ctx, ours); err != nil && ctx.Err() == nil {
				s.log.Info("could not tell yet whether a change by hand was made on both sides", "error", err)
			}
			pause.lengthen()
		}
	}
}

func (s *shift) noteIfShared(ctx context.Context, pending []uint64) error {
	if _, alike, err := s.Twins.StandbysObjects(ctx); err != nil || !alike {
		return err
	}
	conn, err := database.Connect(ctx, s.server, "archive")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	// The snapshot goes back to the last change, and no further: older rows may break a constraint that it has added.
	shared := &sharedChanges{pending: pending}
	err = conn.QueryRow(ctx, `SELECT greatest(max(u), 1) FROM tidemark.batches WHERE age(xmin) > age($1::xid8::xid)`, slices.Max(pending)).Scan(&shared.after)
	if err == nil {
		s.sharedChanges.Store(shared)
	}
	return err
}

// markStandbysObjects marks the steps of the manifest's schema that the primary lacks. They stay in it, since a statement may yet turn
// out to need one. Sync points may depend on this snapshot, so it goes ahead unmarked if the primary cannot be asked.
func (t *baseTaker) markStandbysObjects(ctx context.Context) error {
	if hand, err := history.ReadHandChanges(ctx, t.conn); err != nil || !hand.Ever || !t.dumped {
		return err
	}
	comparing, cancel := context.WithTimeout(ctx, comparePatience)
	defer cancel()
	isStandbys, alike, err := t.Twins.StandbysObjects(comparing)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err != nil || !alike {
		t.log.Warn(`a base snapshot takes a schema that was changed by hand, and may not be the primary's: run "tidemark verify --schemas"`, "error", err)
		return nil
	}
	for _, step := range t.manifest.Schema.Steps {
		step.StandbyOnly = isStandbys(step)
	}
	return nil
}
