package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/maxloss"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/truetime"
)

// handoffRun is one run of switchover or failover: it plans, judges the plan by the table of checks, asks, and drives.
type handoffRun struct {
	*options
	handoffFlags
	cmd     *cobra.Command
	d       *deployment
	planner handoff.Planner
	clock   *truetime.Clock

	plan  handoff.Plan
	facts handoff.Facts
	// left is how much of the deadline remains. The time that a person takes to answer does not count.
	left time.Duration
}

func (o *options) runHandoff(cmd *cobra.Command, flags handoffFlags) error {
	ctx := cmd.Context()
	d, err := o.connect()
	if err != nil {
		return err
	}
	defer d.close()
	d.store.Hurry()
	if err := d.transport.RequireOperator("run a " + string(flags.kind)); err != nil && !flags.dryRun {
		return err
	}
	if o.rehearsed != nil {
		d.store.Close()
		d.store = o.rehearsed
	}
	r := &handoffRun{options: o, handoffFlags: flags, cmd: cmd, d: d, clock: truetime.New(d.config, d.transport),
		planner: handoff.Planner{Config: d.config, Store: d.store, Transport: d.transport}}
	drains := handoff.AskServers(d.config)
	if r.kind == fleet.Switchover && r.yes && !r.dryRun {
		asking, stop := context.WithCancel(ctx)
		defer stop()
		drains = r.planner.AskServersAhead(asking)
	}
	timeAsked := make(chan struct{})
	go func() { r.clock.Ask(ctx); close(timeAsked) }()
	if err := r.prepare(ctx); err != nil {
		return err
	}
	if r.dryRun { // a real handoff does not wait for the sake of a figure
		<-timeAsked
	}
	r.describe()
	objections := r.facts.Objections(r.wish)
	switch {
	case r.dryRun:
		return r.printPlan(objections)
	case len(objections) > 0:
		return objections.Refusal()
	case r.plan.Needless:
		if err := r.planner.RequireServing(ctx, r.plan.Role); err != nil {
			return err
		}
		return r.printPlan(objections)
	}
	hold := handoff.NewHold(ctx, d.config.Cluster(r.plan.Role.Primary), r.holdFor+r.deadline)
	defer hold.Close()
	// The plan that was shown names the epoch, and has the earliest sight of the primary's silence.
	machine := &handoff.Machine{Epoch: r.plan.Epoch, By: d.transport.Who().Name, Pulse: r.plan.Pulse, Recheck: r.planner.Recheck(r.wish.Disbelieve)}
	machine.Hooks = d.commandHooks()
	past := r.plan.Epoch < r.plan.Role.Epoch
	if machine.Request, err = r.request(ctx, hold); err != nil {
		return err
	}
	if err := r.giveWord(ctx); err != nil {
		return err
	}
	if past {
		if err := r.repeat(ctx, machine); err != nil {
			return err
		}
	}
	timeout := r.left + lease.Outlast(r.plan.Role.Lease)
	if r.kind == fleet.Failover {
		timeout += r.left / 2 // for the nodes to open, if catching up takes all of its time
	}
	return o.driveHandoff(ctx, d, drains, machine, hold, r.kind, r.wish, past, timeout)
}

// prepare makes the plan, and gathers the facts on which it is judged.
func (r *handoffRun) prepare(ctx context.Context) (err error) {
	started := time.Now()
	if r.kind == fleet.Switchover {
		r.plan, err = r.planner.Switchover(ctx, r.wish.To, r.wish.Patience, r.holdFor > 0 && !r.dryRun)
	} else {
		r.plan, err = r.planner.Failover(ctx, r.wish)
	}
	if err != nil {
		return err
	}
	if r.plan.Forecast != nil && !r.cmd.Flags().Changed("deadline") {
		r.deadline = max(r.deadline, 3*r.plan.Forecast.Takes())
	}
	err = r.examine(ctx)
	r.left = max(r.deadline-time.Since(started), r.deadline/2)
	return err
}

func (r *handoffRun) examine(ctx context.Context) (err error) {
	r.facts, err = r.planner.Examine(ctx, r.plan, r.wish, r.deadline/2, r.commentary())
	return err
}

func (r *handoffRun) describe() {
	w := r.commentary()
	now, agreed := r.clock.Now()
	if !agreed {
		now = time.Now()
	}
	if !r.plan.Unfit() {
		describePlan(w, r.kind, r.plan, r.holdFor, now)
		describeLeftBehind(w, r.d.config, r.plan.Role)
	}
	if r.wish.AcceptDamage {
		for _, table := range r.facts.Damaged {
			fmt.Fprintf(w, "%s is damaged, and will be promoted as it is.\n", table)
		}
	}
	if passwords := r.plan.Ways.DescribePasswords(); passwords != "" {
		fmt.Fprintln(w, passwords)
	}
	r.facts.Unlogged.Describe(w)
	r.facts.Gaps.Describe(w)
	r.facts.DescribeAccepted(w, r.wish)
	if r.kind == fleet.Failover && !r.plan.Needless && !r.plan.Unfit() {
		r.describeMaxLoss(w)
	}
}

