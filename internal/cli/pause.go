package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/role/pause"
)

// pauseResult is the JSON of pause and resume.
type pauseResult struct {
	Paused    bool         `json:"paused"`
	Point     uint64       `json:"point"`
	SyncPoint fleet.Marker `json:"sync_point"`
	DryRun    bool         `json:"dry_run,omitempty"`
}

func pauseCommand(o *options) *cobra.Command {
	var c consent
	cmd := &cobra.Command{
		Use:   "pause",
		Short: "Hold the standby at its newest sync point",
		Long: `Hold every node of the standby at the newest sync point, until "tidemark resume". Plain reads then show that one state of the
whole fleet. The primary goes on taking writes. The standby still receives and secures them, but applies none.

A failover ends the pause and catches up, unless its --point names the sync point that is held. A switchover, an upgrade, a
repair, a new copy, and adding or retiring a node are refused meanwhile.

The changes wait in the spools, and the primary keeps its log, in the archive if need be. Once a spool is full, newer commits are not secured. If a
slot reaches max_slot_wal_keep_size, its node must be copied again. "tidemark status" warns of both. The pause never ends by itself.

It is safe to repeat.`,
		Example: "  tidemark pause --yes",
		Args:    cobra.NoArgs,
	}
	c.addFlags(cmd)
	deadline := cmd.Flags().Duration("deadline", time.Minute, "how long to wait for every node to show that sync point")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := requireDeadline(*deadline); err != nil {
			return err
		}
		return o.asOperator(cmd, func(ctx context.Context, d *deployment, role fleet.Role) (err error) {
			if !role.Paused() {
				if role, err = o.orderPause(cmd, d, role, c); err != nil {
					return err
				}
			}
			held, err := d.store.Head(ctx)
			if err != nil {
				return err
			}
			result := pauseResult{Paused: role.Paused(), Point: held.Number, SyncPoint: held, DryRun: c.dryRun}
			if c.dryRun {
				return o.print(result, func(w io.Writer) { fmt.Fprintln(w, "Nothing was changed.") })
			}
			if err := d.awaitHeld(ctx, role, held, *deadline); err != nil {
				return err
			}
			return o.print(result, func(w io.Writer) {
				fmt.Fprintf(w, "%s is paused at %s. \"tidemark resume\" lets it go on.\n", role.Standby, handoff.Describe(held))
			})
		})
	}
	return cmd
}

func (o *options) orderPause(cmd *cobra.Command, d *deployment, role fleet.Role, c consent) (fleet.Role, error) {
	ctx := cmd.Context()
	nodes := status.Diagnose(status.Take(ctx, d.sources(), status.Patience)).Nodes
	now, err := d.store.Standing(ctx, role.Epoch)
	if err != nil {
		return role, err
	}
	if err := pause.Check(now, slices.ContainsFunc(nodes, func(n status.Node) bool { return n.Copy != nil })); err != nil {
		return role, err
	}
	fmt.Fprintf(o.commentary(), "%s will apply nothing more. It secures what it receives until a spool is full, and %s keeps all its WAL until the pause ends.\n",
		now.Role.Standby, now.Role.Primary)
	fmt.Fprintln(o.commentary(), `If a spool fills, commits with tidemark.max_loss are refused, unless you run "tidemark max-loss suspend --for TIME".`)
	if c.dryRun {
		return role, nil
	}
	if err := c.ask(cmd); err != nil {
		return role, err
	}
	return pause.Set(ctx, d.store, now.Role, fleet.Pause{By: d.transport.Who().Name, At: time.Now().Round(0).UTC()})
}

func (d *deployment) awaitHeld(ctx context.Context, role fleet.Role, held fleet.Marker, deadline time.Duration) error {
	standby, err := d.store.Admitted(ctx, d.config.Cluster(role.Standby))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, deadline)
	defer cancel()
	if late := pause.AwaitHeld(ctx, standby, role, held); len(late) > 0 {
		return problem.New(unfinished, "could not see %s at sync point %d", handoff.NameNodes(late), held.Number).
			WithDetail("%s is paused all the same. A node returns to that sync point once its server, its agent and a coordinator run.", role.Standby).
			WithHint(`"tidemark status" shows what it waits for. Run this again to wait longer.`)
	}
	return nil
}

func resumeCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "resume",
		Short:   "Let a paused standby go on",
		Long:    `End a pause. It does not wait: "tidemark status" shows the standby catching up. It is safe to repeat.`,
		Example: "  tidemark resume",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return o.asOperator(cmd, func(ctx context.Context, d *deployment, role fleet.Role) error {
				held, err := d.store.Head(ctx)
				if err != nil {
					return err
				}
				if _, err := pause.Set(ctx, d.store, role, fleet.Pause{}); err != nil {
					return err
				}
				return o.print(pauseResult{Point: held.Number, SyncPoint: held}, func(w io.Writer) {
					if role.Paused() {
						fmt.Fprintf(w, "%s goes on from %s.\n", role.Standby, handoff.Describe(held))
					} else {
						fmt.Fprintf(w, "%s is not paused. Nothing was changed.\n", role.Standby)
					}
				})
			})
		},
	}
	cmd.Flags().BoolP("yes", "y", false, "has no effect, since this command does not ask")
	return cmd
}

// asOperator runs a command that changes the role record.
func (o *options) asOperator(cmd *cobra.Command, work func(context.Context, *deployment, fleet.Role) error) error {
	return o.underRole(func(cmd *cobra.Command, d *deployment, role fleet.Role) error {
		if err := d.transport.RequireOperator(cmd.Name() + " the standby"); err != nil {
			return err
		}
		return work(cmd.Context(), d, role)
	})(cmd, nil)
}
