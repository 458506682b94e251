package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/maxloss"
	"github.com/tidemark-db/tidemark/internal/role/enrol"
)

func removeCommand(o *options) *cobra.Command {
	var c consent
	var acceptUnarchived, discardUnreported, withoutStandby bool
	cmd := &cobra.Command{
		Use:   "remove",
		Short: "Take Tidemark out, and leave the primary as plain PostgreSQL",
		Long: `End replication, lift the primary's fence, drop the slots, and erase the deployment from etcd. Writes go on meanwhile.
The standby stays read-only at the last sync point, and can no longer be promoted. No row of yours is deleted, nor is
the archive. If it is interrupted, run it again at once.

Once the primary is released, it waits up to a minute for the agents to archive the last sync points. If they have not by
then, it fails. Keep them running and run it again, or pass --accept-unarchived.

Stop applications from committing across nodes first: nothing finishes their abandoned transactions afterwards.`,
		Example: "  tidemark remove --dry-run\n  tidemark remove",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			d, err := o.connect()
			if err != nil {
				return err
			}
			defer d.close()
			if err := d.transport.RequireOperator("remove Tidemark"); err != nil {
				return err
			}
			removal, err := enrol.PlanRemoval(cmd.Context(), d.config, d.store, d.transport)
			if err != nil {
				return err
			}
			defer removal.Close()
			removal.AcceptUnarchived, removal.DiscardUnreported = acceptUnarchived, discardUnreported
			if err := removal.RequireConsent(cmd.Context()); err != nil {
				return err
			}
			role := removal.Role
			fmt.Fprintf(o.commentary(), "This ends replication from %s to %s for good, and erases the ledger's head and the record of handoffs.\n", role.Primary, role.Standby)
			fmt.Fprintln(o.commentary(), "Afterwards no standby protects any commit, and one with tidemark.max_loss is refused: reset that setting first.")
			if err := maxloss.ObjectToRemoval(cmd.Context(), d.config, d.store, role); err != nil {
				return err
			}
			if c.dryRun {
				return o.print(map[string]any{"primary": role.Primary, "dry_run": true}, func(w io.Writer) { fmt.Fprintln(w, "Nothing was changed.") })
			}
			if err := c.ask(cmd); err != nil {
				return err
			}
			if withoutStandby {
				removal.WithoutStandby = func() error { return o.fenceAllBut(cmd.Context(), d, role, role.Primary) }
			}
			head, leftovers, err := removal.Run(cmd.Context(), func() {
				fmt.Fprintf(o.commentary(), "%s is released. Waiting for the archive to get the last sync points.\n", role.Primary)
			})
			if leftovers != nil {
				o.log.Warn("part of the standby is not at the last sync point, or still has its slot", "error", leftovers)
			}
			if err != nil {
				return err
			}
			return o.print(map[string]any{"primary": role.Primary, "point": head.Number, "standby_settled": leftovers == nil}, func(w io.Writer) {
				fmt.Fprintf(w, "%s has no fence and no slot. %s is read-only. The last sync point was %d.\n", role.Primary, role.Standby, head.Number)
				fmt.Fprintf(w, "Stop Tidemark's processes. Then, on each node of %s: DROP EXTENSION tidemark;\n", role.Primary)
			})
		},
	}
	c.addFlags(cmd)
	// This ends a removal while the archive is away; the time saved was not measured. It is off because the last sync points are lost.
	// Pass it if nobody will want to restore them. See journal/bugs/N74-a-removal-that-ended-the-archivers.md.
	cmd.Flags().BoolVar(&acceptUnarchived, "accept-unarchived", false, "finish although some published sync points could then never be restored")
	// This allows a removal between a failover and its rejoin; there is no gain to measure. It is off because the lost commits are then
	// never listed. Pass it once the old primary's disks are saved or given up. See journal/bugs/T9203-a-removal-before-the-rejoin.md.
	cmd.Flags().BoolVar(&discardUnreported, "discard-unreported", false, "go ahead although the old primary may hold commits that no rejoin has listed")
	// This allows a removal while the standby is away; there is no gain to measure. It is off because a standby that has missed the
	// removal can be promoted. Pass it if that standby is gone for good. See journal/bugs/N73b-a-standby-that-missed-the-removal.md.
	cmd.Flags().BoolVar(&withoutStandby, "without-standby", false, "go ahead although nodes of the standby do not answer, on your word that nobody will promote them")
	return cmd
}
