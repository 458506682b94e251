package check

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// The disasters are the days on which an operator has to choose, and Tidemark must tell the truth about the choices.
func disasterScenarios() []Scenario {
	once := Extent{Faults: 1}
	return []Scenario{{
		Name: "lost-or-cut", Summary: "status tells a cut link from a lost primary at every site, and failover leaves only the lost one unasked",
		Full: Extent{Faults: 6}, Short: once, Setup: lightly,
		Play: repeat(lostOrCut),
	}, {
		Name: "bad-delete", Summary: "a failover to the time before a DELETE; the old primary rejoins with no copy, and both sides of the fork can be restored",
		Full: Extent{Faults: 3}, Short: once, Setup: lightly,
		Play: repeat(func(ctx context.Context, r *Run) error { return undoMistake(ctx, r, "DELETE FROM") }),
	}, {
		Name: "bad-drop", Summary: "a failover to the sync point before a DROP TABLE, for which that node is restored from the archive",
		Full: Extent{Faults: 3}, Short: once, Setup: lightly,
		Play: repeat(func(ctx context.Context, r *Run) error { return undoMistake(ctx, r, "DROP TABLE") }),
	}, {
		Name: "unreachable-point", Summary: "a standby node loses its disk and then the primary dies; failover offers the newest point that all nodes can reach",
		Full: Extent{Faults: 6}, Short: once, Setup: lightly,
		Play: repeat(unreachablePoint),
	}, {
		Name: "stuck-failover-back", Summary: "a node cannot open after a failover, and the old primary, back intact, goes on with all its commits",
		Full: Extent{Faults: 6}, Short: once, Setup: lightly,
		Play: repeat(stuckThenBack),
	}, {
		Name: "stuck-failover-again", Summary: "a node cannot open after a failover, and the same side starts again from an earlier point",
		Full: Extent{Faults: 6}, Short: once, Setup: lightly,
		Play: repeat(stuckThenAgain),
	}, {
		Name: "only-copy", Summary: "a slot is lost while the archive is away; the node keeps its last sync point until an operator asks for a copy",
		Full: Extent{Faults: 3}, Short: once,
		Setup: func(s *Setup) {
			lightly(s)
			s.Lab.Tune = func(c *config.Config) { c.Archive.URL = "" }
		},
		Play: repeat(onlyCopy),
	}, {
		Name: "forgotten-transaction", Summary: "an idle transaction holds the slot back; status names it, and it is ended before the slot is lost",
		Full: Extent{Faults: 3}, Short: once, Setup: lightly,
		Play: repeat(forgottenTransaction),
	}, {
		Name: "hung-sender", Summary: "a WAL sender is frozen while its server is well, and the stream goes on without it",
		Full: Extent{Faults: 4}, Short: once, Setup: lightly,
		Play: repeat(hungSender),
	}, {
		Name: "cannot-decode", Summary: "a switchover is refused if the standby could not ship its log afterwards",
		Full: once, Short: once, Setup: lightly,
		Play: repeat(cannotDecode),
	}}
}

// lightly is for scenarios whose outcome does not depend on the rate.
func lightly(s *Setup) {
	s.Layout = payments.Layout{Nodes: 2, Shards: 8, Accounts: 400, Seed: s.Layout.Seed}
	s.Load = payments.Load{Rate: 200, Workers: 8}
}

// verdict is what an operator on call reads first in "tidemark status --json".
type verdict struct {
	Verdict      string
	PrimaryState string                               `json:"primary_state"`
	HoldingBack  []struct{ Code, Cause, Hint string } `json:"holding_back"`
	Warnings     []struct {
		Code, Fact, Hint string
		Subjects         []string
	}
}

// awaitVerdict asks from a site until the verdict is the wanted one, with this advice. Meanwhile the state of the primary must
// never be the false one.
func (r *Run) awaitVerdict(ctx context.Context, site, want, state, falseState, advice string) error {
	var lie error
	err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		var v verdict
		err := r.Tidemark(ctx, site, &v, "status")
		switch {
		case err == nil && (v.PrimaryState == falseState || v.PrimaryState == ""):
			lie = fmt.Errorf("from %s, status gives the primary's state as %q: %+v", site, v.PrimaryState, v)
		case v.Verdict != want || v.PrimaryState != state || !strings.Contains(fmt.Sprint(v.HoldingBack), advice):
			return fmt.Errorf("from %s, status does not say %q and advise %q: %+v (%v)", site, want, advice, v, err)
		}
		return nil
	})
	return errors.Join(err, lie)
}

// expectRefusal runs a command from the standby's site. It must exit with 4, say these words, and leave the epoch as it was.
func (r *Run) expectRefusal(ctx context.Context, words string, args ...string) error {
	var before, after struct {
		Epoch int64
		Phase string
	}
	site := r.Standby()
	if err := r.Tidemark(ctx, site, &before, "status"); err != nil {
		return err
	}
	err := r.Tidemark(ctx, site, new(any), args...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 4 || !strings.Contains(err.Error(), words) {
		return fmt.Errorf("%v was not refused with %q: %v", args, words, err)
	}
	if err := r.Tidemark(ctx, site, &after, "status"); err != nil || after != before {
		return errors.Join(err, fmt.Errorf("%v was refused, yet the role went from %v to %v", args, before, after))
	}
	return nil
}

func lostOrCut(ctx context.Context, r *Run) error {
	primary, standby := r.Primary(), r.Standby()
	r.Fault("partition", primary+" "+standby)
	if err := r.Lab.Partition(ctx, primary, standby); err != nil {
		return err
	}
	// etcd may have to elect a leader that both regions can reach. The primary misses some renewals in that time.
	if err := errors.Join(trial.Sleep(ctx, 4*time.Second), r.expectCommits(ctx)); err != nil {
		return err
	}
	for _, site := range []string{standby, primary, topology.Witness} {
		if err := r.awaitVerdict(ctx, site, "link cut", "alive", "lost", "Do not fail over"); err != nil {
			return err
		}
	}
	if err := errors.Join(r.expectRefusal(ctx, "is alive", "failover", "--yes"), r.expectCommits(ctx), r.Recover(ctx)); err != nil {
		return err
	}

	r.Fault("failover", "from "+primary)
	if err := errors.Join(r.Lab.Kill(ctx, primary), trial.Sleep(ctx, time.Second)); err != nil {
		return err
	}
	for _, site := range []string{standby, topology.Witness} {
		if err := r.awaitVerdict(ctx, site, "primary lost", "lost", "alive", "tidemark failover --to "+standby); err != nil {
			return err
		}
	}
	began := time.Now()
	failover, err := r.Handoff(ctx, "failover")
	if err != nil {
		return err
	}
	if err := errors.Join(r.Within("failover_max", time.Since(began), 8*time.Second), r.Rejoin(ctx, failover), r.Recover(ctx)); err != nil {
		return err
	}
	return r.expectRefusal(ctx, "--", "failover", "--yes")
}
