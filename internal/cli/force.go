package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/witness"
)

// agentsTimeout is how long a forced failover waits for the standby's agents to find the new etcd.
const agentsTimeout = 30 * time.Second

// withForce gives the failover command its --force. That is a rebuild without the primary, and then the ordinary failover, so
// a forced one catches up, checks its point and asks for consent just as any other does.
func withForce(o *options, failover *cobra.Command) *cobra.Command {
	failover.Long += `

If the primary's region and the witness are both gone, etcd has no quorum. --force then makes a new etcd on the standby's
member first. Tidemark cannot tell whether the primary is down: one that is only cut off, and still reaches the witness,
would go on taking writes. One that is down comes back fenced, even together with the old witness.

--force is also needed if the primary has been silent since etcd was without a quorum for long. It may have been
given a new etcd meanwhile, with "tidemark rebuild --without", and would then still take writes.

So --force first runs the hook "fence" for the primary, and is refused if that fails or is not configured.`
	// This gains a primary when etcd cannot give one; the time saved was not measured. It is off because both sides take writes if
	// the word is false. Pass it only once the old primary is known to be down. See
	// journal/bugs/N52-a-forced-failover-on-a-false-word.md.
	force := failover.Flags().Bool("force", false, "go ahead without a quorum of etcd, or after a long loss of it, once the hook \"fence\" has stopped the primary")
	ordinary := failover.RunE
	failover.RunE = func(cmd *cobra.Command, args []string) error {
		if *force {
			if goOn, err := o.makeQuorum(cmd, func() error { return ordinary(cmd, args) }); err != nil || !goOn {
				return err
			}
		}
		return ordinary(cmd, args)
	}
	return failover
}

// makeQuorum says whether the ordinary failover is to follow. A dry run that finds no quorum makes that itself, on a scratch etcd.
func (o *options) makeQuorum(cmd *cobra.Command, failover func() error) (goOn bool, err error) {
	ctx := cmd.Context()
	var c consent
	c.yes, _ = cmd.Flags().GetBool("yes")
	c.dryRun, _ = cmd.Flags().GetBool("dry-run")
	to, _ := cmd.Flags().GetString("to")
	d, err := o.connect()
	if err != nil {
		return false, err
	}
	defer d.close()
	if err := d.transport.RequireOperator("force a failover"); err != nil {
		return false, err
	}
	if d.config.Cluster(fleet.ClusterName(to)).Name == "" {
		return false, problem.New(problem.BadConfig, "cannot force a failover without --to").WithHint("Give --to the name of the cluster that has survived.")
	}
	// An earlier run may have stopped anywhere. Once it has made the new etcd, that has a quorum, at first with no records.
	if role, err := d.store.Role(ctx); !problem.Has(err, problem.Unreachable) && !problem.Has(err, store.NotInitialised) {
		if err != nil || c.dryRun {
			return true, err
		}
		return true, o.resumeForced(cmd, d.store, role, fleet.ClusterName(to))
	}
	lost := d.config.Clusters[0].Name
	if string(lost) == to {
		lost = d.config.Clusters[1].Name
	}
	builder := o.rebuilder(d, []string{string(lost)})
	builder.Promote = fleet.ClusterName(to)
	builder.AcceptClosedNodes, _ = cmd.Flags().GetBool("accept-closed-nodes")
	plan, err := builder.Plan(ctx)
	if err != nil {
		return false, err
	}
	describeRebuild(o.commentary(), plan)
	if err := requireFenceHook(d.config, builder.Without...); err != nil {
		return false, err
	}
	if c.dryRun {
		return false, witness.WithScratch(ctx, func(endpoint string) (err error) {
			if o.rehearsed, err = store.OpenScratch(d.config, endpoint); err != nil {
				return err
			}
			defer o.rehearsed.Close()
			if err := builder.Rehearse(ctx, plan, o.rehearsed); err != nil {
				return err
			}
			return failover()
		})
	}
	if err := c.ask(cmd); err != nil {
		return false, err
	}
	if err := o.fenceUnheard(ctx, builder, plan); err != nil {
		return false, err
	}
	result, err := builder.Run(ctx, plan)
	if err != nil {
		return false, err
	}
	o.forced = newRebuildResult(plan, result)
	if result.Fenced != nil && string(result.Role.Primary) == to {
		return false, problem.New(unfinished, "could not see %q take writes: %w", to, result.Fenced).
			WithDetail("etcd has been rebuilt, and names it as the primary.").WithHint(`"tidemark status" says what its nodes wait for.`)
	}
	return true, o.requireAgents(cmd, result.Role, fleet.ClusterName(to))
}

// resumeForced does what remains of --force once etcd has its records. That is nothing, unless a rebuild has just written them.
func (o *options) resumeForced(cmd *cobra.Command, etcd *store.Store, role fleet.Role, to fleet.ClusterName) error {
	justRebuilt := role.FirstNumber != 0 && role.Epoch == role.Identity.Since && role.Standby == to
	justPromoted := role.Epoch == role.Identity.Since+1 && role.Reign == role.Epoch && role.Primary == to
	if role.Identity.Forced && (justRebuilt || justPromoted) {
		// The run that left the gap in the numbers may not have lived to report it.
		point, known, err := etcd.LastBefore(cmd.Context(), role.FirstNumber)
		if err != nil {
			return err
		}
		if known {
			lost := role.Primary
			if justPromoted {
				lost = role.Standby
			}
			o.forced = &rebuildResult{Primary: lost, Epoch: role.Identity.Since, Point: point, FirstNumber: role.FirstNumber, Identity: role.Identity.ID}
		}
	}
	if !justRebuilt || role.Phase != fleet.Open {
		return nil
	}
	return o.requireAgents(cmd, role, to)
}

// requireAgents refuses to go on unasked without an agent of the standby. The secured watermark went with the old etcd, so only
// the nodes themselves can say how far there is to catch up.
func (o *options) requireAgents(cmd *cobra.Command, role fleet.Role, to fleet.ClusterName) error {
	fmt.Fprintf(o.commentary(), "Waiting for the agents of %s to find the new etcd.\n", to)
	away, err := o.awaitAgents(cmd.Context(), role, to)
	if accepted, _ := cmd.Flags().GetBool("accept-loss"); err == nil && len(away) > 0 && !accepted {
		return problem.New(problem.Refused, "cannot fail over without --accept-loss: the agent of %s in %q is away", handoff.NameNodes(away), to).
			WithDetail("etcd has been rebuilt. What the standby has received and not applied cannot be caught up without that agent.").
			WithHint("Start it, and run this again. Or add --accept-loss.")
	}
	return err
}

// awaitAgents waits until each node of a cluster has been admitted again, which is when its agent is at work. It gives the
// nodes that were not in time.
func (o *options) awaitAgents(parent context.Context, role fleet.Role, cluster fleet.ClusterName) ([]fleet.NodeName, error) {
	d, err := o.connect()
	if err != nil {
		return nil, err
	}
	defer d.close()
	ctx, cancel := context.WithTimeout(parent, agentsTimeout)
	defer cancel()
	waiting := slices.Clone(role.Nodes)
	for len(waiting) > 0 && supervise.Pause(ctx, 100*time.Millisecond) == nil {
		waiting = slices.DeleteFunc(waiting, func(node fleet.NodeName) bool {
			leader, err := d.store.Leader(ctx, cluster, node)
			return err == nil && leader.Incarnation != ""
		})
	}
	return waiting, parent.Err()
}
