package session

import (
	"context"
	"log/slog"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive/archiver"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/second"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
)

// This file says what a node asks of its second spools, and what it rests on them.

const (
	// keptForReplica is how far a replica may fall behind, and still be brought up to date without a restore if it is promoted.
	keptForReplica = 2 * time.Minute
	// nearEnough is how far behind a partner that stands in the leader may be, when it takes the stream back.
	nearEnough = 500 * time.Millisecond
	// roomEvery is how soon a node that waits for the archive goes on.
	roomEvery = 50 * time.Millisecond
)

// standing is called with the lock held. It is zero except on the leader of a node that has an archive or replicas. Without either, nothing
// could be made of a second spool.
func (r *Receiver) standing() second.Standing {
	if r.copies == nil {
		return second.Standing{}
	}
	return r.copies.Standing()
}

func (r *Receiver) secondSpools() second.Standing {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.standing()
}

func (r *Receiver) need(role fleet.Role) second.Need {
	r.mu.Lock()
	defer r.mu.Unlock()
	own := r.spool.Holding()
	archived := archiver.Copies{Through: endOfTime}
	if r.confirm.copies != nil {
		archived = r.confirm.copies()
	}
	replicated := r.replicated(own)
	needless := min(archived.Through, own.Final)
	switch {
	case !r.checked || r.disowned:
		needless = 0 // the tables may turn out to be older than the spool
	case r.confirm.onReplica == nil:
		if r.confirm.copies != nil && !r.standing().Refused {
			needless = min(needless, archived.Restorable) // without a base snapshot, a lost disk needs the frames: see rewind.go
		}
	case r.standing().Refused:
		needless = max(needless, replicated)
	default:
		needless = min(needless, max(replicated, own.Final-fleet.Timestamp(keptForReplica.Microseconds())))
	}
	return second.Need{
		Needless: max(needless, own.Copy, r.alone, role.Base.U), Grounded: max(archived.Restorable, replicated), Restore: archived.Restore,
		Absent: r.refilling || own.Reign != role.Reign && !r.checked,
	}
}

// replicated is the newest sync point that the synchronous replica is known to have flushed, or 0. It is called with the lock held.
func (r *Receiver) replicated(own spool.Holding) fleet.Timestamp {
	if r.confirm.onReplica == nil || own.Final <= max(own.Copy, r.alone) {
		return 0
	}
	return min(r.confirm.onReplica(), own.Final)
}

// noteAlone says that no sync point has the node's batches up to u.
func (r *Receiver) noteAlone(u fleet.Timestamp) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.alone = u
}

// reach is how far the node's spools lead on together from what this one holds.
func (r *Receiver) reach(own spool.Holding) fleet.Timestamp {
	_, onPeer := r.peerAhead(own)
	reach := max(own.Received, onPeer)
	if own.Reign == 0 || reach < own.Copy {
		return reach
	}
	return r.secondSpools().Sources.Reach(reach)
}

// refillReach is how far a node that is being refilled will get. It is 0 for any other.
func (r *Receiver) refillReach() (reach fleet.Timestamp) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.refilling {
		for _, source := range r.standing().Sources {
			reach = max(reach, source.Received)
		}
	}
	return reach
}

// fetchFromSecondSpools takes what they hold beyond the node's own spool. The twin may be gone, or may no longer have it.
func (r *Receiver) fetchFromSecondSpools(ctx context.Context, role fleet.Role) {
	for {
		r.mu.Lock()
		into, paused := r.spool.Begin(), r.paused
		source := r.standing().Sources.After(into.From.U)
		r.mu.Unlock()
		if paused || source.Reign == 0 || source.Reign != into.Lineage.Reign || into.From.U < into.Lineage.Copy {
			return
		}
		if err := r.keeper.Fetch(ctx, role, source, into); err != nil {
			r.logFailedFetch(ctx, source.Name, err)
			return
		}
		if source.StandingIn && source.Received.Sub(into.From.U) < nearEnough {
			return
		}
	}
}

func (r *Receiver) logFailedFetch(ctx context.Context, source string, err error) {
	level := slog.LevelDebug
	if problem.From(err) != nil && !problem.Has(err, problem.Unreachable) {
		level = slog.LevelWarn
	}
	r.log.Log(ctx, level, "could not take frames from the spool of another server", "server", source, "error", err)
}

// awaitSecondCopy comes between the seal of the batch at u and its report. It waits until a partner has received that batch's frames,
// which as a rule it had before they were applied.
//
// A sync point counts as secured, so the node waits for partners that are silent, unless its replica has the batch. If they answer that
// they take no more, the primary's log is the second copy, status says so, and the node waits while that log is under strain. Only what has been
// published counts for that, which the archive can take, so no batch waits for itself. A switchover waits only for a partner that works,
// and a failover for none.
func (s *session) awaitSecondCopy(ctx context.Context, u fleet.Timestamp) error {
	for began := time.Now(); !s.role.CatchingUp; {
		partners := s.Receiver.secondSpools()
		if partners.Has(u) || partners.Changed == nil && !s.Archive.Enabled() {
			break
		}
		if partners.Trouble != nil {
			var urgent bool
			var why error
			if s.Receiver.withHoldback(func(h *holdback) { urgent, why = h.strain(partners) }); urgent {
				s.Archive.Hurry()
			}
			unanswered := !partners.Refused && s.replica.through() < u
			if why == nil && !unanswered || s.Store.Announced(s.role).Phase != fleet.Open {
				break
			}
			if why == nil && time.Since(began) > stuckAfter {
				why = problem.New(archiver.Awaited, "sync points wait for a second machine, since %w", partners.Trouble).
					WithHint("Check the way from this agent to the other agents and the coordinators of its cluster, and their state_dir.")
			}
			if why != nil {
				s.Monitor.update(func(p *Progress) { p.Err = why })
			}
			if err := s.awaitReplicaAgain(ctx, u); err != nil { // it may return before a partner does
				return err
			}
			if err := s.awaitReplicaInSwitchover(ctx, u); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-partners.Changed:
		case <-time.After(roomEvery):
		}
	}
	s.Monitor.archiveAnswered()
	return nil
}
