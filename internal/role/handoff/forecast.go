package handoff

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/maxloss"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/apply"
	"github.com/tidemark-db/tidemark/internal/standby/session"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/syncpoint/barrier"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// forecastTimeout bounds the wait for the standby's agents. It leaves time for a TLS handshake across an ocean.
const forecastTimeout = 1500 * time.Millisecond

// Forecast is what a failover's catching up is expected to come to.
type Forecast struct {
	// Applied is the U of the ledger's head, and Secured the secured watermark.
	Applied fleet.Timestamp `json:"applied"`
	Secured fleet.Timestamp `json:"secured"`
	// Reach is how far the nodes that answered could all apply their spools.
	Reach fleet.Timestamp `json:"reach"`
	// TakesMillis is the slowest node's own estimate for that. It goes by bytes, so a schema change can take longer.
	TakesMillis int64 `json:"takes_ms"`
	// Latecomers are the nodes that joined after the watermark. Unless their first copy ends in time, the failover retires them,
	// and stops at the watermark.
	Latecomers []fleet.NodeName `json:"latecomers,omitempty"`
	// Delays say which nodes cannot apply at present, for reasons that may pass.
	Delays []string `json:"delays,omitempty"`
	// Obstacles say which nodes cannot reach the watermark unless somebody acts.
	Obstacles []string `json:"obstacles,omitempty"`
	// Unarchived are the nodes whose newest sync points wait for a base snapshot, which the failover may end.
	Unarchived []fleet.NodeName `json:"unarchived,omitempty"`
}

// Takes is TakesMillis as a duration.
func (f Forecast) Takes() time.Duration { return time.Duration(f.TakesMillis) * time.Millisecond }

// foreseeFrom goes by what the standby's agents say of their spools. It needs nothing from the primary's region. A spool that
// ends below due has lost frames.
func foreseeFrom(standby config.Cluster, now store.Overview, latecomers []fleet.NodeName, statuses map[fleet.ServerName]*wire.ProcessStatus, due fleet.Timestamp) Forecast {
	f := Forecast{Applied: now.Head.U, Secured: now.Secured, Latecomers: latecomers}
	var verdicts []fleet.Runs
	for _, name := range now.Role.Nodes {
		if slices.Contains(f.Latecomers, name) {
			continue // the failover does without it if need be
		}
		var spooled fleet.Timestamp
		var takes int64
		var sound fleet.Runs
		silent := false
		for _, server := range standby.Node(name).Servers {
			a := statuses[server.Name].GetApplying()
			spooled, silent = max(spooled, fleet.Timestamp(a.GetReceived())), silent || a == nil
			sound = append(sound, fleet.DecodeRuns(a.GetSound())...)
			if a.GetReceived() > 0 && (takes == 0 || server.Name == now.Leader(standby.Name, name)) {
				takes = a.GetCatchUpMs()
			}
		}
		f.TakesMillis = max(f.TakesMillis, takes)
		if reach := max(spooled, f.Applied); (!silent || spooled != 0) && (f.Reach == 0 || reach < f.Reach) {
			f.Reach = reach
		}
		if spooled != 0 {
			verdicts = append(verdicts, sound)
		}
		f.judge(name, statuses[now.Leader(standby.Name, name)], !silent && spooled < due)
	}
	f.Reach = max(barrier.OrderOf(now.Role, now.Secured).Highest(verdicts, 0, f.Reach), f.Applied)
	return f
}

// judge notes what stands in one node's way. leader is nil if its agent did not answer.
func (f *Forecast) judge(node fleet.NodeName, leader *wire.ProcessStatus, lacksFrames bool) {
	if archiveChore(leader).GetAwaitsBase() {
		f.Unarchived = append(f.Unarchived, node)
	}
	a := leader.GetApplying()
	switch code := problem.Code(a.GetFailure().GetCode()); {
	case leader == nil:
		f.Delays = append(f.Delays, fmt.Sprintf("the agent of %s does not answer", node))
	case apply.Stops(code):
		f.Obstacles = append(f.Obstacles, fmt.Sprintf("%s: %s", node, a.Failure.Fact))
	case a.GetRepeatedFailure() != "":
		f.Obstacles = append(f.Obstacles, fmt.Sprintf("%s: %s", node, a.RepeatedFailure))
	case a.GetStage() == string(session.Copying) && a.GetReceived() == 0:
		f.Obstacles = append(f.Obstacles, fmt.Sprintf("%s is being copied", node))
	case lacksFrames:
		f.Obstacles = append(f.Obstacles, fmt.Sprintf("%s has lost its spool", node))
	case leader.GetDatabase().GetFailure() != nil || leader.GetDatabase().GetReplica():
		f.Delays = append(f.Delays, fmt.Sprintf("%s has no leader that answers", node))
	}
}

