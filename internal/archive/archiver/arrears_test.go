package archiver

import (
	"io"
	"testing"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func TestAnOutboxKeepsOnlyWholeSegmentsWithinItsRoom(t *testing.T) {
	for name, c := range map[string]struct {
		sent, room int64
		kept       int
	}{"fits": {10, 20, 2}, "is cut short": {9, 20, 1}, "runs over": {11, 20, 1}, "has no room": {10, 19, 1}} {
		pieces := []*wire.SegmentPiece{{From: 1, To: 2, Size: 10}, {Data: make([]byte, 10)}, {From: 2, To: 3, Size: 10}, {Data: make([]byte, c.sent)}}
		outbox := archive.NewOutbox(t.TempDir(), &config.Config{Deployment: "payments"})
		err := storeSegments(t.Context(), outbox, "n0", func() (piece *wire.SegmentPiece, _ error) {
			if len(pieces) == 0 {
				return nil, io.EOF
			}
			piece, pieces = pieces[0], pieces[1:]
			return piece, nil
		}, c.room)
		catalog, unlisted := outbox.Catalog(t.Context(), "n0")
		if unlisted != nil || len(catalog.Segments) != c.kept || (err == nil) != (c.kept == 2) {
			t.Errorf("a second segment that %s gave %v, and left %v (%v)", name, err, catalog, unlisted)
		}
	}
}
