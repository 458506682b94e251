package check

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func reshardScenarios() []Scenario {
	return []Scenario{{
		Name: "reshard", Summary: "shards split and move under load, also while servers and agents are killed, and switchovers follow",
		Full: Extent{Faults: 35}, Short: Extent{Faults: 7},
		Setup: func(s *Setup) { s.Layout.Nodes, s.Layout.Shards = 3, 12 },
		Play: inTurn(copying(nothing, reshard(drawMove).calmly), copying(nothing, reshard(drawSplit).calmly),
			copying(nothing, reshard(drawMove).amidKill), copying(nothing, reshard(drawSplit).amidKill), copying(nothing, switchover)),
	}, {
		Name: "add-and-retire", Summary: "a node pair is added and takes shards, another is emptied and retired, and a handoff follows",
		Full: Extent{Faults: 12}, Short: Extent{Faults: 4},
		Setup: func(s *Setup) { s.Layout.Shards, s.Lab.Reserve = 6, 6 },
		Play:  inTurn(addNode, retireNode, switchover, failoverWhileAdding, addNode, retireNode),
	}}
}

func reshardFaults() []Fault {
	return []Fault{
		{Name: "move-shard", Weight: 2, Alone: true, Inject: reshard(drawMove).amidKill},
		{Name: "split", Weight: 2, Alone: true, Inject: reshard(drawSplit).amidKill},
		{Name: "add-node", Weight: 1, Alone: true, Inject: addNode},
		{Name: "retire-node", Weight: 1, Alone: true, Inject: retireNode},
	}
}

// pickShard draws a shard, and a node that does not have it.
func (r *Run) pickShard(ctx context.Context) (shard, elsewhere string, err error) {
	owners, err := trial.Owners(ctx, r.Lab)
	if err != nil {
		return "", "", err
	}
	shard = slices.Sorted(maps.Keys(owners))[r.Random.IntN(len(owners))]
	return shard, r.pickOtherNode(owners[shard]), nil
}

func (r *Run) pickOtherNode(node string) string {
	for {
		if other := r.pickLeader(r.Primary()).Node; other != node {
			return other
		}
	}
}

// A reshard is drawn first and run later, so that something else can be drawn for the same time.
type reshard func(context.Context, *Run) (run func() error, err error)

func drawMove(ctx context.Context, r *Run) (func() error, error) {
	shard, node, err := r.pickShard(ctx)
	return func() error {
		r.Fault("move-shard", shard+" to "+node)
		return trial.MoveShard(ctx, r.Lab, shard, node)
	}, err
}

func drawSplit(ctx context.Context, r *Run) (func() error, error) {
	shard, node, err := r.pickShard(ctx)
	if r.Random.IntN(3) == 0 {
		node = ""
	}
	return func() error {
		r.Fault("split", shard+" "+node)
		_, err := trial.SplitShard(ctx, r.Lab, shard, node)
		return err
	}, err
}

// play reads every sync point that the reshard spans, up to a bound, since one of them is the first with the new owner.
func (draw reshard) play(ctx context.Context, r *Run, meanwhile func() error) error {
	run, err := draw(ctx, r)
	if err != nil {
		return err
	}
	from := r.Points.Newest().Number
	if err := r.amid(ctx, run, meanwhile); err != nil {
		return err
	}
	return r.readPointsSince(ctx, from)
}

// amid does two things at once, and heals.
func (r *Run) amid(ctx context.Context, run, meanwhile func() error) error {
	var group errgroup.Group
	group.Go(run)
	if err := errors.Join(meanwhile(), group.Wait()); err != nil {
		return err
	}
	return r.heal(ctx)
}

func (r *Run) readPointsSince(ctx context.Context, from int64) error {
	const most = 12
	points := r.Points.Sightings()
	points = slices.DeleteFunc(slices.Clone(points), func(p oracle.Sighting) bool { return p.Number <= from })
	for _, point := range points[max(0, len(points)-most):] {
		if err := trial.Until(ctx, readPatience, func(ctx context.Context) error { return r.Capture(ctx, point) }); err != nil {
			return err
		}
	}
	return nil
}

