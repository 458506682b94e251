package cli

import (
	"errors"
	"fmt"
	"io"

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

First restart every process and server with this release, one at a time. This command then updates the extension and
raises the format, while writes go on. It refuses until everything is known to run this release.

The deployment must have format 4, that of release 0.4.0. An earlier one is upgraded to that release first.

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
			now, err := d.store.Standing(cmd.Context(), 0)
			if err != nil {
				return err
			} else if now.Role.Epoch == 0 || now.Role.Upgraded() {
				return o.finishUpgrade(cmd, &u, now.Role, c.dryRun)
			}
			return o.rollUpgrade(cmd, &u, now, c)
		},
	}
	c.addFlags(cmd)
	return cmd
}

func (o *options) rollUpgrade(cmd *cobra.Command, u *upgrade.Upgrade, now store.Standing, c consent) error {
	if err := u.Plan(cmd.Context(), now); err != nil {
		return err
	}
	fmt.Fprintln(o.commentary(), "This updates the extension and raises the format, while writes go on. The former release cannot be used afterwards.")
	if c.dryRun {
		return o.print(upgradeResult{Format: release.FormerFormat, DryRun: true}, func(w io.Writer) { fmt.Fprintln(w, "Nothing was changed.") })
	}
	if err := c.ask(cmd); err != nil {
		return err
	}
	if err := u.Roll(cmd.Context(), now.Role); err != nil {
		return err
	}
	return o.finishUpgrade(cmd, u, now.Role.Upgrade(), false)
}

// finishUpgrade asks for no consent, which was given before the format was raised.
func (o *options) finishUpgrade(cmd *cobra.Command, u *upgrade.Upgrade, role fleet.Role, dryRun bool) error {
	if dryRun {
		return o.print(upgradeResult{Format: release.Format, DryRun: true}, func(w io.Writer) {
			fmt.Fprintln(w, "This would update the extension of each server that has an earlier one. Nothing was changed.")
		})
	}
	if role.Upgraded() {
		if err := u.Config.NoteFormat(); err != nil {
			o.log.Warn(fmt.Sprintf(`write "format: %d" into the configuration, so that older programs stop at it`, release.Format), "error", err)
		}
	}
	updated, err := u.UpdateStragglers(cmd.Context(), role)
	if errors.Is(err, store.ErrAwaitsRestart) {
		return problem.New(unfinished, "the upgrade is waiting for a restart").WithDetail("%s", upgrade.Summary(err)).
			WithHint("Restart those with this release, and run this again.")
	} else if err != nil {
		return err
	}
	return o.print(upgradeResult{Format: release.Format, Updated: updated}, func(w io.Writer) {
		fmt.Fprintf(w, "The deployment has format %d.\n", release.Format)
		if len(updated) > 0 {
			fmt.Fprintln(w, "Start any agent that has stopped with wrong_format.")
		}
	})
}
