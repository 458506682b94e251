package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/role/enrol"
)

func retireCommand(o *options) *cobra.Command {
	var c consent
	var node string
	cmd := &cobra.Command{
		Use:   "retire",
		Short: "Take a node that holds no shard, and its twin, out of the deployment",
		Long: `Seal the node, wait until a sync point covers its last commit, and publish later sync points without it. The other
nodes go on taking writes. Both of its servers stay read-only, and no row is deleted. Its name cannot be used again.
It succeeds only once the archive has the node's last sync point. If it fails or is interrupted, run it again.`,
		Example: "  tidemark retire --node n7 --dry-run\n  tidemark retire --node n7",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			d, err := o.connect()
			if err != nil {
				return err
			}
			defer d.close()
			if err := d.transport.RequireOperator("retire a node"); err != nil {
				return err
			}
			retirement := enrol.Retirement{Config: d.config, Store: d.store, Node: fleet.NodeName(node)}
			tables, err := retirement.Check(cmd.Context())
			if err != nil {
				return err
			}
			fmt.Fprintf(o.commentary(), "Node %s holds no shard. It will refuse writes for good.\n", node)
			if len(tables) > 0 {
				fmt.Fprintf(o.commentary(), "Later sync points will not hold its %d other tables, such as %s.\n", len(tables), strings.Join(tables[:min(len(tables), 5)], ", "))
			}
			if c.dryRun {
				return o.print(map[string]any{"node": node, "dry_run": true}, func(w io.Writer) { fmt.Fprintln(w, "Nothing was changed.") })
			}
			if err := c.ask(cmd); err != nil {
				return err
			}
			head, leftovers, err := retirement.Run(cmd.Context())
			if err != nil {
				return err
			}
			if leftovers != nil {
				o.log.Warn("the node is retired, but not tidied up; run this again", "error", leftovers)
			}
			return o.print(map[string]any{"node": node, "point": head.Number, "tidied": leftovers == nil}, func(w io.Writer) {
				fmt.Fprintf(w, "Sync point %d covers %d nodes, without %s. Stop its agents, and take it out of the configuration.\n", head.Number, head.Nodes, node)
			})
		},
	}
	cmd.Flags().StringVar(&node, "node", "", "the node's name")
	_ = cmd.MarkFlagRequired("node")
	c.addFlags(cmd)
	return cmd
}
