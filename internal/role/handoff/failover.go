package handoff

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
)

// inFlight is how long a renewal that was sent just before the primary was lost may take to reach etcd.
const inFlight = 400 * time.Millisecond

// Wish is what the operator of a handoff asked for.
type Wish struct {
	// To is the cluster that should be the primary afterwards. It may be empty.
	To fleet.ClusterName
	// Point or At names an earlier sync point than the last.
	Point uint64
	At    time.Time
	fleet.Consent
	// Disbelieve is the operator's word that the records on this node of the standby are forged.
	Disbelieve fleet.NodeName
	// Force is the operator's word that the primary is down.
	Force bool
	// AcceptOldPasswords is the consent to an earlier point at which a role had a password that may have been revoked since.
	AcceptOldPasswords bool
	// Rehearsal asks what would happen if the primary were lost now. What would be lost only by leaving one that is alive is then listed, and
	// is no objection.
	Rehearsal bool
	// Patience is how long a server of the standby may take to come back, before the plan counts it as unheard.
	Patience time.Duration
}

func (w Wish) namesPoint() bool { return w.Point != 0 || !w.At.IsZero() }

// Met reports whether a handoff that promoted a point did what this wish asks for.
func (w Wish) Met(h fleet.Handoff) bool {
	switch {
	case !w.namesPoint():
		return true
	case h.Course == fleet.Back:
		return false
	case w.Point != 0:
		return h.Point.Number == w.Point
	}
	return h.At == w.Time()
}

// Time is At as a handoff's record has it, or 0.
func (w Wish) Time() fleet.Timestamp {
	if w.At.IsZero() {
		return 0
	}
	return fleet.TimestampAt(w.At)
}

// repeats reports whether this is the very command that chose a handoff's point. Any other that names a point or a time asks to
// undo what has been committed since, even if no later sync point has been published.
func (w Wish) repeats(h fleet.Handoff) bool {
	return w.namesPoint() && h.Target.Number != 0 && w.Met(h)
}

// Failover plans one, or says why there is none to plan. Examine then finds what stands in its way. It needs nothing from the
// primary's region.
func (p Planner) Failover(ctx context.Context, wish Wish) (Plan, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // which ends askForFences, if its answers are not needed
	plan, err := p.planFailover(ctx, wish)
	if err != nil {
		return plan, err
	}
	plan.Kind = fleet.Failover
	plan.unfenced = plan.requireFences()
	if plan.Head.Number < plan.checked {
		return plan, goneBack(plan.Head.Number, plan.checked)
	}
	if plan.dissent != nil && wish.AcceptLoss {
		plan.Losses = append(plan.Losses, plan.dissent.loss())
	}
	return plan, nil
}

func (p Planner) planFailover(ctx context.Context, wish Wish) (Plan, error) {
	plan, _, err := p.look(ctx, wish.To, wish.Disbelieve)
	if problem.Has(err, problem.Unreachable) {
		return plan, problem.New(problem.Refused, "cannot fail over: %w", err).
			WithDetail("Without a quorum, a lost primary cannot be told from one that is cut off and still taking writes. Nothing was changed.").
			WithHint("Bring back the witness, or the link to it. Only if the primary's region and the witness are both certainly down, pass --force with --to.")
	}
	if plan.Role.Phase == fleet.Revoked && !problem.Has(err, database.StaleEtcd) {
		return p.joinFailover(ctx, plan, wish)
	}
	if err != nil {
		return plan, err
	}
	role := plan.Role
	// A server has no fence before its first lease. Only a sync point shows that each has had one.
	if plan.Head.Number != 0 && plan.Head.Epoch < role.FirstEpoch && (wish.To != role.Primary || wish.namesPoint()) {
		return plan, problem.New(problem.Refused, `cannot fail over: no sync point has been published since "tidemark init"`).
			WithDetail("%s has only what it held before the removal, and %s may take writes without a lease. Nothing was changed.", role.Standby, role.Primary).
			WithHint(`Bring %q back. If it is lost for good, "tidemark restore" gives the last sync point from before the removal.`, role.Primary)
	}
	p.lookouts = p.askLookouts(ctx, role)
	plan.fences = p.askForFences(ctx, role)
	began, err := p.Store.Standing(store.Lately(ctx), role.Reign-1)
	if err != nil {
		return plan, err
	}
	unopened, err := Unopened(ctx, p.Store, role, plan.Head)
	if err != nil {
		return plan, err
	}
	if plan.rejoin, err = p.Store.RejoinRevision(store.Lately(ctx), role.Reign); err != nil {
		return plan, err
	}
	// A consent that the first command did not give takes a new failover.
	p.mayBeRepeat = role.Diverged && wish.To == ""
	consentsToMore := wish.Discard && !role.Discard || wish.AcceptUnarchived && !role.AcceptUnarchived
	repeated := role.Diverged && wish.repeats(began.Handoff) && !(len(unopened) > 0 && consentsToMore)
	switch stuck := len(unopened) > 0; {
	case stuck && wish.To == role.Standby:
		err = p.planBack(ctx, &plan, wish)
		return plan, err
	case stuck && wish.namesPoint() && !repeated:
		err = p.planAgain(ctx, &plan, wish)
		return plan, err
	case stuck:
		plan.Epoch, plan.Begun = role.Reign-1, true
		err = p.adviseAgain(ctx, &plan)
		return plan, err
	case repeated && wish.To != role.Standby:
		plan.Epoch, plan.Begun = role.Reign-1, true
		return plan, nil
	case wish.To == role.Primary && wish.namesPoint():
		return plan, problem.New(problem.Refused, "cannot take %q back to an earlier sync point: it is the primary", role.Primary).
			WithHint(`Only the standby keeps the history for that. Pass --to %s, or use "tidemark restore".`, role.Standby)
	case plan.Begun || plan.Needless:
		return plan, nil
	}
	unready, err := p.notFollowing(ctx, plan)
	if err != nil {
		return plan, err
	}
	if len(unready) > 0 {
		err = p.planUnfollowed(ctx, &plan, wish, unready)
		return plan, err
	}
	if err := p.feelPulse(ctx, &plan); err != nil {
		return plan, err
	}
	if err := refuseRepeat(plan, wish); err != nil {
		return plan, err
	}
	// While the primary lives, its standby may be a moment ahead of a member of etcd, which would look like a node that has gone astray.
	if !plan.Pulse.Alive() {
		ctx = store.Lately(ctx)
	}
	if plan.unwatched, err = p.isUnwatched(ctx, plan); err != nil {
		return plan, err
	}
	if err := p.choosePoint(ctx, &plan, wish, role.Standby); err != nil || plan.Target.Number != 0 {
		return plan, err
	}
	err = p.foresee(ctx, &plan)
	return plan, err
}

