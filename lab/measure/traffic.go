package measure

import (
	"fmt"
	"math"
	"time"

	"github.com/tidemark-db/tidemark/lab/payments"
)

// Latencies are counted in buckets that grow by this factor, which bounds both the memory and the error.
const (
	bucketGrowth = 1.005
	buckets      = 5000 // up to 18 hours
)

// Tally counts the transfers of a window of time.
type Tally struct {
	From, To int64
	// Except lists parts of the window that do not count. They must not overlap.
	Except []Span

	offered, committed, rows, refused, unknown int64
	latencies                                  [buckets]int64
}

func (c *Tally) counts(time int64) bool {
	return Span{c.From, c.To}.Holds(time) && !within(c.Except, time)
}

// Add takes a transfer, in any order. The committed rate counts what was acknowledged inside the window. Latency counts
// what was due inside it, from the time at which it was due, so a queue in the generator cannot hide a slow server.
func (c *Tally) Add(t *payments.Transfer) {
	if t.Outcome == payments.Acknowledged && c.counts(t.Ended) {
		c.committed++
		c.rows += int64(2 + len(t.Entries()))
	}
	if !c.counts(t.Due) {
		return
	}
	c.offered++
	switch t.Outcome {
	case payments.Acknowledged:
		c.latencies[min(buckets-1, int(math.Ceil(math.Log(float64(max(1, t.Ended-t.Due)))/math.Log(bucketGrowth))))]++
	case payments.Refused:
		c.refused++
	case payments.Unknown:
		c.unknown++
	}
}

// Traffic is what the clients achieved.
type Traffic struct {
	Offered      float64 `json:"offered_per_s"`
	Committed    float64 `json:"committed_per_s"`
	Rows         float64 `json:"rows_per_s"`
	CommitP50    float64 `json:"commit_p50_ms"`
	CommitP99    float64 `json:"commit_p99_ms"`
	Transactions int64   `json:"transactions"`
	Refused      int64   `json:"refused"`
	Unknown      int64   `json:"unknown"`
}

func (t Traffic) String() string {
	return fmt.Sprintf("%.0f offered and %.0f committed a second, %.0f rows/s, commit p50 %.2f ms and p99 %.2f ms, %d refused, %d unknown",
		t.Offered, t.Committed, t.Rows, t.CommitP50, t.CommitP99, t.Refused, t.Unknown)
}

// Traffic gives the figures. The percentiles are of acknowledged transfers, and at most 0.5% too high.
func (c *Tally) Traffic() Traffic {
	length := c.To - c.From
	for _, span := range c.Except {
		length -= span.To - span.From
	}
	perSecond := func(n int64) float64 { return math.Round(float64(n)*1e7/float64(max(1, length))) / 10 }
	percentile := func(q float64) float64 {
		left := int64(math.Ceil(q * float64(c.offered-c.refused-c.unknown)))
		for i, n := range c.latencies {
			if left -= n; left <= 0 {
				return Milliseconds(time.Duration(math.Pow(bucketGrowth, float64(i)) * 1000))
			}
		}
		return 0
	}
	return Traffic{
		Offered: perSecond(c.offered), Committed: perSecond(c.committed), Rows: perSecond(c.rows),
		CommitP50: percentile(0.5), CommitP99: percentile(0.99), Transactions: c.committed, Refused: c.refused, Unknown: c.unknown,
	}
}
