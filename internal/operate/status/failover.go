package status

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func (s *Survey) readRecords(ctx context.Context, from *store.Store, role fleet.Role) {
	if records, err := handoff.ReadRecords(ctx, from, role); err == nil {
		s.Records = &records
	}
}

// Objections are those that a failover with no consent would meet, if the primary were lost now.
func (s *Survey) Objections() handoff.Objections {
	heard := handoff.Hearing{
		Config: s.Config, Overview: s.Overview, Records: s.Records, Agents: map[fleet.ServerName]*wire.ProcessStatus{},
		Unwatched: s.Unwatched, Contradiction: s.Contradiction, At: s.At, Took: s.took,
	}
	if s.EtcdErr != nil {
		heard.Records = nil
	}
	for name, answer := range s.Agents {
		heard.Agents[name] = answer.Status
	}
	return handoff.Outlook(heard).Objections(handoff.Wish{})
}

// describeFailover says whether a failover would go ahead, and what it would lose.
func (d *diagnosis) describeFailover() {
	r := d.report
	r.Objections = d.Objections()
	r.FailoverReady = len(r.Objections) == 0
	d.describeAutomatic()
	last := d.FinalRenewal
	if d.Pulse != nil {
		last = &d.Pulse.Last
	}
	kept, age := r.Secured, r.SecuredAgeMillis
	if len(r.Away) > 0 { // nothing can apply what that node has secured
		kept, age = d.Head.U, r.AgeMillis
	}
	switch {
	case d.Head.Number == 0:
	case r.PrimaryState == PrimaryAlive: // its last renewal is now
		r.CostMillis = new(age)
	case last != nil:
		if cost, known := handoff.Cost(*last, kept); known {
			r.CostMillis = new(cost.Milliseconds())
		}
	}
}

// printFailover takes one line at most, unless all is set. While the primary is alive and nothing stands in the way it is silent.
func (r *Report) printFailover(w io.Writer, all bool) {
	var parts, flags []string
	if r.CostMillis != nil && r.PrimaryState == PrimaryLost {
		parts = append(parts, fmt.Sprintf("loses about %s of commits before the last renewal, and any after it", span(millis(*r.CostMillis))))
	}
	for _, o := range r.Objections {
		if o.Flag != "" && !slices.Contains(flags, o.Flag) {
			flags = append(flags, o.Flag)
		}
	}
	switch {
	case len(flags) > 0:
		parts = append(parts, "needs "+strings.Join(flags, " "))
	case !r.FailoverReady && (all || r.Verdict == Healthy): // otherwise the verdict says why
		parts = append(parts, "is not known to be ready")
	}
	if len(parts) == 0 {
		return
	}
	if fmt.Fprintf(w, "A failover %s", strings.Join(parts, ", and ")); !all && !r.FailoverReady {
		fmt.Fprint(w, `: "--all" says why`)
	}
	fmt.Fprintln(w)
	if all {
		printObjections(w, r.Objections)
	}
}

func printObjections(w io.Writer, all handoff.Objections) {
	for _, o := range all {
		fmt.Fprintf(w, "  %s [%s]\n  hint:  %s\n", o.Reason, o.Code, o.Hint)
	}
}
