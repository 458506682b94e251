package archiver

import (
	"context"
	"errors"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
)

// errWithoutNode ends the walk in LastPoint.
var errWithoutNode = errors.New("this sync point does not cover the node")

// LastPoint gives the last sync point that covers a node of role.Keepers. q is on that node's server in its keeper.
//
// If etcd's note of it was lost, the ledger still shows it. Every marker that the node has stored covers it, and so do those that
// follow, until one counts fewer nodes.
func LastPoint(ctx context.Context, cfg *config.Config, s *store.Store, role fleet.Role, node fleet.NodeName, q database.Querier) (fleet.Marker, error) {
	noted, err := s.LastPoints(ctx, role)
	last := noted[node]
	if err != nil || last.Number != 0 {
		return last, err
	}
	number, err := history.LastMarker(ctx, q)
	if err != nil {
		return last, err
	}
	stored, err := history.Markers(ctx, q, number, 1)
	if err != nil {
		return last, err
	}
	if len(stored) == 0 {
		return last, problem.New(archive.NotYet, "cannot tell the last sync point of the retired node %q: etcd has lost it, and its server has stored none", node).
			WithHint(`Bring back that server's disk. "tidemark archive list" shows which sync points can be restored without it.`)
	}
	last = stored[0]
	head, err := s.Head(ctx)
	if err != nil {
		return last, err
	}
	err = ledger.NewCursor(s, ledger.NewOlder(cfg), last.Number+1).ReadThrough(ctx, head, func(m fleet.Marker) error {
		if m.Nodes < last.Nodes {
			return errWithoutNode
		}
		last = m
		return nil
	})
	if errors.Is(err, errWithoutNode) {
		return last, nil
	}
	return last, err
}

// StoreMarkersThrough gives a retired node's standby the markers that its session did not live to store, up to the last
// that covers it. The others have gone on without it, so etcd may no longer have them.
func StoreMarkersThrough(ctx context.Context, cfg *config.Config, recent ledger.Recent, q database.Querier, last fleet.Marker) error {
	stored, err := history.LastMarker(ctx, q)
	if err != nil || stored >= last.Number {
		return err
	}
	// A session seals only a few hundred batches ahead of its markers. Any that lie further back are not of its batches.
	from := last.Number + 1 - min(last.Number-stored, archive.MaxSegmentMarkers)
	var missed []fleet.Marker
	if err := ledger.NewCursor(recent, ledger.NewOlder(cfg), from).OrLater().ReadThrough(ctx, last, func(m fleet.Marker) error {
		missed = append(missed, m)
		return nil
	}); err != nil {
		return err
	}
	return history.SaveMarkers(ctx, q, missed)
}
