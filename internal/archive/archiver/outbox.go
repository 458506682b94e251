package archiver

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/sealing"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// A failover to an earlier point, a refill and a new copy all destroy published history, and none can wait for an archive that
// is away. So the segments that the archive lacks are first written to an outbox in state_dir, and delivered from there later.
// The outbox also holds the twin's arrears.

const (
	// deliverEvery is how often an agent looks into its outbox.
	deliverEvery = time.Second
	// outboxAttempts outlasts an election in etcd, which has the node's last markers.
	outboxAttempts = 4

	giveUpHint = "A recopy or a failover to an earlier point gives them up if it is repeated with --accept-unarchived."
)

func (a *Archiver) outboxDir() string {
	return filepath.Join(a.config.StateDir, string(a.server.Name), "outbox")
}

// Preserve puts the published history from the sync point at u on into the archive, or else into the outbox. The caller is about to
// destroy that history, and must have stopped applying. History that the server cannot read is passed over, since nothing can save it.
func (a *Archiver) Preserve(ctx context.Context, role fleet.Role, u fleet.Timestamp) error {
	if !a.Enabled() {
		return nil
	}
	a.Flush(ctx)
	for attempt := 1; ; attempt++ {
		err := a.fillOutbox(ctx, role, u)
		if isDamage(err) && attempt == outboxAttempts { // a disk may fail one read and pass the next
			a.log.Error("some history that the archive lacks cannot be read, so its sync points can never be restored", "error", err)
			return nil
		}
		if err == nil || problem.Has(err, archive.NoOutbox) || ctx.Err() != nil {
			return err
		} else if attempt == outboxAttempts {
			return problem.New(archive.NoOutbox, "could not keep the sync points that the archive lacks: %v", err).WithHint("The node keeps trying. " + giveUpHint)
		}
		if err := supervise.Pause(ctx, deliverEvery); err != nil {
			return err
		}
	}
}

func (a *Archiver) fillOutbox(ctx context.Context, role fleet.Role, u fleet.Timestamp) error {
	conn, err := database.Connect(ctx, a.server, "archive")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	if err := a.storeLastMarkers(ctx, conn, role); err != nil {
		return err
	}
	first, err := firstStop(ctx, conn, max(u, a.Progress().cursor))
	if err != nil {
		return err
	}
	last, err := LastStop(ctx, conn)
	if err != nil || first.Number == 0 || first == last {
		return err
	}

	outbox := archive.NewOutbox(a.outboxDir(), a.config)
	outbox.Keys = a.Keys
	s := &shift{Archiver: a, role: role, archive: outbox.Archive, conn: conn, scratch: a.outboxDir()}
	written, err := s.writeAllFrom(ctx, first)
	switch {
	case err == nil:
		a.log.Warn("the archive lacks some sync points, so they wait in the outbox", "from", first.Number, "to", last.Number, "in", s.scratch)
		return nil
	case errors.As(err, new(*os.PathError)) || problem.Has(err, archive.Unavailable):
		for _, segment := range written {
			_ = outbox.Drop(ctx, segment) // the spool needs the room
		}
		return problem.New(archive.NoOutbox, "could not keep the sync points from %d on, which the archive lacks, in %s: %v", first.Number, s.scratch, err).
			WithHint("Make room in state_dir, or bring the archive back. " + giveUpHint)
	case problem.Has(err, sealing.KeyMissing):
		return problem.New(archive.NoOutbox, "could not keep the sync points from %d on, which the archive lacks: %v", first.Number, err).WithHint(sealing.HandOut)
	}
	return err
}

// isDamage tells a history that cannot be read from a failure that may pass.
func isDamage(err error) bool {
	const internalError, dataCorrupted, indexCorrupted, ioError = "XX000", "XX001", "XX002", "58030"
	switch database.ServerError(err).Code {
	case internalError, dataCorrupted, indexCorrupted, ioError:
		return true
	}
	return problem.Has(err, problem.Corrupt) || problem.Has(err, problem.Diverged) || problem.Has(err, problem.NoSuchPoint)
}

