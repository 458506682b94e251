package check

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// The rules that the frame itself judges.
const (
	// Failed: the scenario did not see what it expected, or the lab did not recover once it was healed.
	Failed oracle.Rule = "scenario-failed"
	// Crashed: a process ended that nobody had ended.
	Crashed oracle.Rule = "crashed"
	// OverBudget: an agent's resident memory was above agent.memory_mib.
	OverBudget oracle.Rule = "over-budget"
	// NotVerified: "tidemark verify" does not pass at the end.
	NotVerified oracle.Rule = "not-verified"
)

// Options say how to play a scenario.
type Options struct {
	Dir    string // for the lab and the record; it must be new or empty
	BinDir string
	Seed   uint64
	Extent Extent
	Log    io.Writer
	// Topology, if there is one, is a new deployment whose hosts somebody else starts, harms and mends. See Outside.
	Topology *topology.Topology
	// Going, if there is one, keeps the scenario going beyond its extent for as long as it says so.
	Going func() bool
	// Resize, if there is one, has the last word on the lab and the load.
	Resize func(*Setup)
	// Hands, if above 0, deals out the kinds of fault among that many consecutive seeds. A run draws its own hand first.
	Hands uint64
}

// Run is a scenario in play: a lab under load, and the means to harm it.
type Run struct {
	*trial.Trial
	Load *trial.Load
	// protected, if the scenario has one, is a load with tidemark.max_loss = 0 that runs beside Load throughout.
	protected *trial.Load
	// Random is the only source of chance that a scenario may use, so that a seed gives the same faults.
	Random *rand.Rand

	setup   Setup
	options Options
	started time.Time
	sampler *sampler
	atEnd   []func() // what a scenario needs to outlast its Play
	brief   bool     // it is the short form

	migrating  atomic.Bool
	milestones []milestone // that the standby can still be read at

	mu         sync.Mutex
	faults     map[string]int
	drawn      map[string]int
	recoveries []time.Duration
	notes      map[string]int64
	figures    map[string]float64
	crashes    map[string]string // the end of each one's log
}

// Play runs a scenario and judges it. An error means that it could not be started or judged.
func Play(ctx context.Context, scenario Scenario, options Options) (report Report, err error) {
	setup := Setup{
		Lab:    rig.Options{Dir: options.Dir, BinDir: options.BinDir, RTT: 80 * time.Millisecond},
		Layout: payments.Layout{Nodes: 2, Shards: 80, Accounts: 2000, Seed: options.Seed},
		Load:   payments.Load{Rate: 1000, Workers: 16},
		Extent: options.Extent,
	}
	if scenario.Setup != nil {
		scenario.Setup(&setup)
	}
	if options.Resize != nil {
		options.Resize(&setup)
	}
	start := trial.Start
	if spread := options.Topology; spread != nil {
		setup.Layout.Nodes, setup.Layout.Shards = len(spread.View("").Clusters[0].Nodes), spread.Shards
		start = func(ctx context.Context, o rig.Options, layout payments.Layout) (*trial.Trial, error) {
			return trial.Enrol(ctx, o, layout, spread)
		}
	}
	r := &Run{Random: rand.New(rand.NewPCG(options.Seed, 0)), setup: setup, options: options, started: time.Now()}
	r.brief, r.figures = options.Extent == scenario.Short, map[string]float64{}
	r.faults, r.crashes, r.notes = map[string]int{}, map[string]string{}, map[string]int64{}
	r.Logf("starting %d nodes a region in %s, for the scenario %s with seed %d", setup.Layout.Nodes, options.Dir, scenario.Name, options.Seed)
	if r.Trial, err = start(ctx, setup.Lab, setup.Layout); err != nil {
		return report, err
	}
	shutDown := sync.OnceValue(func() error {
		err := r.Close()
		for _, end := range r.atEnd {
			end()
		}
		return err
	})
	defer func() { err = errors.Join(err, shutDown()) }()
	r.sampler = &sampler{trial: r.Trial}
	r.Follow(ctx, topology.Clusters()...)
	peakMemory := trial.WatchAgentMemory(r.Lab)
	defer peakMemory()
	first, err := r.AwaitFresh(ctx)
	if err != nil {
		return report, err
	}
	var feed *trial.Feed
	if setup.Feed {
		feed = r.FollowFeed(ctx, first.Point)
		defer feed.Stop()
	}
	if r.Load, err = r.StartLoad(ctx, setup.Load); err != nil {
		return report, err
	}

	r.started = time.Now()
	failure := r.play(ctx, scenario)
	window := measure.Tally{From: r.started.UnixMicro(), To: trial.Now()}
	var unverified error
	if failure == nil {
		failure = errors.Join(r.Conclude(ctx), r.sampler.reread(ctx))
	}
	if feed != nil {
		if failure == nil {
			failure = feed.Await(ctx, r.Points.Newest().Number)
		}
		feed.Stop()
	}
	if failure == nil {
		unverified = r.Verify(ctx, "--deep")
	}
	if err := errors.Join(ctx.Err(), r.StopLoads()); err != nil {
		return report, err
	}
	r.noteCrashes()
	report = Report{Scenario: scenario.Name, Seed: options.Seed, AgentPeakMiB: peakMemory()}
	if failure != nil {
		var status any
		err := r.Tidemark(ctx, r.Standby(), &status, "status")
		r.Logf("%v\nstatus: %v (%v)", failure, status, err)
	}
	_ = shutDown() // even an idle lab takes cores from the judge; a failure is reported on return
	return report, r.judge(&report, &window, failure, unverified)
}

