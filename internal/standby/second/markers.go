package second

import (
	"context"
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A node that has lost its disk makes the sync points that the archive lacks again, from the frames of a second spool. It also needs
// their markers, which say where each one ends. etcd keeps only the newest 2,000, and the older ones may have been on that disk alone.
// So a process whose spools wait for the archive copies the markers of the same span into its own folder, well before etcd drops them.
//
// Markers are the same for all nodes, so one set serves all the spools of a process. While the archive keeps up, none are copied.

// MarkersAt is the source of the markers that one process keeps beside its second spools.
func MarkersAt(t *transport.Transport, holder partner.Candidate) ledger.Source {
	return ledger.SourceFunc(func(ctx context.Context, from uint64, limit int) ([]fleet.Marker, error) {
		ctx, cancel := context.WithTimeout(ctx, streamTimeout)
		defer cancel()
		conn, err := t.Shared(holder.Address)
		if err != nil {
			return nil, err
		}
		run, err := wire.NewSecondSpoolClient(conn).Markers(ctx, &wire.MarkersRequest{From: from, Limit: uint32(limit)})
		if status.Code(err) == codes.Unimplemented {
			return nil, nil // a process of 0.4.0 keeps none
		}
		return markersOf(run), wire.FromStatus(err)
	})
}

// Markers implements wire.SecondSpoolServer.
func (k *Keeper) Markers(ctx context.Context, request *wire.MarkersRequest) (*wire.MarkerRun, error) {
	markers, err := k.markers.Markers(ctx, request.From, int(min(request.Limit, mostMarkersRead)))
	return newRun(markers), err
}

// KeptMarkers is the source of the markers beside all the second spools of this agent's node.
func (k *Keeper) KeptMarkers(role fleet.Role) ledger.Source {
	sources := []ledger.Source{k.markers}
	for _, c := range k.candidates(role) {
		sources = append(sources, MarkersAt(k.Transport, c))
	}
	return ledger.Any(sources...)
}

// keepMarkers returns when ctx ends. It looks once in the time in which a file's worth of sync points can be published.
func (k *Keeper) keepMarkers(ctx context.Context) {
	// A spool waits for the archive if it still has frames that it had at the last look. After a start, any spool may have.
	received := map[fleet.NodeName]fleet.Timestamp{}
	for pause := tidyEvery; supervise.Pause(ctx, pause) == nil; {
		role := k.currentRole()
		if role.Reign == 0 {
			continue
		}
		pause = markersPerFile * time.Duration(role.Grid)
		var held []span
		waitsFrom, sources := fleet.Timestamp(math.MaxInt64), []ledger.Source{k.Store}
		for _, w := range k.all() {
			kept := w.kept()
			before, looked := received[w.node]
			received[w.node] = kept.Received
			switch {
			case kept.Reign == 0 || kept.isEmpty():
			case hasEnded(role, w.node, kept.Reign):
				held = append(held, span{kept.Starts, kept.Received})
			default:
				// It has no upper end, since the twin's log leads on from a spool that is full.
				held = append(held, span{kept.Starts, math.MaxInt64})
				if !looked || kept.Starts < before {
					waitsFrom = min(waitsFrom, kept.Starts)
					sources = append(sources, k.leadersMarkers(w)...)
				}
			}
		}
		err := k.markers.keepOnly(held)
		if err == nil && waitsFrom != math.MaxInt64 {
			err = k.copyMarkers(ctx, waitsFrom, ledger.Any(sources...))
		}
		if err != nil && ctx.Err() == nil {
			k.Log.Warn("could not keep the markers of the sync points that the archive lacks", "error", err)
		}
	}
}

func (k *Keeper) copyMarkers(ctx context.Context, above fleet.Timestamp, from ledger.Source) error {
	head, err := k.Store.Head(ctx)
	if err != nil {
		return err
	}
	return k.markers.fill(ctx, head, above, from)
}

// leadersMarkers gives where a new partner finds the markers that etcd dropped before it began: with the leader that it gets the frames from.
func (k *Keeper) leadersMarkers(w *ward) []ledger.Source {
	leader, _ := w.source()
	server, err := k.config().Server(leader)
	if err != nil {
		return nil
	}
	return []ledger.Source{MarkersAt(k.Transport, partner.Candidate{Name: string(leader), Address: server.Address})}
}

func newRun(markers []fleet.Marker) *wire.MarkerRun {
	run := &wire.MarkerRun{}
	for _, m := range markers {
		run.Markers = append(run.Markers, wire.NewMarker(m))
	}
	return run
}

func markersOf(run *wire.MarkerRun) (markers []fleet.Marker) {
	for _, m := range run.GetMarkers() {
		markers = append(markers, m.Value())
	}
	return markers
}
