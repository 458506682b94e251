package session

import (
	"context"
	"errors"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/primary/ship"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A node whose stream has a gap can follow again only after a new copy, which replaces its tables and empties its spools. That is
// the one place where a standby's agent gives up data that no operator has told it to. So the decision is never stored: it is
// made by requireExpendable, and made again when the twin has answered with a snapshot, just before the first table goes.

// NeedsRecopy is the code for a node whose stream has a gap, and that holds something which a new copy would destroy.
const NeedsRecopy problem.Code = "needs_recopy"

// awaitGap returns the twin's word that its log does not continue from the spool. It first waits until what the spool has secured
// is published, however long another node holds that up, unless it can never be.
func (s *session) awaitGap(ctx context.Context, refusals <-chan error) error {
	var gap error
	for gap == nil || s.role.CatchingUp {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case refusal := <-refusals:
			if !problem.Has(refusal, ship.Forked) {
				gap = refusal
			} else if err := s.noteFork(ctx); err != nil {
				return err
			}
		}
	}
	for {
		if err := supervise.Pause(ctx, drainEvery); err != nil {
			return err
		}
		now, err := s.Store.Standing(ctx, s.role.Epoch)
		if err != nil {
			return err
		}
		if !s.Receiver.holdsUnpublished(now) || now.Secured.Stranded {
			return gap
		}
	}
}

// noteFork stores that the twin's log lacks the spool's newest cut. Once the twin's slot has overflowed, the twin may no longer
// be able to tell that from an ordinary gap.
func (s *session) noteFork(ctx context.Context) error {
	conn, err := database.Connect(ctx, s.Server, "fork")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	return initcopy.NoteFork(ctx, conn, s.Receiver.spool.Holding().Received)
}

// copyAfterGap copies the node again if that destroys nothing.
func (s *session) copyAfterGap(ctx context.Context, gap error) error {
	err := s.renewTerm(ctx)
	if errors.Is(err, errTermTaken) {
		return gap
	} else if err != nil {
		return err
	}
	// The check rehearses a refill, which needs every table to itself, as the copy does.
	stop := database.StartEndingBlockers(ctx, s.Server, s.Config.Agent.ReaderPatience, s.Log)
	err = s.requireExpendable(ctx, gap)
	stop()
	if err != nil {
		return err
	}
	s.Log.Error("the stream has a gap, so this node will be copied again", "error", gap)
	s.Monitor.update(func(p *Progress) {
		p.Gap = gap.Error()
		if problem.Has(p.Err, NeedsRecopy) {
			p.Err = gap
		}
	})
	// A node that has come back with an old disk may lack sync points that the archive lacks too. Any other would meet the same gap again.
	if behind, err := s.isBehindHead(ctx); err != nil {
		return err
	} else if behind {
		if salvaged, err := s.salvage(ctx); err != nil || salvaged {
			return err
		}
	}
	return s.copy(ctx, func(ctx context.Context) error { return s.requireExpendable(ctx, gap) })
}

func (s *session) isBehindHead(ctx context.Context) (bool, error) {
	head, err := s.Store.Head(ctx)
	if err != nil {
		return false, err
	}
	newest, _, err := history.Newest(ctx, s.conn, endOfTime)
	return newest.U < head.U, err
}

