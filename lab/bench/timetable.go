package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// A run cannot cut the power of other machines, or start their processes. On a topology it therefore keeps to a timetable that
// follows from its seed, and somebody else carries out the orders in it.

// An Order is something to be done to some hosts at once.
type Order struct {
	Event string   `json:"event"`
	At    float64  `json:"at_s"` // from the start of the window
	Hosts []string `json:"hosts"`
	// Do is CutPower, Reinstall, or the arguments of "tidemark-lab fault".
	Do []string `json:"do"`
}

// The orders that are not actions of "tidemark-lab fault".
const (
	CutPower  = "power-off"
	Reinstall = "host"
)

// BadHourReplicas draws how many replicas each node of a topology has.
func BadHourReplicas(nodes int, seed uint64) map[int]int {
	return drawReplicas(rand.New(rand.NewPCG(seed, 0)), max(0, nodes))
}

// SetUpBadHour adds to a topology the settings that its hosts need for a bad hour of this length.
func SetUpBadHour(t *topology.Topology, length time.Duration) {
	t.AutomaticFailover, t.JobsEvery, t.Settings = true, jobsEvery(length), []string{longSlots, timedCheckpoints(length)}
}

// Timetable lists the orders of a bad hour on o.Topology. The loss of the region comes after the window, when the run asks for it.
func Timetable(o Options, only []string) (orders []Order, err error) {
	h, err := newBadHour(&o, WeekOptions{}, only)
	if err != nil {
		return nil, err
	}
	for _, turn := range h.timetable(o, StockTimes{}) {
		orders = append(orders, turn.orders...)
	}
	return orders, nil
}

// replicasIn counts those of each node, and refuses a topology on which the events cannot be played.
func replicasIn(t *topology.Topology) (map[int]int, error) {
	replicas, found := map[int]int{}, map[int]bool{}
	for node := 0; ; node++ {
		members := len(t.Members(fmt.Sprintf("%s-n%d", topology.East, node)))
		if members == 0 {
			break
		}
		replicas[node], found[members-1] = members-1, true
	}
	// A loss of power takes all that runs on a host.
	crowded := slices.ContainsFunc(t.Processes, func(p topology.Process) bool {
		return p.Kind == topology.Server && len(t.Where(func(other topology.Process) bool { return other.Host == p.Host && other.Name != p.Name })) > 0
	})
	if !found[1] || !found[2] || !t.AutomaticFailover || crowded {
		return nil, problem.New(problem.BadConfig, "cannot play the bad hour on this topology").
			WithHint(`Plan it with "tidemark-lab topology --bad-hour", at least two nodes, a host for each server, and others for control.`)
	}
	return replicas, nil
}

// room is how many seconds a turn needs in a window of 20 minutes. One that takes longer overlaps the next event's orders.
func room(name string) time.Duration {
	switch name {
	case bulkUpdateEvent:
		return 130
	case "standby-leader-dies", "standby-replica-dies", "primary-leader-dies":
		return 105
	case "coordinator-dies", switchoverEvent, "index", "unique-index", "backfill":
		return 72
	case "burst", "vacuum-full", "reindex", "standby-leader-moves", "primary-leader-moves":
		return 40
	case "etcd-leader-dies", "reshard":
		return 25
	}
	return 16
}

// timetable gives each turn its start, and each event that harms machines its orders. It finds those by playing the event on paper.
func (h *badHour) timetable(o Options, stock StockTimes) []turn {
	turns := h.turns(stock)
	var whole, before time.Duration
	for _, turn := range turns {
		whole += room(turn.name())
	}
	paper := &paper{topology: o.Topology, leaders: map[string][]topology.Process{}}
	dry := &badHour{run: &run{Trial: &trial.Trial{Lab: &rig.Lab{Topology: o.Topology}}, Options: o}, random: h.random, only: h.only, hands: paper}
	for i := range turns {
		turn := &turns[i]
		turn.at, before = (o.For * before / whole).Round(100*time.Millisecond), before+room(turn.name())
		if turn.name() == switchoverEvent {
			dry.AddHandoff(oracle.Handoff{Primary: dry.Standby()})
		} else if turn.event != nil && turn.event.harmsMachines() {
			paper.turn, paper.now = turn, turn.at
			_ = turn.event.play(dry, context.Background()) // nothing fails on paper
		}
	}
	return turns
}

// paper is hands that only write down what they are told to do.
type paper struct {
	topology *topology.Topology
	// leaders lists who may lead a node whose first leader has left. Which of two replicas takes over is not known beforehand.
	leaders map[string][]topology.Process
	turn    *turn
	now     time.Duration
}

func (p *paper) order(after time.Duration, on []topology.Process, do ...string) {
	var hosts []string
	for _, process := range on {
		hosts = append(hosts, process.Host)
	}
	slices.Sort(hosts)
	p.turn.orders = append(p.turn.orders, Order{Event: p.turn.name(), At: (p.now + after).Seconds(), Hosts: slices.Compact(hosts), Do: do})
}

func (p *paper) leads(process topology.Process) bool {
	leaders, moved := p.leaders[process.Place()]
	if !moved {
		leaders = p.topology.Members(process.Place())[:1]
	}
	return slices.ContainsFunc(leaders, func(leader topology.Process) bool { return leader.Name == process.Name })
}

func (p *paper) find(targets ...string) []topology.Process {
	return p.topology.Where(func(process topology.Process) bool {
		return slices.ContainsFunc(targets, func(target string) bool { return rig.Names(target, process, p.leads) })
	})
}

// end notes that the targets' processes must be found to have started anew.
func (p *paper) end(targets ...string) []topology.Process {
	victims := p.find(targets...)
	p.turn.victims = append(p.turn.victims, victims...)
	return victims
}

func (p *paper) Wait(_ context.Context, d time.Duration) error {
	p.now += d
	return nil
}

// Kill takes a server's whole machine with it.
func (p *paper) Kill(_ context.Context, targets ...string) error {
	if victims := p.end(targets...); victims[0].Kind == topology.Server {
		p.order(0, victims, CutPower)
	} else {
		p.order(0, victims, append([]string{"kill"}, targets...)...)
	}
	return nil
}

func (p *paper) Start(_ context.Context, targets ...string) error {
	p.order(0, p.find(targets...), "mend")
	return nil
}

func (p *paper) Restart(_ context.Context, targets ...string) error {
	for _, victim := range p.end(targets...) {
		p.order(0, []topology.Process{victim}, "restart", victim.ID())
	}
	return nil
}

func (p *paper) EmptyDisk(_ context.Context, targets ...string) error {
	p.order(0, p.find(targets...), Reinstall)
	return nil
}

func (p *paper) MoveLeader(_ context.Context, node string, move rig.Move) error {
	old, replicas := p.end("leader:server:"+node), p.find("replica:server:"+node)
	do := []string{"move-leader", node, "--how", string(move.How), "--unnoticed", move.Unnoticed.String()}
	if move.How == rig.Planned {
		p.order(0, slices.Concat(old, replicas), do...)
	} else {
		p.order(0, old, CutPower)
		p.order(0, replicas, do...)
		p.order(move.Unnoticed+move.Away, old, "mend")
	}
	p.leaders[node] = replicas
	return nil
}
