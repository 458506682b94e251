package status

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/store"
)

// hookLateAfter counts from the start of the epoch.
const hookLateAfter = 5 * time.Second

// describeHooks warns only of after_open. A switchover that before_seal has aborted leaves nothing to mend in a hurry.
func (d *diagnosis) describeHooks() {
	d.report.Hooks = d.HookRuns
	for _, run := range d.HookRuns {
		if run.Name != config.AfterOpenHook || run.Done || !handoff.OwesAfterOpen(d.Config.Hooks, d.Role) {
			continue
		}
		hint := fmt.Sprintf("Clients may not have been sent to %s. The coordinators run the hook until it succeeds, and their logs have its output.", d.Role.Primary)
		if run.Failures > 0 {
			d.warn("hook_failed", run.By, run.Failure, hint)
		} else if d.At.Sub(run.Since) > hookLateAfter {
			d.warn("hook_failed", run.By, unended(run), hint)
		}
	}
}

func unended(run store.HookRun) string {
	return fmt.Sprintf("the hook %q did not end in time", run.Name)
}

// printHooks tells of a before_seal that has aborted the last switchover, if nothing graver needs the room.
func (r *Report) printHooks(w io.Writer, all bool) {
	for _, run := range r.Hooks {
		if run.Name == config.BeforeSealHook && !run.Done && (all || len(r.HoldingBack) == 0) {
			fmt.Fprintf(w, "In the last switchover %s\n", cmp.Or(run.Failure, unended(run)))
		}
	}
}
