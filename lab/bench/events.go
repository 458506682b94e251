package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// Strain is how far an event took the fleet from its usual state, in milliseconds.
type Strain struct {
	Age     float64 `json:"age_max_ms"`
	Secured float64 `json:"secured_max_ms"`
	// Gap is the longest time in which some node acknowledged no commit.
	Gap float64 `json:"gap_ms"`
}

// usualGap is the goal where an event is no reason for any gap.
const usualGap = 250

// An event is one thing that goes wrong in the bad hour. When play returns, all machines are back.
type event struct {
	name string
	goal Strain
	play func(*badHour, context.Context) error
}

// harmsMachines reports whether the event acts through hands alone. The others need only SQL and Tidemark's commands.
func (e event) harmsMachines() bool {
	return !slices.Contains([]string{"reshard", "burst", bulkUpdateEvent, switchoverEvent}, e.name)
}

// hands harm and mend machines. The methods but Wait are those of rig.Lab.
type hands interface {
	MoveLeader(ctx context.Context, node string, move rig.Move) error
	Kill(ctx context.Context, targets ...string) error
	Start(ctx context.Context, targets ...string) error
	Restart(ctx context.Context, targets ...string) error
	EmptyDisk(ctx context.Context, targets ...string) error
	Wait(context.Context, time.Duration) error
}

// ownHands act on a lab on this machine.
type ownHands struct{ *rig.Lab }

func (ownHands) Wait(ctx context.Context, d time.Duration) error { return trial.Sleep(ctx, d) }

// events gives their goals too, some of which depend on the times of PostgreSQL alone.
func events(stock StockTimes) []event {
	moved := stock.Move + 1000
	return []event{
		{"standby-leader-dies", Strain{5000, 1500, usualGap}, func(h *badHour, ctx context.Context) error { return h.killLeader(ctx, h.Standby(), 1) }},
		{"standby-replica-dies", Strain{1500, 1500, usualGap}, (*badHour).killReplica},
		{"standby-leader-moves", Strain{moved, moved, usualGap}, func(h *badHour, ctx context.Context) error { return h.moveLeader(ctx, h.Standby()) }},
		{"primary-leader-moves", Strain{moved, moved, moved}, func(h *badHour, ctx context.Context) error { return h.moveLeader(ctx, h.Primary()) }},
		{"primary-leader-dies", Strain{9000, 9000, 9000}, func(h *badHour, ctx context.Context) error { return h.killLeader(ctx, h.Primary(), 2) }},
		{"standby-agent-restarts", Strain{1500, 1500, usualGap}, func(h *badHour, ctx context.Context) error { return h.restartAgent(ctx, h.Standby()) }},
		{"primary-agent-restarts", Strain{1500, 1500, usualGap}, func(h *badHour, ctx context.Context) error { return h.restartAgent(ctx, h.Primary()) }},
		{"coordinator-dies", Strain{1500, 1500, usualGap}, (*badHour).killCoordinators},
		// etcd's leader keeps to the standby's site.
		{"etcd-leader-dies", Strain{3000, 3000, 500}, func(h *badHour, ctx context.Context) error { return h.killBriefly(ctx, "etcd:"+h.Standby()) }},
		{"reshard", Strain{1000, 1000, usualGap}, (*badHour).reshard},
		{"burst", Strain{1000, 1000, usualGap}, (*badHour).burst},
		{bulkUpdateEvent, Strain{2000 + stock.BulkUpdate/10, 1500, usualGap}, (*badHour).bulkUpdate},
		{switchoverEvent, Strain{1000, 1000, 1000}, (*badHour).switchover},
	}
}

const (
	bulkUpdateEvent = "bulk-update"
	switchoverEvent = "switchover"
	// unnoticed is how long a failover tool takes to promote a replica.
	unnoticed = 2 * time.Second
)

// drawReplicas gives one node in four no replica, one node two, and the others one.
func drawReplicas(random *rand.Rand, nodes int) map[int]int {
	replicas := map[int]int{}
	for i, node := range random.Perm(nodes) {
		switch {
		case i == 0:
			replicas[node] = 2
		case i <= nodes/4:
			replicas[node] = 0
		default:
			replicas[node] = 1
		}
	}
	return replicas
}

// drawNode gives a node of a cluster that has this many replicas, such as "west-n2".
func (h *badHour) drawNode(cluster string, replicas int) string {
	for {
		if node := h.random.IntN(h.Nodes); h.ReplicasOf[node] == replicas {
			return fmt.Sprintf("%s-n%d", cluster, node)
		}
	}
}

