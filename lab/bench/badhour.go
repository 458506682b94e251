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
	// longSlots lets a dead replica's slot outlast its absence, as an operator would see to.
	longSlots = "max_slot_wal_keep_size = 16GB"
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
	hands    hands
	random   *rand.Rand
	only     []string
	rows     int
	bulkNode int
}

// workers allows for a real network, on which a commit with its replica takes several round trips.
func (h *badHour) workers(rate int64, nodes int) int {
	if h.Topology != nil {
		return 3 * Workers(rate, nodes)
	}
	return Workers(rate, nodes)
}

func (h *badHour) wants(name string) bool { return h.only == nil || slices.Contains(h.only, name) }

// newBadHour completes the options, and draws what the lab is made of.
func newBadHour(o *Options, w WeekOptions, only []string) (h *badHour, err error) {
	if o.Topology != nil {
		if o.ReplicasOf, err = replicasIn(o.Topology); err != nil {
			return nil, err
		}
		o.Nodes = len(o.ReplicasOf)
	}
	if i := slices.IndexFunc(only, func(name string) bool { return !slices.Contains(EventNames(), name) }); i >= 0 {
		return nil, problem.New(problem.BadConfig, "cannot find the event %q", only[i]).WithHint("Choose among %s.", strings.Join(EventNames(), ", "))
	} else if o.Nodes < 2 {
		return nil, problem.New(problem.BadConfig, "cannot play the bad hour on one node").WithHint("It needs one with a replica, and one with two.")
	}
	h = &badHour{random: rand.New(rand.NewPCG(o.Seed, 0)), only: only, rows: w.Rows}
	h.prepare(o, w)
	h.random = rand.New(rand.NewPCG(o.Seed, 1))
	return h, nil
}

// BadHour measures the age of the standby through the week's chores and these events, or all of them if none is named.
func BadHour(ctx context.Context, o Options, w WeekOptions, only []string) (report BadHourReport, err error) {
	h, err := newBadHour(&o, w, only)
	if err != nil {
		return report, err
	}
	if w.Stock && o.Topology == nil { // those machines have no second, plain lab
		if report.Stock, err = h.timeStock(ctx, o); err != nil {
			return report, fmt.Errorf("on PostgreSQL alone: %w", err)
		}
	}
	if h.run, err = start(ctx, o); err != nil {
		return report, err
	}
	h.hands = ownHands{h.Lab}
	err = h.play(ctx, &report)
	return report, errors.Join(err, h.close())
}

func (h *badHour) prepare(o *Options, w WeekOptions) {
	o.compressWeek(w)
	o.switches, o.automaticFailover = true, true
	if drawn := drawReplicas(h.random, o.Nodes); o.Topology == nil {
		o.ReplicasOf = drawn
	}
	h.bulkNode = h.random.IntN(o.Nodes)
	o.Settings = append([]string{longSlots}, o.Settings...)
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
	load, err := h.StartLoad(ctx, payments.Load{Rate: h.Rate, Workers: h.workers(h.Rate, h.Nodes), Warm: 4})
	if err != nil {
		return err
	}
	begin := time.Now().Add(h.Warmup)
	h.logf("the window begins at %.3f", float64(begin.UnixMilli())/1000)
	if err := trial.Sleep(ctx, h.Warmup); err != nil {
		return err
	}
	// A run that fails still prints the events so far, since they may be the reason.
	var failure error
	window, err := h.measureWhile(ctx, func() (err error) {
		unready := h.watchReadiness(ctx)
		failure, err = h.takeTurns(ctx, begin, report)
		report.UnreadySeconds = unready().Round(100 * time.Millisecond).Seconds()
		if failure != nil {
			h.logf("%v", failure)
		}
		return err
	})
	if err = errors.Join(err, load.Finish()); err != nil {
		return errors.Join(failure, err)
	}
	for i := range report.Events {
		e := &report.Events[i]
		e.span.From = max(e.span.From, window.From) // a timetable's first orders may be due a moment before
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

// A turn is a chore or an event.
type turn struct {
	chore chore
	event *event

	// The rest is filled in by a timetable.
	at      time.Duration
	orders  []Order
	victims []topology.Process
}

func (t turn) name() string {
	if t.event != nil {
		return t.event.name
	}
	return t.chore.name
}

// turns has the events in a random order, and the chores in theirs between them.
func (h *badHour) turns(stock StockTimes) (turns []turn) {
	all := slices.DeleteFunc(events(stock), func(e event) bool { return !h.wants(e.name) })
	h.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	ordinary := slices.DeleteFunc(chores(), func(c chore) bool { return c.bulk || !h.wants(choresEvent) })
	for i := range max(len(all), len(ordinary)) {
		if i < len(ordinary) {
			turns = append(turns, turn{chore: ordinary[i]})
		}
		if i < len(all) {
			turns = append(turns, turn{event: &all[i]})
		}
	}
	return turns
}

// step plays a turn, and adds it to the report.
func (h *badHour) step(t turn, report *BadHourReport) func(context.Context) error {
	if t.event != nil {
		return h.eventStep(*t.event, &report.Events)
	}
	return h.choreStep(t.chore, h.rows, &report.Chores)
}

// takeTurns plays the window. A lab of the run's own is mended after a failure, so that it can still be judged.
func (h *badHour) takeTurns(ctx context.Context, begin time.Time, report *BadHourReport) (failure, err error) {
	if h.Topology != nil {
		return h.keepTimetable(ctx, begin, report), nil
	}
	var steps []func(context.Context) error
	for _, turn := range h.turns(report.Stock) {
		steps = append(steps, h.step(turn, report))
	}
	if failure = spreadOver(ctx, h.For, steps); failure != nil {
		err = h.Lab.Mend(ctx)
	}
	return failure, err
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
// there was no answer that a failover is ready. Each change of the objections is logged, between the events that may explain it.
func (h *badHour) watchReadiness(ctx context.Context) func() time.Duration {
	ctx, stop := context.WithCancel(ctx)
	type objection struct{ Code, Reason string }
	var unready time.Duration
	var watcher sync.WaitGroup
	watcher.Go(func() {
		var before []objection
		for last := time.Now(); trial.Sleep(ctx, time.Second) == nil; last = time.Now() {
			var told struct {
				Ready      bool        `json:"failover_ready"`
				Objections []objection `json:"objections"`
			}
			_ = h.Tidemark(ctx, h.Standby(), &told, "status") // it fails if the fleet is unwell, and still answers
			if ctx.Err() != nil {
				return
			}
			if !told.Ready {
				unready += time.Since(last)
			}
			if !slices.EqualFunc(before, told.Objections, func(a, b objection) bool { return a.Code == b.Code }) {
				h.logf("failover_ready: %t %v", told.Ready, told.Objections)
			}
			before = told.Objections
		}
	})
	return func() time.Duration {
		stop()
		watcher.Wait()
		return unready
	}
}
