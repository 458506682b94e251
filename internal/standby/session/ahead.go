package session

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/primary/ship"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/apply"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// A node that is being added is copied, and follows its twin, before it is a member. It has no coordinator and no second spool, and nothing
// is promised on its word. So each batch is final once it is sealed, and after a gap it is simply copied again. See initcopy/ahead.go.

var errWhole = errors.New("the copy is whole")

// RunAhead is Run for such a node.
func RunAhead(ctx context.Context, env Env, role fleet.Role) error {
	env.Archive = unarchived{env.Archive}
	return run(ctx, env, role, func(s *session, ctx context.Context) error {
		defer s.Receiver.withHoldback((*holdback).forget) // a member's slot moves only with the sync points
		if _, found, err := history.Newest(ctx, s.conn, endOfTime); err != nil {
			return err
		} else if !found {
			s.Receiver.pause()
			if err := s.copy(ctx, nil); err != nil {
				return err
			}
		}
		for {
			ended := s.followAhead(ctx)
			if ended != errWhole && !problem.Has(ended, problem.StreamGap) {
				return ended
			}
			s.Receiver.pause()
			err := s.renewTerm(ctx)
			if err == nil && ended == errWhole {
				err = initcopy.ForgetSnapshots(ctx, s.conn, s.term)
			} else if err == nil {
				s.Log.Error("the stream has a gap, so this node will be copied again", "error", ended)
				err = s.copy(ctx, s.requireUnforked)
			}
			if err != nil {
				return err
			}
		}
	})
}

// unarchived is the archive of a node that owes it nothing.
type unarchived struct{ Archive }

func (unarchived) Enabled() bool                { return false }
func (unarchived) Retention() history.Retention { return history.Retention{} }

func (s *session) requireUnforked(ctx context.Context) error {
	if forkedAt, err := initcopy.ForkedAt(ctx, s.conn); err != nil || forkedAt == 0 || s.Receiver.spool.Holding().Received > forkedAt {
		return err
	}
	return problem.New(NeedsRecopy, "cannot follow the twin, whose log has forked from the one that this node followed").
		WithDetail("The twin may have an old disk. This node may hold the only copy of some commits, so it is left alone.").
		WithHint(`Give the twin its newest disk. To give those commits up, give this node an empty server, and run "tidemark init" again.`)
}

// followAhead applies until something fails, or until it has passed the copy's snapshots.
func (s *session) followAhead(ctx context.Context) (err error) {
	s.Monitor.enter(Settling)
	if s.overlap, err = initcopy.Overlap(ctx, s.conn); err != nil {
		return err
	}
	seenThrough, err := initcopy.SeenThrough(ctx, s.conn)
	if err != nil {
		return err
	}
	state, err := s.settleAt(ctx, s.newestBatch)
	if err != nil {
		return err
	}
	rules, err := s.readHoldRules(ctx, s.conn)
	if err != nil {
		return err
	}
	frames, err := s.Receiver.attach(s.role, s.overlap, state.Position, rules, func() {})
	if err != nil {
		return err
	}
	defer frames.Close()
	applier, err := s.newApplier(ctx, state)
	if err != nil {
		return err
	}
	defer applier.Close()
	applier.AfterSeal = s.replica.afterSeal

	s.Monitor.enter(Connecting)
	books := newBooks(s, nil, frames)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return frames.Watch(ctx) })
	group.Go(func() error { return books.tidy(ctx, applier.IsApplyingEarly) })
	group.Go(func() error { return s.announceSolo(ctx) })
	group.Go(func() error { return s.keepXidsAhead(ctx, applier.UnusedXidEpoch) })
	group.Go(func() error {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case refusal := <-frames.refusals:
			if !problem.Has(refusal, ship.Forked) {
				return refusal
			}
			return errors.Join(s.noteFork(ctx), refusal)
		}
	})
	group.Go(func() error {
		for seenThrough == 0 || applier.Position().U < seenThrough {
			u, _, err := s.sealAlone(ctx, applier, frames.Reader, books, applier.Position().U)
			if err != nil {
				return err
			}
			books.final(u, true)
		}
		return errWhole
	})
	return group.Wait()
}

// sealAlone seals a batch of a reasonable size above a timestamp, without the coordinator. It also gives the newest cut in the spool.
func (s *session) sealAlone(ctx context.Context, applier *apply.Applier, frames *spool.Reader, books *books, above fleet.Timestamp) (u, received fleet.Timestamp, err error) {
	if err := frames.WaitBeyond(ctx, above); err != nil {
		return 0, 0, err
	}
	u, received = frames.Offer(above, batchBytes)
	sealed, err := s.seal(ctx, applier, frames, u, nil)
	if err == nil && sealed.Held {
		err = applier.Release(ctx)
	}
	if err != nil {
		return 0, 0, err
	}
	books.note(sealed, applier)
	s.Receiver.noteAlone(u)
	return u, received, nil
}

// readCopy sets what a member's session knows of the node's copy. If that was made ahead, it now joins above the ledger's head.
func (s *session) readCopy(ctx context.Context) (err error) {
	if s.overlap, err = initcopy.Overlap(ctx, s.conn); err != nil {
		return err
	}
	if s.readyAt = fleet.Timestamp(s.overlap.GetReadyAt()); s.readyAt < initcopy.Ahead {
		return nil
	}
	now, err := s.Store.Standing(ctx, s.role.Epoch)
	if err != nil {
		return err
	}
	if now.Head.Number != 0 && !slices.Contains(s.role.Uncovered(now.Head.Marker, now.Head.Under), s.Server.Node) {
		// It has joined before. No sync point is in these tables, so the next session may take them for an empty disk.
		if err := database.EndJoining(ctx, s.conn); err != nil {
			return err
		}
		if err := initcopy.Reset(ctx, s.conn, s.term); err != nil {
			return err
		}
		return fmt.Errorf("the disk of server %q is from before the node joined, so it is filled anew", s.Server.Name)
	}
	if err := initcopy.Join(ctx, s.conn, s.term, s.head.U); err != nil {
		return err
	}
	return s.readCopy(ctx)
}

// serveAhead is Serve for a node that is no member. Only its leader receives.
func (r *Receiver) serveAhead(ctx context.Context, role fleet.Role) error {
	if !role.Awaits(r.server.Node) {
		return nil
	}
	return supervise.Follow(ctx, r.leaderChanges(ctx), func(ctx context.Context, leader fleet.ServerName) error {
		if leader != r.server.Name {
			return nil
		}
		return r.keepFetching(ctx, r.config, role)
	})
}
