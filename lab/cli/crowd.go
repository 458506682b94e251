package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/lab/crowd"
)

func crowdCommand() *cobra.Command {
	var judged judgedFlags
	var o crowd.Options
	cmd := &cobra.Command{
		Use:   "crowd",
		Short: "Measure the coordinator and etcd under a large fleet of agents that have no databases",
		Long:  "It measures a steady spell, the death of the coordinator, and a switchover. The last line is JSON.",
		Example: `  tidemark-lab crowd
  tidemark-lab crowd --pairs 60 --interval 20ms`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			o.Commit, o.Log = cmd.Root().Annotations["commit"], cmd.ErrOrStderr()
			return judged.run(cmd, func(dir string) (fmt.Stringer, int, error) {
				o.Dir = dir
				report, err := crowd.Run(cmd.Context(), o)
				return report, report.Violations, err
			})
		},
	}
	judged.add(cmd)
	_ = cmd.Flags().MarkHidden("seed") // there is no data and no load to draw
	cmd.Flags().IntVar(&o.Pairs, "pairs", 500, "nodes in each region")
	cmd.Flags().DurationVar(&o.Interval, "interval", 100*time.Millisecond, "the grid of sync points")
	cmd.Flags().DurationVar(&o.For, "for", 20*time.Second, "length of the steady spell")
	return cmd
}