// writeAllFrom writes the history from a stop on into a folder of its own, which is s.archive, and gives the segments that are new.
func (s *shift) writeAllFrom(ctx context.Context, at archive.Point) (written []archive.Segment, err error) {
	if err := os.MkdirAll(s.scratch, 0o700); err != nil {
		return nil, err
	}
	kept, err := s.archive.Catalog(ctx, s.server.Node)
	for err == nil && at.Number != 0 {
		next := kept.RunAround(at).To.U
		if next == at.U {
			segment, err := s.writeSegment(ctx, at)
			if err != nil {
				return written, err
			}
			next = max(segment.To.U, at.U+1) // past a break in the history, if there is no segment
			if segment.To.Number != 0 {
				written = append(written, segment)
			}
		}
		at, err = firstStop(ctx, s.conn, next)
	}
	return written, err
}

// HasDelivered reports whether the archive has all the published history up to u that this machine holds.
func (a *Archiver) HasDelivered(ctx context.Context, u fleet.Timestamp) bool {
	if a.Copies().Through < u {
		return false
	}
	if _, err := os.Stat(a.outboxDir()); errors.Is(err, os.ErrNotExist) {
		return true
	}
	waiting, err := archive.NewOutbox(a.outboxDir(), a.config).Catalog(ctx, a.server.Node)
	return err == nil && len(waiting.Segments) == 0
}

// InOutbox reports whether a segment with this sync point waits there.
func (a *Archiver) InOutbox(ctx context.Context, number uint64) bool {
	waiting, err := archive.NewOutbox(a.outboxDir(), a.config).Catalog(ctx, a.server.Node)
	return err == nil && slices.ContainsFunc(waiting.Runs(), func(run archive.Run) bool { return run.Has(number) })
}

// EmptyOutbox delivers whatever comes into the outbox, until ctx ends. It needs no server, and goes on if that stops leading.
func (a *Archiver) EmptyOutbox(ctx context.Context) error {
	if !a.Enabled() {
		return nil
	}
	outbox := archive.NewOutbox(a.outboxDir(), a.config)
	return supervise.Retry(ctx, a.log, "emptying the outbox", func(ctx context.Context) error {
		return supervise.Every(ctx, deliverEvery, func(ctx context.Context) error { return a.deliver(ctx, outbox) })
	})
}

func (a *Archiver) deliver(ctx context.Context, outbox archive.Outbox) error {
	if _, err := os.Stat(a.outboxDir()); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	waiting, err := outbox.Catalog(ctx, a.server.Node)
	if err != nil || len(waiting.Segments) == 0 {
		return err
	}
	s := &shift{Archiver: a}
	if s.archive, err = archive.Open(a.config); err != nil {
		return err
	}
	if err := s.requireSameArchive(ctx); err != nil {
		return err
	}
	catalog, err := s.archive.CatalogFrom(ctx, a.server.Node, waiting.Span().From.Number)
	if err != nil || catalog.Span().To.Number == 0 {
		return err // an empty archive does not show yet whose ledger it will hold
	}
	for _, segment := range waiting.Segments {
		if catalog.Contradicts(segment.From) || catalog.Contradicts(segment.To) {
			return fmt.Errorf("%s holds sync points of another ledger than the archive's; move it away", a.outboxDir())
		}
		if catalog.RunAround(segment.From).Has(segment.To.Number) {
			err = outbox.Drop(ctx, segment) // the twin has archived it by itself
		} else {
			err = outbox.Deliver(ctx, segment, s.archive, s.requireSameArchive)
		}
		if err != nil {
			return err
		}
	}
	a.log.Info("the outbox has been delivered to the archive", "segments", len(waiting.Segments))
	return nil
}