// requireExpendable fails unless all that was promised on the strength of this node's tables and spools exists elsewhere:
//
//  1. The twin has every commit that this node has, undamaged, as far as anything shows.
//  2. Nothing in the spools is secured and not yet published, unless a failover could not reach it anyway.
//  3. The archive has the node's last sync point, which a failover needs for as long as the copy takes.
//
// The node withdraws before it looks, so no further promise rests on it until a session follows the twin again.
func (s *session) requireExpendable(ctx context.Context, gap error) error {
	const toCopy = `To copy it now, and have nothing to fail over to until that is done, run "tidemark recopy --node %s".`
	forkedAt, err := initcopy.ForkedAt(ctx, s.conn)
	if err != nil {
		return err
	}
	if forkedAt != 0 && s.Receiver.spool.Holding().Received <= forkedAt {
		return problem.New(NeedsRecopy, "cannot follow the twin, whose log had forked from the one that this node followed: %v", gap).
			WithDetail("This node may hold the only copy of some commits, so it is left alone.").
			WithHint(`To keep them, run "tidemark failover". `+toCopy, s.Server.Node)
	}

	var damaged *string
	if err := s.conn.QueryRow(ctx, `
		SELECT min(concat(m ->> 'shard', '.', m ->> 'table')) FROM tidemark.scans, jsonb_array_elements(mismatches) m
		WHERE reign = $1 AND m ->> 'in' IN ('primary', 'both') AND EXISTS (SELECT FROM tidemark.batches)`, int64(s.role.Reign)).Scan(&damaged); err != nil {
		return err
	} else if damaged != nil {
		return problem.New(NeedsRecopy, "cannot follow the twin without a new copy, which would take over its damaged table %s: %v", *damaged, gap).
			WithDetail("This node may hold the only good copy of those rows, so it is left alone.").
			WithHint("Save them first. "+toCopy, s.Server.Node)
	}

	s.Receiver.pause()
	authority, err := s.withdraw(ctx)
	if err != nil {
		return err
	}
	head, err := s.Store.HeadUnder(ctx, authority)
	if err != nil {
		return err
	}
	now, err := s.Store.Standing(ctx, s.role.Epoch)
	if err != nil {
		return err
	}
	switch {
	case !s.Receiver.holdsUnpublished(now):
	case !now.Secured.Stranded:
		return gap // the watermark has risen since awaitGap looked, and the next session applies the spool
	case len(now.Latecomers()) > 0:
		// No sync point can be had at the watermark, but a failover would reach it by leaving those nodes out.
		return problem.New(NeedsRecopy, "cannot follow the twin without a new copy, which would destroy secured commits: %v", gap).
			WithDetail("They cannot be published, because node %s was added after them.", now.Latecomers()[0]).
			WithHint("A failover would still keep them. "+toCopy, s.Server.Node)
	}

	reach, err := history.ReachOf(ctx, s.conn, head.U)
	if err != nil || head.Number == 0 || reach.U == 0 {
		return err
	}
	// A prepared batch would keep its locks from the check that follows.
	if _, _, err := history.Settle(ctx, s.conn, s.term, head.U); err != nil {
		return err
	}
	s.Archive.Flush(ctx)
	if lacking := s.Archive.Holds(ctx, s.term, reach.U); lacking != nil {
		return problem.New(NeedsRecopy, "cannot follow the twin without a new copy, which would destroy the only one that a failover could use (%v): %v", lacking, gap).
			WithHint("The node keeps its last sync point, and is copied by itself as soon as the archive has that too. "+toCopy, s.Server.Node)
	}
	return nil
}

// requireSpoolUsable guards a spool that does not lead on from the node's tables at u, because the server has come back with an
// older disk. Following would empty it. If it holds secured commits to which no second spool leads, it is kept for as long as the twin is away: they may exist
// nowhere else, and the right disk may yet be found.
func (s *session) requireSpoolUsable(ctx context.Context, u fleet.Timestamp) error {
	held := s.Receiver.spool.Holding()
	if held.Reign != s.role.Reign || held.Copy == s.readyAt && held.Final <= u {
		return nil
	}
	now, err := s.Store.Standing(ctx, s.role.Epoch)
	if err != nil || !s.Receiver.holdsUnpublished(now) ||
		u >= s.readyAt && s.Receiver.secondSpools().Sources.Reach(u) >= min(held.Received, now.Secured.Through) || s.twinAnswers(ctx) {
		return err
	}
	s.Receiver.disown()
	return problem.New(problem.Unreachable, "could not reach the twin, and the disk of server %q is older than its spool", s.Server.Name).
		WithDetail("The spool holds secured commits, and is kept until the twin answers.").
		WithHint("If the primary is lost, give this server its newest disk back, or promote a replica, before you fail over.")
}

// twinAnswers reports whether the twin's leader is at work.
func (s *session) twinAnswers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	twin, err := dialTwin(ctx, func(error) { cancel() }, s.Config, s.Transport, s.Store.WatchLeader(ctx, s.role.Primary, s.Server.Node))
	if err != nil {
		return false
	}
	defer twin.Close()
	status, err := wire.NewStatusClient(twin).Describe(ctx, &wire.StatusRequest{})
	return err == nil && status.GetDutyFailure() == nil && status.GetDatabase().GetFailure() == nil
}

// holdsUnpublished reports whether a spool of this node has commits that are secured, and in no sync point yet.
func (r *Receiver) holdsUnpublished(now store.Standing) bool {
	return now.Head.U < min(now.Secured.Through, r.reach(r.spool.Holding()))
}
