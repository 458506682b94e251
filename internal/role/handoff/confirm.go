package handoff

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// A plan describes the deployment at one moment, and an operator consents to that plan and to no other. Two things keep a command
// from acting on a plan that has gone stale. After a question, which a person may take any time to answer, the plan is made again
// and compared with the one that was shown. And the move that gives up sync points or commits compares the plan's Basis in etcd.

// Basis is what must still be true when a failover to a chosen point, or a way out of a handoff, begins.
type Basis struct {
	// Role has the epoch and the members.
	Role fleet.RoleVersion
	// Covered is how many nodes the ledger's head covers.
	Covered int
	// Head is the number of the ledger's head, if the plan rests on there being no later sync point. Otherwise it is 0.
	Head uint64
	// Checked is the number of the head that was compared with what the servers know. No handoff begins below it.
	Checked uint64
	// Rejoin is the revision of the consent to a rejoin, or 0 if there was none.
	Rejoin int64
}

// Basis gives the plan's. Only a point that the operator has named stays right while more sync points are published. Any other
// plan was made because some node could not go on, and a new sync point shows that it can.
func (plan Plan) Basis(wish Wish) Basis {
	b := Basis{Role: plan.Role.Version(), Covered: plan.Head.Nodes, Checked: plan.checked, Rejoin: plan.rejoin}
	if !wish.namesPoint() || plan.Head.Epoch < plan.Role.Reign {
		b.Head = plan.Head.Number
	}
	return b
}

// holds reports whether a request can still be made. There is no way out of a handoff once its reign has a sync point.
func (r Request) holds(v View) bool {
	b := r.Basis
	if r.Course != fleet.Across && v.Head.Epoch >= v.Role.Reign {
		return false
	}
	return v.Role.Version() == b.Role && v.Head.Nodes == b.Covered && (b.Head == 0 || v.Head.Number == b.Head)
}

// ConfirmFailover plans a failover again, and refuses unless it would still do what was shown, and lose no more.
func (p Planner) ConfirmFailover(ctx context.Context, shown Plan, wish Wish) (Plan, error) {
	if err := p.RequireStillLost(ctx, shown); err != nil {
		return shown, err
	}
	p.silence = shown.Pulse
	fresh, err := p.Failover(ctx, wish)
	if err != nil {
		return shown, err
	}
	return fresh, shown.requireSame(fresh)
}

// ConfirmSwitchover plans a switchover again, and refuses unless it is still the one that was shown, and can still begin.
func (p Planner) ConfirmSwitchover(ctx context.Context, shown Plan, patience time.Duration, mayHold bool) (Plan, error) {
	fresh, err := p.Switchover(ctx, shown.Role.Standby, patience, mayHold)
	if err != nil {
		return shown, err
	}
	return fresh, shown.requireSame(fresh)
}

// figure matches the numbers and durations in a sentence, but not the digits in a name.
var figure = regexp.MustCompile(`\b[0-9][0-9.a-zµ]*`)

// requireSame refuses a later plan that the answer to this one does not cover. The figures of a loss may differ, since a primary
// that was shown to be alive goes on committing.
func (plan Plan) requireSame(later Plan) error {
	switch {
	case !later.Begun && later.Head.Number < plan.checked:
		return goneBack(later.Head.Number, plan.checked)
	case later.Epoch != plan.Epoch:
		return outdated("another handoff or a rebuild has ended the epoch")
	case later.Begun && later.Target.Number == 0:
		return nil // somebody else has begun it, and this command only follows
	case later.Role.Version() != plan.Role.Version():
		return outdated("a node has been added or retired")
	case later.Course != plan.Course || later.Target.Number != plan.Target.Number:
		return outdated("it would now start from another point")
	}
	for _, loss := range later.Losses {
		same := func(shown string) bool {
			return figure.ReplaceAllString(shown, "") == figure.ReplaceAllString(loss, "")
		}
		if !slices.ContainsFunc(plan.Losses, same) {
			return outdated("it would now lose more").WithDetail("%s Nothing was changed.", loss)
		}
	}
	for _, node := range later.Ways.With(FromArchive) {
		if !slices.Contains(plan.Ways.With(FromArchive), node) {
			return outdated(string(node) + " would now be restored from the archive")
		}
	}
	for _, node := range later.Ways.lackingPasswords() {
		if !slices.Contains(plan.Ways.lackingPasswords(), node) {
			return outdated(string(node) + " may now open without its passwords")
		}
	}
	return nil
}

// RequireStillLost refuses a plan whose primary was lost, and has renewed a lease since.
//
// A plan is made after half a lease of silence, which a living primary can keep if its renewals are slow. It takes writes
// until its leases end. So this waits for that, as the failover would have to anyway.
func (p Planner) RequireStillLost(ctx context.Context, plan Plan) error {
	if plan.Pulse.Alive() || plan.Pulse.QuietSince.IsZero() {
		return nil
	}
	if err := supervise.Pause(ctx, time.Until(plan.Pulse.Lapses)); err != nil {
		return err
	}
	renewals, err := p.Store.Renewals(ctx, plan.Role, true)
	if err != nil || renewals.Newest().Revision <= plan.Pulse.Last.Revision {
		return err
	}
	return problem.New(problem.Refused, "cannot fail over as planned: %q has come back, and is alive", plan.Role.Primary).
		WithDetail("It has renewed a lease since this command looked. Nothing was changed.").WithHint(`Look at "tidemark status" again.`)
}

// RequireServing is for a command that has found its work done already. The record of an old handoff says nothing of the present, so
// this fails if the primary renews no lease, or if one of its nodes has not opened.
func (p Planner) RequireServing(ctx context.Context, role fleet.Role) error {
	var unopened []fleet.NodeName
	var failure error
	pulse, err := lease.Watch(ctx, p.Store, role, inFlight, func(pulse lease.Pulse) bool {
		if !pulse.Alive() {
			return false
		}
		var head fleet.Marker
		head, failure = p.Store.Head(ctx)
		if failure == nil {
			unopened, failure = Unopened(ctx, p.Store, role, head)
		}
		return failure == nil && len(unopened) == 0
	})
	switch {
	case err != nil || failure != nil:
		return cmp.Or(err, failure)
	case !pulse.Alive():
		return problem.New(problem.Refused, "cannot hand over to %q: it is the primary already, but none of its nodes renews its lease", role.Primary).
			WithHint(`"tidemark status" says why, and whether to fail over to %s.`, role.Standby)
	case len(unopened) > 0:
		return problem.New(problem.Refused, "cannot hand over to %q: it is the primary already, but %s has not opened", role.Primary, NameNodes(unopened)).
			WithHint(`"tidemark status" says what that waits for. %s`, WaysOut(role))
	}
	return nil
}

// goneBack refuses to go on with an etcd that was restored after the command had compared it with the servers.
func goneBack(head, seen uint64) error {
	return problem.New(database.StaleEtcd, "could not use the ledger in etcd: it ends at sync point %d, and this command has seen sync point %d", head, seen).
		WithDetail("Nothing was changed.").WithHint(database.RebuildHint)
}

func outdated(why string) *problem.Error {
	return problem.New(problem.Refused, "cannot go ahead with a plan that is out of date: %s", why).
		WithDetail("Nothing was changed.").WithHint(`Look at "tidemark status", and run this again for a new plan.`)
}
