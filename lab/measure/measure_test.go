package measure

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/lab/payments"
)

func TestAgesMatchTheDefinition(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		const end = 300_000
		want := make([]time.Duration, end/10_000)
		var streams []*Stream
		for range rapid.IntRange(1, 3).Draw(t, "streams") {
			var progress []Progress
			var p Progress
			for range rapid.IntRange(0, 8).Draw(t, "points") {
				p.Seen += rapid.Int64Range(0, 6).Draw(t, "wait") * 10_000
				p.Through += rapid.Int64Range(0, 5).Draw(t, "advance")
				progress = append(progress, p)
			}
			stream := NewStream(progress)
			streams = append(streams, stream)
			for range rapid.IntRange(0, 20).Draw(t, "writes") {
				position, acknowledged := rapid.Int64Range(1, 30).Draw(t, "position"), rapid.Int64Range(0, end).Draw(t, "acknowledged")
				stream.Add(position, acknowledged)
				for i := range want {
					now, safe := int64(i)*10_000, false
					for _, p := range progress {
						safe = safe || p.Seen <= now && p.Through >= position
					}
					if !safe {
						want[i] = max(want[i], time.Duration(now-acknowledged)*time.Microsecond)
					}
				}
			}
		}
		for i, age := range Ages(0, end, streams...).Ages {
			if age != want[i] {
				t.Fatalf("sample %d is %v, want %v", i, age, want[i])
			}
		}
	})
}

func TestAgeGrowsWhileNothingIsPublished(t *testing.T) {
	t.Parallel()
	stream := NewStream([]Progress{{Seen: 3_000_000, Through: 1}})
	stream.Add(1, 0)
	want := Age{P50: 990, P99: 2950, Max: 2990, SecondsOver1: 1.99}
	if got := Ages(0, 4_000_000, stream).Summary(); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestLatencyCountsFromWhenATransferWasDue(t *testing.T) {
	t.Parallel()
	tally := Tally{From: 0, To: 1_000_000}
	for i := range int64(100) {
		// A stall until 0.5 s: the transfers behind it are sent late, and are then answered in 1 ms.
		due := i * 10_000
		tally.Add(&payments.Transfer{Due: due, Sent: max(due, 500_000), Ended: max(due, 500_000) + 1000, Outcome: payments.Acknowledged})
	}
	tally.Add(&payments.Transfer{Due: 5, Outcome: payments.Refused})
	got := tally.Traffic()
	if got.Offered != 101 || got.Committed != 100 || got.Rows != 300 || got.Refused != 1 || got.CommitP50 > 1.01 || got.CommitP99 < 491 || got.CommitP99 > 494 {
		t.Errorf("%+v", got)
	}
}
