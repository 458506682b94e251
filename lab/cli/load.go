package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/bench"
	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func loadCommand() *cobra.Command {
	var dir, workload, record string
	var load payments.Load
	var length, burstAt, burstFor time.Duration
	var burst int64
	var asJSON, peak bool
	cmd := &cobra.Command{
		Use:   "load",
		Short: "Run the payments load against a lab",
		Long:  "The load is open loop, and follows leader moves, handoffs and shards. Any number of generators can run at once.",
		Example: `  tidemark-lab load --dir lab --rate 1000 --for 1m
  tidemark-lab load --dir lab --rate 1000 --for 2m --burst 10 --burst-at 30s --burst-for 1m`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if load.Rate < 1 || burst < 1 {
				return problem.New(problem.BadConfig, "cannot offer %d transfers a second with a burst of %d", load.Rate, burst).WithHint("Both must be at least 1.")
			}
			lab, err := rig.Open(dir)
			if err != nil {
				return err
			}
			if load.Layout, err = payments.ReadLayout(dir); err != nil {
				return err
			}
			if load.Hot, err = isHot(workload); err != nil {
				return err
			}
			load.Seed, load.Workers = freshSeed(), cmp.Or(load.Workers, bench.Workers(load.Rate*burst, load.Layout.Nodes))
			load.Unreplicated = lab.Mode() != rig.Replicated
			if peak {
				load.Rate = payments.Peak
			}
			// An interrupt ends the schedule, but lets transfers in flight get their outcome.
			running, err := trial.StartLoad(context.WithoutCancel(cmd.Context()), lab, load, record)
			if err != nil {
				return err
			}
			began, steadyFrom := time.Now(), trial.Now()+settling.Microseconds()
			if burst > 1 {
				defer time.AfterFunc(burstAt, func() { running.SetRate(load.Rate * burst) }).Stop()
				defer time.AfterFunc(burstAt+burstFor, func() { running.SetRate(load.Rate) }).Stop()
			}
			ctx, stop := context.WithTimeout(cmd.Context(), length)
			defer stop()
			tellLoad(ctx, progress(cmd), running)
			ended := trial.Now()
			if err := running.Finish(); err != nil {
				return err
			}
			counts := running.Counts()
			if counts.Acknowledged == 0 {
				return fmt.Errorf("no transfer was acknowledged: %v", running.LastError())
			}
			committed := float64(counts.Acknowledged) / time.Since(began).Seconds() // working off a queue counts
			steady, err := steadyTraffic(record, steadyFrom, ended)
			if err != nil {
				return err
			}
			if asJSON {
				return printJSON(cmd, struct {
					payments.Counts
					Committed float64          `json:"committed_per_s"`
					Steady    *measure.Traffic `json:"steady,omitempty"`
				}{counts, committed, steady})
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%d transfers offered: %d acknowledged (%.0f a second), %d refused, %d unknown\n",
				counts.Offered, counts.Acknowledged, committed, counts.Refused, counts.Unknown)
			if err == nil && steady != nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "after the first %v: %v\n", settling, steady)
			}
			return err
		},
	}
	dirFlag(cmd, &dir)
	workloadFlag(cmd, &workload)
	flags := cmd.Flags()
	flags.Int64Var(&load.Rate, "rate", 1000, "transfers offered a second")
	flags.DurationVar(&length, "for", time.Minute, "how long to run")
	flags.IntVar(&load.Workers, "workers", 0, "transfers in flight on each node (default: by the rate)")
	flags.IntVar(&load.Warm, "warm", 0, "connections to keep ready to each server that is not a primary")
	flags.Int64Var(&burst, "burst", 1, "multiply the rate by this during the burst")
	flags.DurationVar(&burstAt, "burst-at", 10*time.Second, "when the burst starts")
	flags.DurationVar(&burstFor, "burst-for", time.Minute, "how long the burst lasts")
	flags.StringVar(&record, "record", "", `write every transfer and its outcome to this file, for "merge"`)
	flags.BoolVar(&asJSON, "json", false, "print the counts as JSON")
	flags.BoolVar(&peak, "peak", false, "send transfers as fast as the servers take them; give --workers too")
	cmd.MarkFlagsMutuallyExclusive("peak", "rate")
	cmd.MarkFlagsMutuallyExclusive("peak", "burst")
	return cmd
}

// settling is the time that a load gets to open its connections, before its rate and latency count.
const settling = 5 * time.Second

// steadyTraffic gives the rate and latency of the recorded transfers in a window, or nil if there is no record or no window.
func steadyTraffic(record string, from, to int64) (*measure.Traffic, error) {
	if record == "" || from >= to {
		return nil, nil
	}
	window := measure.Tally{From: from, To: to}
	err := payments.ReadRecords([]string{record}, window.Add)
	return new(window.Traffic()), err
}

// tellLoad prints how the load is doing, until the context ends.
func tellLoad(ctx context.Context, say func(string), load *trial.Load) {
	const every = 5 * time.Second
	for last := load.Counts(); trial.Sleep(ctx, every) == nil; {
		now := load.Counts()
		line := fmt.Sprintf("%.0f committed a second", float64(now.Acknowledged-last.Acknowledged)/every.Seconds())
		if failed := now.Refused + now.Unknown - last.Refused - last.Unknown; failed > 0 {
			line += fmt.Sprintf("; %d failed (last error: %v)", failed, load.LastError())
		}
		say(line)
		last = now
	}
}

func workloadFlag(cmd *cobra.Command, workload *string) {
	cmd.Flags().StringVar(workload, "workload", "payments", "payments, or hot, which puts half of all transfers on one shard")
}

func isHot(workload string) (bool, error) {
	if workload != "payments" && workload != "hot" {
		return false, problem.New(problem.BadConfig, "cannot find the workload %q", workload).WithHint("Choose payments or hot.")
	}
	return workload == "hot", nil
}
