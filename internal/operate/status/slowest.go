package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/syncpoint/trace"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// shownWaits fit on one line.
const shownWaits = 2

// Wait is what some of the slowest 1% of the recent sync points waited for. Node is empty at the stage of publishing.
type Wait struct {
	Node   fleet.NodeName `json:"node"`
	Stage  Stage          `json:"stage"`
	Points int            `json:"points"`
	// AgeMillis is the highest age that the standby reached by it.
	AgeMillis int64 `json:"age_ms"`
}

// describeSlowest groups the slowest sync points by their cause, the most frequent first.
func (d *diagnosis) describeSlowest() {
	waits := []Wait{}
	for _, p := range d.Coordinators[d.report.Coordinator].Status.GetSlowPoints() {
		node, stage := fleet.NodeName(p.Node), d.stageOf(p)
		if i := slices.IndexFunc(waits, func(w Wait) bool { return w.Node == node && w.Stage == stage }); i >= 0 {
			waits[i].Points++
		} else {
			waits = append(waits, Wait{Node: node, Stage: stage, Points: 1, AgeMillis: p.AgeMs})
		}
	}
	slices.SortStableFunc(waits, func(a, b Wait) int { return cmp.Compare(b.Points, a.Points) })
	d.report.Slowest = waits
}

func (d *diagnosis) stageOf(p *wire.SlowPoint) Stage {
	var mark *wire.LateMark
	if i := slices.IndexFunc(d.pairs, func(twins pair) bool { return string(twins.name) == p.Node }); i >= 0 {
		mark = trace.Explanation(p, d.pairs[i].primary.Status.GetShipping().GetLateMarks())
	}
	switch {
	case p.Stage == wire.SlowPoint_PUBLISH:
		return StagePublish
	case p.Stage == wire.SlowPoint_VERDICT:
		return StageClock
	case p.Stage == wire.SlowPoint_APPLY:
		return StageApply
	case mark == nil:
		return StageLink
	case mark.ShipMs > mark.HeldMs:
		return StageShip
	}
	return StageMark
}

func (r *Report) printSlowest(w io.Writer, limit int) {
	total := 0
	for _, wait := range r.Slowest {
		total += wait.Points
	}
	var causes []string
	for _, wait := range r.Slowest[:min(limit, len(r.Slowest))] {
		cause := string(wait.Stage)
		if wait.Node != "" {
			cause += " on " + string(wait.Node)
		}
		causes = append(causes, fmt.Sprintf("%s (%d%%, age up to %s)", cause, 100*wait.Points/total, span(millis(wait.AgeMillis))))
	}
	if len(causes) > 0 {
		fmt.Fprintf(w, "The slowest 1%% of sync points waited for %s\n", strings.Join(causes, ", "))
	}
}
