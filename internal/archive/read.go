package archive

import (
	"cmp"
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// SegmentPreamble is how many blocks of a segment come before its changes.
const SegmentPreamble = 2

// CommitsTable is in the place of a table's id in those of a segment's changes that are pages of commits.
const CommitsTable = -1

// Index is a segment's first block.
type Index struct {
	Segment
	Markers       []fleet.Marker // from From through To
	SchemaChanges []*wire.ArchivedChange
	passedOver    []uint64
}

// Index reads a plain segment's index, and checks that its markers are one chain with the ends that its name says.
func (a *Archive) Index(ctx context.Context, s Segment) (*Index, error) {
	var block wire.SegmentIndex
	if err := a.segmentBlocks(ctx, s, &block); err != nil {
		return nil, err
	}
	return parseIndex(s, &block)
}

func parseIndex(s Segment, block *wire.SegmentIndex) (*Index, error) {
	index := &Index{Segment: s, SchemaChanges: block.SchemaChanges, passedOver: block.PassedOver}
	for i, encoded := range block.Markers {
		m := encoded.Value()
		if i > 0 {
			if previous := index.Markers[i-1]; m.Predecessor() != previous.Number {
				return nil, damaged(s.label(), "Sync point %d is missing from it.", previous.Number+1)
			} else if !m.Follows(previous) {
				return nil, damaged(s.label(), "Its sync point %d does not follow its %d. One of them was altered.", m.Number, previous.Number)
			}
		}
		index.Markers = append(index.Markers, m)
	}
	if len(index.Markers) == 0 || PointOf(index.Markers[0]) != s.From || PointOf(index.Markers[len(index.Markers)-1]) != s.To {
		return nil, damaged(s.label(), "Its markers do not run from sync point %d to %d.", s.From.Number, s.To.Number)
	}
	return index, nil
}

// Marker gives one of the segment's markers, or the next one if the ledger skips that number.
func (i *Index) Marker(number uint64) fleet.Marker { return i.from(number)[0] }

// from gives the markers from a number on.
func (i *Index) from(number uint64) []fleet.Marker {
	first, _ := slices.BinarySearchFunc(i.Markers, number, func(m fleet.Marker, n uint64) int { return cmp.Compare(m.Number, n) })
	return i.Markers[first:]
}

// Stops reports whether the segment's history has a boundary at this marker of its own.
func (i *Index) Stops(number uint64) bool { return !slices.Contains(i.passedOver, number) }

// ContentsAt gives what the node held at a U at which the segment stops.
func (a *Archive) ContentsAt(ctx context.Context, s Segment, u fleet.Timestamp) (history.Contents, error) {
	var books wire.SegmentBooks
	if err := a.segmentBlocks(ctx, s, nil, &books); err != nil {
		return history.Contents{}, err
	}
	end := slices.IndexFunc(books.Batches, func(b *wire.ArchivedBatch) bool { return b.U == int64(u) })
	return a.addUp(s.label(), books.Batches[:end+1])
}

// ResumeAt gives where the commits above an itinerary's sync point begin in the log of the primary that made it, or 0.
func (a *Archive) ResumeAt(ctx context.Context, it *Itinerary) (fleet.LSN, error) {
	batch, err := a.BatchAt(ctx, it)
	return fleet.LSN(batch.GetResume()), err
}

// BatchAt gives the batch of an itinerary's sync point, or nil.
func (a *Archive) BatchAt(ctx context.Context, it *Itinerary) (*wire.ArchivedBatch, error) {
	books := wire.SegmentBooks{Batches: []*wire.ArchivedBatch{it.Manifest.Batch}}
	if len(it.Legs) > 0 {
		books.Reset()
		if err := a.segmentBlocks(ctx, it.Legs[len(it.Legs)-1].Segment, nil, &books); err != nil {
			return nil, err
		}
	}
	for _, b := range books.Batches {
		if b.U == int64(it.Marker.U) {
			return b, nil
		}
	}
	return nil, nil
}

// addUp gives the contents at the last batch.
func (a *Archive) addUp(key string, batches []*wire.ArchivedBatch) (history.Contents, error) {
	contents := history.NewContents()
	start := len(batches) - 1
	for start >= 0 && !batches[start].GetFull() {
		start--
	}
	if start < 0 {
		return contents, damaged(key, "It lacks a batch.")
	}
	for _, b := range batches[start:] {
		if err := contents.Advance(history.Batch{Full: b.Full, Summary: b.Summary}); err != nil {
			return contents, damaged(key, "The summary of its batch %d cannot be parsed.", b.U)
		}
	}
	last := batches[len(batches)-1]
	return contents, a.requireDigest(key, contents, fleet.DigestFrom(last.Digest), last.U)
}

// NewBatch gives a batch that stands alone.
func NewBatch(u fleet.Timestamp, contents history.Contents) *wire.ArchivedBatch {
	digest := contents.Digest()
	return &wire.ArchivedBatch{U: int64(u), Digest: digest[:], Full: true, Summary: contents.FullSummary()}
}

// Manifest describes a base.
type Manifest struct {
	*wire.BaseManifest
	Contents history.Contents
}

// Manifest reads a base's manifest.
func (a *Archive) Manifest(ctx context.Context, b Base) (m Manifest, err error) {
	m.BaseManifest = &wire.BaseManifest{}
	if err := a.readBlocks(ctx, b.Key(), m.BaseManifest); err != nil {
		return m, err
	}
	if PointOf(m.Marker.Value()) != b.At || m.Schema == nil {
		return m, damaged(b.Key(), "It is not of sync point %d.", b.At.Number)
	}
	m.Contents, err = a.addUp(b.Key(), []*wire.ArchivedBatch{m.Batch})
	return m, err
}
