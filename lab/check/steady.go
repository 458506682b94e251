package check

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/lab/trial"
)

func steadyScenarios() []Scenario {
	return []Scenario{{
		Name: "steady", Summary: "no faults; sync points are compared row for row, and no transfer may fail",
		Full: Extent{Points: 200}, Short: Extent{Points: 10},
		Play: steady,
	}, {
		Name: "stock-tools", Summary: "psql and pgbench write to the primary with their own SQL, and the standby at D has it all",
		Full: Extent{For: 20 * time.Second}, Short: Extent{For: time.Second},
		Play: stockTools,
	}}
}

func steady(ctx context.Context, r *Run) error {
	for r.More() {
		if _, err := r.AwaitFresh(ctx); err != nil {
			return err
		}
		if err := trial.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
	return r.expectNoFailedTransfer()
}

// expectNoFailedTransfer is for scenarios in which nothing that a client needs is harmed. A transfer that was dropped
// unsent does not count: that is a slow machine, not a wrong answer.
func (r *Run) expectNoFailedTransfer() error {
	if err := r.Load.LastError(); err != nil {
		return fmt.Errorf("a transfer failed (%+v): %w", r.Load.Counts(), err)
	}
	return nil
}

func stockTools(ctx context.Context, r *Run) error {
	const shard = "shard_9000"
	primary := r.Lab.Leaders(r.Primary())[0]
	run := func(program string, args ...string) (string, error) {
		cmd := exec.CommandContext(ctx, program, append(args, primary.Conninfo)...)
		cmd.Env = append(os.Environ(), "PGOPTIONS=-c search_path="+shard)
		out, err := cmd.CombinedOutput()
		if err != nil {
			return "", fmt.Errorf("%s %s: %w: %s", program, strings.Join(args, " "), err, out)
		}
		return string(out), nil
	}
	psql := func(sql string) (string, error) { return run("psql", "-X", "-At", "-v", "ON_ERROR_STOP=1", "-c", sql) }

	if _, err := psql("CREATE SCHEMA " + shard + "; CREATE TABLE notes (id serial PRIMARY KEY, body text)"); err != nil {
		return err
	}
	if _, err := run("pgbench", "--initialize", "--quiet"); err != nil {
		return err
	}
	for protocol := 0; protocol < 3 || r.More(); protocol++ {
		if _, err := run("pgbench", "--client=4", "--transactions=100", "--protocol="+[]string{"simple", "extended", "prepared"}[protocol%3]); err != nil {
			return err
		}
		if _, err := psql("INSERT INTO notes (body) VALUES ('one'), ('two'); DELETE FROM notes WHERE id % 3 = 0"); err != nil {
			return err
		}
		point, err := r.AwaitFresh(ctx)
		if err != nil {
			return err
		}
		for _, table := range []string{"notes", "pgbench_accounts", "pgbench_branches", "pgbench_tellers", "pgbench_history"} {
			const summary = "SELECT count(*) || ' rows, ' || md5(string_agg(t::text, ',' ORDER BY t::text)) FROM %s t"
			want, err := trial.Ask[string](ctx, primary.Conninfo, fmt.Sprintf(summary, shard+"."+table))
			if err != nil {
				return err
			}
			var got string
			// The marker reaches the standby's tables a moment after it is published.
			if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) (err error) {
				source := fmt.Sprintf("tidemark.at(NULL::%s.%s, %d)", shard, table, point.D)
				got, err = trial.Ask[string](ctx, r.Lab.Leaders(r.Standby())[0].Conninfo, fmt.Sprintf(summary, source))
				return err
			}); err != nil {
				return err
			}
			if got != want {
				return fmt.Errorf("%s.%s has %s on the primary, but %s at sync point %d", shard, table, want, got, point.Number)
			}
		}
	}
	return r.expectNoFailedTransfer()
}