// describeMaxLoss says what a failover means for commits with tidemark.max_loss. It is no objection, since a failover without consent keeps them.
func (r *handoffRun) describeMaxLoss(w io.Writer) {
	if r.wish.AcceptLoss {
		fmt.Fprintf(w, "With --accept-loss, this may give up commits below the secured watermark. %s\n", maxloss.MayBeLost)
	}
	fmt.Fprintln(w, `Until the rejoin, the new primary refuses commits with tidemark.max_loss, unless that is suspended: see "tidemark max-loss suspend".`)
}

// printPlan ends a run that changes nothing. It fails as the real one would.
func (r *handoffRun) printPlan(objections handoff.Objections) error {
	plan := r.plan
	now := handoffResult{
		Primary: plan.Role.Primary, Epoch: plan.Role.Epoch, Point: plan.Head.Number, SyncPoint: plan.Head, Kind: r.kind, DryRun: r.dryRun,
		Losses: plan.Losses, Forecast: plan.Forecast, Gaps: r.facts.Gaps, Ways: plan.Ways, Advice: plan.Advice, Course: plan.Course, Objections: objections,
		Unlogged: r.facts.Unlogged,
	}
	if plan.Target.Number != 0 {
		now.Point, now.SyncPoint = plan.Target.Number, plan.Target
	}
	if cost, known := plan.Cost(); known {
		now.CostMillis = new(cost.Milliseconds())
	}
	err := r.print(now, func(w io.Writer) {
		for _, loss := range plan.Losses {
			fmt.Fprintf(w, "Needs --accept-loss: %s\n", loss)
		}
		fmt.Fprintln(w, "Nothing was changed.")
	})
	if err != nil {
		return err
	}
	return objections.Refusal()
}

// request asks the operator, if there is anything to begin. A command that only follows a handoff still brings its consent.
func (r *handoffRun) request(ctx context.Context, hold *handoff.Hold) (handoff.Request, error) {
	request := handoff.Request{Consent: r.wish.Consent}
	if !r.plan.Starts() {
		if r.kind == fleet.Failover && r.plan.Role.CatchingUp && r.plan.Epoch == r.plan.Role.Epoch {
			request.Kind, request.Deadline = r.kind, r.left
		}
		return request, nil
	}
	if err := r.confirm(ctx, hold); err != nil {
		return request, err
	}
	request.Kind, request.Deadline, request.Damaged = r.kind, r.left, r.facts.Damaged
	request.Course, request.Target, request.At, request.Basis = r.plan.Course, r.plan.Target, r.wish.Time(), r.plan.Basis(r.wish)
	request.FirstNumber = r.plan.FirstNumber
	request.RunsBeforeSeal = r.d.config.Hooks.BeforeSeal != ""
	return request, nil
}

// confirm asks, and lets the standby work off its schema changes. Either can take long, so the plan is judged again afterwards.
func (r *handoffRun) confirm(ctx context.Context, hold *handoff.Hold) (err error) {
	if err := r.ask(r.cmd); err != nil {
		return err
	}
	switch {
	case r.yes:
	case r.kind == fleet.Failover:
		r.plan, err = r.planner.ConfirmFailover(ctx, r.plan, r.wish)
	default:
		r.plan, err = r.planner.ConfirmSwitchover(ctx, r.plan, r.wish.Patience, r.holdFor > 0)
	}
	replaying := err == nil && len(r.plan.Replaying) > 0 && !r.plan.Unfit()
	if replaying {
		since := time.Now()
		r.plan, err = r.catchUp(ctx, r.planner, r.plan, hold, r.holdFor, r.wish.Patience)
		r.left = max(r.left-time.Since(since), r.deadline/2)
	}
	if err == nil && (replaying || !r.yes) {
		err = r.examine(ctx)
	}
	if err == nil {
		err = r.facts.Objections(r.wish).Refusal()
	}
	if err == nil && !r.wish.AcceptLoss {
		err = r.planner.RequireStillLost(ctx, r.plan)
	}
	return err
}

// giveWord makes the word of --force true with the hook "fence", and stores it. Nothing rests on it once every node of the new
// primary has opened. A repeat then leaves the other cluster alone, which may be a sound standby again, or the only survivor.
func (r *handoffRun) giveWord(ctx context.Context) error {
	if !r.wish.Force {
		return nil
	}
	if !r.plan.Starts() && r.plan.Epoch < r.plan.Role.Epoch {
		if unopened, err := handoff.Unopened(ctx, r.d.store, r.plan.Role, r.plan.Head); err != nil || len(unopened) == 0 {
			return err
		}
	}
	if err := r.fenceAllBut(ctx, r.d, r.plan.Role, r.wish.To); err != nil {
		return err
	}
	return r.planner.GiveWord(ctx, r.wish, r.clock)
}

// repeat is for a command whose handoff had swapped the clusters before it began.
func (r *handoffRun) repeat(ctx context.Context, machine *handoff.Machine) error {
	old, err := r.d.store.Standing(ctx, r.plan.Epoch)
	if err != nil {
		return err
	}
	consented, err := r.planner.ConsentAgain(ctx, old, machine.Request, machine.By)
	if consented {
		fmt.Fprintln(r.commentary(), "The consent is recorded. The nodes that waited for it go on opening.")
	}
	if err == nil && old.Handoff.Over() {
		err = r.planner.RequireServing(ctx, r.plan.Role)
	}
	return err
}