// askAgents gives the statuses of those that answer in time.
func (p Planner) askAgents(ctx context.Context, cluster config.Cluster) map[fleet.ServerName]*wire.ProcessStatus {
	statuses := map[fleet.ServerName]*wire.ProcessStatus{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, server := range cluster.Servers() {
		asking.Go(func() {
			status := p.askProcess(ctx, server.Address)
			mu.Lock()
			defer mu.Unlock()
			statuses[server.Name] = status
		})
	}
	asking.Wait()
	return statuses
}

// foresee adds the forecast to the plan of a failover that will catch up, and the loss that it cannot avoid, if there is one.
func (p Planner) foresee(ctx context.Context, plan *Plan) error {
	now, err := p.Store.Overview(ctx)
	if err != nil {
		return err
	}
	standing, err := p.Store.Standing(ctx, plan.Role.Epoch)
	if err != nil {
		return err
	}
	standby := p.Config.Cluster(plan.Role.Standby)
	plan.statuses = p.askAgents(ctx, standby)
	advice := p.expectFetches(ctx, now, plan.Ways, plan.statuses)
	plan.Ways.expectRefills(standby, now, plan.statuses)
	f := foreseeFrom(standby, now, standing.Latecomers(), plan.statuses, now.Secured)
	plan.Forecast = &f
	plan.Losses = append(plan.Losses, f.losses(plan.Role)...)
	if advice != "" && len(f.Obstacles) > 0 {
		plan.Losses = append(plan.Losses, advice)
	}
	if awaited := plan.Ways.describeAwaited(f); awaited != "" {
		plan.Losses = append(plan.Losses, awaited)
	}
	if p.Config.Archive.URL != "" {
		var silent []fleet.NodeName
		silent, err = p.silentDebtors(ctx, *plan, baseDebts{}, false)
		f.Unarchived = slices.Compact(slices.Sorted(slices.Values(append(f.Unarchived, silent...))))
	}
	return err
}

// losses are those that catching up cannot avoid.
func (f Forecast) losses(role fleet.Role) (losses []string) {
	if len(f.Obstacles) > 0 && f.Applied < f.Secured {
		losses = append(losses, fmt.Sprintf("%s cannot catch up to the secured watermark (%s). Up to %v of changes that it has received would be lost. %s",
			role.Standby, f.Obstacles[0], f.Secured.Sub(f.Applied).Round(time.Millisecond), maxloss.MayBeLost))
	}
	if len(f.Latecomers) > 0 {
		losses = append(losses, fmt.Sprintf("%s is still being added, and would be retired with all that it holds. It may have had a share in any "+
			"transaction since it joined, so the other nodes would give up the last %v of what they have received too.",
			NameNodes(f.Latecomers), max(f.Reach.Sub(f.Secured), 0).Round(time.Millisecond)))
	}
	if why := f.shortOfLostWatermark(role); why != "" {
		losses = append(losses, fmt.Sprintf("The secured watermark was lost with etcd, and may have been up to %v above the newest sync point. "+
			"%s cannot be shown to reach that (%s), so this failover may leave secured changes behind. %s",
			role.LostWatermark.Sub(f.Applied).Round(time.Millisecond), role.Standby, why, maxloss.MayBeLost))
	}
	return losses
}

// shortOfLostWatermark says why the standby may not reach a watermark that an etcd before the last rebuild may have shown, or is empty.
func (f Forecast) shortOfLostWatermark(role fleet.Role) string {
	hindrances := slices.Concat(f.Obstacles, f.Delays)
	switch {
	case max(f.Applied, f.Secured) >= role.LostWatermark:
		return ""
	case len(hindrances) > 0:
		return hindrances[0]
	case f.Reach < role.LostWatermark:
		return "not every spool goes that far"
	}
	return ""
}

// Describe says what each choice would lose.
func (f Forecast) Describe(w io.Writer, standby fleet.ClusterName, now time.Time) {
	age := func(t fleet.Timestamp) time.Duration { return max(now.Sub(t.Time()), 0).Round(time.Millisecond) }
	goal := max(f.Reach, f.Secured)
	if len(f.Latecomers) > 0 {
		goal = f.Secured
	}
	if goal > f.Applied {
		fmt.Fprintf(w, "%s has received %v more, up to %v ago. It applies that first, which should take about %v, and later commits will be lost.\n",
			standby, goal.Sub(f.Applied).Round(time.Millisecond), age(goal), max(f.Takes(), time.Second).Round(time.Second))
	} else {
		fmt.Fprintf(w, "%s has applied all that every node has received. Later commits will be lost.\n", standby)
	}
	const most = 3
	for _, delay := range f.Delays[:min(len(f.Delays), most)] {
		fmt.Fprintf(w, "Catching up has to wait while %s.\n", delay)
	}
	if len(f.Delays) > most {
		fmt.Fprintf(w, "So it has for %d more nodes.\n", len(f.Delays)-most)
	}
}
