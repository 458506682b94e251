package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
)

func enrolCommand() *cobra.Command {
	var start startFlags
	var file string
	var empty, attach bool
	cmd := &cobra.Command{
		Use:   "enrol",
		Short: "Wait for all hosts of a topology, fill the primary, and wait for a sync point",
		Long:  `Run this once, on any machine, with a folder of its own. That folder then serves "load" and "tidemark -c".`,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			t, err := topology.Load(file)
			if err != nil {
				return err
			}
			start.options.Populate = populate(empty)
			return start.run(cmd, func(ctx context.Context, o rig.Options) (*rig.Lab, error) {
				if attach {
					return rig.Attach(o, t)
				}
				return rig.Enrol(ctx, o, t)
			})
		},
	}
	start.add(cmd)
	topologyFlag(cmd, &file)
	cmd.Flags().BoolVar(&empty, "empty", false, "create no schemas")
	cmd.Flags().BoolVar(&attach, "attach", false, "only write the folder, for a further load generator")
	return cmd
}
