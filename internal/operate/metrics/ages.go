package metrics

import (
	"maps"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

var ageBuckets = []float64{.05, .075, .1, .15, .2, .3, .5, 1, 2, 5, 15, 60, 300}

// ageOverTime is a histogram of the newest sync point's age, with one sample for each millisecond. One with a sample for each
// sync point hides a stall, which publishes none.
type ageOverTime struct {
	mu     sync.Mutex
	count  uint64
	sum    float64
	within map[float64]uint64
}

func newAgeOverTime() *ageOverTime {
	a := &ageOverTime{within: map[float64]uint64{}}
	for _, bound := range ageBuckets {
		a.within[bound] = 0
	}
	return a
}

// observe counts the time for which previous was the newest sync point. Its age rose evenly meanwhile.
func (a *ageOverTime) observe(previous, next fleet.Marker) {
	first, span := previous.Time.Sub(previous.TrueU()), next.Time.Sub(previous.Time)
	if previous.Number == 0 || span <= 0 {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.count += uint64(span.Milliseconds())
	a.sum += float64(span.Milliseconds()) * (first + span/2).Seconds()
	for _, bound := range ageBuckets {
		a.within[bound] += uint64(min(max(time.Duration(bound*float64(time.Second))-first, 0), span).Milliseconds())
	}
}

func (a *ageOverTime) Describe(to chan<- *prometheus.Desc) { to <- ageDescription }

func (a *ageOverTime) Collect(to chan<- prometheus.Metric) {
	a.mu.Lock()
	defer a.mu.Unlock()
	to <- prometheus.MustNewConstHistogram(ageDescription, a.count, a.sum, maps.Clone(a.within))
}
