package session

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive/archiver"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/second"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A node that loses its disk is refilled without a copy over the link, and with the history of the sync points that it had not archived:
//
//  1. The node withdraws, so that the ledger's head is the last sync point that includes it.
//  2. It makes sure that a second spool, or else the twin's log, goes on from the archive's last sync point.
//  3. It restores that sync point into its own server.
//  4. It applies the stream, and seals a batch at each later sync point, through the head.
//
// It then follows as before. It is copied only if the salvage fails, or if the archive lacked its secrets, as one from before version 2.0 does.
//
// The whole fleet's sync points wait for the node meanwhile, but a copy would destroy what the salvage needs. giveup.go says when it ends.

const (
	// missedTimeout bounds the search among other processes and servers for the markers that etcd no longer has.
	missedTimeout = 20 * time.Second
	// maxMissed bounds the markers that a node which has fallen back holds at once.
	maxMissed = 100_000
)

// salvage runs in place of a copy that no operator has asked for, and reports whether the node has tables to follow with now. It fails only
// if it should be tried again. The Receiver must be paused.
func (s *session) salvage(ctx context.Context) (salvaged bool, err error) {
	s.Receiver.setRefilling(true)
	if !s.Monitor.hasGivenUp() {
		err = s.trySalvage(ctx)
	}
	if err != nil {
		if again := s.whyTryAgain(ctx, err); again != nil {
			return false, again
		}
		s.Log.Error("the sync points that this node had not archived can never be restored", "error", err)
		s.Monitor.update(func(p *Progress) { p.gaveUp = true })
		if err := s.renewTerm(ctx); err != nil {
			return false, err
		}
	}
	salvaged, requested, err := initcopy.EndSalvage(ctx, s.conn, s.term, !s.Monitor.hasGivenUp())
	if err != nil {
		return false, err
	}
	if s.Receiver.setRefilling(salvaged && !requested); requested {
		return true, s.copyAsRequested(ctx)
	}
	if salvaged {
		s.Monitor.update(func(p *Progress) { p.gaveUp = false })
	}
	return salvaged, nil
}

// surveyKeepers gives the second spools of all reigns.
func (s *session) surveyKeepers(ctx context.Context) second.Sources {
	surveyed := s.Receiver.keeper.Survey(ctx, s.role)
	s.seconds, s.silentKeeper = surveyed.Of(s.role.Reign), ""
	if i := slices.IndexFunc(surveyed, func(source second.Source) bool { return source.Silent }); i >= 0 {
		s.silentKeeper = surveyed[i].Name
	}
	return surveyed
}

func (s *session) trySalvage(ctx context.Context) error {
	surveyed := s.surveyKeepers(ctx)
	if err := s.salvageArrears(ctx, surveyed); err != nil {
		return err
	}
	restored, err := initcopy.Salvaging(ctx, s.conn)
	if err != nil {
		return err
	}
	if restored {
		s.head, err = s.lastHead(ctx)
	} else {
		restored, err = s.restoreLastArchived(ctx)
	}
	if err != nil || !restored {
		return err
	}
	if err := s.passLostCopy(ctx); err != nil {
		return err
	}
	return s.replayMissed(ctx)
}

// lastHead gives the last sync point that includes this node. Without a coordinator to withdraw from, none is published.
func (s *session) lastHead(ctx context.Context) (fleet.Marker, error) {
	if _, err := s.withdraw(ctx); err != nil && ctx.Err() == nil {
		s.Log.Warn("could not withdraw before a salvage", "error", err)
	}
	return s.Store.Head(ctx)
}

// restoreLastArchived is steps 1 to 3. It reports false if a copy loses nothing, and is the only way on.
func (s *session) restoreLastArchived(ctx context.Context) (bool, error) {
	head, err := s.Store.Head(ctx)
	if err != nil || head.Number == 0 || head.Number <= s.role.Base.Number && s.seconds.Reach(head.U) == head.U {
		return false, err
	}
	last, resume, err := s.Archive.Last(ctx, math.MaxUint64)
	if err != nil {
		return false, err
	}
	if s.silentKeeper != "" && s.Archive.Enabled() && !s.role.CatchingUp {
		outlines, err := s.Archive.Outlines(ctx, s.role)
		if err != nil && last.Number == 0 {
			return false, err
		}
		if len(outlines) > 0 && positionOf(outlines[0]).U > last.U {
			if err := s.awaitKeeperOf(outlines, s.keptFrom(head)); err != nil {
				return false, err
			}
		}
	}
	s.Monitor.archiveAnswered()
	if from := s.keptFrom(head); s.Archive.Enabled() && last.U < from && from < head.U {
		if err := s.planRewind(); err != nil { // in case the twin's log does not lead on from the archive either
			return false, err
		}
	}
	if last.Number == 0 {
		return false, nil
	}
	if s.head, err = s.lastHead(ctx); err != nil || last.Number > s.head.Number {
		return false, err
	}
	if base := s.role.Base; last.Number < base.Number && !s.role.Forked() && s.seconds.Reach(base.U) > base.U {
		return false, archiver.AwaitedBySalvage(s.Server.Node, fmt.Errorf("the twin has yet to archive the sync points through %d", base.Number))
	} else if last.Number < base.Number {
		return false, fmt.Errorf("%w: the archive ends at sync point %d, before the last handoff", errUnsalvageable, last.Number)
	}

	s.Monitor.enter(Copying)
	from, err := s.streamStart(ctx, last, resume)
	if _, unplanned := os.Stat(s.rewindFile()); isFinal(err) && (last.Number == s.head.Number || unplanned == nil) {
		return false, nil
	} else if err != nil {
		return false, err
	}

	s.Log.Warn("salvaging the sync points that the archive lacks", "after", last.Number, "through", s.head.Number)
	s.Monitor.update(func(p *Progress) { p.Copy = initcopy.Progress{Stage: initcopy.StageSalvage} })
	s.Receiver.disown()
	return true, s.Archive.Restore(ctx, s.conn, s.term, last, from)
}

