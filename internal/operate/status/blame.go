package status

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/redact"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Blame says what holds sync points back in a stall, in words that a viewer may read. If that is over, it says what the stall's
// slowest sync point waited for. It redacts the survey.
func Blame(s *Survey, stall store.Stall) (blame store.Blame, known bool) {
	s.Redact()
	d := diagnose(s)
	h, known := d.pastHoldup(stall)
	if now := d.report.HoldingBack; stall.Ongoing && len(now) > 0 && (!known || now[0].Code != codePublishSlow) {
		h, known = now[0], true
	}
	return store.Blame{Node: h.Node, Stage: string(h.Stage), Code: h.Code, Cause: redact.Text(h.Cause), Table: h.Table, Statement: h.Statement}, known
}

// Redact takes PostgreSQL's messages out of the answers. It must come before a report is made, whose sentences take those messages in.
func (s *Survey) Redact() {
	for _, answer := range s.Agents {
		redact.All(answer.Status)
	}
	for _, answer := range s.Coordinators {
		redact.All(answer.Status)
	}
}

// pastHoldup goes by the coordinator's trace, and by the last long batch of the node that it names.
func (d *diagnosis) pastHoldup(stall store.Stall) (Holdup, bool) {
	points := d.Coordinators[d.report.Coordinator].Status.GetLatePoints()
	i := slices.IndexFunc(points, func(p *wire.SlowPoint) bool {
		before := fleet.Timestamp(p.After).Time()
		return before.Add(millis(p.AgeMs)).After(stall.Began) && (stall.Ongoing || before.Add(time.Second).Before(stall.End()))
	})
	if i < 0 {
		return Holdup{}, false
	}
	h := Holdup{Node: fleet.NodeName(points[i].Node), Stage: d.stageOf(points[i])}
	h.Code = string(h.Stage) + "_slow"
	h.Cause = fmt.Sprintf("%s took %s longer than usual", doing[h.Stage], span(millis(points[i].ExcessMs)))
	d.nameWork(&h, d.At.Sub(stall.Began))
	return h, true
}

var doing = map[Stage]string{
	StageMark: "the primary's mark", StageShip: "decoding and sending", StageLink: "the way to the standby",
	StageClock: "checking a node's clock", StageApply: "applying a batch", StagePublish: "storing the sync point in etcd",
}

// nameWork adds the table and the statement that keep a holdup's node busy, or have done so within a span.
func (d *diagnosis) nameWork(h *Holdup, within time.Duration) {
	i := slices.IndexFunc(d.pairs, func(p pair) bool { return p.name == h.Node })
	if i < 0 || !slices.Contains(codesOfWork, h.Code) {
		return
	}
	p := d.pairs[i]
	if b := p.standby.database().GetBlocker(); h.Code == codeLockWait {
		h.Statement = b.GetStatement()
		if len(b.GetShards()) > 0 {
			h.Table = b.Shards[0] + "." + b.Table
		}
		return
	}
	if work := p.progress().GetWork(); work != nil && millis(work.EndedMs) <= within {
		h.Table, h.Statement = work.Table, work.Statement
	}
	// The primary has the text of a statement whose rows are all that the standby gets.
	if writer := p.primary.database().GetOldestWriter(); h.Stage != StageApply {
		h.Statement = cmp.Or(writer.GetStatement(), h.Statement)
	}
}

// Work puts the statement and the table in one line.
func (h Holdup) Work() string {
	if h.Table == "" {
		return h.Statement
	}
	return fmt.Sprintf("%s (table %s)", h.Statement, h.Table)
}

// codesOfWork are those of the holdups that a statement can cause.
var codesOfWork = []string{codeLockWait, "long_statement", "hot_shard", "apply_slow", "ship_behind", "ship_slow", "link_slow", "mark_slow", "marks_late"}
