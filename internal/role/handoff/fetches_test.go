package handoff

import (
	"context"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// keepingCoordinator has n0's frames from 90 to 200.
type keepingCoordinator struct{ wire.UnimplementedStatusServer }

func (keepingCoordinator) Describe(context.Context, *wire.StatusRequest) (*wire.ProcessStatus, error) {
	return &wire.ProcessStatus{SecondSpools: []*wire.Kept{{Node: "n0", Reign: 1, Starts: 90, Durable: 200, Received: 200}}}, nil
}

func TestANodeWithTablesAndNoSpoolYetIsExpectedToFetch(t *testing.T) {
	p := plannerBeside(t, keepingCoordinator{}, "")
	var now store.Overview
	now.Role, now.Secured = eastIsPrimary, 200
	now.Role.Reign, now.Head.U = 1, 100
	expected := func(way Way) int64 {
		status := &wire.ProcessStatus{Applying: &wire.Applying{}}
		p.expectFetches(t.Context(), now, Ways{way}, map[fleet.ServerName]*wire.ProcessStatus{now.Leader("west", "n0"): status})
		return status.Applying.Received
	}
	pgtest.Eventually(t, "the second spool counts", func() bool { return expected(Way{Node: "n0", Source: FromTables}) == 200 })
	if reach := expected(Way{Node: "n0", Source: FromArchive}); reach != 0 {
		t.Errorf("a node with no tables is expected to fetch through %d", reach)
	}
}
