package cli

import (
	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/lab/rig"
)

func downCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:     "down",
		Short:   "Stop all that was started in a folder, and nothing else; data and logs stay",
		Example: "  tidemark-lab down --dir lab",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			lab, err := rig.Open(dir)
			if err != nil {
				return err
			}
			return lab.Down()
		},
	}
	dirFlag(cmd, &dir)
	return cmd
}
