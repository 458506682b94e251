package session

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/archiver"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/primary/ship"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A node that loses its disk loses the history of the sync points that it had not archived yet. The twin's slot still has their
// commits (see holdback), but only until a new copy moves it on. So the copy is preceded by a salvage:
//
//  1. The node withdraws, so that the ledger's head is the last sync point that includes it.
//  2. It makes sure that the twin can stream from the archive's last sync point.
//  3. It restores that sync point into its own server.
//  4. It applies the stream, and seals a batch at each later sync point, through the head.
//  5. It asks for a new copy, which first archives that history. The copy is still needed, since an archive from before version 2.0 has no passwords.
//
// The whole fleet's sync points wait for the node meanwhile, so a salvage that cannot succeed is given up. One that only lacks the archive
// waits for that, since the copy would destroy what it needs. An operator can end the wait.

const (
	// salvageAttempts is how often one agent lets a salvage fail for another reason than a peer that is away.
	salvageAttempts = 3
	// missedTimeout bounds the search in other servers' tables for the markers that etcd no longer has.
	missedTimeout = 20 * time.Second
	// maxMissed bounds the sync points at which a node that has fallen back seals a batch. The twin's slot holds far fewer.
	maxMissed = 100_000
)

// errUnsalvageable marks a failure that another attempt would meet again.
var errUnsalvageable = errors.New("the sync points cannot be salvaged")

// salvage runs before a copy that no operator has asked for, and reports whether it has asked for that copy itself. It fails only
// if it should be tried again. The Receiver must be paused.
func (s *session) salvage(ctx context.Context) (requested bool, err error) {
	if s.role.CatchingUp {
		return false, nil
	}
	if s.Monitor.failedSalvages() < salvageAttempts {
		err = s.trySalvage(ctx)
	}
	final := errors.Is(err, errUnsalvageable) || problem.Has(err, problem.StreamGap) || problem.Has(err, ship.Forked)
	if problem.Has(err, archive.Unavailable) && !final {
		return false, archiver.AwaitedBySalvage(s.Server.Node, err)
	}
	// A copy could not go on without such a peer either.
	peerAway := problem.Has(err, problem.Unreachable) || wire.Unanswered(err) || problem.Has(err, archiver.Awaited)
	if err != nil {
		if ctx.Err() != nil || peerAway && !final {
			return false, err
		}
		if s.Monitor.noteFailedSalvage(final) < salvageAttempts {
			return false, fmt.Errorf("could not salvage the sync points that the archive lacks: %w", err)
		}
		s.Log.Error("the sync points that this node had not archived can never be restored", "error", err)
		if err := s.renewTerm(ctx); err != nil {
			return false, err
		}
	}
	return initcopy.EndSalvage(ctx, s.conn, s.term)
}

func (s *session) trySalvage(ctx context.Context) error {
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
	return s.replayMissed(ctx)
}

// lastHead gives the last sync point that includes this node. Without a coordinator to withdraw from, none is published.
func (s *session) lastHead(ctx context.Context) (fleet.Marker, error) {
	if _, err := s.withdraw(ctx); err != nil && ctx.Err() == nil {
		s.Log.Warn("could not withdraw before a salvage", "error", err)
	}
	return s.Store.Head(ctx)
}

