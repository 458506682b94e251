package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// This is the run's side of a timetable: it plays the chores and the events that need only SQL, and watches the others happen.

// enrol fills a new deployment, and waits for what a lab on one machine has when it is up: the replicas' slots, and base snapshots.
func enrol(ctx context.Context, lab rig.Options, layout payments.Layout, spread *topology.Topology) (*trial.Trial, error) {
	t, err := trial.Enrol(ctx, lab, layout, spread)
	if err != nil {
		return nil, err
	}
	lab.Progress("waiting for the replicas and the archive")
	ctx, cancel := context.WithTimeout(ctx, choreCatchUp)
	defer cancel()
	for _, server := range t.Lab.Servers() {
		if !server.Leader && err == nil {
			err = t.Lab.AwaitWhole(ctx, server.Cluster+"-"+server.Node)
		}
	}
	if err != nil || spread.Archive == "" {
		return t, err
	}
	return t, trial.Until(ctx, choreCatchUp, func(ctx context.Context) error {
		var told struct {
			Alone map[string]any `json:"secured_alone"`
		}
		err := errors.Join(trial.Sleep(ctx, time.Second), t.Tidemark(ctx, t.Standby(), &told, "status"))
		if err == nil && len(told.Alone) > 0 {
			err = fmt.Errorf("the archive does not cover %v", told.Alone)
		}
		return err
	})
}

// keepTimetable starts no turn before its time.
func (h *badHour) keepTimetable(ctx context.Context, begin time.Time, report *BadHourReport) error {
	turns := h.timetable(h.Options, report.Stock)
	defer h.followLeaders(ctx, turns)()
	for _, turn := range turns {
		due := begin.Add(turn.at)
		if late := time.Since(due); late > time.Second {
			h.logf("%s is %v late", turn.name(), late.Round(time.Second))
		}
		if err := trial.Sleep(ctx, time.Until(due)); err != nil {
			return err
		}
		if turn.orders != nil {
			turn.event.play = func(h *badHour, ctx context.Context) error {
				return errors.Join(h.announce(turn.orders...), h.awaitReturn(ctx, turn.victims, due))
			}
		}
		err := h.step(turn, report)(ctx)
		if n := len(report.Events); turn.orders != nil {
			// The orders did not wait for a turn that was late.
			report.Events[n-1].span.From = due.UnixMicro()
			if n > 1 {
				report.Events[n-1].span.From = max(due.UnixMicro(), report.Events[n-2].span.To)
			}
		}
		if err != nil {
			return err
		}
	}
	return trial.Sleep(ctx, time.Until(begin.Add(h.For)))
}

// followLeaders keeps asking who leads the nodes that are harmed, since a turn that is late would otherwise wait for a leader that the next
// orders have taken away. The function that it gives ends that.
func (h *badHour) followLeaders(ctx context.Context, turns []turn) (stop func()) {
	harmed := []string{}
	for _, turn := range turns {
		for _, victim := range turn.victims {
			harmed = append(harmed, victim.Place())
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	asking.Go(func() {
		for trial.Sleep(ctx, 2*time.Second) == nil {
			if err := h.Lab.FindLeaders(ctx, harmed...); err != nil {
				h.logf("%v", err)
			}
		}
	})
	return func() {
		cancel()
		asking.Wait()
	}
}

func (h *badHour) announce(orders ...Order) error {
	for _, order := range orders {
		h.logf("order: %v on %v", order.Do, order.Hosts)
		if h.Obey == nil {
			continue
		}
		if err := h.Obey(order); err != nil {
			return err
		}
	}
	return nil
}

// startSlack is how early a process's start may seem. The kernel gives the time of its boot in whole seconds.
const startSlack = 2 * time.Second

// awaitReturn waits until the victims have started anew, and their nodes are whole. So a run whose orders nobody carries out fails.
func (h *badHour) awaitReturn(ctx context.Context, victims []topology.Process, harmed time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, h.minute()+2*trial.Patience)
	defer cancel()
	for _, victim := range victims {
		if victim.Kind == topology.Etcd { // it does not tell strangers when it started
			if err := trial.Sleep(ctx, time.Until(harmed.Add(h.briefly()))); err != nil {
				return err
			}
		}
		err := trial.Until(ctx, time.Hour, func(ctx context.Context) error {
			started, err := h.startOf(ctx, victim)
			if err == nil && started.Before(harmed.Add(-startSlack)) {
				err = fmt.Errorf("%s has run since %v, so the orders were not carried out", victim.ID(), started)
			}
			return err
		})
		if err == nil && victim.Kind == topology.Server {
			err = h.Lab.AwaitWhole(ctx, victim.Place())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

var startMetric = regexp.MustCompile(`(?m)^process_start_time_seconds .*`)

// startOf asks a process when it started. A member of etcd that listens counts as new.
func (h *badHour) startOf(ctx context.Context, p topology.Process) (time.Time, error) {
	switch p.Kind {
	case topology.Server:
		return trial.Ask[time.Time](ctx, h.Topology.Conninfo(p, pgserver.Superuser, ""), "SELECT pg_postmaster_start_time()")
	case topology.Etcd:
		if !rig.Listens(ctx, p) {
			return time.Time{}, fmt.Errorf("%s does not listen", p.ID())
		}
		return time.Now(), nil
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.Address(p.HTTPPort)+"/metrics", nil)
	if err != nil {
		return time.Time{}, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return time.Time{}, err
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	var seconds float64
	if err == nil {
		_, err = fmt.Sscanf(string(startMetric.Find(metrics)), "process_start_time_seconds %g", &seconds)
	}
	return time.UnixMilli(int64(seconds * 1000)), err
}

// askForLoss has the primary's region lose its power, and gives the last time at which all its servers were seen. The function has it
// mended.
func (h *badHour) askForLoss(ctx context.Context) (seen int64, mend func() error, err error) {
	region := &paper{topology: h.Topology, turn: &turn{event: &event{name: failoverEvent}}}
	_, _ = region.Kill(ctx, h.Primary()), region.Start(ctx, h.Primary())
	seen = trial.Now()
	if err := h.announce(region.turn.orders[0]); err != nil {
		return 0, nil, err
	}
	err = trial.Until(ctx, 2*trial.Patience, func(ctx context.Context) error {
		asked := trial.Now()
		for _, server := range region.find("server:" + h.Primary()) {
			if !rig.Listens(ctx, server) {
				return ctx.Err()
			}
		}
		seen = asked
		return errors.Join(fmt.Errorf("nobody has cut the power of %s", h.Primary()), trial.Sleep(ctx, time.Second/2))
	})
	return seen, func() error {
		return errors.Join(h.announce(region.turn.orders[1]), h.awaitAnswers(ctx, region.turn.victims))
	}, err
}

// awaitAnswers waits until each of some processes has answered.
func (h *badHour) awaitAnswers(ctx context.Context, processes []topology.Process) error {
	return trial.Until(ctx, 2*trial.Patience, func(ctx context.Context) error {
		for ; len(processes) > 0; processes = processes[1:] {
			if _, err := h.startOf(ctx, processes[0]); err != nil {
				return err
			}
		}
		return nil
	})
}
