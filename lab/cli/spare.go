package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/lab/rig"
)

func spareCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:     "spare NAME",
		Short:   `Start an empty cluster beside a lab, and print the file for "tidemark restore --into"`,
		Example: "  tidemark-lab spare --dir lab audit",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			lab, err := rig.Open(dir)
			if err != nil {
				return err
			}
			spare, err := lab.Spare(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), spare.ConfigPath())
			return err
		},
	}
	dirFlag(cmd, &dir)
	return cmd
}
