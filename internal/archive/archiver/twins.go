package archiver

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// The archive is to have the primary's schema, but it is the standby that is dumped. After a change by hand, only a comparison of the twins
// tells whether the change belongs there. If it was made on both sides, the next row may rest on it, so a base snapshot is due at once.

// Twins compares a standby's node with its primary.
type Twins interface {
	// PrimarysHandChanges counts the primary's history.HandChanges that are pending. It is cheap.
	PrimarysHandChanges(ctx context.Context) (int64, error)
	// Alike dumps both, and says whether the standby has all of the primary's objects, as the primary has them.
	Alike(ctx context.Context) (bool, error)
}

// askPrimaryEvery paces watchTwins.
const askPrimaryEvery = 2 * time.Second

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
	if alike, err := s.Twins.Alike(ctx); err != nil || !alike {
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