func (r *Run) play(ctx context.Context, scenario Scenario) error {
	sampling, stop := context.WithCancel(ctx)
	var sampler sync.WaitGroup
	sampler.Go(func() { r.sampler.run(sampling) })
	if r.setup.Audit {
		sampler.Go(func() { r.ProbeEveryServer(sampling) })
		sampler.Go(func() { r.sampler.watchLandings(sampling) })
		sampler.Go(func() { r.sampler.readWhole(sampling) })
		for _, site := range topology.Clusters() {
			sampler.Go(func() { r.WatchStatus(sampling, site) })
		}
	}
	defer sampler.Wait()
	defer stop()
	if err := errors.Join(scenario.Play(ctx, r), r.sampler.stuck()); err != nil {
		return err
	}
	return r.heal(ctx)
}

func (r *Run) judge(report *Report, window *measure.Tally, failure, unverified error) error {
	if err := r.Load.LastError(); err != nil {
		r.Logf("the last transfer that failed did so with: %v", err)
	}
	r.Logf("judging the record")
	verdict, err := r.Judge()
	if err != nil {
		return err
	}
	series, err := trial.Measure(r.Record.TransferFiles(), window, map[string][]measure.Progress{trial.WholeFleet: trial.Progress(r.Points.Sightings())})
	if err != nil {
		return err
	}
	report.Age, report.Traffic = series.Summary(), window.Traffic()
	if failure == nil && report.Transactions == 0 {
		failure = fmt.Errorf("no transfer was acknowledged: %w", r.Load.LastError())
	}
	if count := r.setup.MustTry; failure == nil && !r.brief && count != "" && verdict.Tried[count] == 0 {
		failure = fmt.Errorf("the run has shown nothing: it had no %s", count)
	}
	if failure != nil {
		verdict.Add(Failed, "%v", failure)
	}
	if unverified != nil {
		verdict.Add(NotVerified, "%v", unverified)
	}
	if budget := r.memoryBudget(); report.AgentPeakMiB > float64(budget) {
		verdict.Add(OverBudget, "an agent held %.0f MiB, and may hold %d", report.AgentPeakMiB, budget)
	}
	for id, log := range r.crashes {
		verdict.Add(Crashed, "%s ended by itself:\n%s", id, log)
	}
	report.Faults, report.FaultsByKind, report.Notes = r.faultCount(), r.faults, r.noted()
	report.Figures, report.Drawn = r.figures, r.drawn
	report.Findings = trial.FindingsOf(verdict)
	if slices.Sort(r.recoveries); len(r.recoveries) > 0 {
		report.RecoveryP50 = measure.Milliseconds(r.recoveries[len(r.recoveries)/2])
		report.RecoveryMax = measure.Milliseconds(r.recoveries[len(r.recoveries)-1])
	}
	return trial.WriteSeries(filepath.Join(string(r.Record), "age.csv"), series)
}

