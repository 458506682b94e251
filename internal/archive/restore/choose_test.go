package restore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// A hold chooses its sync point just as a restore does, and needs no target.
func TestATimeIsAnsweredOnlyByASyncPointNearIt(t *testing.T) {
	s := startSite(t, rig.Options{}, `CREATE TABLE shard_0000.paid (id int)`)
	ctx := t.Context()
	first := s.archived()
	at := func(when time.Time) string { return "--at " + when.UTC().Format(time.RFC3339Nano) }

	t.Log("a time that is still to come")
	s.fails(noSuchPoint, "the archive ends", "hold month-end", at(time.Now().Add(30*24*time.Hour)))

	t.Log("a hold is placed again, with no end")
	var held archive.Hold
	s.run(&held, "hold case --for 1h --point", first.Number)
	held = archive.Hold{}
	if s.run(&held, "hold case --point", first.Number); !held.Until.IsZero() {
		t.Errorf("it lapses at %v", held.Until)
	}

	t.Log("a time in a stall, first beyond the archive's end and then inside it")
	pgtest.Must(t, s.Kill(ctx, "coordinator:west"))
	var last fleet.Marker
	pgtest.Eventually(t, "the last sync point is old", func() bool {
		s.run(&last, "points --last 1")
		return time.Since(last.U.Time()) > 5*time.Second
	})
	stalled := time.Now()
	s.fails(3, "the archive ends", "hold beyond --wait 0s", at(stalled))
	pgtest.Must(t, s.Start(ctx, "coordinator:west"))
	s.archived()
	var next fleet.Marker
	s.run(&next, "points --from", last.Number+1)
	if s.run(&held, "hold inside", at((next.U - 1).Time())); held.Point.Number != last.Number || !held.Onward {
		t.Errorf("it does not hold the commits after sync point %d: %+v", last.Number, held)
	}

	t.Log("a time just after the last sync point, and before a failover that went back")
	pgtest.Must(t, s.Kill(ctx, "server:east"))
	var fork struct{ Fork uint64 }
	s.run(&fork, "failover --yes --accept-loss --to west --point", first.Number)
	var record fleet.Marker
	s.run(&record, "points --from", fork.Fork)
	pgtest.Must(t, s.Start(ctx, "server:east"))
	s.run(nil, "rejoin --yes --discard-unreported")
	given := fmt.Sprintf("between sync points %d and %d", record.Predecessor(), record.Number)
	s.fails(refused, given, "hold before-the-fork --wait", pgtest.Patience, at(record.U.Time()))
	s.expectRefusalToShortenNoHold(record.Predecessor(), given, at(record.U.Time()))
	s.run(&last, "points --from", record.Predecessor())
	s.run(&held, "hold before-the-fork --wait", pgtest.Patience, at(last.U.Time()))
	if held.Point.Number != record.Predecessor() {
		t.Errorf("it holds sync point %d, and the fork's record is %d", held.Point.Number, record.Number)
	}
}

// expectRefusalToShortenNoHold needs a time that is refused only after its sync point has been chosen.
func (s *site) expectRefusalToShortenNoHold(point uint64, saying, refusedTime string) {
	lapses := func() bool {
		var listing struct{ Holds []archive.Hold }
		s.run(&listing, "archive list")
		for _, h := range listing.Holds {
			if h.Name == "for-good" {
				return !h.Until.IsZero()
			}
		}
		s.Fatalf("the hold is gone: %+v", listing.Holds)
		return true
	}
	s.run(nil, "hold for-good --wait", pgtest.Patience, "--point", point)
	if s.fails(refused, saying, "hold for-good --for 1h --wait", pgtest.Patience, refusedTime); lapses() {
		s.Error("a command that was refused has shortened the hold")
	}
	if s.run(nil, "hold for-good --for 1h --point", point); !lapses() {
		s.Error("a command that succeeded has not shortened the hold")
	}
}
