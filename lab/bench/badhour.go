package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const (
	// BadHourWorkload is the name of the workload that adds failing machines to the week.
	BadHourWorkload = "bad-hour"
	// BadHourRate is its load at the size "local".
	BadHourRate = 10_000
	// ShortestBadHour is the shortest window in which every event has its full length.
	ShortestBadHour = 20 * time.Minute
	// choresEvent stands for all the week's chores, in a list of events.
	choresEvent = "chores"
	// aftermath still counts towards an event once the standby has caught up, since queued transfers follow it.
	aftermath = 2 * time.Second
)

// EventNames lists what a bad hour can be narrowed to.
func EventNames() (names []string) {
	for _, e := range events(StockTimes{}) {
		names = append(names, e.name)
	}
	return append(names, failoverEvent, choresEvent)
}

// badHour is a run, and what its seed has drawn.
type badHour struct {
	*run
	random   *rand.Rand
	only     []string
	rows     int
	bulkNode int
}

func (h *badHour) wants(name string) bool { return h.only == nil || slices.Contains(h.only, name) }

// BadHour measures the age of the standby through the week's chores and these events, or all of them if none is named.
func BadHour(ctx context.Context, o Options, w WeekOptions, only []string) (report BadHourReport, err error) {
	if i := slices.IndexFunc(only, func(name string) bool { return !slices.Contains(EventNames(), name) }); i >= 0 {
		return report, problem.New(problem.BadConfig, "cannot find the event %q", only[i]).WithHint("Choose among %s.", strings.Join(EventNames(), ", "))
	} else if o.Nodes < 2 {
		return report, problem.New(problem.BadConfig, "cannot play the bad hour on one node").WithHint("It needs one with a replica, and one with two.")
	}
	h := &badHour{random: rand.New(rand.NewPCG(o.Seed, 0)), only: only, rows: w.Rows}
	h.prepare(&o, w)
	if w.Stock {
		if report.Stock, err = h.timeStock(ctx, o); err != nil {
			return report, fmt.Errorf("on PostgreSQL alone: %w", err)
		}
	}
	h.random = rand.New(rand.NewPCG(o.Seed, 1))
	if h.run, err = start(ctx, o); err != nil {
		return report, err
	}
	err = h.play(ctx, &report)
	return report, errors.Join(err, h.close())
}

func (h *badHour) prepare(o *Options, w WeekOptions) {
	o.compressWeek(w)
	o.switches, o.automaticFailover = true, true
	o.ReplicasOf, h.bulkNode = drawReplicas(h.random, o.Nodes), h.random.IntN(o.Nodes)
	// A dead replica's slot must outlast its absence, as an operator would see to.
	o.Settings = append([]string{"max_slot_wal_keep_size = 16GB"}, o.Settings...)
	largeTables := o.Populate
	o.Populate = func(ctx context.Context, lab *rig.Lab) (err error) {
		if h.wants(choresEvent) {
			err = largeTables(ctx, lab)
		}
		if err == nil && h.wants(bulkUpdateEvent) {
			err = trial.Exec(ctx, lab.Leaders(topology.East)[h.bulkNode].Conninfo, bulkTable(h.rows)...)
		}
		return err
	}
}

func (h *badHour) play(ctx context.Context, report *BadHourReport) error {
	securedSoFar, err := h.watchSecured(ctx)
	if err != nil {
		return err
	}
	defer securedSoFar()
	load, err := h.StartLoad(ctx, payments.Load{Rate: h.Rate, Workers: Workers(h.Rate, h.Nodes), Warm: 4})
	if err != nil {
		return err
	}
	if err := trial.Sleep(ctx, h.Warmup); err != nil {
		return err
	}
	// A run that fails still prints the events so far, since they may be the reason.
	var failure error
	window, err := h.measureWhile(ctx, func() error {
		unready := h.watchReadiness(ctx)
		failure = spreadOver(ctx, h.For, h.steps(report))
		report.UnreadySeconds = unready().Round(100 * time.Millisecond).Seconds()
		if failure != nil {
			h.logf("%v", failure)
			return h.Lab.Mend(ctx)
		}
		return nil
	})
	if err = errors.Join(err, load.Finish()); err != nil {
		return errors.Join(failure, err)
	}
	for _, e := range report.Events {
		window.Except = append(window.Except, e.span)
	}
	if err := h.addFigures(ctx, report, window.Tally, securedSoFar()); err != nil {
		return err
	}
	if failure == nil && h.wants(failoverEvent) {
		var event EventReport
		event, failure = h.loseRegion(ctx, window.Tally)
		report.Events = append(report.Events, event)
	}
	report.Report, err = h.score(ctx, window, func(verdict *oracle.Verdict) { h.judgeWeek(ctx, verdict, failure) })
	report.Workload = BadHourWorkload
	report.CPUPerMillion = CPU{} // that of a killed process is gone with it
	return err
}

// steps has the events in a random order, and the chores in theirs between them. Each adds itself to the report.
func (h *badHour) steps(report *BadHourReport) (steps []func(context.Context) error) {
	all := slices.DeleteFunc(events(report.Stock), func(e event) bool { return !h.wants(e.name) })
	h.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	ordinary := slices.DeleteFunc(chores(), func(c chore) bool { return c.bulk || !h.wants(choresEvent) })
	for i := range max(len(all), len(ordinary)) {
		if i < len(ordinary) {
			steps = append(steps, h.choreStep(ordinary[i], h.rows, &report.Chores))
		}
		if i < len(all) {
			steps = append(steps, h.eventStep(all[i], &report.Events))
		}
	}
	return steps
}

func (h *badHour) eventStep(e event, done *[]EventReport) func(context.Context) error {
	return func(ctx context.Context) error {
		h.logf("event: %s", e.name)
		from := trial.Now()
		err := e.play(h, ctx)
		if err == nil {
			err = errors.Join(trial.Until(ctx, choreCatchUp, h.replicator.catchUp), trial.Sleep(ctx, aftermath))
		}
		*done = append(*done, EventReport{Name: e.name, Goal: e.goal, span: measure.Span{From: from, To: trial.Now()}})
		if err != nil {
			return fmt.Errorf("%s: %w", e.name, err)
		}
		return nil
	}
}

// watchReadiness asks "tidemark status" about once a second. The function that it gives ends the watch, and tells for how long
// there was no answer that a failover is ready.
func (h *badHour) watchReadiness(ctx context.Context) func() time.Duration {
	ctx, stop := context.WithCancel(ctx)
	var unready time.Duration
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for last := time.Now(); trial.Sleep(ctx, time.Second) == nil; last = time.Now() {
			var told struct {
				Ready bool `json:"failover_ready"`
			}
			_ = h.Tidemark(ctx, h.Standby(), &told, "status") // it fails if the fleet is unwell, and still answers
			if !told.Ready && ctx.Err() == nil {
				unready += time.Since(last)
			}
		}
	})
	return func() time.Duration {
		stop()
		watcher.Wait()
		return unready
	}
}
