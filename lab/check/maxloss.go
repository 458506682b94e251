package check

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// refusedForLoss is the SQLSTATE of a commit that tidemark.max_loss refuses.
const refusedForLoss = "TM001"

func maxLossScenarios() []Scenario {
	light := func(s *Setup) { s.Layout.Shards, s.Load.Rate = 8, 200 }
	return []Scenario{{
		Name: "max-loss", Summary: "the primary is killed, cut off or frozen while commits wait with tidemark.max_loss = 0, and a failover loses none of those",
		Full: Extent{Faults: 8}, Short: Extent{Faults: 2},
		Setup: func(s *Setup) {
			light(s)
			s.MustTry = "protected_writes_just_before_a_failover"
		},
		Play: loseRegionsUnderProtection,
	}, {
		Name: "bounded-loss", Summary: "with tidemark.max_loss = 5s on the database, a cut link stops writes in time, and the next primary needs a suspension",
		Full: Extent{Faults: 2}, Short: Extent{Faults: 1},
		Setup: light,
		Play:  repeat(boundedLoss),
	}, {
		Name: "max-loss-takeover", Summary: "an automatic failover keeps the commits with tidemark.max_loss = 0, and such commits resume with nobody's help",
		Full: Extent{Faults: 4}, Short: Extent{Faults: 1},
		Setup: func(s *Setup) {
			light(s)
			s.Lab.AutomaticFailover = true
			s.Lab.Tune = func(c *config.Config) { c.Failover.MaxLoss, c.Failover.SuspendMaxLoss = time.Hour, true }
		},
		Play: repeat(protectedTakeover),
	}, {
		Name: "max-loss-add-node", Summary: "a node is added under a suspension of tidemark.max_loss, and commits are protected again afterwards",
		Full: Extent{Faults: 2}, Short: Extent{Faults: 1},
		Setup: func(s *Setup) {
			light(s)
			s.Lab.Reserve = max(s.Extent.Faults, 1)
		},
		Play: withProtectedLoad(addNodesUnderProtection),
	}}
}

// protectedLoad has workers of its own, so that its waits do not hold up the scenario's other transfers.
func protectedLoad(rate int64, workers int) payments.Load {
	return payments.Load{Rate: rate, Workers: workers, Protected: true}
}

// withProtectedLoad adds a share of transfers with tidemark.max_loss = 0 to a scenario.
func withProtectedLoad(play func(context.Context, *Run) error) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		if err := r.deployProtectedLoad(ctx); err != nil {
			return err
		}
		return play(ctx, r)
	}
}

// deployProtectedLoad starts that share with the present list of nodes, in place of any earlier one.
func (r *Run) deployProtectedLoad(ctx context.Context) error {
	load, err := r.StartLoad(ctx, protectedLoad(50, 6))
	if err != nil {
		return err
	}
	old := r.protected
	if r.protected = load; old == nil {
		return nil
	}
	return old.Finish()
}

// whileSuspended is for a command that stops the secured watermark: "recopy", "remove", or "init" with a new node. Those are refused
// while tidemark.max_loss is in use, so the operator suspends it first, and enforces it again afterwards. The oracle excuses only the
// transfers whose clients were told of the suspension.
func (r *Run) whileSuspended(ctx context.Context, reason string, act func() error) error {
	if r.protected == nil {
		return act()
	}
	order := func(args ...string) error {
		return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
			return r.Tidemark(ctx, r.Primary(), new(any), append([]string{"max-loss"}, args...)...)
		})
	}
	// Without --for, a watermark that stalls for a moment would end the suspension before the command has begun.
	if err := order("suspend", "--yes", "--for", "1h", "--reason", reason); err != nil {
		return err
	}
	if err := act(); err != nil {
		return err
	}
	return order("enforce", "--yes")
}

// awaitAcknowledged waits until some more of a load's transfers have succeeded.
func awaitAcknowledged(ctx context.Context, load *trial.Load) error {
	enough := load.Counts().Acknowledged + 100
	return trial.Until(ctx, trial.Patience, func(context.Context) error {
		if load.Counts().Acknowledged < enough {
			return fmt.Errorf("too few transfers are acknowledged: %w", load.LastError())
		}
		return nil
	})
}

