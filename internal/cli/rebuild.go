package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/maxloss"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/rebuild"
	"github.com/tidemark-db/tidemark/internal/truetime"
)

// rebuildResult is the JSON of rebuild.
type rebuildResult struct {
	Primary fleet.ClusterName `json:"primary"`
	Epoch   fleet.Epoch       `json:"epoch"`
	// Point is the newest sync point that was found. The ledger goes on from FirstNumber.
	Point       uint64   `json:"point"`
	FirstNumber uint64   `json:"first_number"`
	Identity    string   `json:"identity,omitempty"`
	Unheard     []string `json:"unheard,omitempty"`
	DryRun      bool     `json:"dry_run,omitempty"`
}

func newRebuildResult(plan rebuild.Plan, done rebuild.Result) *rebuildResult {
	role := done.Role
	return &rebuildResult{
		Primary: role.Primary, Epoch: role.Epoch, Point: done.Known.Number, FirstNumber: role.FirstNumber, Identity: role.Identity.ID, Unheard: plan.Unheard,
	}
}

func rebuildCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rebuild",
		Short: "Make etcd's contents anew, from the servers' own records",
		Long: `Run this when etcd has lost its data, was restored from a snapshot, or has lost a majority of its members for good.

It reads the newest role record and sync point from the servers, fences them against every earlier etcd, and writes the
records again in a new epoch. The primary stays the primary, and the standby keeps its data. The numbers of the sync
points jump, because the lost etcd may have published some that no server stored. If etcd has no quorum, a new one is made
on a member that answers, and the others join it when they return. It is safe to repeat.

The leader of every node must answer, in both clusters. So must all but one of a node's other servers, since two could be a
later leader and its replica. --without gives your word that some are down. Tidemark cannot
check that: if they are only cut off and still have a quorum of the old etcd, they go on taking writes. To promote the
standby when the primary's region and the witness are both gone, use "tidemark failover --force". Both first run the hook
"fence" for what they do without, and are refused if that fails or is not configured.

It refuses a handoff or a sync point that only one node knows of, since one stolen machine could forge that. --believe
gives your word that it happened. It also needs --believe if both clusters have taken writes, each without knowing of the other.`,
		Example: "  tidemark rebuild --dry-run\n  tidemark rebuild\n  tidemark rebuild --without west",
		Args:    cobra.NoArgs,
	}
	var c consent
	c.addFlags(cmd)
	// This gains a rebuild while something is down; the time saved was not measured. It is off because both sides may take writes if
	// the word is false. Pass it only for what is known to be down. See journal/bugs/N52-a-forced-failover-on-a-false-word.md.
	without := cmd.Flags().StringSlice("without", nil, "the `NAME` of a cluster or a server that is down, and stays down until this has finished")
	// This gains a rebuild from one server's records; there is no gain to measure. It is off because a stolen machine could forge
	// them. Pass it if you know that those records are true. See journal/bugs/F22-parted-records-were-ranked-by-count.md.
	believe := cmd.Flags().StringSlice("believe", nil, "the `NAME` of a server whose records are right, though no other node confirms them")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		d, err := o.connect()
		if err != nil {
			return err
		}
		defer d.close()
		if err := d.transport.RequireOperator("rebuild etcd"); err != nil {
			return err
		}
		builder := o.rebuilder(d, *without)
		builder.Believe = *believe
		plan, err := builder.Plan(cmd.Context())
		if err != nil {
			return err
		}
		describeRebuild(o.commentary(), plan)
		if err := requireFenceHook(d.config, builder.Without...); err != nil {
			return err
		}
		told := rebuildResult{
			Primary: plan.Role.Primary, Epoch: plan.Role.Epoch, Point: plan.Head.Number, FirstNumber: plan.Role.FirstNumber,
			Unheard: plan.Unheard, DryRun: c.dryRun,
		}
		if c.dryRun {
			if err := builder.Check(cmd.Context(), plan); err != nil {
				return err
			}
			return o.print(told, func(w io.Writer) { fmt.Fprintln(w, "Nothing was changed.") })
		}
		if err := c.ask(cmd); err != nil {
			return err
		}
		if err := o.fenceUnheard(cmd.Context(), builder, plan); err != nil {
			return err
		}
		result, err := builder.Run(cmd.Context(), plan)
		if err != nil {
			return err
		}
		if result.Fenced != nil {
			o.log.Warn(`some nodes of the primary take no writes yet; "tidemark status" says why`, "error", result.Fenced)
		}
		role := result.Role
		return o.print(newRebuildResult(plan, result), func(w io.Writer) {
			fmt.Fprintf(w, "etcd is rebuilt. %s is the primary in epoch %d. After sync point %d the ledger goes on with %d.\n",
				role.Primary, role.Epoch, result.Known.Number, role.FirstNumber)
			fmt.Fprintln(w, `Agents and coordinators notice by themselves. Check "tidemark status".`)
		})
	}
	return cmd
}