// joinFailover follows a handoff that has revoked the epoch. While its standby is catching up, the point can still be chosen.
func (p Planner) joinFailover(ctx context.Context, plan Plan, wish Wish) (Plan, error) {
	now, err := p.Store.Standing(ctx, plan.Role.Epoch)
	if err != nil {
		return plan, err
	}
	if wish.To != "" && wish.To != now.Handoff.To {
		return plan, problem.New(problem.Refused, "cannot hand over to %q: a handoff to %q is under way", wish.To, now.Handoff.To).
			WithHint(`Wait for it to end. "tidemark handoffs" shows how far it has come.`)
	}
	plan.Epoch, plan.Begun = plan.Role.Epoch, true
	if !plan.Role.CatchingUp {
		return plan, nil
	}
	if err := p.choosePoint(ctx, &plan, wish, plan.Role.Standby); err != nil {
		return plan, err
	}
	if plan.Target.Number == 0 {
		plan.Losses = nil // joining changes nothing
	}
	return plan, nil
}

// notFollowing lists the nodes of the standby that have not become the standby of this reign. Once the reign has a sync point,
// all have. It refuses a standby that has never held one.
func (p Planner) notFollowing(ctx context.Context, plan Plan) ([]fleet.NodeName, error) {
	role := plan.Role
	if plan.Head.Epoch >= role.Reign {
		return nil, nil
	}
	if plan.Head.Number == 0 {
		return nil, problem.New(problem.Refused, "cannot fail over to %q: it holds no sync point", role.Standby).
			WithDetail("Its first copy has not finished.").WithHint("Bring %q back.", role.Primary)
	}
	following, err := p.Store.Reports(ctx, role.Reign, store.Following)
	if err != nil {
		return nil, err
	}
	unready := following.Missing(role.Nodes)
	for _, node := range role.Nodes {
		if following[node].Recopy != "" {
			unready = append(unready, node)
		}
	}
	return unready, nil
}

// feelPulse finds out whether the primary is alive. If it is not, the time that this takes counts towards the wait for its
// last lease.
func (p Planner) feelPulse(ctx context.Context, plan *Plan) error {
	role := plan.Role
	if err := p.watchPulse(ctx, plan, lease.Pulse.Alive); err != nil || !plan.Pulse.Alive() {
		return err
	}
	plan.Losses = append(plan.Losses, fmt.Sprintf("%s is alive: it renews its leases in etcd, so its clients are still being told that their "+
		"commits succeeded. All that it has committed and %s has not received would be lost.", role.Primary, role.Standby))
	plan.ofLeaving = append(plan.ofLeaving, plan.Losses[len(plan.Losses)-1])
	return nil
}

// watchPulse watches the leases until the pulse is strong enough. As a rule, a living primary renews each lease three times in half of one.
// The other half is left for the checks and the question, and RequireStillLost sees it out before anything is changed.
func (p Planner) watchPulse(ctx context.Context, plan *Plan, strong func(lease.Pulse) bool) (err error) {
	role := plan.Role
	enough := func(pulse lease.Pulse) bool { return strong(pulse) || pulse.Watched >= role.Lease/2 && !p.mayBeRepeat }
	if !p.silence.QuietSince.IsZero() && !p.silence.Alive() {
		plan.Pulse = p.silence
	} else if plan.Pulse, err = p.lookouts().Watch(ctx, p.Store, role, inFlight, enough); err != nil {
		return err
	}
	plan.Head, err = p.Store.Head(store.Lately(ctx))
	return err
}

// refuseRepeat keeps a command that is run again, after the old primary has rejoined, from undoing its own work.
func refuseRepeat(plan Plan, wish Wish) error {
	role := plan.Role
	// A fresh sync point also shows that the primary is well, while a replica that was just promoted waits for its first lease.
	well := plan.Pulse.Alive() || time.Since(plan.Head.TrueU()) < maxAge
	// No earlier failover can have been asked for a point of this reign.
	inReign := wish.Point > role.Base.Number || wish.At.After(role.Base.Time)
	if wish.To != "" || inReign || !role.Diverged || !well {
		return nil
	}
	return problem.New(problem.Refused, "cannot fail over again without --to: %q became the primary by a failover, and is well", role.Primary).
		WithDetail("Nothing was changed.").
		WithHint(`To go back and lose nothing, run "tidemark switchover --to %s". If you do mean another failover, pass --to %s.`, role.Standby, role.Standby)
}