// Logf tells what is going on.
func (r *Run) Logf(format string, args ...any) {
	now := time.Now()
	fmt.Fprintf(r.options.Log, "%s %6.1fs  %s\n", now.UTC().Format("15:04:05.000"), now.Sub(r.started).Seconds(), fmt.Sprintf(format, args...))
}

// Fault counts and logs a fault that is about to be injected.
func (r *Run) Fault(kind, target string) {
	r.noteCrashes()
	r.mu.Lock()
	r.faults[kind]++
	r.mu.Unlock()
	r.Logf("fault %d: %s %s", r.faultCount(), kind, target)
}

func (r *Run) faultCount() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	total := 0
	for _, n := range r.faults {
		total += n
	}
	return total
}

// Figure adds a measured time to the report. Of several with one name, the longest stays.
func (r *Run) Figure(name string, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.figures[name+"_ms"] = max(r.figures[name+"_ms"], measure.Milliseconds(took))
}

// Within is Figure for a time that has a limit. The short form only reports it, because tests run on any machine.
func (r *Run) Within(name string, took, limit time.Duration) error {
	if r.Figure(name, took); took > limit && !r.brief {
		return fmt.Errorf("%s is %v, and the limit is %v", name, took, limit)
	}
	return nil
}

// More reports whether the scenario has not gone far enough yet.
func (r *Run) More() bool {
	extent := r.options.Extent
	return time.Since(r.started) < extent.For || r.faultCount() < extent.Faults || r.options.Going != nil && r.options.Going() ||
		int(r.sampler.read.Load()) < extent.Points && r.sampler.stuck() == nil
}

// Linger lets the load run for a random time between two bounds.
func (r *Run) Linger(ctx context.Context, least, most time.Duration) error {
	return trial.Sleep(ctx, least+time.Duration(r.Random.Int64N(int64(most-least)+1)))
}

// HoldReads keeps the frame from reading the standby until release is called. It is for a scenario that spoils rows on
// purpose.
func (r *Run) HoldReads() (release func()) {
	r.sampler.reading.Lock()
	return sync.OnceFunc(r.sampler.reading.Unlock)
}

// Recover mends the link, wakes and starts every process, and waits until the primary takes writes and a sync point
// covers them. That time is reported as recovery.
func (r *Run) Recover(ctx context.Context) error {
	began := time.Now()
	if err := r.heal(ctx); err != nil {
		return err
	}
	r.noteRecovery(time.Since(began))
	return nil
}

func (r *Run) noteRecovery(took time.Duration) {
	r.mu.Lock()
	r.recoveries = append(r.recoveries, took)
	r.mu.Unlock()
	r.Logf("recovered in %.1f s, at sync point %d; %d read so far", took.Seconds(), r.Points.Newest().Number, r.sampler.read.Load())
}

// Note adds a figure of the scenario's own to the report. Its name ends with its unit.
func (r *Run) Note(name string, value int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.notes[name] = value
}

// count adds to a note.
func (r *Run) count(name string, more int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.notes[name] += more
}

func (r *Run) noted() map[string]int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.notes)
}

// memoryBudget is in MiB.
func (r *Run) memoryBudget() int {
	tuned := config.Config{Agent: config.Agent{MemoryMiB: 512}}
	if r.setup.Lab.Tune != nil {
		r.setup.Lab.Tune(&tuned)
	}
	return tuned.Agent.MemoryMiB
}

// Mend is Recover without the wait.
func (r *Run) Mend(ctx context.Context) error {
	if r.options.Topology != nil {
		return nil
	}
	r.noteCrashes()
	return r.Lab.Mend(ctx)
}

func (r *Run) heal(ctx context.Context) error {
	if err := r.Mend(ctx); err != nil {
		return err
	}
	if _, err := r.AwaitFresh(ctx); err != nil {
		return fmt.Errorf("the lab did not recover within %v of being healed: %w", trial.Patience, err)
	}
	return nil
}
