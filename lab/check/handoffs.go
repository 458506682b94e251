package check

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func handoffScenarios() []Scenario {
	return []Scenario{{
		Name: "switchover", Summary: "the primary role goes back and forth under load, and no acknowledged write is lost",
		Full: Extent{Faults: 20}, Short: Extent{Faults: 2},
		Play: repeat(switchover),
	}, {
		Name: "lagging-switchover", Summary: "a switchover to a standby that lacks the last commits when writes stop",
		Full: Extent{Faults: 6}, Short: Extent{Faults: 1},
		Play: repeat(laggingSwitchover),
	}, {
		Name: "failover", Summary: "the primary's region is killed, the standby takes over at the reported point, and the region rejoins",
		Full: Extent{Faults: 6}, Short: Extent{Faults: 2},
		Play: repeat(regionLoss),
	}, {
		Name: "frozen-primary", Summary: "the primary is frozen with commits in flight, is replaced, and wakes while still cut off",
		Full: Extent{Faults: 4}, Short: Extent{Faults: 1},
		Play: repeat(frozenPrimary),
	}}
}

func handoffFaults() []Fault {
	return []Fault{
		{Name: "switchover", Weight: 2, Alone: true, Inject: switchover},
		{Name: "failover", Weight: 1, Alone: true, Inject: regionLoss},
		{Name: "frozen-primary", Weight: 1, Alone: true, Inject: frozenPrimary},
	}
}

// Handoff runs "switchover" or "failover" from the standby's site until it succeeds, and tells the oracle what it reported.
// A refusal is allowed, because a handoff may be delayed; one that is refused for good is not.
func (r *Run) Handoff(ctx context.Context, command string, flags ...string) (oracle.Handoff, error) {
	return r.handoffTo(ctx, r.Standby(), command, flags...)
}

func (r *Run) handoffTo(ctx context.Context, to, command string, flags ...string) (oracle.Handoff, error) {
	return r.handoffBy(ctx, tryPatiently, to, command, flags...)
}

func tryPatiently(ctx context.Context, try func(context.Context) error) error {
	return trial.Until(ctx, trial.Patience, try)
}

// handoffBy leaves it to insist how often the command is tried.
func (r *Run) handoffBy(ctx context.Context, insist func(context.Context, func(context.Context) error) error, to, command string, flags ...string) (oracle.Handoff, error) {
	handoff := oracle.Handoff{Planned: command == "switchover", Started: trial.Now()}
	var told struct {
		Primary      string
		Epoch, Point int64
		Fork         int64
		Course       string
		Rebuild      *oracle.Rebuild // with which a forced failover began
	}
	if err := insist(ctx, func(ctx context.Context) error {
		err := r.Tidemark(ctx, to, &told, append([]string{command, "--yes", "--to", to}, flags...)...)
		if err != nil {
			r.Logf("%v", err)
			flags = slices.Concat(flags, migrate.Consent(err, migrationPrefix))
		}
		return err
	}); err != nil {
		return handoff, err
	}
	handoff.Primary, handoff.Epoch, handoff.Point, handoff.Finished = told.Primary, told.Epoch, told.Point, trial.Now()
	handoff.Fork, handoff.Back = told.Fork, told.Course == "back"
	handoff.Accepted = slices.Contains(flags, "--accept-loss") && (told.Rebuild != nil || !r.claimsAllSecured(ctx, handoff))
	r.AddHandoff(handoff)
	if told.Rebuild != nil {
		r.AddRebuild(*told.Rebuild)
	}
	r.Logf("%s is the primary in epoch %d, from sync point %d, after %.1f s", told.Primary, told.Epoch, told.Point, float64(handoff.Finished-handoff.Started)/1e6)
	if told.Primary != to {
		return handoff, fmt.Errorf("%s to %s reported that %s is the primary", command, to, told.Primary)
	}
	return handoff, nil
}

// usedConsent is the note that counts the failovers which admitted to keeping less than was secured.
const usedConsent = "failovers_that_used_consent"

