package archiver

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/aged"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The twin of a promoted node takes a base snapshot beyond the sync points that this still owes.
func TestASalvageFindsItsStartBehindALaterBaseSnapshot(t *testing.T) {
	shape := aged.Shape{URL: "file://" + t.TempDir(), Nodes: 1, Days: 2, Every: time.Hour}
	pgtest.Must(t, shape.Make(t.Context(), func(fleet.NodeName) {}))
	store, err := archive.Open(shape.Config())
	pgtest.Must(t, err)
	catalog, err := store.Catalog(t.Context(), "n0")
	pgtest.Must(t, err)
	want := catalog.Bases[len(catalog.Bases)-2].At.Number
	if it, err := fetcher(nil).newestItinerary(t.Context(), store, 0, want); err != nil || it.Marker.Number != want {
		t.Errorf("it does not find sync point %d: %v", want, err)
	}
}
