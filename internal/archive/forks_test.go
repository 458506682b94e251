package archive

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive/bucket"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

func TestAForksRecordCountsOnlyIfTheNextMarkerVouchesForIt(t *testing.T) {
	now := time.Now()
	after := func(m fleet.Marker) fleet.Marker { return m.Next(1, m.U+1000, 1, fleet.Digest{1}, now) }
	first := after(fleet.Marker{})
	head := after(first)
	record := head.Fork(first, fleet.Grid(time.Millisecond), now)

	b, err := bucket.Open("file://" + t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	a := New(b, "test")
	forged := record
	forged.Checksum = fleet.Digest{2}
	must(t, a.KeepFork(t.Context(), "n0", forged, t.TempDir()))
	must(t, a.KeepFork(t.Context(), "n1", record, t.TempDir()))
	v, err := a.View(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	got, err := v.withForks(t.Context(), []fleet.Marker{after(record)}, record.Number)
	if err != nil || len(got) != 2 || got[0].Hash() != record.Hash() {
		t.Errorf("the record was not found: %v, %v", got, err)
	}
	// Here the ledger has an ordinary sync point under that number.
	if _, err := v.withForks(t.Context(), []fleet.Marker{after(after(head))}, record.Number); !problem.Has(err, Damaged) {
		t.Errorf("a record that is not the ledger's gave: %v", err)
	}
}
