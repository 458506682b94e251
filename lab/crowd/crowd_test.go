package crowd

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestASmallCrowdGoesThroughAnElectionAndASwitchover(t *testing.T) {
	t.Parallel()
	report, err := Run(t.Context(), Options{
		Dir: t.TempDir(), BinDir: pgtest.BinDir(), Pairs: 8, Interval: 20 * time.Millisecond, For: time.Second, Log: t.Output(),
	})
	if err != nil || report.Violations > 0 || report.PointsChecked == 0 {
		t.Fatalf("%v\n%v", err, report)
	}
}

func TestTheJournalNoticesEachBrokenRule(t *testing.T) {
	t.Parallel()
	j := newJournal([]fleet.NodeName{"a"})
	after := func(m fleet.Marker, u fleet.Timestamp) fleet.Marker {
		return m.Next(1, u, 1, checksum.RollUp(checksum.Fleet, []checksum.Part{{Name: "a", Digest: j.seal("a", u)}}), time.Now())
	}
	role := fleet.Role{Epoch: 1, Lease: time.Minute}
	j.published(after(j.head, 10))
	j.granted(role, "a", time.Now().Add(-time.Hour))
	if j.verdict.Violations() != 0 {
		t.Fatal(j.verdict.Examples)
	}

	undone := after(j.head, 20)
	j.settled("a", 10)
	j.published(undone)
	j.published(after(after(j.head, 30), 40))
	j.granted(role, "a", time.Now())
	if counts := j.verdict.Counts; counts[Unsealed] != 1 || counts[Skipped] != 1 || counts[Lapsed] != 1 {
		t.Errorf("got %v", counts)
	}
}
