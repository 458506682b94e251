package maxloss

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/truetime"
)

const (
	// StoppedAfter is the age of the watermark from which a server refuses a commit that would have to wait for it.
	StoppedAfter = 2 * time.Second
	// UnneededFor is how long a suspension that was made in advance waits for the work that stops the watermark.
	UnneededFor = 10 * time.Minute
	// Protection is back once the watermark has been fresh, and has risen, at steadyLooks looks in a row.
	lookEvery   = time.Second
	steadyLooks = 3
	// ByConfiguration stands for the operator in a suspension that a failover has brought.
	ByConfiguration = "failover.suspend_max_loss"
)

// amend changes the record of suspensions in a reign, by compare-and-swap. change says whether there is anything to store.
func amend(ctx context.Context, s *store.Store, reign fleet.Epoch, change func(*store.Suspensions) bool) (store.Suspensions, error) {
	for {
		role, err := s.Role(ctx)
		if err != nil {
			return store.Suspensions{}, err
		}
		if role.Reign != reign || role.Phase == fleet.Revoked {
			return store.Suspensions{}, problem.New(problem.Refused, "cannot change the suspension of tidemark.max_loss during a handoff").
				WithDetail("A suspension holds only for one primary. Nothing was changed.").WithHint("Run this again when the handoff has ended.")
		}
		record, err := s.Suspensions(ctx)
		if err != nil || !change(&record) {
			return record, err
		}
		if stored, err := s.ReplaceSuspensions(ctx, role, record); stored || err != nil {
			return record, err
		}
	}
}

// Suspend records a suspension, and gives the one that is then in force. One that exists already is at most prolonged.
func Suspend(ctx context.Context, s *store.Store, wanted store.Suspension) (store.Suspension, error) {
	record, err := amend(ctx, s, wanted.Reign, func(record *store.Suspensions) bool {
		switch standing := record.InForce(wanted.Reign); {
		case standing == nil:
			record.All = append(record.All, wanted)
		case wanted.AtLeastUntil.After(standing.AtLeastUntil):
			standing.AtLeastUntil = wanted.AtLeastUntil
		default:
			return false
		}
		return true
	})
	if err != nil {
		return wanted, err
	}
	return *record.InForce(wanted.Reign), nil
}

// Enforce ends the suspension of a reign, if there is one.
func Enforce(ctx context.Context, s *store.Store, reign fleet.Epoch, by string, now time.Time) error {
	_, err := amend(ctx, s, reign, func(record *store.Suspensions) bool {
		standing := record.InForce(reign)
		if standing != nil {
			standing.Ended, standing.EndedBy = now, by
		}
		return standing != nil
	})
	return err
}

// Overseer ends a suspension once commits are secured again. Every coordinator runs one, and whichever is first does it.
type Overseer struct {
	Store *store.Store
	Log   *slog.Logger
	Clock *truetime.Clock
	// AfterFailover is the operator's standing consent to a suspension from each failover until its rejoin.
	AfterFailover bool
}

// Run returns when ctx ends.
func (o Overseer) Run(ctx context.Context) error {
	return supervise.Retry(ctx, o.Log, "overseeing the suspension of tidemark.max_loss", func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		return supervise.Follow(ctx, o.Store.WatchRole(ctx), func(ctx context.Context, role fleet.Role) error {
			if role.Phase != fleet.Open {
				return nil
			}
			if err := o.suspendAfterFailover(ctx, role); err != nil {
				return err
			}
			return supervise.Follow(ctx, o.Store.WatchSuspensions(ctx), func(ctx context.Context, record store.Suspensions) error {
				if record.InForce(role.Reign) == nil {
					return nil
				}
				return o.oversee(ctx, role, record)
			})
		})
	})
}

// suspendAfterFailover does so once in a reign, so that an operator can end it for good.
func (o Overseer) suspendAfterFailover(ctx context.Context, role fleet.Role) error {
	if !o.AfterFailover || !role.Diverged {
		return nil
	}
	head, err := o.Store.Head(ctx)
	if err != nil || !role.AwaitsRejoin(head) {
		return err
	}
	now, err := o.Clock.Await(ctx)
	if err != nil {
		return err
	}
	_, err = amend(ctx, o.Store, role.Reign, func(record *store.Suspensions) bool {
		if slices.ContainsFunc(record.All, func(s store.Suspension) bool { return s.Reign == role.Reign }) {
			return false
		}
		record.All = append(record.All, store.Suspension{Reign: role.Reign, By: ByConfiguration, Reason: "a failover", Began: now.UTC(), Needed: true})
		return true
	})
	return err
}

// oversee runs until ctx ends, which it does when the record changes.
func (o Overseer) oversee(ctx context.Context, role fleet.Role, record store.Suspensions) error {
	suspension := record.InForce(role.Reign)
	was := *suspension
	var watch recovery
	return supervise.Every(ctx, lookEvery, func(ctx context.Context) error {
		standing, err := o.Store.Standing(ctx, role.Epoch)
		if err != nil {
			return err
		}
		twice, err := o.Store.SecuredTwice(ctx)
		if err != nil {
			return err
		}
		through := min(standing.Secured.Through, twice.Through) // that of an earlier reign is old, and stands still
		now, err := o.Clock.Await(ctx)
		if err != nil {
			return err
		}
		age := now.Add(standing.Head.ClockAhead()).Sub(through.Time())
		if *suspension = watch.look(was, now.UTC(), through, age); *suspension == was {
			return nil
		}
		stored, err := o.Store.ReplaceSuspensions(ctx, role, record)
		if stored && !suspension.Ended.IsZero() {
			o.Log.Info("commits are secured again, so tidemark.max_loss is no longer suspended", "began", was.Began, "by", was.By)
		}
		return err
	})
}

// recovery follows the watermark during one suspension.
type recovery struct {
	last   fleet.Timestamp
	steady int
}

// look gives what the suspension is to become.
func (r *recovery) look(s store.Suspension, now time.Time, secured fleet.Timestamp, age time.Duration) store.Suspension {
	if r.steady++; age > StoppedAfter || secured <= r.last {
		r.steady = 0
	}
	r.last = secured
	s.Needed = s.Needed || age > StoppedAfter
	if r.steady >= steadyLooks && !now.Before(s.AtLeastUntil) && (s.Needed || now.Sub(s.Began) >= UnneededFor) {
		s.Ended = now
	}
	return s
}
