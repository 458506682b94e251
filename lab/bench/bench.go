// Package bench measures how fresh the standby stays under the payments load, with Tidemark or with a peer.
//
// docs/internals/benchmark.md defines each figure. Every run is also judged by the oracle, after the measured window.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// The rules that the benchmark adds to the oracle's.
const (
	// SlowPrimary: the committed rate is under 99% of the offered one, so the age is that of a lighter load.
	SlowPrimary oracle.Rule = "slow-primary"
	// Unfinished: the standby did not catch up after the load, could not be read, or does not verify.
	Unfinished oracle.Rule = "unfinished"
)

const (
	shardsPerNode = 40
	roundTrip     = 80 * time.Millisecond
	// peakWorkers is how many transfers are in flight on each node when they are sent as fast as they go.
	peakWorkers = 64
)

// Size is how much there is.
type Size struct {
	Name     string `json:"size"`
	Nodes    int    `json:"nodes"`    // in each region
	Accounts int    `json:"accounts"` // in each shard
	Rate     int64  `json:"rate"`
}

// Sizes lists those that fit on one machine.
func Sizes() []Size {
	return []Size{{"small", 2, 2000, 1000}, {"local", 4, 25_000, 20_000}, {"dense", 60, 2000, 10_000}, {LargeSize, 1, 0, 5000}}
}

// Workers is how many transfers may be in flight on each node: enough for the rate at a latency of 10 ms.
func Workers(rate int64, nodes int) int { return int(min(max(rate/int64(nodes)/100, 8), 96)) }

// Options describe a run.
type Options struct {
	Size
	Dir, BinDir string
	// PrimaryDir, if set, is where Cost keeps the data of the primary's servers, apart from all else.
	PrimaryDir  string
	Peer        Peer
	Hot         bool
	SlowClients bool
	Seed        uint64
	Warmup, For time.Duration
	Settings    []string      // for every postgresql.conf
	Interval    time.Duration // of the grid, if not 0
	LocalRTT    time.Duration // as in rig.Options
	Flush       time.Duration // likewise
	WitnessRTT  time.Duration // between the standby and the witness, if not 0
	Series      string        // a file for age over time, if not empty
	Commit      string        // of this build
	Log         io.Writer
	Tune        func(*config.Config)
	Replicas    int         // of each node
	ReplicasOf  map[int]int // as in rig.Options
	Documents   int         // in each shard, as in payments.Layout
	// Populate, if there is one, adds to the payments data before Tidemark is set up.
	Populate func(context.Context, *rig.Lab) error
	// Topology, if set, is a new deployment on other machines, on which BadHour plays in place of a lab of its own.
	Topology *topology.Topology
	// Obey, if set, carries out each order of its timetable in turn, so that nobody needs to watch the clock.
	Obey func(Order) error

	// switches says that either region may be the standby, so that both are watched.
	switches bool
	// automaticFailover is on from the start, so that every event also shows that it does not fire.
	automaticFailover bool
}

func (o Options) standbys() []string {
	if o.switches {
		return topology.Clusters()
	}
	return []string{topology.West}
}

// run is a lab with something that replicates it.
type run struct {
	*trial.Trial
	Options
	replicator replicator
	peakMemory func() float64
	firstCopy  time.Duration // from enrolling to the first sync point
}

