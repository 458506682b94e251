package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/lab/bench"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func observeCommand() *cobra.Command {
	var dir, site string
	var length time.Duration
	cmd := &cobra.Command{
		Use:     "observe FILE",
		Short:   `Note when each sync point is published, for "merge"`,
		Long:    "Run this at the standby's site, from before the generators start until after they end. An interrupt ends it early.",
		Example: "  tidemark-lab observe --dir lab --for 11m points.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			lab, err := rig.Open(dir)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), length)
			defer cancel()
			return bench.Observe(ctx, lab, site, args[0])
		},
	}
	dirFlag(cmd, &dir)
	cmd.Flags().StringVar(&site, "site", topology.West, "whose view of the configuration to use")
	cmd.Flags().DurationVar(&length, "for", 24*time.Hour, "how long to observe")
	return cmd
}

func mergeCommand() *cobra.Command {
	var warmup time.Duration
	var seriesPath string
	cmd := &cobra.Command{
		Use:     "merge OBSERVATION RECORD...",
		Short:   `Work out age from the files of "observe" and of "load --record" on any number of machines`,
		Example: "  tidemark-lab merge --series age.csv points.json */load.transfers",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			merged, series, err := bench.Merge(args[0], args[1:], warmup)
			if err == nil && seriesPath != "" {
				err = trial.WriteSeries(seriesPath, series)
			}
			if err != nil {
				return err
			}
			return printReport(cmd, merged, merged.Violations)
		},
	}
	cmd.Flags().DurationVar(&warmup, "warmup", 10*time.Second, "leave out this much after the last generator started")
	cmd.Flags().StringVar(&seriesPath, "series", "", "write age over time to this file, as CSV")
	return cmd
}

func reconcileCommand() *cobra.Command {
	var dir, cluster string
	var cut bench.Cut
	cmd := &cobra.Command{
		Use:   "reconcile RECORD",
		Short: `Check the file of one "load --record" against a cluster's ledgers`,
		Long:  "Run this after the load, which may have spanned one handoff. It also gives the longest gap in writes.",
		Example: `  tidemark-lab reconcile --dir lab --cluster west load.transfers
  tidemark-lab reconcile --dir lab --cluster west --failed east --at 1799051496000000 load.transfers`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			lab, err := rig.Open(dir)
			if err != nil {
				return err
			}
			layout, err := payments.ReadLayout(dir)
			if err != nil {
				return err
			}
			result, err := bench.Reconcile(cmd.Context(), lab.Leaders(cluster), layout, args[0], cut)
			if err != nil {
				return err
			}
			return printReport(cmd, result, result.Violations)
		},
	}
	dirFlag(cmd, &dir)
	cmd.Flags().StringVar(&cluster, "cluster", topology.West, "the cluster to read")
	cmd.Flags().StringVar(&cut.Cluster, "failed", "", "the cluster that was failed over from")
	cmd.Flags().Int64Var(&cut.U, "at", 0, "the U that the failover reported")
	cmd.MarkFlagsRequiredTogether("failed", "at")
	return cmd
}
