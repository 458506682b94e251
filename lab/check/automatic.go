package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// takeoverGoal is how soon writes resume after the loss of a region, if nothing else is wrong.
const takeoverGoal = 10 * time.Second

func automaticScenarios() []Scenario {
	automatic := func(s *Setup) { withReplicas(s); s.Lab.AutomaticFailover, s.Audit = true, true }
	short := Extent{Faults: 1}
	return []Scenario{{
		Name: "automatic-failover", Summary: "the primary's region is killed, cut off or frozen, often with a second fault, and the standby takes over by itself",
		Full: Extent{Faults: 12}, Short: short,
		Setup: func(s *Setup) {
			if automatic(s); s.Extent == short { // on a busy machine the watermark lags, and the failover would rightly be withheld
				s.Lab.Tune = func(c *config.Config) { c.Failover.MaxLoss = time.Hour }
			}
		},
		Play: repeat(takeover),
	}, {
		Name: "false-alarms", Summary: "with the automatic failover on, faults that are no reason for one, up to two at once: it never begins",
		Full: Extent{Faults: 25}, Short: Extent{Faults: 2}, Setup: automatic,
		Play: falseAlarms,
	}}
}

// automaticStatus is what status says of the automatic failover.
type automaticStatus struct {
	Primary, Phase, Coordinator string
	PrimaryState                string `json:"primary_state"`
	CostMillis                  int64  `json:"failover_cost_ms"`
	Automatic                   struct {
		Withheld []struct{ Code string }
	} `json:"automatic_failover"`
}

// awaitUnfired waits until status shows something, and fails at once if a failover has begun.
func (r *Run) awaitUnfired(ctx context.Context, what string, shows func(automaticStatus) bool) (told automaticStatus, err error) {
	fired := func() bool { return told.Phase == "revoked" || told.Primary == r.Standby() }
	err = trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		told = automaticStatus{}
		err := r.Tidemark(ctx, r.Standby(), &told, "status")
		if err == nil && !fired() && !shows(told) {
			err = fmt.Errorf("status does not show %s: %+v", what, told)
		}
		return err
	})
	if err == nil && fired() {
		err = errors.New("an automatic failover has begun, and should not have")
	}
	return told, err
}

func (r *Run) awaitWithheld(ctx context.Context, code string) error {
	_, err := r.awaitUnfired(ctx, "that the automatic failover is withheld for "+code, func(s automaticStatus) bool {
		return slices.Contains(s.Automatic.Withheld, struct{ Code string }{code})
	})
	return err
}

// A complication is a second fault. It calls lose at the right moment, and leaves the standby able to take over.
type complication struct {
	name string
	play func(ctx context.Context, r *Run, lose func() error) error
}

var complications = []complication{
	{"the coordinator dies with it", func(ctx context.Context, r *Run, lose func() error) error {
		elected, err := r.electedCoordinator(ctx)
		return errors.Join(err, lose(), r.Linger(ctx, 0, 7*time.Second), r.Lab.Kill(ctx, elected))
	}},
	{"the coordinator dies once it has begun", func(ctx context.Context, r *Run, lose func() error) error {
		elected, err := r.electedCoordinator(ctx)
		return errors.Join(err, lose(), r.awaitHandoffTo(ctx, r.Standby()), r.Lab.Kill(ctx, elected))
	}},
	{"etcd loses its quorum for a while", func(ctx context.Context, r *Run, lose func() error) error {
		const member = "etcd:witness"
		return errors.Join(lose(), r.Linger(ctx, 0, 6*time.Second), r.Lab.Pause(ctx, member), r.Linger(ctx, time.Second, 4*time.Second), r.Lab.Resume(ctx, member))
	}},
	{"a node lacks its replica at first", func(ctx context.Context, r *Run, lose func() error) error {
		return r.withheldWithout(ctx, "replica:server:"+placeOf(r.pickLeader(r.Standby())), "no_replica", lose)
	}},
	{"a node lacks its agent at first", func(ctx context.Context, r *Run, lose func() error) error {
		return r.withheldWithout(ctx, "leader:agent:"+placeOf(r.pickLeader(r.Standby())), "unseen", lose)
	}},
}

// withheldWithout has a process of the standby be dead when the primary is lost, until status gives that as the reason.
func (r *Run) withheldWithout(ctx context.Context, process, code string, lose func() error) error {
	if err := r.Lab.Kill(ctx, process); err != nil {
		return err
	}
	return errors.Join(r.awaitReadiness(ctx, false), trial.Sleep(ctx, 2*time.Second), lose(), r.awaitWithheld(ctx, code), r.Lab.Start(ctx, process))
}

func (r *Run) electedCoordinator(ctx context.Context) (string, error) {
	told, err := r.awaitUnfired(ctx, "a coordinator", func(s automaticStatus) bool { return s.Coordinator != "" })
	return told.Coordinator, err
}

func (r *Run) awaitHandoffTo(ctx context.Context, heir string) error {
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		var last struct{ To string }
		if err := r.Tidemark(ctx, heir, &last, "handoffs", "--last", "1"); err != nil || last.To != heir {
			return errors.Join(err, errors.New("no failover has begun"))
		}
		return nil
	})
}

func takeover(ctx context.Context, r *Run) error {
	old := r.Primary()
	// These clients never hear of the new primary. The oracle judges what they are told.
	loyal, err := r.StartLoad(ctx, payments.Load{Rate: 200, Workers: 4, Patience: trial.Patience, Cluster: old})
	if err != nil {
		return err
	}
	stopLoyal := sync.OnceValue(loyal.Abort)
	defer stopLoyal()
	if err := r.awaitReadiness(ctx, true); err != nil {
		return err
	}
	how := []string{"killed", "cut-off", "frozen"}[r.Random.IntN(3)]
	var lost int64
	lose := func() error {
		switch lost = trial.Now(); how {
		case "killed":
			return r.Lab.Kill(ctx, old)
		case "frozen":
			return r.Lab.Pause(ctx, old)
		}
		return r.Lab.Partition(ctx, old)
	}
	plain := r.Random.IntN(2) == 0
	if plain {
		r.Fault("region-"+how, old)
		err = lose()
	} else {
		second := complications[r.Random.IntN(len(complications))]
		r.Fault("region-"+how, old+", and "+second.name)
		err = second.play(ctx, r, lose)
	}
	if err != nil {
		return err
	}
	failover, gap, err := r.AwaitTakeover(ctx, lost)
	if err == nil && plain {
		err = r.Within("takeover_max", gap, takeoverGoal)
	}
	if err != nil {
		return err
	}
	r.Logf("%s took writes after %.1f s, from sync point %d", failover.Primary, gap.Seconds(), failover.Point)
	if err := errors.Join(r.Mend(ctx), r.Linger(ctx, time.Second, 2*time.Second), stopLoyal()); err != nil {
		return err
	}
	return r.Rejoin(ctx, failover)
}
