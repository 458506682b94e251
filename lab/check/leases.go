package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// beyondLease is longer than the default lease, so a fault that stopped renewals would stop writes.
const beyondLease = 8 * time.Second

func leaseScenarios() []Scenario {
	return []Scenario{{
		Name: "stays-writable", Summary: "the standby's region, the link, the witness, agents and etcd's leader are lost in turn; no transfer may fail",
		Full: Extent{Faults: 8}, Short: Extent{Faults: 3},
		Play: staysWritable,
	}, {
		Name: "no-quorum", Summary: "a standby that is cut off from the other two sites is refused a failover",
		Full: Extent{Faults: 1}, Short: Extent{Faults: 1},
		Play: noQuorum,
	}, {
		Name: "clock-gossip", Summary: "one primary clock is 5 s fast and one 5 s slow, and commits still reach a sync point at once",
		Full: Extent{For: 15 * time.Second}, Short: Extent{For: 2 * time.Second},
		Setup: func(s *Setup) {
			s.Lab.FakeClocks, s.Layout.Nodes, s.Layout.Shards = true, 3, 60
			s.Load.Rate = 10 // transfers across nodes would level the clocks by themselves
		},
		Play: clockGossip,
	}}
}

func staysWritable(ctx context.Context, r *Run) error {
	primary, standby := r.Primary(), r.Standby()
	losses := [][]string{
		{standby}, {"link"}, {topology.Witness},
		{"etcd:" + standby}, {"etcd:" + primary}, // the first is etcd's leader
		{"agent:" + primary + "-n0"}, {"agent:" + primary}, {"agent:" + primary + "-n1", "coordinator:" + primary},
	}
	r.Random.Shuffle(len(losses), func(i, j int) { losses[i], losses[j] = losses[j], losses[i] })
	for i := 0; r.More(); i++ {
		loss := losses[i%len(losses)]
		// Time for etcd's leader to return to the standby's site.
		if err := trial.Sleep(ctx, 3*time.Second); err != nil {
			return err
		}
		r.Fault("lose", strings.Join(loss, " and "))
		harm := func() error { return r.Lab.Kill(ctx, loss...) }
		if loss[0] == "link" {
			harm = func() error { return r.Lab.Partition(ctx, primary, standby) }
		}
		if err := errors.Join(harm(), r.expectWritableFor(ctx, beyondLease), r.Recover(ctx), r.expectNoFailedTransfer()); err != nil {
			return fmt.Errorf("with %v lost: %w", loss, err)
		}
	}
	return nil
}

// expectWritableFor watches the fence itself, because the load's client would hide a short closure by retrying.
func (r *Run) expectWritableFor(ctx context.Context, span time.Duration) error {
	for began := time.Now(); time.Since(began) < span; {
		for _, server := range r.Lab.Leaders(r.Primary()) {
			left, err := trial.Ask[int64](ctx, server.AdminConninfo, "SELECT CASE WHEN writable THEN lease_ms ELSE 0 END FROM tidemark.state()")
			if err != nil || left <= 0 {
				return fmt.Errorf("%s stopped taking writes after %v (%v)", server.Name, time.Since(began), err)
			}
			r.Figure("lease_used_max", 6*time.Second-time.Duration(left)*time.Millisecond)
		}
		if err := trial.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

func noQuorum(ctx context.Context, r *Run) error {
	r.Fault("no-quorum", r.Standby())
	if err := r.Lab.Partition(ctx, r.Standby()); err != nil {
		return err
	}
	var result handed
	if err := r.Tidemark(ctx, r.Standby(), &result, "failover", "--yes"); err == nil || !strings.Contains(err.Error(), "quorum") {
		return fmt.Errorf("a failover with no quorum was not refused for that reason: %v", err)
	}
	return errors.Join(r.Recover(ctx), r.expectOnePrimary(ctx))
}

func clockGossip(ctx context.Context, r *Run) error {
	leaders := r.Lab.Leaders(r.Primary())
	r.Fault("skew", leaders[0].Name+" and "+leaders[1].Name)
	if err := errors.Join(r.Lab.SetClock(ctx, 5*time.Second, leaders[0].Name), r.Lab.SetClock(ctx, -5*time.Second, leaders[1].Name)); err != nil {
		return err
	}
	// The clocks are compared, not timed. Each is read after the fast one, so a slow machine only makes them look closer.
	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		var clocks []int64
		for _, server := range leaders {
			clock, err := trial.Ask[int64](ctx, server.Conninfo, "SELECT tidemark.clock()")
			if err != nil {
				return err
			}
			clocks = append(clocks, clock)
		}
		if lag := time.Duration(clocks[0]-slices.Min(clocks)) * time.Microsecond; lag > 50*time.Millisecond {
			return fmt.Errorf("a clock is %v behind the fastest", lag)
		}
		return nil
	}); err != nil {
		return err
	}
	var waits []time.Duration
	for len(waits) == 0 || r.More() {
		began := time.Now()
		if _, err := r.AwaitFresh(ctx); err != nil {
			return err
		}
		waits = append(waits, time.Since(began))
	}
	slices.Sort(waits)
	return r.Within("covered_p50", waits[len(waits)/2], time.Second)
}