// restoreLastArchived is steps 1 to 3. It reports false if the archive lacks nothing that the twin could send.
func (s *session) restoreLastArchived(ctx context.Context) (bool, error) {
	head, err := s.Store.Head(ctx)
	if err != nil || head.Number <= s.role.Base.Number {
		return false, err
	}
	last, resume, err := s.Archive.Last(ctx, s.role)
	if err != nil {
		return false, err
	}
	s.Monitor.archiveAnswered()
	if last.Number == 0 {
		return false, nil
	}
	if s.head, err = s.lastHead(ctx); err != nil || last.Number >= s.head.Number {
		return false, err
	}
	if last.Number < s.role.Base.Number {
		return false, fmt.Errorf("%w: the archive ends at sync point %d, before the last handoff", errUnsalvageable, last.Number)
	}

	s.Monitor.enter(Copying)
	from := fleet.Position{U: last.U, Resume: resume}
	if last.Number == s.role.Base.Number {
		// The archive has this sync point's position in the log of the primary before.
		if from, err = s.startOfReign(ctx); err != nil {
			return false, err
		}
	}
	if from.U != last.U || from.Resume == 0 {
		return false, fmt.Errorf("%w: the position of sync point %d in the twin's log is not known", errUnsalvageable, last.Number)
	}
	if err := s.streamAside(ctx, from, func(ctx context.Context, _ *spool.Spool, frames *spool.Reader) error {
		return frames.WaitBeyond(ctx, from.U)
	}); err != nil {
		return false, err
	}

	s.Log.Warn("salvaging the sync points that the archive lacks", "after", last.Number, "through", s.head.Number)
	s.Monitor.update(func(p *Progress) { p.Copy = initcopy.Progress{Stage: initcopy.StageSalvage} })
	s.Receiver.discard() // the twin has answered, so the old tables are being replaced
	return true, s.Archive.Restore(ctx, s.conn, s.term, last, from)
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
	batch, _, err := history.Settle(ctx, s.conn, s.term, s.head.U)
	if err != nil {
		return err
	}
	missed, err := s.missedPoints(ctx, batch.U)
	if err != nil || len(missed) == 0 {
		return err
	}
	if err := history.SaveMarkers(ctx, s.conn, missed); err != nil {
		return err
	}
	state, err := history.Load(ctx, s.conn, batch)
	if err != nil {
		return err
	}
	applier, err := s.newApplier(state)
	if err != nil {
		return err
	}
	defer applier.Close()
	return s.streamAside(ctx, state.Position, func(ctx context.Context, aside *spool.Spool, frames *spool.Reader) error {
		for _, m := range missed {
			sealed, err := applier.Through(ctx, frames, m.U)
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

// streamAside runs work on the twin's stream from a position. The frames go to a spool of their own, so that neither the secured
// watermark nor a replica comes to rest on what is about to be replaced.
func (s *session) streamAside(ctx context.Context, from fleet.Position, work func(context.Context, *spool.Spool, *spool.Reader) error) error {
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
	receiving.Go(func() { stop(s.Receiver.receiveFromTwin(ctx, s.Config, s.role, aside.Begin(), nil)) })
	err = work(ctx, aside, frames)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// missedPoints gives the sync points above u, through the head, for a node whose tables have fallen back to u. It starts later if
// the first of them are nowhere to be found.
func (s *session) missedPoints(ctx context.Context, u fleet.Timestamp) (missed []fleet.Marker, err error) {
	if u >= s.head.U {
		return nil, nil
	}
	last, err := history.MarkerAt(ctx, s.conn, u)
	if err != nil {
		return nil, err
	}
	read := func(ctx context.Context, older ledger.Source) error {
		missed = nil
		from := max(last.Number, s.role.Base.Number) + 1
		return ledger.NewCursor(s.Store, older, from).OrLater().ReadThrough(ctx, s.head, func(m fleet.Marker) error {
			if m.U > u {
				missed = append(missed[max(0, len(missed)-maxMissed+1):], m)
			}
			return nil
		})
	}
	// A failover cannot wait for servers that do not answer.
	if !s.role.CatchingUp {
		everywhere, cancel := context.WithTimeout(ctx, missedTimeout)
		defer cancel()
		if read(everywhere, ledger.NewTables(s.Config)) == nil {
			return missed, nil
		}
	}
	err = read(ctx, s.Store)
	if problem.Has(err, problem.NoSuchPoint) || problem.Has(err, problem.Corrupt) {
		s.Log.Error("some sync points that this node has missed cannot be read, so it passes over them", "error", err)
		return missed, nil
	}
	return missed, err
}
