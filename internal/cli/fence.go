package cli

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/hook"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/rebuild"
)

// Some commands rest on the operator's word that a cluster or a server is down. The functions here make that word true with the
// hook "fence", after the operator's yes and before the command changes anything. Without that hook they refuse: from here a
// region that is cut off looks just like one that is lost, and an operator can be as wrong about that as Tidemark.

// fence runs the hook for each target that this command has not stopped yet. A hook may power a region off, so stillDue must
// confirm before each run that the role has not moved since the command made its plan.
func (o *options) fence(ctx context.Context, cfg *config.Config, occasion hook.Occasion, targets []string, stillDue func() error) error {
	for _, target := range targets {
		if o.fenced[target] {
			continue
		}
		if err := requireFenceHook(cfg, target); err != nil {
			return err
		}
		if err := stillDue(); err != nil {
			return err
		}
		fmt.Fprintf(o.commentary(), "Running the hook \"fence\" for %s.\n", target)
		occasion.Fence = target
		if err := hook.Run(ctx, cfg.Hooks, config.FenceHook, occasion, os.Stderr); err != nil {
			return err
		}
		if o.fenced == nil {
			o.fenced = map[string]bool{}
		}
		o.fenced[target] = true
	}
	return nil
}

// requireFenceHook fails if there is something to stop, and no hook to do it. A command that knows its targets early asks before the
// operator's yes, and in a dry run.
func requireFenceHook(cfg *config.Config, targets ...string) error {
	if len(targets) == 0 || strings.TrimSpace(cfg.Hooks.Fence) != "" {
		return nil
	}
	names := strings.Join(targets, ", ")
	return problem.New(problem.Refused, `cannot go on without %s: the configuration has no hook "fence" to stop it`, names).
		WithDetail("If it is only cut off from here, both clusters could take writes.").
		WithHint(`Add "hooks: {fence: COMMAND}" to %s, and run this again. Nothing has to be restarted. COMMAND must power off what $TIDEMARK_FENCE names, `+
			`or cut it off from all applications, and succeed only once that is certain. If you have done that by hand, a command that checks it will do. `+
			`See docs/operating/hooks.md.`, cfg.Path)
}

func roleHasMoved() error {
	return problem.New(problem.Superseded, `could not run the hook "fence": the deployment changed meanwhile`).
		WithHint(`Look at "tidemark status" before you run this again.`)
}

// fenceAllBut stops the other cluster, for a command that makes or keeps one as the primary under a role record from etcd.
func (o *options) fenceAllBut(ctx context.Context, d *deployment, planned fleet.Role, kept fleet.ClusterName) error {
	occasion, other := hook.Occasion{From: planned.Primary, To: kept, Epoch: planned.Epoch}, planned.Standby
	if kept != planned.Primary {
		other = planned.Primary
	}
	if kept != planned.Primary || planned.Phase == fleet.Revoked {
		occasion.Epoch++
	}
	return o.fence(ctx, d.config, occasion, []string{string(other)}, func() error {
		// This etcd may have missed a forced failover, and the other cluster would then be the true primary.
		known := database.NewestPins(ctx, d.config.Cluster(other).Servers())
		now, err := d.store.Role(ctx)
		if err != nil {
			return err
		}
		if now.Epoch != planned.Epoch && !(now.Epoch == occasion.Epoch && now.Primary == kept) {
			return roleHasMoved()
		}
		return known.CheckRole(now)
	})
}

// fenceUnheard stops what a rebuild is to do without. There may be no etcd, so the servers say whether the role has moved.
func (o *options) fenceUnheard(ctx context.Context, builder rebuild.Rebuilder, plan rebuild.Plan) error {
	occasion := hook.Occasion{From: plan.Role.Primary, To: plan.Role.Primary, Epoch: plan.Role.Epoch}
	if builder.Promote != "" && builder.Promote != plan.Role.Primary {
		occasion.To = builder.Promote
		occasion.Epoch++
	}
	return o.fence(ctx, builder.Config, occasion, builder.Without, func() error {
		again, err := builder.Replan(ctx, plan)
		if err != nil {
			return err
		}
		// The epoch depends on who answers. The reign does not, unless the rebuild begins one.
		was, is := plan.Role, again.Role
		if is.Primary != was.Primary || is.Reign != was.Reign && (is.Reign != is.Epoch || was.Reign != was.Epoch) {
			return roleHasMoved()
		}
		return nil
	})
}