// minute is how long a machine stays dead. A window that is too short to be judged shortens it.
func (h *badHour) minute() time.Duration {
	if h.only != nil {
		return min(time.Minute, h.For/2/time.Duration(len(h.only)))
	}
	return min(time.Minute, h.For/(ShortestBadHour/time.Minute))
}

// briefly is how long a process stays dead.
func (h *badHour) briefly() time.Duration { return h.minute() / 4 }

func (h *badHour) killLeader(ctx context.Context, cluster string, replicas int) error {
	return h.hands.MoveLeader(ctx, h.drawNode(cluster, replicas), rig.Move{How: rig.Killed, Unnoticed: unnoticed, Away: max(0, h.minute()-unnoticed)})
}

func (h *badHour) moveLeader(ctx context.Context, cluster string) error {
	return h.hands.MoveLeader(ctx, h.drawNode(cluster, 1), rig.Move{How: rig.Planned})
}

func (h *badHour) killReplica(ctx context.Context) error {
	machine := "replica:" + h.drawNode(h.Standby(), 1)
	return errors.Join(h.hands.Kill(ctx, machine), h.hands.Wait(ctx, h.minute()), h.hands.EmptyDisk(ctx, machine))
}

func (h *badHour) restartAgent(ctx context.Context, cluster string) error {
	return h.hands.Restart(ctx, fmt.Sprintf("leader:agent:%s-n%d", cluster, h.random.IntN(h.Nodes)))
}

func (h *badHour) killBriefly(ctx context.Context, target string) error {
	return errors.Join(h.hands.Kill(ctx, target), h.hands.Wait(ctx, h.briefly()), h.hands.Start(ctx, target))
}

// killCoordinators kills one after the other, and so the acting one at least once.
func (h *badHour) killCoordinators(ctx context.Context) (err error) {
	coordinators := h.Lab.Topology.Where(func(p topology.Process) bool { return p.Kind == topology.Coordinator && p.Site == h.Standby() })
	for _, c := range coordinators {
		err = errors.Join(err, h.killBriefly(ctx, c.Name), h.hands.Wait(ctx, h.briefly()))
	}
	return err
}

// reshard moves one shard to the next node, and splits another. The other shards of those nodes go on committing, so the gap
// leaves out the move's own lock.
func (h *badHour) reshard(ctx context.Context) error {
	shards := h.random.Perm(h.Layout.Shards)
	if err := trial.MoveShard(ctx, h.Lab, payments.ShardName(shards[0]), ""); err != nil {
		return err
	}
	_, err := trial.SplitShard(ctx, h.Lab, payments.ShardName(shards[1]), "")
	return err
}

// burst offers a tenth of the nodes ten times their load. What their PostgreSQL does not take within a second is dropped.
func (h *badHour) burst(ctx context.Context) error {
	nodes := h.random.Perm(h.Nodes)[:(h.Nodes+9)/10]
	rate := 9 * h.Rate * int64(len(nodes)) / int64(h.Nodes)
	load, err := h.StartLoad(ctx, payments.Load{Rate: rate, From: nodes, Workers: min(h.workers(rate, len(nodes)), peakWorkers), Patience: time.Second})
	if err != nil {
		return err
	}
	return errors.Join(trial.Sleep(ctx, h.minute()/2), load.Finish())
}

// bulkTable has all its rows when its turn comes, whatever the chores have done to the large table by then.
func bulkTable(rows int) []string {
	return []string{
		`CREATE SCHEMA IF NOT EXISTS books`,
		fmt.Sprintf(`CREATE TABLE books.invoices AS SELECT n::bigint id, 'new' state, md5(n::text) || md5((-n)::text) reference FROM generate_series(1, %d) n`, rows),
		`ALTER TABLE books.invoices ADD PRIMARY KEY (id)`,
		`VACUUM ANALYZE books.invoices`,
	}
}

func (h *badHour) bulkUpdate(ctx context.Context) error {
	return trial.Exec(ctx, h.Lab.Leaders(h.Primary())[h.bulkNode].Conninfo, `UPDATE books.invoices SET state = 'settled'`)
}

func (h *badHour) switchover(ctx context.Context) error {
	handoff := oracle.Handoff{Planned: true, Started: trial.Now()}
	var told struct {
		Primary      string
		Epoch, Point int64
	}
	if err := h.Tidemark(ctx, h.Standby(), &told, "switchover", "--yes", "--to", h.Standby()); err != nil {
		return err
	}
	handoff.Primary, handoff.Epoch, handoff.Point, handoff.Finished = told.Primary, told.Epoch, told.Point, trial.Now()
	h.AddHandoff(handoff)
	return trial.Sleep(ctx, h.minute())
}
