package agent

import (
	"context"
	"sync"

	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/operate/probe"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// standing is the failure that keeps some work from going on, or nil. It is safe for concurrent use.
type standing struct {
	mu  sync.Mutex
	err error
}

func (s *standing) set(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = err
}

func (s *standing) get() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}

// describe is the agent's part of the answer to "tidemark status".
func (a *Agent) describe(ctx context.Context, status *wire.ProcessStatus) {
	a.database.Describe(ctx, status)
	if !status.Database.Replica {
		status.DutyFailure = probe.Failure(a.standing.get())
		status.LeaseFailure = probe.Failure(a.renewal.get())
	}
	status.LastObstacle = probe.Failure(a.obstacle.get()).GetFact()
	a.lastError.Describe(status)
	probe.DescribeTime(a.time, status)
	status.NodeKeys, status.UnencryptedArchive = identity.Generations(a.config), a.config.UnencryptedArchive
	status.StateDisk = probe.MeasureDisk(a.config.StateDir)
	status.Shipping = probe.Shipping(a.feed.Progress())
	status.Shipping.LateMarks = a.feed.LateMarks()
	applying := a.sessions.Progress()
	status.Applying, status.Point = probe.Applying(applying), wire.NewMarker(applying.Point)
	status.Applying.Sound = applying.Sound.Encode()
	status.SecondSpools = a.receiver.Keeper().Describe()
	status.Findings = a.inspector.Findings()
	status.MostSecured, status.Deputies = int64(applying.MostSecured), applying.Deputies
	status.Chores = append(status.Chores, probe.Scanning(a.audits.Scans()))
	if a.archiver.Enabled() {
		archived := a.archiver.Progress()
		status.Chores = append(status.Chores, &wire.Chore{Name: wire.ChoreArchive, Point: archived.Through.Number, Failure: probe.Failure(archived.Err),
			AwaitsBase: archived.AwaitsBase})
	}
}
