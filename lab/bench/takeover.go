package bench

import (
	"context"
	"errors"

	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// failoverEvent comes after the window. There is no standby until the rejoin, so only its gap is measured.
const failoverEvent = "failover"

// loseRegion kills the primary's region under load, and leaves the rest to the automatic failover.
func (h *badHour) loseRegion(ctx context.Context, window measure.Tally) (e EventReport, err error) {
	e = EventReport{Name: failoverEvent, Goal: Strain{Gap: 10_000}}
	// The window's sync points can be read only until the standby is promoted.
	if err := (tidemark{Trial: h.Trial}).capturePoints(ctx, window.From, window.To); err != nil {
		return e, err
	}
	load, err := h.StartLoad(ctx, payments.Load{Rate: h.Rate, Workers: h.workers(h.Rate, h.Nodes), Warm: 4})
	if err = errors.Join(err, trial.Sleep(ctx, h.Warmup)); err != nil {
		return e, err
	}
	h.logf("event: %s", e.Name)
	var mend func() error
	if e.span.From, mend, err = h.killRegion(ctx); err != nil {
		return e, err
	}
	failover, _, err := h.AwaitTakeover(ctx, e.span.From)
	err = errors.Join(err, trial.Sleep(ctx, aftermath))
	e.span.To = trial.Now()
	if err = errors.Join(err, load.Finish(), mend()); err != nil {
		return e, err
	}
	pulses, err := h.pulses(e.span)
	if err == nil {
		e.judge(pulses)
		_, err = h.RejoinAfter(ctx, failover)
	}
	return e, err
}

// killRegion gives a time before the primary was lost, and a function that brings it back.
func (h *badHour) killRegion(ctx context.Context) (before int64, mend func() error, err error) {
	if h.Topology != nil {
		return h.askForLoss(ctx)
	}
	before = trial.Now()
	return before, func() error { return h.Lab.Mend(ctx) }, h.Lab.Kill(ctx, h.Primary())
}
