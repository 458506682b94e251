package check

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// interruption is one kill, just after a command has shown one step.
type interruption struct{ story, step, victim string }

func interruptions() (all []interruption) {
	for _, story := range []struct {
		name  string
		steps []string
	}{
		{"switchover", []string{"announced", "sealing", "closed", "swapped"}},
		{"abort", []string{"sealing", "aborting"}},
		{"failover", []string{"catching_up", "closed", "swapped"}},
		{"rejoin", []string{"Rejoin"}},
	} {
		for _, step := range story.steps {
			for _, victim := range []string{"command", "coordinators", "old agent", "new agent", "old server", "new server"} {
				all = append(all, interruption{story.name, step, victim})
			}
		}
	}
	return all
}

func handoffKills(ctx context.Context, r *Run) error {
	all := interruptions()
	r.Random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	for i := 0; r.More(); i++ {
		if err := r.interrupt(ctx, all[i%len(all)]); err != nil {
			return fmt.Errorf("%v: %w", all[i%len(all)], err)
		}
		if err := errors.Join(r.Recover(ctx), r.expectOnePrimary(ctx)); err != nil {
			return fmt.Errorf("after %v: %w", all[i%len(all)], err)
		}
	}
	return nil
}

func (r *Run) interrupt(ctx context.Context, in interruption) error {
	old, heir := r.Primary(), r.Standby()
	node := r.Lab.Leaders(old)[r.Random.IntN(r.Layout.Nodes)]
	victim := map[string]string{
		"coordinators": "coordinator:all",
		"old agent":    "agent:" + old + "-" + node.Node, "new agent": "agent:" + heir + "-" + node.Node,
		"old server": "server:" + old + "-" + node.Node, "new server": "server:" + heir + "-" + node.Node,
	}[in.victim]
	args, delay := []string{in.story, "--yes", "--to", heir}, 30*time.Millisecond
	switch in.story {
	case "abort":
		// No resolver can finish this, so its node never seals.
		if err := trial.Exec(ctx, node.AdminConninfo, "SET tidemark.internal = on", "BEGIN", "PREPARE TRANSACTION 'in the way'"); err != nil {
			return err
		}
		args = []string{"switchover", "--yes", "--deadline", "6s"}
	case "failover":
		args = append(args, "--accept-loss") // the primary is alive
	case "rejoin":
		if _, err := r.handOver(ctx, "failover", "--accept-loss"); err != nil {
			return err
		}
		args, delay = []string{"rejoin", "--yes"}, time.Second // its stages follow each other within that time
	}

	r.Fault("kill-during-"+in.story, fmt.Sprintf("the %s, at %q", in.victim, in.step))
	started := trial.Now()
	if err := r.killAt(ctx, args, in.step, victim, delay); err != nil {
		return err
	}
	if in.story != "rejoin" {
		// The command is dead or has been left waiting, and nobody runs it again.
		end, err := r.awaitHandoffOver(ctx, started)
		if err != nil {
			return err
		}
		r.Logf("the handoff is %s", end)
		if in.story == "abort" && end != "aborted" || in.story == "failover" && end != "done" {
			return fmt.Errorf("it ended as %q", end)
		}
	}
	switch in.story {
	case "abort":
		return trial.Exec(ctx, node.AdminConninfo, "SET tidemark.internal = on", "ROLLBACK PREPARED 'in the way'")
	case "failover", "rejoin":
		report, err := r.rejoinWithReport(ctx)
		if err == nil && len(report.Recopied) > 0 {
			err = fmt.Errorf("the rejoin needed a copy: %v", report.Recopied)
		}
		return err
	}
	return nil
}

// killAt runs a command until it shows a step, kills the victim up to delay later, and then starts it again. With no
// victim, or with the coordinators, the command is killed too.
func (r *Run) killAt(ctx context.Context, args []string, step, victim string, delay time.Duration) error {
	wait := time.Duration(r.Random.Int64N(int64(delay)))
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		cmd := r.Lab.Tidemark(ctx, args...)
		out, err := cmd.StdoutPipe()
		if err != nil {
			return err
		}
		cmd.Stderr = cmd.Stdout
		if err := cmd.Start(); err != nil {
			return err
		}
		var said []string
		for lines := bufio.NewScanner(out); lines.Scan(); {
			if said = append(said, lines.Text()); !slices.Contains(strings.Fields(lines.Text()), step) {
				continue
			}
			err = trial.Sleep(ctx, wait)
			if victim == "" || strings.HasPrefix(victim, "coordinator") {
				_ = cmd.Process.Kill() // it may have ended by itself
			}
			if victim != "" {
				err = errors.Join(err, r.Lab.Kill(ctx, victim), r.Linger(ctx, 0, time.Second), r.Mend(ctx))
			}
			_ = cmd.Wait() // the record in etcd says how it ended
			return err
		}
		// A refusal changes nothing, so it is tried again.
		return fmt.Errorf("the command never showed the step: %q (%v)", said, cmd.Wait())
	})
}

// awaitHandoffOver reads how the last handoff ended, and tells the oracle if the primary changed.
func (r *Run) awaitHandoffOver(ctx context.Context, started int64) (end string, err error) {
	var last struct {
		Kind, To string
		Epoch    int64
		Point    oracle.Point
		Timeline []struct{ Step string }
	}
	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		if err := r.Tidemark(ctx, r.Standby(), &last, "handoffs", "--last", "1"); err != nil {
			return err
		}
		if end = last.Timeline[len(last.Timeline)-1].Step; end != "done" && end != "aborted" {
			return fmt.Errorf("the handoff is still %s", end)
		}
		return nil
	}); err != nil || end == "aborted" {
		return end, err
	}
	r.AddHandoff(oracle.Handoff{
		Planned: last.Kind == "switchover", Primary: last.To, Epoch: last.Epoch + 1, Point: last.Point.Number, Started: started, Finished: trial.Now(),
	})
	return end, nil
}