func (draw reshard) calmly(ctx context.Context, r *Run) error {
	return draw.play(ctx, r, func() error { return nil })
}

func (draw reshard) amidKill(ctx context.Context, r *Run) error {
	victim := r.Pick([]topology.Kind{topology.Server, topology.Agent}[r.Random.IntN(2)], topology.Clusters()...)
	after := time.Duration(r.Random.IntN(600)) * time.Millisecond
	return draw.play(ctx, r, func() error {
		if err := trial.Sleep(ctx, after); err != nil {
			return err
		}
		r.Fault("kill-in-reshard", victim)
		return r.Lab.Restart(ctx, victim)
	})
}

// redeploy replaces the application by one that has the present list of nodes.
func (r *Run) redeploy(ctx context.Context) (err error) {
	old := r.Load
	if r.Load, err = r.StartLoad(ctx, r.setup.Load); err != nil {
		r.Load = old
		return err
	}
	if err := old.Finish(); err != nil || r.protected == nil {
		return err
	}
	return r.deployProtectedLoad(ctx)
}

func addNode(ctx context.Context, r *Run) error {
	if len(r.Lab.Reserve()) == 0 {
		return nil
	}
	r.Fault("add-node", r.Lab.Reserve()[0])
	shard, _, err := r.pickShard(ctx)
	if err != nil {
		return err
	}
	var node string
	err = r.whileSuspended(ctx, "a node is added", func() (err error) {
		node, err = r.AddNode(ctx)
		return err
	})
	if err == nil {
		err = r.redeploy(ctx)
	}
	if err == nil {
		err = trial.MoveShard(ctx, r.Lab, shard, node)
	}
	return err
}

// failoverWhileAdding loses the primary's region when a node is a member, but no sync point has covered it.
func failoverWhileAdding(ctx context.Context, r *Run) error {
	if len(r.Lab.Reserve()) == 0 {
		return nil
	}
	node := r.Lab.Reserve()[0]
	r.Fault("failover-while-adding", node)
	if err := r.Lab.Partition(ctx, r.Standby()+"-"+node); err != nil {
		return err
	}
	adding, giveUp := context.WithCancel(ctx)
	var add errgroup.Group
	add.Go(func() error {
		_, err := r.AddNode(adding, "--join-now")
		return err
	})
	err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		for _, s := range r.Lab.Leaders(r.Primary()) {
			if s.Node == node {
				_, err := trial.Ask[bool](ctx, s.AdminConninfo, `SELECT true FROM tidemark.state() WHERE lease_ms > 0`)
				return err
			}
		}
		return fmt.Errorf("%s has not started", node)
	})
	if giveUp(); add.Wait() == nil || err != nil {
		return errors.Join(fmt.Errorf("%s should be a member, and in no sync point", node), err)
	}
	if err := r.Lab.Kill(ctx, r.Primary()); err != nil {
		return err
	}
	// The failover gives up the new node, and so must ask for consent.
	var plan struct {
		Losses   []string
		Forecast forecast
	}
	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		return r.planFailover(ctx, &plan)
	}); err != nil {
		return err
	}
	isNewNode := func(loss string) bool { return strings.HasPrefix(loss, node+" is still being added") }
	if !slices.ContainsFunc(plan.Losses, isNewNode) {
		return fmt.Errorf("the failover would give up %s without asking; its losses are %q", node, plan.Losses)
	}
	if len(plan.Losses) != 1 {
		return fmt.Errorf("the failover should give up only %s; its losses are %q", node, plan.Losses)
	}
	r.Logf("the ledger is at %d, and the secured watermark at %d", plan.Forecast.Applied, plan.Forecast.Secured)
	fellShort := r.noted()[usedConsent]
	failover, err := r.Handoff(ctx, "failover", "--accept-loss")
	if err != nil {
		return err
	}
	// A node that is slow to answer is taken to hold the head, so no stall can make a failover give up a sync point.
	if failover.Fork != 0 {
		return fmt.Errorf("the failover should have given up only %s, and went back to sync point %d", node, failover.Point)
	}
	if r.noted()[usedConsent] > fellShort {
		if err := r.expectLeftOut(ctx, node, plan.Forecast); err != nil {
			return err
		}
	}
	if err := r.Rejoin(ctx, failover); err != nil {
		return err
	}
	return r.Lab.RetireNode(ctx, node)
}