// loseRegionsUnderProtection begins with the cut. What a killed or frozen region had sent still arrives, so those hide a reply that is
// only a little early.
func loseRegionsUnderProtection(ctx context.Context, r *Run) error {
	losses := []string{"cut-off", "killed", "frozen", "alive"}
	rest := losses[1:]
	r.Random.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	for turn := 0; r.More(); turn++ {
		if err := protectedFailover(ctx, r, losses[turn%len(losses)]); err != nil {
			return err
		}
	}
	return protectedSwitchover(ctx, r)
}

// protectedFailover leaves the verdict to the oracle. In half of the rounds one standby node applies nothing meanwhile, so that replies
// rest on its spools alone, and in half of those a process of the standby dies too.
func protectedFailover(ctx context.Context, r *Run, loss string) error {
	old, heir := r.Primary(), r.Standby()
	load := protectedLoad(150, 20)
	load.Cluster, load.Patience = old, trial.Patience
	loyal, err := r.StartLoad(ctx, load)
	if err != nil {
		return err
	}
	if err := awaitAcknowledged(ctx, loyal); err != nil {
		return err
	}
	laggard, victim, secondFaults := "server:"+r.pickLeader(heir).Name, r.Pick(topology.Agent, heir), max(r.Random.IntN(4)-1, 0)
	if secondFaults > 0 {
		if err := errors.Join(r.Lab.Pause(ctx, laggard), awaitAcknowledged(ctx, loyal)); err != nil {
			return err
		}
	}
	r.Fault("protected-"+loss, fmt.Sprintf("%s, with %d more in the standby", old, secondFaults))
	var flags []string
	switch loss {
	case "killed":
		err = r.Lab.Kill(ctx, old)
	case "cut-off":
		err = r.Lab.Partition(ctx, old)
	case "frozen":
		err = r.Lab.Pause(ctx, old)
	case "alive": // it hears of every watermark until the fence, and of the successor's after it
		flags = []string{"--accept-loss"}
	}
	if secondFaults > 1 {
		err = errors.Join(err, r.Lab.Kill(ctx, victim), r.Lab.Start(ctx, victim))
	}
	if secondFaults > 0 {
		err = errors.Join(err, r.Lab.Resume(ctx, laggard))
	}
	if err != nil {
		return err
	}
	failover, err := r.Handoff(ctx, "failover", flags...)
	if err != nil {
		return err
	}
	// The old primary's clients stay for the rejoin, in which their servers hear of far later sync points.
	if err := errors.Join(r.Rejoin(ctx, failover), loyal.Abort()); err != nil {
		return err
	}
	r.Logf("the protected clients: %+v", loyal.Counts())
	return r.Recover(ctx)
}

// protectedSwitchover reports how many protected transfers failed. Only on a machine that is too busy does any.
func protectedSwitchover(ctx context.Context, r *Run) error {
	load, err := r.StartLoad(ctx, protectedLoad(100, 20))
	if err != nil {
		return err
	}
	if err := awaitAcknowledged(ctx, load); err != nil {
		return err
	}
	if err := errors.Join(switchover(ctx, r), awaitAcknowledged(ctx, load), load.Finish()); err != nil {
		return err
	}
	r.Note("failed_in_switchover_transfers", load.Counts().Refused+load.Counts().Unknown)
	return nil
}

func addNodesUnderProtection(ctx context.Context, r *Run) error {
	for len(r.Lab.Reserve()) > 0 {
		if err := awaitAcknowledged(ctx, r.protected); err != nil {
			return err
		}
		if err := addNode(ctx, r); err != nil {
			return err
		}
		if err := errors.Join(r.awaitSuspended(ctx, false), awaitAcknowledged(ctx, r.protected)); err != nil {
			return err
		}
	}
	return nil
}

func protectedTakeover(ctx context.Context, r *Run) error {
	load, err := r.StartLoad(ctx, protectedLoad(100, 20))
	if err != nil {
		return err
	}
	if err := errors.Join(awaitAcknowledged(ctx, load), r.awaitReadiness(ctx, true)); err != nil {
		return err
	}
	r.Fault("protected-takeover", r.Primary())
	lost := trial.Now()
	if err := r.Lab.Partition(ctx, r.Primary()); err != nil {
		return err
	}
	failover, _, err := r.AwaitTakeover(ctx, lost)
	if err != nil {
		return err
	}
	return errors.Join(r.rejoinUnderSuspension(ctx, failover, load), load.Finish())
}

