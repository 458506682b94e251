package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// An auditor ties a held sync point to the ledger by the chain of markers from it to the newest. Those markers are in segments,
// which expire. So expiry first copies the markers of each segment that follows a hold into the node's folder "chain". Such
// an object is named and merged like a segment, and has only the first block of one.

const chainFolder = "chain"

// listChain gives those that end from one sync point through another, as a catalog of their own.
func (a *Archive) listChain(ctx context.Context, node fleet.NodeName, from, through uint64) (*Catalog, error) {
	segments, err := a.listSegments(ctx, Segment{Node: node, markersOnly: true}, from, through)
	return &Catalog{Node: node, Segments: segments, floor: Point{Number: from}}, err
}

// keepChain copies the markers that the holds need out of segments that are about to expire, and deletes the copies that no hold
// needs any more.
func (a *Archive) keepChain(ctx context.Context, node fleet.NodeName, expiring []Segment, holds []Hold) error {
	var oldest uint64 = math.MaxUint64
	for _, h := range holds {
		if !h.Earlier { // that is a running restore's
			oldest = min(oldest, h.Point.Number)
		}
	}
	unwanted, err := a.listChain(ctx, node, 0, max(oldest, 1)-1)
	if err != nil {
		return err
	}
	for _, s := range unwanted.Segments {
		if err := a.delete(ctx, s.Key()); err != nil {
			return err
		}
	}
	chain, err := a.listChain(ctx, node, expiring[0].From.Number, Newest)
	if err != nil {
		return err
	}
	kept := chain.Runs()
	needless := func(s Segment) bool {
		return s.To.Number <= oldest || slices.ContainsFunc(kept, func(r Run) bool { return r.Has(s.From.Number) && r.Has(s.To.Number) })
	}
	// Another node's copy may be sound, and a damaged segment must not keep anything from expiring. But one that is not trusted may only
	// lack a file in tls.dir, on every node alike.
	fatal := func(err error) bool { return err != nil && !problem.Has(err, Damaged) || errors.Is(err, errUntrusted) }
	for _, object := range expiring {
		if needless(object) {
			continue
		}
		members, err := a.Members(ctx, object)
		for _, s := range slices.DeleteFunc(members, needless) {
			if err = a.copyMarkers(ctx, s); fatal(err) {
				break
			}
		}
		if fatal(err) {
			return fmt.Errorf("could not keep the markers that follow a held sync point: %w", err)
		}
	}
	return nil
}

func (a *Archive) copyMarkers(ctx context.Context, s Segment) error {
	index, err := a.Index(ctx, s)
	if err != nil {
		return err
	}
	block := &wire.SegmentIndex{}
	for _, m := range index.Markers {
		block.Markers = append(block.Markers, wire.NewMarker(m))
	}
	s.markersOnly = true
	w, err := a.Create(s.Key(), a.Scratch)
	if err != nil {
		return err
	}
	defer w.Close()
	if err := w.Block(block); err != nil {
		return err
	}
	return w.Store(ctx)
}