// streamStart is step 2. It gives the position of the archive's last sync point.
func (s *session) streamStart(ctx context.Context, last fleet.Marker, resume fleet.LSN) (from fleet.Position, err error) {
	from = fleet.Position{U: last.U, Resume: resume}
	beginsReign := last.Number == s.role.Base.Number
	if beginsReign {
		from.Resume = 0 // the archive has this sync point's position in the log of the primary before
	}
	if s.seconds.Reach(last.U) >= max(s.head.U, last.U+1) {
		return from, nil
	}
	if beginsReign {
		if from, err = s.startOfReign(ctx); err != nil {
			return from, err
		}
	}
	if from.U != last.U || from.Resume == 0 {
		return from, fmt.Errorf("%w: the position of sync point %d in the twin's log is not known", errUnsalvageable, last.Number)
	}
	return from, s.streamAside(ctx, from, s.head.U, func(ctx context.Context, _ *spool.Spool, frames *spool.Reader) error {
		return frames.WaitBeyond(ctx, from.U)
	})
}

// startOfReign asks the twin where the reign begins in its log.
func (s *session) startOfReign(ctx context.Context) (fleet.Position, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	twin, err := dialTwin(ctx, s.end, s.Config, s.Transport, s.Store.WatchLeader(ctx, s.role.Primary, s.Server.Node))
	if err != nil {
		return fleet.Position{}, err
	}
	defer twin.Close()
	stream, err := wire.NewReignClient(twin).Base(ctx, twinID(s.Config, s.Server, s.role))
	if err != nil {
		return fleet.Position{}, wire.FromStatus(err)
	}
	part, err := stream.Recv()
	return part.GetPosition().Value(), wire.FromStatus(err)
}

// replayMissed is step 4.
func (s *session) replayMissed(ctx context.Context) error {
	s.Monitor.enter(Copying)
	s.Monitor.update(func(p *Progress) { p.Copy = initcopy.Progress{Stage: initcopy.StageSalvage} })
	return s.replayUpTo(ctx, s.head.U)
}

func (s *session) replay(ctx context.Context, batch history.Batch, missed []fleet.Marker) error {
	state, err := history.Load(ctx, s.conn, batch)
	if err != nil {
		return err
	}
	applier, err := s.newApplier(ctx, state)
	if err != nil {
		return err
	}
	defer applier.Close()
	return s.streamAside(ctx, state.Position, s.head.U, func(ctx context.Context, aside *spool.Spool, frames *spool.Reader) error {
		begins, ends := state.U, s.seconds.After(state.U).Received
		for m, approve := range s.withChecks(ctx, missed) {
			// The next source takes back the commits above the last cut of the one before, so no batch may have begun with those.
			for ; begins < ends && ends < m.U; begins, ends = ends, s.seconds.After(ends).Received {
				if err := frames.WaitBeyond(ctx, ends); err != nil {
					return err
				}
			}
			sealed, err := applier.Through(ctx, frames, m.U, approve)
			if err == nil && sealed.Held {
				err = applier.Release(ctx)
			}
			if err != nil {
				return err
			}
			aside.Release(spool.Lineage{Reign: s.role.Reign}, sealed.Position)
		}
		return nil
	})
}

