package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/role/enrol"
)

func initCommand(o *options) *cobra.Command {
	var primary string
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Enrol the servers and start replication",
		Long: `Creates the extension and the slot on every node that is not a member yet, and records the nodes in etcd.
The agents then copy the primary. It is safe to repeat, and is also how a new pair of nodes is added.`,
		Example: "  tidemark init --primary east",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			d, err := o.connect()
			if err != nil {
				return err
			}
			defer d.close()
			role, added, err := enrol.Deployment(cmd.Context(), d.config, d.store, fleet.ClusterName(primary))
			if err != nil {
				return err
			}
			return o.print(map[string]any{"primary": role.Primary, "epoch": role.Epoch, "nodes": len(role.Nodes), "added": len(added)}, func(w io.Writer) {
				fmt.Fprintf(w, "%s -> %s, epoch %d: %d nodes, %d of them new\n", role.Primary, role.Standby, role.Epoch, len(role.Nodes), len(added))
			})
		},
	}
	cmd.Flags().StringVar(&primary, "primary", "", "the cluster that holds the data (default: the first in the configuration)")
	return cmd
}