func start(ctx context.Context, o Options) (*run, error) {
	r := &run{Options: o}
	var enrolled time.Time
	lab := rig.Options{Dir: o.Dir, BinDir: o.BinDir, EastDir: o.PrimaryDir, RTT: roundTrip, Progress: func(step string) {
		if r.logf("%s", step); step == rig.Enrolling {
			enrolled = time.Now()
		}
	}}
	lab.Replicas, lab.ReplicasOf = o.Replicas, o.ReplicasOf
	lab.LocalRTT, lab.Flush = o.LocalRTT, o.Flush
	lab.Populate, lab.AutomaticFailover = o.Populate, o.automaticFailover
	lab.Mode, lab.Settings = o.Peer.needs()
	lab.Settings = append(lab.Settings, o.Settings...)
	lab.Tune = func(c *config.Config) {
		c.Interval = cmp.Or(o.Interval, c.Interval)
		if o.Tune != nil {
			o.Tune(c)
		}
	}
	var err error
	layout := payments.Layout{Nodes: o.Nodes, Shards: o.Nodes * shardsPerNode, Accounts: o.Accounts, Seed: o.Seed, Documents: o.Documents, SlowClients: o.SlowClients}
	if o.Topology != nil {
		r.Trial, err = enrol(ctx, lab, layout, o.Topology)
	} else {
		r.Trial, err = trial.Start(ctx, lab, layout)
	}
	if err != nil {
		return nil, err
	}
	r.firstCopy = time.Since(enrolled)
	r.peakMemory = trial.WatchAgentMemory(r.Lab)
	r.replicator = o.Peer.replicator(r.Trial, o.standbys())
	if err = r.replicator.start(ctx); err == nil {
		err = r.replicator.catchUp(ctx)
	}
	if err == nil && o.WitnessRTT != 0 {
		err = r.Lab.MoveWitness(ctx, o.WitnessRTT)
	}
	if err == nil {
		// Or else the writing-back of the data load would be measured.
		err = onEach(ctx, r.Lab.Servers(), func(ctx context.Context, _ int, server rig.Server) error {
			return trial.Exec(ctx, server.AdminConninfo, "CHECKPOINT")
		})
	}
	if err != nil {
		return nil, errors.Join(err, r.close())
	}
	return r, nil
}

func (r *run) close() error {
	r.peakMemory()
	r.replicator.stop()
	return r.Close()
}

func (r *run) logf(format string, args ...any) {
	fmt.Fprintf(r.Log, "%s  %s\n", time.Now().UTC().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}

// window is what was read at both ends of a measured span.
type window struct {
	measure.Tally
	before, after usage
}

// measureWhile reads the usage around something.
func (r *run) measureWhile(ctx context.Context, during func() error) (w *window, err error) {
	w = new(window)
	if w.before, err = readUsage(ctx, r.Lab); err != nil {
		return nil, err
	}
	w.From = trial.Now()
	if err := during(); err != nil {
		return nil, err
	}
	w.To = trial.Now()
	w.after, err = readUsage(ctx, r.Lab)
	return w, err
}

// offer runs a load through its warm-up and its measured window.
func (r *run) offer(ctx context.Context, rate int64, workers int) (*window, error) {
	load, err := r.StartLoad(ctx, payments.Load{Rate: rate, Hot: r.Hot, Workers: workers, Unreplicated: r.Peer == None})
	if err != nil {
		return nil, err
	}
	r.logf("warming up for %v, then measuring for %v", r.Warmup, r.For)
	if err := trial.Sleep(ctx, r.Warmup); err != nil {
		return nil, err
	}
	w, err := r.measureWhile(ctx, func() error { return trial.Sleep(ctx, r.For) })
	err = errors.Join(err, load.Finish())
	if failure := load.LastError(); failure != nil {
		r.logf("some transfers failed (%+v), the last with: %v", load.Counts(), failure)
	}
	return w, err
}

// report works out the figures of a window.
func (r *run) report(w *window) (Report, measure.Series, error) {
	progress := r.replicator.progress()
	series, err := trial.Measure(r.Record.TransferFiles(), &w.Tally, progress)
	report := Report{
		Size: r.Size, Replicator: r.Peer, Workload: workloadName(r.Hot), Seconds: float64(w.To-w.From) / 1e6,
		Age: series.Summary(), Traffic: w.Traffic(), AgentPeakMiB: r.peakMemory(),
		PointsPerSecond: PointsPerSecond(progress[trial.WholeFleet], &w.Tally), Machine: Machine(), Commit: r.Commit, Seed: r.Seed,
	}
	report.Usage = w.after.since(w.before, report.Transactions)
	return report, series, err
}

// judge has the oracle compare what the standby holds with what the clients were told.
func (r *run) judge(ctx context.Context, w *window) (oracle.Verdict, error) {
	r.logf("checking the standby against the record")
	failure := r.replicator.conclude(ctx, w.From, w.To)
	verdict, err := r.Judge()
	if failure != nil {
		verdict.Add(Unfinished, "%v", failure)
	}
	return verdict, errors.Join(err, ctx.Err())
}

// Age runs the load at a fixed rate and measures the age of the standby.
func Age(ctx context.Context, o Options) (report Report, err error) {
	r, err := start(ctx, o)
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, r.close()) }()
	w, err := r.offer(ctx, o.Rate, Workers(o.Rate, o.Nodes))
	if err != nil {
		return report, err
	}
	return r.score(ctx, w, func(*oracle.Verdict) {})
}