// streamAside runs work on the node's stream from a position, through a U at least. The frames go to a spool of their own, so that neither the secured
// watermark nor a replica comes to rest on a salvage that may yet fail.
func (s *session) streamAside(ctx context.Context, from fleet.Position, through fleet.Timestamp, work func(context.Context, *spool.Spool, *spool.Reader) error) error {
	dir := filepath.Join(s.Config.StateDir, string(s.Server.Name), "salvage")
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	aside, err := spool.Open(dir, int64(s.Config.Agent.SpoolMiB)<<20)
	if err != nil {
		return err
	}
	defer aside.Close()
	frames := aside.Follow(spool.Lineage{Reign: s.role.Reign}, from, s.role.Grid, func() {})
	defer frames.Close()

	ctx, stop := context.WithCancelCause(ctx)
	var receiving sync.WaitGroup
	defer receiving.Wait()
	defer stop(nil)
	receiving.Go(func() {
		if err := s.fillAside(ctx, aside, max(through, from.U+1)); err != nil {
			stop(err)
		}
	})
	err = work(ctx, aside, frames)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// fillAside brings a cut at or above through. It turns to the twin only for what no second spool gives.
func (s *session) fillAside(ctx context.Context, aside *spool.Spool, through fleet.Timestamp) error {
	for left := slices.Clone(s.seconds); aside.Holding().Received < through; {
		into := aside.Begin()
		source := left.After(into.From.U)
		if source.Reign == 0 && into.From.Resume == 0 {
			return errNoSource
		} else if source.Reign == 0 {
			return s.Receiver.receiveFromTwin(ctx, s.Config, s.role, into, nil)
		}
		source.Received = min(source.Received, through)
		if err := s.Receiver.keeper.Fetch(ctx, s.role, source, into); errors.Is(err, spool.ErrRewound) {
			return err
		} else if errors.Is(err, spool.ErrNoRoomForPieces) {
			_ = supervise.Pause(ctx, drainEvery)
		} else if err != nil {
			s.Receiver.logFailedFetch(ctx, source.Name, err)
			if wire.Unanswered(err) || problem.Has(err, problem.Unreachable) || errors.Is(err, second.ErrSilent) {
				s.silentKeeper = source.Name
			}
			left = slices.DeleteFunc(left, func(other second.Source) bool { return other.Name == source.Name })
		}
	}
	return nil
}

// goesOn reports whether more sync points follow those that missedPoints gave.
func (s *session) goesOn(missed []fleet.Marker) bool {
	return len(missed) == maxMissed && missed[len(missed)-1].U < s.head.U
}

// firstAbove gives the first few markers above u.
func firstAbove(ctx context.Context, cursor *ledger.Cursor, head fleet.Marker, u fleet.Timestamp, limit int) (markers []fleet.Marker, err error) {
	enough := errors.New("enough")
	err = cursor.ReadThrough(ctx, head, func(m fleet.Marker) error {
		if len(markers) == limit {
			return enough
		} else if m.U > u {
			markers = append(markers, m)
		}
		return nil
	})
	if errors.Is(err, enough) {
		err = nil
	}
	return markers, err
}

// missedPoints gives the sync points above u, through the head or up to maxMissed of them, for a node whose tables have fallen back to u.
//
// A sync point that the node passes over can never be restored. So the list starts later only if everybody who could have the first
// markers has answered that they are gone, or if an operator has given those sync points up.
func (s *session) missedPoints(ctx context.Context, u fleet.Timestamp) (missed []fleet.Marker, err error) {
	if u >= s.head.U {
		return nil, nil
	}
	last, err := history.MarkerAt(ctx, s.conn, u)
	if err != nil {
		return nil, err
	}
	from := max(last.Number, s.role.Base.Number) + 1
	read := func(ctx context.Context, older ledger.Source) (err error) {
		missed, err = firstAbove(ctx, ledger.NewCursor(s.Store, older, from).OrLater(), s.head, u, maxMissed)
		return err
	}
	oldest, err := s.Store.Markers(ctx, from, 1)
	if err != nil {
		return nil, err
	}
	if len(oldest) > 0 && (oldest[0].IsFirstFrom(from) || oldest[0].U <= u) && read(ctx, s.Store) == nil {
		return missed, nil
	}
	// The session's own role may be that of an earlier reign.
	role, err := s.Store.Role(ctx)
	if err != nil {
		return nil, err
	}
	everywhere, cancel := context.WithTimeout(ctx, missedTimeout)
	defer cancel()
	older := ledger.NewTables(s.Config)
	if last.Number > 0 && (len(s.seconds) > 0 || !s.role.CatchingUp) { // the other nodes prune what they have archived
		older = ledger.NewOlder(s.Config)
	}
	failure := read(everywhere, ledger.Any(s.Receiver.keeper.KeptMarkers(role), older))
	if failure == nil {
		return missed, nil
	}
	if s.Config.Archive.URL != "" && !problem.Has(failure, problem.NoSuchPoint) {
		if err := s.awaitMarkers(ctx, role, failure); err != nil {
			return nil, err
		}
	}
	s.Log.Error("some sync points that this node has missed cannot be read, so it passes over them", "error", failure)
	if err = read(ctx, s.Store); problem.Has(err, problem.NoSuchPoint) || problem.Has(err, problem.Corrupt) {
		return missed, nil
	}
	return missed, err
}
