package handoff

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/audit/archive"
	"github.com/tidemark-db/tidemark/internal/audit/archiver"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// RequireArchived refuses a handoff after which some published sync points could never be restored. It waits up to patience for
// that to pass. There are two such handoffs:
//
//   - A switchover ends a base snapshot that the newest sync points need, since a primary takes none.
//   - A failover to an earlier point undoes the later ones, and cannot wait for an archive that is failing.
func (p Planner) RequireArchived(ctx context.Context, plan Plan, kind fleet.HandoffKind, patience time.Duration) error {
	goesBack := plan.Course == fleet.Across && plan.Target.Number != 0 && plan.Target.Number < plan.Head.Number
	if p.Config.Archive.URL == "" || !goesBack && (kind != fleet.Switchover || plan.Begun || plan.Needless) {
		return nil
	}
	for giveUp := time.Now().Add(patience); ; {
		statuses := p.askAgents(ctx, p.Config.Cluster(plan.Role.Standby))
		var why string
		for server, status := range statuses {
			if obstacle := unarchived(status.GetChores(), goesBack, plan.Head); obstacle != "" {
				why = fmt.Sprintf("%s: %s", server, obstacle)
			}
		}
		if why == "" {
			return nil
		}
		if time.Now().After(giveUp) {
			return problem.New(problem.Refused, "cannot hand over to %q yet: some published sync points could then never be restored", plan.Role.Standby).
				WithDetail("%s. Nothing was changed.", why).
				WithHint(`Run this again once "tidemark status" shows that they are archived. If you cannot wait, pass --accept-unarchived.`)
		}
		if err := supervise.Pause(ctx, lookEvery); err != nil {
			return err
		}
	}
}

// unarchived says why one agent's archiving stands in the way, or is empty.
func unarchived(chores []*wire.Chore, goesBack bool, head fleet.Marker) string {
	for _, chore := range chores {
		code := problem.Code(chore.GetFailure().GetCode())
		switch {
		case chore.Name != wire.ChoreArchive:
		case !goesBack && chore.AwaitsBase:
			return "the archive is waiting for a base snapshot, which a switchover would end"
		case goesBack && chore.Point < head.Number && (code == archive.Unavailable || code == archiver.Behind):
			return chore.Failure.Fact
		}
	}
	return ""
}