func (o *options) rebuilder(d *deployment, without []string) rebuild.Rebuilder {
	started := time.Now()
	return rebuild.Rebuilder{Config: d.config, Store: d.store, Transport: d.transport, Time: truetime.New(d.config, d.transport), Without: without, Say: func(format string, args ...any) {
		fmt.Fprintf(o.commentary(), "  %6.2fs  %s\n", time.Since(started).Seconds(), fmt.Sprintf(format, args...))
	}}
}

func describeRebuild(w io.Writer, plan rebuild.Plan) {
	if plan.Finding == "" {
		fmt.Fprintln(w, "No server contradicts etcd. A rebuild does no harm, but is needed only if you know that etcd was restored.")
	} else {
		fmt.Fprintf(w, "Found: %s.\n", plan.Finding)
	}
	if role := plan.Role; role.Reign == role.Epoch {
		fmt.Fprintf(w, "%s stays the primary with all that it has committed, and the newest sync point is %d.\n", role.Primary, plan.Head.Number)
		fmt.Fprintf(w, "If %s has been the primary meanwhile, what it committed is lost. \"tidemark rejoin\" lists that, and makes it the standby.\n", role.Standby)
		fmt.Fprintln(w, maxloss.MayBeLost)
	} else {
		fmt.Fprintf(w, "By the servers' records %s is the primary, since epoch %d, and the newest sync point is %d.\n", role.Primary, role.Reign, plan.Head.Number)
	}
	for _, doubt := range plan.Doubts {
		fmt.Fprintln(w, doubt)
	}
	if len(plan.Unproved) > 0 {
		fmt.Fprintf(w, "Only your word says that no silent server has replaced these leaders: %s.\n", strings.Join(plan.Unproved, ", "))
		fmt.Fprintln(w, "IF ONE HAS, ALL THAT IT HAS ACKNOWLEDGED SINCE IS LOST. Check with your failover tool.")
	}
	if plan.NoQuorum {
		fmt.Fprintln(w, "A new etcd will be made on one member. Until the others have joined it, the loss of that member stops writes.")
	}
	if len(plan.Unheard) > 0 {
		fmt.Fprintf(w, "These nodes do not answer, and cannot be fenced: %s.\n", strings.Join(plan.Unheard, ", "))
		fmt.Fprintln(w, "TIDEMARK CANNOT GUARANTEE ONE WRITABLE SIDE. That rests on your word that they are down, and not merely cut off from here.")
		fmt.Fprintln(w, "If they are running and reach a quorum of the old etcd, they go on taking writes, and those will be lost.")
		fmt.Fprintln(w, "If they are down, and stay down until this has finished, they come back fenced.")
	}
}

func unfenceCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "unfence",
		Short: "Let a primary whose leases have lapsed write again, while the standby is away",
		Long: `Once all of the primary's leases have lapsed, as after a loss of power, it asks the standby before it takes writes
again. The standby may have been promoted meanwhile, which an old or restored etcd would not know. If a node of the
standby does not answer, the primary stays fenced, and "tidemark status" shows lease_lapsed.

This command then runs the hook "fence" for the standby, and lets the primary write again. It is refused if that hook
fails or is not configured, or if the standby answers that it has been promoted.

It also answers disk_unconfirmed, for which it runs no hook.
Such a server goes on with its disk as it is. If it has lost its disk, it is filled to
the sync point of the last handoff, and opens without whatever its node has committed since.`,
		Example: "  tidemark unfence",
		Args:    cobra.NoArgs,
	}
	var c consent
	c.addFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		d, err := o.connect()
		if err != nil {
			return err
		}
		defer d.close()
		if err := d.transport.RequireOperator("unfence the primary"); err != nil {
			return err
		}
		now, err := d.store.Overview(cmd.Context())
		if err == nil && now.Role.Epoch == 0 {
			_, err = d.store.Role(cmd.Context()) // for its error
		}
		if err != nil {
			return err
		}
		role := now.Role
		if role.Phase == fleet.Revoked {
			return problem.New(problem.Refused, "cannot unfence %q: a handoff has revoked its epoch", role.Primary).WithHint(`"tidemark status" shows more.`)
		}
		fmt.Fprintf(o.commentary(), "%s will take writes again, in epoch %d. If anybody has promoted %s, both will.\n", role.Primary, role.Epoch, role.Standby)
		fmt.Fprintf(o.commentary(), "If nobody can vouch for one of its disks, it goes on without the commits that this may lack. %s\n", maxloss.MayBeLost)
		told := map[string]any{"primary": role.Primary, "epoch": role.Epoch}
		disks, err := d.store.Unvouched(cmd.Context(), role)
		if err != nil {
			return err
		}
		emptied := slices.Sorted(maps.Keys(disks))
		for _, node := range emptied {
			told["emptied"] = emptied
			fmt.Fprintf(o.commentary(), "Node %s has lost its disk, and will open at sync point %d. If it has taken writes since, they are lost.\n", node, role.Origin().Number)
		}
		if c.dryRun {
			told["dry_run"] = true
			return o.print(told, func(w io.Writer) { fmt.Fprintln(w, "Nothing was changed.") })
		}
		if err := c.ask(cmd); err != nil {
			return err
		}
		var leaders []config.Server
		for _, node := range role.Nodes {
			name := now.Leader(role.Primary, node)
			// etcd names no leader before a node's first admission.
			if servers := d.config.Cluster(role.Primary).Node(node).Servers; name == "" && len(servers) == 1 {
				name = servers[0].Name
			}
			if server, err := d.config.Server(name); err == nil && disks[node] == "" {
				leaders = append(leaders, server)
			}
		}
		clock := truetime.New(d.config, d.transport)
		clock.Ask(cmd.Context())
		env := lease.Env{Config: d.config, Store: d.store, Transport: d.transport, Time: clock, TakeDisk: true}
		// The hook may power the standby off, so it runs only if the primary cannot get its leases otherwise.
		fenced := rebuild.Unfence(cmd.Context(), env, role, leaders)
		if rebuild.HasLapsed(fenced) {
			if err := o.fenceAllBut(cmd.Context(), d, role, role.Primary); err != nil {
				return err
			}
			clock.Ask(cmd.Context())
			env.ByOperator = true
			fenced = rebuild.Unfence(cmd.Context(), env, role, leaders)
		}
		for _, node := range emptied {
			if err := d.store.AcceptEmptied(cmd.Context(), role, node, disks[node]); err != nil {
				return err
			}
		}
		if fenced != nil {
			return fenced
		}
		return o.print(told, func(w io.Writer) {
			if len(emptied) == 0 {
				fmt.Fprintf(w, "%s takes writes.\n", role.Primary)
			}
			for _, node := range emptied {
				fmt.Fprintf(w, "Node %s opens once it is filled. Check \"tidemark status\".\n", node)
			}
		})
	}
	return cmd
}