// forecast is what the dry run of a failover says of the ledger's head and of the secured watermark.
type forecast struct {
	Applied int64 `json:"applied,string"`
	Secured int64 `json:"secured,string"`
}

// expectLeftOut is for a failover that stopped short of the secured watermark. With consent it may, if a node was too slow to report.
// The new node must not be the reason, so its record has to show that it went on without that one. If the ledger had reached the
// watermark before the failover began, nothing excuses a shortfall.
func (r *Run) expectLeftOut(ctx context.Context, node string, before forecast) error {
	var record struct {
		Point    oracle.Point
		Secured  int64 `json:"secured,string"`
		Target   struct{ Number int64 }
		Timeline []struct{ Note string }
	}
	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		return r.Tidemark(ctx, r.Primary(), &record, "handoffs", "--last", "1")
	}); err != nil {
		return err
	}
	if before.Applied >= before.Secured && record.Point.U < max(before.Applied, record.Secured) {
		return fmt.Errorf("the ledger had reached the secured watermark at %d, and yet the failover stopped short at %d", before.Applied, record.Point.U)
	}
	if record.Target.Number != 0 {
		return nil // a server was too slow for the plan, so there was no catching up
	}
	for _, entry := range record.Timeline {
		if strings.HasPrefix(entry.Note, "it goes on without") {
			return nil
		}
	}
	return fmt.Errorf("the failover stopped short of the secured watermark, and did not try to catch up without %s", node)
}

// retireNode takes the node with the fewest shards.
func retireNode(ctx context.Context, r *Run) error {
	leaders := r.Lab.Leaders(r.Primary())
	owners, err := trial.Owners(ctx, r.Lab)
	if err != nil || len(leaders) <= 2 {
		return err
	}
	shardsOf := func(node string) []string {
		return slices.DeleteFunc(slices.Sorted(maps.Keys(owners)), func(shard string) bool { return owners[shard] != node })
	}
	victim := slices.MinFunc(leaders, func(a, b rig.Server) int { return len(shardsOf(a.Node)) - len(shardsOf(b.Node)) })
	r.Fault("retire-node", victim.Node)
	for i, shard := range shardsOf(victim.Node) {
		if i == 0 && r.Lab.RetireNode(ctx, victim.Node) == nil {
			return fmt.Errorf("%s was retired while it held %s", victim.Node, shard)
		}
		if err := trial.MoveShard(ctx, r.Lab, shard, r.pickOtherNode(victim.Node)); err != nil {
			return err
		}
	}
	if err := r.RetireNode(ctx, victim.Node); err != nil {
		return err
	}
	if err := trial.Exec(ctx, victim.Conninfo, `CREATE SCHEMA shard_9999`); err == nil {
		return fmt.Errorf("%s took a write after it was retired", victim.Name)
	}
	// A client that was refused by the retired node dies before it can roll back its other leg.
	other := r.Lab.Leaders(r.Primary())[0]
	if err := trial.Exec(ctx, other.Conninfo, `BEGIN`, `CREATE SCHEMA abandoned`, fmt.Sprintf(`PREPARE TRANSACTION 'tidemark:%s:late'`, victim.Node)); err != nil {
		return err
	}
	return r.redeploy(ctx)
}
