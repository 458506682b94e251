package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/lab/rig"
)

func upgradeCommand() *cobra.Command {
	var dir string
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:     "upgrade",
		Short:   "Take over a lab that the former release has started, and follow the upgrade's runbook on it",
		Long:    "It returns once the primary takes writes and a new sync point is published. If it is interrupted, run it again.",
		Example: "  tidemark-lab upgrade --dir lab",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			lab, err := rig.Open(dir)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			say := progress(cmd)
			if err := lab.Upgrade(ctx, rig.Options{Progress: say}); err != nil {
				return err
			}
			say("upgraded")
			return nil
		},
	}
	dirFlag(cmd, &dir)
	cmd.Flags().DurationVar(&timeout, "timeout", 10*time.Minute, "give up after this long")
	return cmd
}