// claimsAllSecured reports whether a failover's own record says that it reached the secured watermark. The flag --accept-loss is
// also what lets an operator leave a living primary, so it must not excuse a loss that the failover does not admit to.
func (r *Run) claimsAllSecured(ctx context.Context, failover oracle.Handoff) bool {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	var record struct {
		Epoch         int64
		Course        string
		Point, Target oracle.Point
		Secured       int64 `json:"secured,string"`
	}
	if err := r.Tidemark(ctx, failover.Primary, &record, "handoffs", "--last", "1"); err != nil || record.Epoch+1 != failover.Epoch {
		return false // a fault is in the way, so the consent stands
	}
	if record.Course == "" && record.Target.Number == 0 && record.Point.U >= record.Secured {
		return true
	}
	r.Logf("the failover used the consent to a loss: its point is at %d, and its record has %d as secured", record.Point.U, record.Secured)
	r.count(usedConsent, 1)
	return false
}

// laggingSwitchover lets one node of the standby apply only in fits. A healthy standby often has the last commits before
// anyone has heard that writes stopped, so a switchover that did not wait for them would lose nothing.
func laggingSwitchover(ctx context.Context, r *Run) error {
	server := r.pickLeader(r.Standby())
	r.Fault("lagging-switchover", server.Name)
	holding, release := context.WithCancel(ctx)
	var holder sync.WaitGroup
	defer holder.Wait()
	defer release()
	holder.Go(func() {
		// It ends at the first error, such as the promotion's ending of its session.
		for holding.Err() == nil && holdApply(ctx, server, 600*time.Millisecond) == nil {
		}
	})
	_, err := r.Handoff(ctx, "switchover")
	return err
}

// Rejoin brings the side that lost a failover back as the standby.
func (r *Run) Rejoin(ctx context.Context, failover oracle.Handoff) error {
	if err := r.Mend(ctx); err != nil {
		return err
	}
	lost, err := r.RejoinAfter(ctx, failover)
	if err == nil {
		r.Logf("%s rejoined, and had lost %d transactions", r.Standby(), lost)
	}
	return err
}

func switchover(ctx context.Context, r *Run) error {
	r.Fault("switchover", "to "+r.Standby())
	_, err := r.Handoff(ctx, "switchover")
	return err
}

func regionLoss(ctx context.Context, r *Run) error { return r.loseRegion(ctx, tryPatiently) }

func (r *Run) loseRegion(ctx context.Context, insist func(context.Context, func(context.Context) error) error) error {
	r.Fault("failover", "from "+r.Primary())
	if err := r.Lab.Kill(ctx, r.Primary()); err != nil {
		return err
	}
	failover, err := r.handoffBy(ctx, insist, r.Standby(), "failover")
	if err != nil {
		return err
	}
	if err := r.Linger(ctx, time.Second, 3*time.Second); err != nil {
		return err
	}
	return r.Rejoin(ctx, failover)
}

func frozenPrimary(ctx context.Context, r *Run) error {
	old := r.Primary()
	// These clients never hear of the new primary, and wait for as long as it takes.
	loyal, err := r.StartLoad(ctx, payments.Load{Rate: 300, Workers: 8, Patience: trial.Patience, Cluster: old})
	if err != nil {
		return err
	}
	if err := r.Linger(ctx, time.Second, 2*time.Second); err != nil {
		return err
	}
	r.Fault("frozen-primary", old)
	if err := r.Lab.Pause(ctx, old); err != nil {
		return err
	}
	if err := r.Lab.Partition(ctx, old); err != nil {
		return err
	}
	failover, err := r.Handoff(ctx, "failover")
	if err != nil {
		return err
	}
	if err := r.Linger(ctx, time.Second, 30*time.Second); err != nil {
		return err
	}
	if err := r.Lab.Resume(ctx, old); err != nil {
		return err
	}
	if err := r.Linger(ctx, 3*time.Second, 4*time.Second); err != nil {
		return err
	}
	if err := loyal.Abort(); err != nil {
		return err
	}
	r.Logf("the old primary's own clients: %+v", loyal.Counts())
	return r.Rejoin(ctx, failover)
}
