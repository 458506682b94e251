package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/maxloss"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/store"
)

// longestReason is in bytes. Every agent of the primary reads the record.
const longestReason = 200

func maxLossCommand(o *options) *cobra.Command {
	var last uint16
	cmd := &cobra.Command{
		Use:   "max-loss",
		Short: "List the suspensions of tidemark.max_loss, or begin or end one",
		Long: `A commit with the setting tidemark.max_loss is refused while the secured watermark stands still: when the link is cut,
during a copy, and from a failover until its rejoin. A suspension lets such commits through, without that protection.

By itself, this command lists the newest suspensions.`,
		Example: "  tidemark max-loss",
		Args:    cobra.NoArgs,
		RunE: o.underRole(func(cmd *cobra.Command, d *deployment, role fleet.Role) error {
			record, err := d.store.Suspensions(cmd.Context())
			if err == nil && len(record.All) == 0 {
				fmt.Fprintln(o.commentary(), "There has been no suspension.")
			}
			if last > 0 {
				record.All = record.All[max(len(record.All)-int(last), 0):]
			}
			for _, s := range record.All {
				err = errors.Join(err, o.printSuspension(s, role))
			}
			return err
		}),
	}
	cmd.Flags().Uint16Var(&last, "last", 0, "only the newest `N` (default: all)")
	cmd.AddCommand(suspendCommand(o), endSuspensionCommand(o))
	return cmd
}

// underRole gives a command its connections and the present role record.
func (o *options) underRole(run func(*cobra.Command, *deployment, fleet.Role) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, _ []string) error {
		d, err := o.connect()
		if err != nil {
			return err
		}
		defer d.close()
		role, err := d.store.Role(cmd.Context())
		if err != nil {
			return err
		}
		return run(cmd, d, role)
	}
}

func (o *options) printSuspension(s store.Suspension, role fleet.Role) error {
	inForce := s.Reign == role.Reign && s.Ended.IsZero()
	return o.print(struct {
		store.Suspension
		InForce bool `json:"in_force"`
	}{s, inForce}, func(w io.Writer) {
		end := "It ended with the next handoff."
		if inForce {
			end = "It is in force."
		} else if !s.Ended.IsZero() {
			end = fmt.Sprintf("It was ended at %s, by %s.", s.Ended.Format(milliseconds), cmp.Or(s.EndedBy, "the return of protection"))
		}
		fmt.Fprintf(w, "Suspended at %s by %s (%s). %s\n", s.Began.Format(milliseconds), s.By, cmp.Or(s.Reason, "no reason given"), end)
	})
}

func suspendCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "suspend",
		Short: "Acknowledge commits that tidemark.max_loss would refuse, until they are protected again",
		Long: `Acknowledge commits that tidemark.max_loss would refuse. Each gets a warning, and a failover can lose it. While the secured
watermark is fresh, commits still wait for it, so a suspension that is made in advance costs nothing until it is needed.

It ends by itself once the watermark has stopped and is fresh again, or after ten minutes if it never stops. With --for it
lasts at least that long. The next handoff ends it in any case. "tidemark status" shows it, and it stays in the record.`,
		Example: `  tidemark max-loss suspend --reason "east is lost"`,
		Args:    cobra.NoArgs,
	}
	var c consent
	c.addFlags(cmd)
	reason := cmd.Flags().String("reason", "", "a line of `TEXT` for the record")
	atLeast := cmd.Flags().Duration("for", 0, "do not end by itself before this time has passed")
	suspend := o.underRole(func(cmd *cobra.Command, d *deployment, role fleet.Role) error {
		if err := d.transport.RequireOperator("suspend tidemark.max_loss"); err != nil && !c.dryRun {
			return err
		}
		fmt.Fprintf(o.commentary(), "While the secured watermark stands still, %s will acknowledge commits with tidemark.max_loss that a failover can lose.\n", role.Primary)
		if c.dryRun {
			return o.print(map[string]any{"dry_run": true}, func(w io.Writer) { fmt.Fprintln(w, "Nothing was changed.") })
		}
		if err := c.ask(cmd); err != nil {
			return err
		}
		wanted := store.Suspension{Reign: role.Reign, By: d.transport.Who().Name, Reason: *reason, Began: time.Now().UTC()}
		if *atLeast > 0 {
			wanted.AtLeastUntil = wanted.Began.Add(*atLeast)
		}
		made, err := maxloss.Suspend(cmd.Context(), d.store, wanted)
		if err != nil {
			return err
		}
		if unaware := maxloss.AwaitSuspended(cmd.Context(), d.config, role); len(unaware) > 0 {
			fmt.Fprintf(o.commentary(), "It holds on %s only once the agent there runs, and reaches etcd.\n", handoff.NameNodes(unaware))
		}
		return o.printSuspension(made, role)
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *atLeast < 0 {
			return problem.New(problem.BadConfig, "cannot suspend for %v", *atLeast).WithHint("Give a time such as 2h.")
		}
		if len(*reason) > longestReason || strings.ContainsFunc(*reason, unicode.IsControl) {
			return problem.New(problem.BadConfig, "cannot record that reason").WithHint("Give one line of at most %d bytes.", longestReason)
		}
		return suspend(cmd, args)
	}
	return cmd
}

func endSuspensionCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "enforce",
		Short:   "End the suspension now",
		Long:    "End the suspension now. Commits with tidemark.max_loss are then refused again while the secured watermark stands still.",
		Example: "  tidemark max-loss enforce",
		Args:    cobra.NoArgs,
	}
	var c consent
	c.addFlags(cmd)
	cmd.RunE = o.underRole(func(cmd *cobra.Command, d *deployment, role fleet.Role) error {
		fmt.Fprintf(o.commentary(), "While the secured watermark stands still, %s will refuse commits with tidemark.max_loss.\n", role.Primary)
		if c.dryRun {
			return o.print(map[string]any{"dry_run": true}, func(w io.Writer) { fmt.Fprintln(w, "Nothing was changed.") })
		}
		if err := d.transport.RequireOperator("enforce tidemark.max_loss"); err != nil {
			return err
		}
		if err := c.ask(cmd); err != nil {
			return err
		}
		if err := maxloss.Enforce(cmd.Context(), d.store, role.Reign, d.transport.Who().Name, time.Now().UTC()); err != nil {
			return err
		}
		return o.print(map[string]any{"in_force": false}, func(w io.Writer) { fmt.Fprintln(w, "tidemark.max_loss is not suspended.") })
	})
	return cmd
}
