package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/enrol"
)

func adoptCommand(o *options) *cobra.Command {
	var node string
	var consent consent
	cmd := &cobra.Command{
		Use:   "adopt --node NAME",
		Short: "Make a physical backup of a primary node its standby",
		Long: `Make a physical backup of a primary node its standby.

The standby node's server must have been started from a backup of its twin, such as pg_basebackup makes, and must have left
recovery. Its agent then finds what has changed since the backup, and only that crosses the link.

The command returns once the agent has the order. "tidemark status" shows its progress.`,
		Example: "  tidemark adopt --node n3",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx := cmd.Context()
			d, err := o.connect()
			if err != nil {
				return err
			}
			defer d.close()
			if err := d.transport.RequireOperator("adopt a backup"); err != nil {
				return err
			}
			role, err := d.store.Role(ctx)
			if err != nil {
				return err
			}
			if !slices.Contains(role.Nodes, fleet.NodeName(node)) {
				return problem.New(problem.BadConfig, "cannot find node %q", node).WithHint("Give --node one of %v.", role.Nodes)
			}
			if role.Phase != fleet.Open {
				return problem.New(problem.Refused, "cannot adopt a backup during a handoff").WithHint("Wait until it is over.")
			}
			conn, server, err := database.ConnectLeader(ctx, d.config.Cluster(role.Standby).Node(fleet.NodeName(node)), "operator")
			if err != nil {
				return err
			}
			defer database.Close(conn)
			if err := enrol.CheckBackup(ctx, conn, d.config, server, role); err != nil {
				return err
			}
			fmt.Fprintf(o.commentary(), "This makes %s, a backup of node %s in %s, that node's standby.\n", server.Name, node, role.Primary)
			if !consent.dryRun {
				if err := consent.ask(cmd); err != nil {
					return err
				}
				if err := enrol.Backup(ctx, conn, server, role); err != nil {
					return err
				}
			}
			return o.print(map[string]any{"node": node, "server": server.Name, "ordered": !consent.dryRun}, func(w io.Writer) {
				if !consent.dryRun {
					fmt.Fprintln(w, `The agent has the order. "tidemark status" shows its progress.`)
				}
			})
		},
	}
	cmd.Flags().StringVar(&node, "node", "", "the node whose standby has the backup")
	consent.addFlags(cmd)
	return cmd
}
