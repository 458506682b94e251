package session

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/archiver"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/primary/ship"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/sealing"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Sync points that a salvage or a rewind gives up never come back. So the node does that by itself only when everybody who could have
// their changes has answered that they are gone. After any other failure it tries again, until it succeeds or an operator ends the wait.
// An object that is missing, damaged or not trusted can often be put back, and a copy would destroy the second spools that lead on from it.

const giveUpHint = `To give those sync points up and copy the node now, run "tidemark recopy --node %s --accept-unarchived".`

var (
	// errUnsalvageable marks a failure that another attempt would meet again.
	errUnsalvageable = errors.New("the sync points cannot be salvaged")
	errNoSource      = errors.New("no second spool has the changes, and the position in the twin's log is not known")
)

func isFinal(err error) bool {
	return errors.Is(err, errUnsalvageable) || problem.Has(err, problem.StreamGap) || problem.Has(err, ship.Forked)
}

// isGone reports whether a failure says that those who were asked do not have the changes.
func isGone(err error) bool { return isFinal(err) || errors.Is(err, errNoSource) }

// doesNotFit reports whether a failure says that a copy's rows and the changes before it do not fit together.
func doesNotFit(err error) bool {
	state := database.ServerError(err).Code
	return problem.Has(err, problem.Corrupt) || problem.Has(err, problem.Diverged) || state == database.RowDiverged || state == database.BrokenStream ||
		strings.HasPrefix(state, "22") || strings.HasPrefix(state, "23") // a bad value, or a broken constraint
}

// whyTryAgain gives nil if a failure means that the sync points are to be given up, and else the error that ends the session.
func (s *session) whyTryAgain(ctx context.Context, failure error) error {
	switch {
	case s.silentKeeper != "" && isGone(failure):
		return s.awaitKeeper() // the twin's slot passes what a partner has
	case problem.Has(failure, archive.Unavailable) && !isFinal(failure):
		return archiver.AwaitedBySalvage(s.Server.Node, failure)
	case ctx.Err() != nil || s.role.CatchingUp:
		return failure
	case isGone(failure):
		return nil
	case doesNotFit(failure) || problem.Has(failure, problem.NoSuchPoint) ||
		problem.Has(failure, archive.Damaged) || problem.Has(failure, archive.Gap) || problem.Has(failure, sealing.Unreadable):
		return s.awaited(failure, `"tidemark archive check" says whether an object must be put back. The node keeps trying.`)
	case problem.From(failure) != nil || wire.Unanswered(failure):
		return failure // it says itself what is needed
	}
	return s.awaited(failure, "The node keeps trying.")
}

// lastChance is for a failure after which another attempt costs another copy. Evidence against the data then counts at once.
func lastChance(err error) error {
	if doesNotFit(err) && !isFinal(err) {
		return fmt.Errorf("%w: %v", errUnsalvageable, err)
	}
	return err
}

// awaitKeeperOf fails if the second spools that answer begin at from, after the node's first outline, and a silent one may have the rest.
// That partner would throw it away once the node follows again.
func (s *session) awaitKeeperOf(outlines []*wire.BaseManifest, from fleet.Timestamp) error {
	if s.silentKeeper != "" && firstOutline(outlines, s.role.Base.U, from-1) != nil {
		return s.awaitKeeper()
	}
	return nil
}

func (s *session) awaitKeeper() error {
	return s.awaited(fmt.Errorf("%s may have them, and does not answer", s.silentKeeper), "Start it, with an empty disk if its own is lost.")
}

// awaitMarkers is for markers that somebody who does not answer may have. It gives nil if a failover that waits for this node has the
// operator's consent to go on without their sync points.
func (s *session) awaitMarkers(ctx context.Context, role fleet.Role, failure error) error {
	const advice = "Bring back the servers, the agents, the coordinators and the archive. The node keeps trying."
	cause := fmt.Errorf("the markers of the sync points that this node has missed cannot be read: %w", failure)
	ended := role.Epoch
	if role.Primary == s.Server.Cluster && slices.Contains(role.Nodes, s.Server.Node) {
		ended = role.Reign - 1
	} else if !role.CatchingUp {
		return s.awaited(cause, advice)
	}
	if failover, err := s.Store.Standing(ctx, ended); err != nil || failover.Handoff.AcceptUnarchived {
		return err
	}
	return problem.From(s.awaited(cause, advice)).
		WithHint(`%s To give those sync points up, repeat "tidemark failover --to %s" with --accept-unarchived. It loses no rows by that.`, advice, s.Server.Cluster)
}

func (s *session) awaited(cause error, advice string) error {
	s.Monitor.update(func(p *Progress) { p.Copy = initcopy.Progress{} })
	return problem.New(archiver.Awaited, "cannot salvage the sync points that the archive lacks yet: %w", cause).
		WithHint("%s "+giveUpHint, advice, s.Server.Node)
}
