package archiver

import (
	"context"
	"io"
	"testing"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// ledgerThrough has the sync points through head, all at U 0, or fails.
type ledgerThrough struct {
	Ledger
	head uint64
	err  error
}

func (l ledgerThrough) Markers(_ context.Context, from uint64, _ int) ([]fleet.Marker, error) {
	if l.err != nil || from > l.head {
		return nil, l.err
	}
	return []fleet.Marker{{Number: from}}, nil
}

func fetcher(ledger Ledger) *Archiver {
	return &Archiver{server: config.Server{Node: "n0"}, ledger: ledger}
}

func inTurn(pieces ...*wire.SegmentPiece) func() (*wire.SegmentPiece, error) {
	return func() (piece *wire.SegmentPiece, _ error) {
		if len(pieces) == 0 {
			return nil, io.EOF
		}
		piece, pieces = pieces[0], pieces[1:]
		return piece, nil
	}
}

func TestAFetchedSegmentMustEndAtAPublishedSyncPoint(t *testing.T) {
	for name, c := range map[string]struct {
		ledger ledgerThrough
		to     uint64
		toU    int64
		taken  bool
	}{
		"at the head":     {ledgerThrough{head: 5}, 5, 0, true},
		"beyond the head": {ledgerThrough{head: 5}, 6, 0, false},
		"at another U":    {ledgerThrough{head: 5}, 5, 1, false},
		"where it begins": {ledgerThrough{head: 5}, 1, 0, false},
		"with etcd away":  {ledgerThrough{err: io.ErrUnexpectedEOF}, 5, 0, true},
	} {
		pieces := inTurn(&wire.SegmentPiece{From: 1, To: c.to, ToU: c.toU, Size: 1}, &wire.SegmentPiece{Data: []byte{0}})
		if err := fetcher(c.ledger).storeSegments(t.Context(), archive.NewOutbox(t.TempDir(), &config.Config{Deployment: "payments"}), pieces, 1); (err == nil) != c.taken {
			t.Errorf("a segment that ends %s gave %v", name, err)
		}
	}
}

func TestAnOutboxKeepsOnlyWholeSegmentsWithinItsRoom(t *testing.T) {
	for name, c := range map[string]struct {
		sent, room int64
		kept       int
	}{"fits": {10, 20, 2}, "is cut short": {9, 20, 1}, "runs over": {11, 20, 1}, "has no room": {10, 19, 1}} {
		pieces := []*wire.SegmentPiece{{From: 1, To: 2, Size: 10}, {Data: make([]byte, 10)}, {From: 2, To: 3, Size: 10}, {Data: make([]byte, c.sent)}}
		outbox := archive.NewOutbox(t.TempDir(), &config.Config{Deployment: "payments"})
		err := fetcher(ledgerThrough{head: 3}).storeSegments(t.Context(), outbox, inTurn(pieces...), c.room)
		catalog, unlisted := outbox.Catalog(t.Context(), "n0")
		if unlisted != nil || len(catalog.Segments) != c.kept || (err == nil) != (c.kept == 2) {
			t.Errorf("a second segment that %s gave %v, and left %v (%v)", name, err, catalog, unlisted)
		}
	}
}