// rejoinUnderSuspension expects a load to be served before the rejoin, status to show why, and that to end afterwards.
func (r *Run) rejoinUnderSuspension(ctx context.Context, failover oracle.Handoff, load *trial.Load) error {
	if err := errors.Join(r.awaitSuspended(ctx, true), awaitAcknowledged(ctx, load)); err != nil {
		return err
	}
	if err := errors.Join(r.Rejoin(ctx, failover), r.Recover(ctx)); err != nil {
		return err
	}
	return r.awaitSuspended(ctx, false)
}

// awaitSuspended waits until status shows a suspension, or shows none.
func (r *Run) awaitSuspended(ctx context.Context, want bool) error {
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		var status struct {
			Hearsay    bool
			Suspension *struct{ By string } `json:"max_loss_suspension"`
		}
		err := r.Tidemark(ctx, r.Primary(), &status, "status")
		if err == nil && (status.Hearsay || (status.Suspension != nil) != want) {
			err = fmt.Errorf("status shows the suspension %+v", status.Suspension)
		}
		return err
	})
}

func boundedLoss(ctx context.Context, r *Run) error {
	const bound = 5 * time.Second
	old := r.Primary()
	if err := r.setMaxLoss(ctx, bound.String()); err != nil {
		return err
	}
	if _, err := r.AwaitFresh(ctx); err != nil {
		return err
	}
	// A database's default holds for new sessions.
	err := r.StopLoads()
	if err != nil {
		return err
	}
	if r.Load, err = r.StartLoad(ctx, r.setup.Load); err != nil {
		return err
	}
	if err := awaitAcknowledged(ctx, r.Load); err != nil {
		return err
	}

	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		return r.expectRefusal(ctx, "tidemark max-loss suspend", "recopy", "--dry-run", "--node", r.Lab.Leaders(old)[0].Node)
	}); err != nil {
		return err
	}
	r.Fault("bounded-loss", old)
	if err := errors.Join(r.Lab.Partition(ctx, old, r.Standby()), r.awaitRefusalForLoss(ctx), r.Lab.Kill(ctx, old)); err != nil {
		return err
	}
	failover, err := r.Handoff(ctx, "failover")
	if err != nil {
		return err
	}
	if err := r.awaitRefusalForLoss(ctx); err != nil {
		return fmt.Errorf("the new primary has no standby: %w", err)
	}
	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		return r.Tidemark(ctx, r.Primary(), new(any), "max-loss", "suspend", "--yes", "--reason", "a drill")
	}); err != nil {
		return err
	}
	if err := r.rejoinUnderSuspension(ctx, failover, r.Load); err != nil {
		return err
	}

	var record struct {
		Point struct {
			U int64 `json:"u,string"`
		}
	}
	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		return r.Tidemark(ctx, r.Primary(), &record, "handoffs", "--last", "1")
	}); err != nil {
		return err
	}
	var lost time.Duration
	if err := r.eachAcknowledged(func(t *payments.Transfer) {
		if t.Cluster == old {
			lost = max(lost, time.Duration(t.Timestamp-record.Point.U)*time.Microsecond)
		}
	}); err != nil {
		return err
	}
	// This is a span of timestamps, which no slowness of the machine can lengthen.
	if r.Figure("lost_max", lost); lost > bound {
		return fmt.Errorf("the failover lost %v of acknowledged transfers, and the database allows %v", lost, bound)
	}
	if err := r.setMaxLoss(ctx, "off"); err != nil {
		return err
	}
	r.Load, err = r.StartLoad(ctx, r.setup.Load)
	return err
}

func (r *Run) setMaxLoss(ctx context.Context, value string) (err error) {
	for _, server := range r.Lab.Leaders(r.Primary()) {
		err = errors.Join(err, trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
			return trial.Exec(ctx, server.AdminConninfo, `SET tidemark.max_loss = off`,
				`DO $$BEGIN EXECUTE format('ALTER DATABASE %I SET tidemark.max_loss = %L', current_database(), '`+value+`'); END$$`)
		}))
	}
	return err
}

// awaitRefusalForLoss waits until every node of the primary refuses a write for that cause.
func (r *Run) awaitRefusalForLoss(ctx context.Context) error {
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		for node, server := range r.Lab.Leaders(r.Primary()) {
			shard, _ := r.Layout.ShardsOf(node)
			if err := trial.Exec(ctx, server.Conninfo, "DELETE FROM "+payments.ShardName(shard)+".bounds WHERE false"); sqlState(err) != refusedForLoss {
				return fmt.Errorf("%s does not refuse a write for tidemark.max_loss: %v", server.Name, err)
			}
		}
		return nil
	})
}
