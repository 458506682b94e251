package handoff

import (
	"context"
	"math"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/archiver"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// RequireReplaceable refuses a new copy of a standby's node that would end a base snapshot or a salvage, since published sync points
// need those. It waits up to patience for them to finish, and calls waiting first. q is on leader.
//
// Segments need no check, because the node's agent saves those before it gives up its history.
func (p Planner) RequireReplaceable(ctx context.Context, q database.Querier, leader config.Server, role fleet.Role, patience time.Duration, waiting func()) error {
	if p.Config.Archive.URL == "" {
		return nil
	}
	giveUp := time.Now().Add(patience)
	for told := false; ; told = true {
		why := p.replacingObstacle(ctx, q, leader, role)
		if why == "" {
			return context.Cause(ctx)
		}
		if time.Now().After(giveUp) {
			return problem.New(problem.Refused, "cannot copy node %q again yet: some published sync points could then never be restored", leader.Node).
				WithDetail("%s. Nothing was changed.", why).
				WithHint(`Run this again once "tidemark status" shows that they are archived. If you cannot wait, pass --accept-unarchived.`)
		}
		if !told {
			waiting()
		}
		if err := supervise.Pause(ctx, lookEvery); err != nil {
			return err
		}
	}
}

// replacingObstacle says what a new copy would end, or is empty.
func (p Planner) replacingObstacle(ctx context.Context, q database.Querier, leader config.Server, role fleet.Role) string {
	const unreadable = "Its books could not be read: "
	alone := config.Cluster{Nodes: []config.Node{{Name: leader.Node, Servers: []config.Server{leader}}}}
	status := p.askAgents(ctx, alone)[leader.Name]
	salvaging, err := initcopy.Salvaging(ctx, q)
	if err != nil {
		return unreadable + err.Error()
	}
	first, err := archiver.FirstUnbroken(ctx, q)
	if err != nil {
		return unreadable + err.Error()
	}
	unbasedFrom, err := archiver.UnbasedFrom(ctx, q, role)
	if err != nil {
		return unreadable + err.Error()
	}
	// The copy destroys the replicas' history too, and only the twin of a node without replicas fetches what the archive lacks.
	failure := problem.Code(archiveChore(status).GetFailure().GetCode())
	if len(p.Config.Cluster(leader.Cluster).Node(leader.Node).Servers) > 1 && first.Number != 0 && (failure == archive.Unavailable || failure == archiver.Behind) {
		return "The archive lacks its last sync points, which only its leader's state_dir would then have"
	}
	return endedByCopy(historyStart{first: first.Number, unbasedFrom: unbasedFrom}, salvaging, status, role)
}

// endedByCopy is replacingObstacle's judgement. status is nil if the node's agent does not answer.
func endedByCopy(start historyStart, salvaging bool, status *wire.ProcessStatus, role fleet.Role) string {
	// A sync point may come to cover the present copy at any moment, so it counts as covered.
	covered := Plan{Role: role, Head: fleet.Marker{U: math.MaxInt64}}
	switch {
	case salvaging || status.GetApplying().GetCopy().GetStage() == initcopy.StageSalvage:
		return "It is salvaging the sync points that it had not archived"
	case status.GetApplying().GetFailure().GetCode() == string(archiver.Awaited):
		return "It waits for the archive, which lacks its last sync points"
	case start.owesBase(archiveChore(status), covered, time.Now()):
		return "The archive has no base snapshot of its present copy"
	}
	return ""
}
