package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/release"
	"github.com/tidemark-db/tidemark/internal/role/upgrade"
	"github.com/tidemark-db/tidemark/internal/store"
)

type upgradeResult struct {
	Format  int                `json:"format"`
	Updated []fleet.ServerName `json:"updated,omitempty"`
	DryRun  bool               `json:"dry_run,omitempty"`
}

func upgradeCommand(o *options) *cobra.Command {
	var c consent
	var u upgrade.Upgrade
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Bring a deployment's stored data to this release's format",
		Long: `Follow docs/runbooks/upgrade.md. Nothing is copied, and the ledger goes on. There is no way back.

From format 2, first restart every process and server with this release, one at a time. This command then updates the
extension and raises the format, while writes go on. It refuses until everything is known to run this release.

From format 1, run it twice. The first run needs that release to be running. It stops writes, lets the agents finish every
transaction across nodes, waits until a last sync point is archived, and raises the format. It then exits with 10, and writes
stay stopped. If it cannot get that far, it lets writes go on under that release. Restart etcd's members and PostgreSQL with
this release. The second run updates the extension, and opens the primary.

If a run is interrupted, run it again.`,
		Example: "  tidemark upgrade --dry-run\n  tidemark upgrade --yes",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			d, err := o.connect()
			if err != nil {
				return err
			}
			defer d.close()
			if err := d.transport.RequireOperator("upgrade"); err != nil {
				return err
			}
			u.Config, u.Store, u.Transport = d.config, d.store, d.transport
			u.Say = func(step string) { fmt.Fprintln(o.commentary(), step) }
			now, err := d.store.Upgrading(cmd.Context())
			if err != nil {
				return err
			}
			if now.Format1 {
				return o.drainForUpgrade(cmd, &u, now, c)
			} else if now.Role.Epoch != 0 && !now.Role.Upgraded() {
				return o.rollUpgrade(cmd, &u, now, c)
			}
			return o.finishUpgrade(cmd, &u, now, c)
		},
	}
	c.addFlags(cmd)
	cmd.Flags().DurationVar(&u.Deadline, "deadline", time.Minute, "from format 1: how long to wait for the standby and the archive, before writes are stopped and again after")
	// This allows an upgrade while the archive is away, and shortens the stop by up to archive.every. It is off because the standby's disks
	// are then the only copy of the last sync points while everything restarts. Pass it if the former release cannot archive. See journal/upgrade.md.
	cmd.Flags().BoolVar(&u.AcceptUnarchived, "accept-unarchived", false, "from format 1: go on although the archive does not have the last sync points yet")
	return cmd
}

func (o *options) rollUpgrade(cmd *cobra.Command, u *upgrade.Upgrade, now store.Upgrading, c consent) (err error) {
	if err := u.PlanRolling(cmd.Context(), now); err != nil {
		return err
	}
	fmt.Fprintln(o.commentary(), "This updates the extension and raises the format, while writes go on. The former release cannot be used afterwards.")
	if c.dryRun {
		return o.print(upgradeResult{Format: release.FormerFormat, DryRun: true}, func(w io.Writer) { fmt.Fprintln(w, "Nothing was changed.") })
	}
	if err := c.ask(cmd); err != nil {
		return err
	}
	if err := u.Roll(cmd.Context(), now); err != nil {
		return err
	}
	if now, err = u.Store.Upgrading(cmd.Context()); err != nil {
		return err
	}
	return o.finishUpgrade(cmd, u, now, consent{yes: true})
}

func (o *options) drainForUpgrade(cmd *cobra.Command, u *upgrade.Upgrade, now store.Upgrading, c consent) error {
	drain, err := u.PlanDrain(cmd.Context(), now)
	if err != nil {
		return err
	}
	defer drain.Close()
	fmt.Fprintf(o.commentary(), "This stops writes on %s until every server has been restarted and this has been run again. There is no way back.\n", now.Role.Primary)
	if c.dryRun {
		return o.print(upgradeResult{Format: 1, DryRun: true}, func(w io.Writer) { fmt.Fprintln(w, "Nothing was changed.") })
	}
	if err := c.ask(cmd); err != nil {
		return err
	}
	if err := drain.Run(cmd.Context()); err != nil {
		return err
	}
	if now, err = u.Store.Upgrading(cmd.Context()); err != nil {
		return err
	}
	return o.finishUpgrade(cmd, u, now, consent{yes: true})
}

// finishUpgrade asks for no consent, which was given before the format was raised.
func (o *options) finishUpgrade(cmd *cobra.Command, u *upgrade.Upgrade, now store.Upgrading, c consent) error {
	if c.dryRun {
		return o.print(upgradeResult{Format: release.Format, DryRun: true}, func(w io.Writer) {
			fmt.Fprintln(w, "This would update the extension of each server that has an earlier one. Nothing was changed.")
		})
	}
	if now.Role.Upgraded() {
		if err := u.Config.NoteFormat(now.Drained); err != nil && now.Drained {
			o.log.Warn(fmt.Sprintf(`add the lines "format: %d" and "unencrypted_archive: true" to every copy of the configuration`, release.Format), "error", err)
		} else if err != nil {
			o.log.Warn(fmt.Sprintf(`write "format: %d" into the configuration, so that older programs stop at it`, release.Format), "error", err)
		}
	}
	updated, err := u.Finish(cmd.Context(), now)
	if errors.Is(err, store.ErrAwaitsRestart) {
		return problem.New(unfinished, "the upgrade is waiting for a restart").WithDetail("%s", upgrade.Summary(err)).
			WithHint("Hand out %s. Stop the agents and the coordinators, restart etcd's members and every PostgreSQL server, and run this again.", u.Config.Path)
	} else if err != nil {
		return err
	}
	return o.print(upgradeResult{Format: release.Format, Updated: updated}, func(w io.Writer) {
		fmt.Fprintf(w, "The deployment has format %d.\n", release.Format)
		if now.Drained || len(updated) > 0 {
			fmt.Fprintln(w, "Start the agents and the coordinators.")
		}
	})
}
