package measure

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/lab/payments"
)

func TestAGapCountsOnlyWithinItsSpan(t *testing.T) {
	pulse := NewPulse(Span{1000, 101_000})
	for _, at := range []int64{90_000, 0, 10_000, 60_000, 200_000} {
		pulse.Add(at)
	}
	for span, want := range map[Span]time.Duration{{1000, 101_000}: 49, {50_000, 101_000}: 29, {90_000, 101_000}: 10} {
		if got := pulse.LongestGap(span); got != want*time.Millisecond {
			t.Errorf("the longest gap in %v is %v", span, got)
		}
	}
}

func TestSpansAreLeftOutOfAgesAndOfTraffic(t *testing.T) {
	except := []Span{{10_000, 30_000}}
	series := Series{Ages: []time.Duration{time.Millisecond, time.Hour, time.Hour, 2 * time.Millisecond}}
	if age := series.Outside(except); age.Max != 2 {
		t.Errorf("outside the span: %v", age)
	}
	tally := Tally{To: 40_000, Except: except}
	for _, at := range []int64{0, 10_000, 20_000, 30_000} {
		tally.Add(&payments.Transfer{Due: at, Ended: at + 1, Outcome: payments.Acknowledged})
	}
	if traffic := tally.Traffic(); traffic.Transactions != 2 || traffic.Committed != 100 {
		t.Errorf("outside the span: %v", traffic)
	}
}
