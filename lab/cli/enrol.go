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
	var data dataFlags
	var attach bool
	cmd := &cobra.Command{
		Use:     "enrol",
		Short:   "Wait for all hosts of a topology, fill the primary, and wait for a sync point",
		Long:    `Run this once, on any machine, with a folder of its own. That folder then serves "load" and "tidemark -c".`,
		Example: "  tidemark-lab enrol --topology topology.json --dir desk",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			t, err := topology.Load(file)
			if err != nil {
				return err
			}
			start.options.Populate = data.populate
			return start.run(cmd, func(ctx context.Context, o rig.Options) (*rig.Lab, error) {
				if !attach {
					return rig.Enrol(ctx, o, t)
				}
				lab, err := rig.Attach(o, t)
				if err != nil {
					return nil, err
				}
				return lab, data.layout(lab).Save(lab.Dir)
			})
		},
	}
	start.add(cmd)
	topologyFlag(cmd, &file)
	data.add(cmd, 25_000)
	cmd.Flags().BoolVar(&attach, "attach", false, "only write the folder, for a further load generator")
	return cmd
}
