package cli

import (
	"context"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
)

func hostCommand() *cobra.Command {
	var start startFlags
	var file, name string
	cmd := &cobra.Command{
		Use:     "host",
		Short:   `Start this machine's part of a topology; "down" and "fault" then act on that part`,
		Example: "  tidemark-lab host --topology topology.json --name e1 --dir /data/lab",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			t, err := topology.Load(file)
			if err != nil {
				return err
			}
			return start.run(cmd, func(ctx context.Context, o rig.Options) (*rig.Lab, error) {
				// The lab copies its files without syncing them, and this machine may have its power cut.
				defer syscall.Sync()
				return rig.UpHost(ctx, o, t, name)
			})
		},
	}
	start.add(cmd)
	start.addServerFlags(cmd)
	topologyFlag(cmd, &file)
	cmd.Flags().StringVar(&name, "name", "", "this machine's name in the topology")
	_ = cmd.MarkFlagRequired("name")
	return cmd
}

func topologyFlag(cmd *cobra.Command, file *string) {
	cmd.Flags().StringVar(file, "topology", "", `the file that "topology" printed`)
	_ = cmd.MarkFlagRequired("topology")
}
