package bench

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// secondsAllowed is how long age may be over 1 s, if p99 is to be 1 s over an hour.
const secondsAllowed = 36

// EventReport is one event, from its start until the standby had caught up.
type EventReport struct {
	Name string `json:"name"`
	Strain
	SecondsOver1 float64 `json:"age_over_1s_seconds"`
	Goal         Strain  `json:"goal"`
	Met          bool    `json:"met"`

	span measure.Span
}

// BadHourReport is a Report whose ages are of the whole window, and whose traffic is of the time outside the events.
type BadHourReport struct {
	WeekReport
	Events []EventReport `json:"events"`
	Calm   measure.Age   `json:"outside_events"`
	Stock  StockTimes    `json:"stock"`
	// UnreadySeconds is for how long failover_ready was not true.
	UnreadySeconds float64 `json:"failover_unready_seconds"`
	Replicas       []int   `json:"replicas"` // of each node
	DataMiB        int64   `json:"data_mib"` // on the primary's leaders, at the end
}

func (r BadHourReport) eventTable() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%-23s %16s %18s %16s %10s\n", "event", "age ms (goal)", "secured ms (goal)", "gap ms (goal)", "s over 1 s")
	for _, e := range r.Events {
		beside := func(figure, goal float64) string {
			if goal == 0 {
				return "not judged"
			}
			return fmt.Sprintf("%.0f (%.0f)", figure, goal)
		}
		fmt.Fprintf(&b, "%-23s %16s %18s %16s %10.1f", e.Name, beside(e.Age, e.Goal.Age), beside(e.Secured, e.Goal.Secured), beside(e.Gap, e.Goal.Gap), e.SecondsOver1)
		if !e.Met {
			b.WriteString("  missed")
		}
		b.WriteString("\n")
	}
	return b.String()
}

func (r BadHourReport) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%v\n%s", r.WeekReport, r.eventTable())
	fmt.Fprintf(&b, "in force  replicas %v; the archive; %d MiB of data\n", r.Replicas, r.DataMiB)
	fmt.Fprintf(&b, "stock     commit p99 %.2f ms, a planned move %.0f ms, the bulk update %.0f ms\n", r.Stock.CommitP99, r.Stock.Move, r.Stock.BulkUpdate)
	fmt.Fprintf(&b, "outside   the events: age %v; commit p99 %.2f ms\n", r.Calm, r.CommitP99)
	fmt.Fprintf(&b, "failover  not ready for %.1f s\n", r.UnreadySeconds)
	fmt.Fprintf(&b, "bad hour  %.1f s over 1 s, of %d allowed", r.SecondsOver1, secondsAllowed)
	if r.Seconds < (ShortestBadHour-time.Second).Seconds() || len(r.Events) <= len(events(r.Stock)) || len(r.Chores) == 0 {
		b.WriteString("; but this window is short or lacks events, and so has no score")
	}
	return b.String()
}

// addFigures fills in all that the Report lacks. The loads must have ended.
func (h *badHour) addFigures(ctx context.Context, report *BadHourReport, window measure.Tally, secured []measure.Progress) error {
	ages, securedAges, err := h.ages(window, secured)
	if err != nil {
		return err
	}
	pulses, err := h.pulses(measure.Span{From: window.From, To: window.To})
	if err != nil {
		return err
	}
	if h.Series != "" { // now, in case the run does not come to its end
		if err := trial.WriteSeries(h.Series, ages); err != nil {
			return err
		}
	}
	report.Rows, report.Calm = h.rows, ages.Outside(window.Except)
	report.addAges(ages, securedAges)
	for i := range report.Events {
		e := &report.Events[i]
		age := ages.Between(e.span.From, e.span.To).Summary()
		e.Age, e.SecondsOver1 = age.Max, age.SecondsOver1
		e.Secured = securedAges.Between(e.span.From, e.span.To).Summary().Max
		e.judge(pulses)
	}
	h.logf("not yet checked: age %v; outside the events %v\n%s", ages.Summary(), report.Calm, report.eventTable())
	for node, server := range h.Lab.Leaders(h.Primary()) {
		size, err := trial.Ask[int64](ctx, server.AdminConninfo, `SELECT pg_database_size(current_database())`)
		if err != nil {
			return err
		}
		report.Replicas, report.DataMiB = append(report.Replicas, h.ReplicasOf[node]), report.DataMiB+size>>20
	}
	return nil
}

// judge adds the gap, and compares the figures with their goals.
func (e *EventReport) judge(pulses map[string]*measure.Pulse) {
	for _, pulse := range pulses {
		e.Gap = max(e.Gap, measure.Milliseconds(pulse.LongestGap(e.span)))
	}
	e.Met = e.Age <= e.Goal.Age && e.Secured <= e.Goal.Secured && e.Gap <= e.Goal.Gap
}

// pulses tells when each node acknowledged a commit, on any of its servers in either region.
func (h *badHour) pulses(window measure.Span) (map[string]*measure.Pulse, error) {
	byNode, byServer := map[string]*measure.Pulse{}, map[string]*measure.Pulse{}
	for _, server := range h.Lab.Servers() {
		if byNode[server.Node] == nil {
			byNode[server.Node] = measure.NewPulse(window)
		}
		byServer[server.Name] = byNode[server.Node]
	}
	return byNode, payments.ReadRecords(h.Record.TransferFiles(), func(t *payments.Transfer) {
		if t.Outcome == payments.Acknowledged {
			byServer[t.Server].Add(t.Ended)
		}
	})
}