// score reports a window at a fixed rate, and judges it by the usual rules and then by more.
func (r *run) score(ctx context.Context, w *window, more func(*oracle.Verdict)) (Report, error) {
	report, series, err := r.report(w)
	if err == nil && r.Series != "" {
		err = trial.WriteSeries(r.Series, series)
	}
	if err != nil {
		return report, err
	}
	verdict, err := r.judge(ctx, w)
	JudgeRate(&verdict, report.Traffic, float64(r.Rate))
	more(&verdict)
	report.Findings = trial.FindingsOf(verdict)
	return report, err
}

// JudgeRate takes the score from a run that did not hold its rate.
func JudgeRate(verdict *oracle.Verdict, traffic measure.Traffic, offered float64) {
	if traffic.Committed < 0.99*offered || traffic.Committed == 0 {
		verdict.Add(SlowPrimary, "%.0f of %.0f transfers a second were committed", traffic.Committed, offered)
	}
}

// Drain builds a backlog on one node pair while replication is stopped, and measures how fast the standby catches up.
// The clock starts before replication is started again, so connecting counts too.
func Drain(ctx context.Context, o Options, backlog int64) (report Report, err error) {
	o.Nodes = 1
	r, err := start(ctx, o)
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, r.close()) }()
	if err := r.replicator.halt(ctx); err != nil {
		return report, err
	}
	r.logf("committing a backlog of %d transfers", backlog)
	// From here, because what the primary's side does while the backlog builds is part of the price.
	before, err := readUsage(ctx, r.Lab)
	if err != nil {
		return report, err
	}
	began := trial.Now()
	load, err := r.StartLoad(ctx, payments.Load{Rate: payments.Peak, Count: backlog, Hot: o.Hot, Workers: peakWorkers})
	if err != nil {
		return report, err
	}
	<-load.Done()
	if err := load.Finish(); err != nil {
		return report, err
	}
	ended := trial.Now()

	r.logf("draining")
	w, err := r.measureWhile(ctx, func() error {
		if err := r.replicator.resume(ctx); err != nil {
			return err
		}
		return r.replicator.catchUp(ctx)
	})
	if err != nil {
		return report, err
	}
	report, _, err = r.report(w)
	if err != nil {
		return report, err
	}
	filling := measure.Tally{From: began, To: ended}
	if _, err := trial.Measure(r.Record.TransferFiles(), &filling, nil); err != nil {
		return report, err
	}
	report.Traffic, report.Rate = filling.Traffic(), 0
	report.Drained = float64(int64(float64(report.Transactions) / report.Seconds))
	before.retainedWAL, before.spool = w.before.retainedWAL, w.before.spool
	report.Usage = w.after.since(before, report.Transactions)
	verdict, err := r.judge(ctx, w)
	if report.Transactions != backlog {
		verdict.Add(SlowPrimary, "only %d of %d transfers were committed: %v", report.Transactions, backlog, load.LastError())
	}
	report.Findings = trial.FindingsOf(verdict)
	return report, err
}
