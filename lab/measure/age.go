// Package measure turns what was recorded of a run into figures. It is arithmetic only.
//
// Times are microseconds since 1970.
package measure

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"slices"
	"sort"
	"time"
)

// SampleEvery is the distance between samples of age.
const SampleEvery = 10 * time.Millisecond

// Progress says that at the time Seen an observer learned that every write up to Through was safe on the standby.
type Progress struct {
	Seen    int64 `json:"seen"`
	Through int64 `json:"through"`
}

// Stream finds the age of one ordered stream of writes: the whole fleet under Tidemark, or one node under a peer.
//
// Age is now, minus the time at which the oldest acknowledged write that is not yet safe was acknowledged. It is worked
// out afterwards from the two records, so an observer that is starved of CPU cannot drop a sample, only see a point
// late. Memory grows with the points and not with the writes.
type Stream struct {
	progress []Progress
	// oldest[i] is the earliest acknowledgement of a write that progress[i] was the first to cover. The one extra
	// element is for writes that nothing covered.
	oldest []int64
}

// NewStream takes progress in the order in which it was seen.
func NewStream(progress []Progress) *Stream {
	s := new(Stream)
	for _, p := range progress {
		if len(s.progress) == 0 || p.Through > s.progress[len(s.progress)-1].Through {
			s.progress = append(s.progress, p)
		}
	}
	s.oldest = slices.Repeat([]int64{math.MaxInt64}, len(s.progress)+1)
	return s
}

// Add takes an acknowledged write, in any order.
func (s *Stream) Add(position, acknowledged int64) {
	i := sort.Search(len(s.progress), func(i int) bool { return s.progress[i].Through >= position })
	s.oldest[i] = min(s.oldest[i], acknowledged)
}

// Series is age over time.
type Series struct {
	From int64
	Ages []time.Duration // one for each SampleEvery
}

// Ages samples the age of the slowest stream, from one time up to another.
func Ages(from, to int64, streams ...*Stream) Series {
	step := SampleEvery.Microseconds()
	series := Series{From: from, Ages: make([]time.Duration, max(0, to-from)/step)}
	for _, s := range streams {
		// Backwards, so that the oldest write beyond the points seen so far is a running minimum.
		next, oldest := len(s.progress), s.oldest[len(s.progress)]
		for i := range slices.Backward(series.Ages) {
			now := from + int64(i)*step
			for next > 0 && s.progress[next-1].Seen > now {
				next--
				oldest = min(oldest, s.oldest[next])
			}
			if oldest < now {
				series.Ages[i] = max(series.Ages[i], time.Duration(now-oldest)*time.Microsecond)
			}
		}
	}
	return series
}

// Between is the part of a series from one time up to another.
func (s Series) Between(from, to int64) Series {
	index := func(time int64) int { return min(max(int((time-s.From)/SampleEvery.Microseconds()), 0), len(s.Ages)) }
	return Series{From: from, Ages: s.Ages[index(from):index(to)]}
}

// Age sums up a series.
type Age struct {
	P50          float64 `json:"age_p50_ms"`
	P99          float64 `json:"age_p99_ms"`
	Max          float64 `json:"age_max_ms"`
	SecondsOver1 float64 `json:"age_over_1s_seconds"`
}

func (a Age) String() string {
	return fmt.Sprintf("p50 %.0f ms, p99 %.0f ms, max %.0f ms, %.2f s over 1 s", a.P50, a.P99, a.Max, a.SecondsOver1)
}

// Summary gives the percentiles by nearest rank.
func (s Series) Summary() Age {
	sorted := slices.Sorted(slices.Values(s.Ages))
	if len(sorted) == 0 {
		return Age{}
	}
	rank := func(q float64) float64 { return Milliseconds(sorted[int(math.Ceil(q*float64(len(sorted))))-1]) }
	fresh := sort.Search(len(sorted), func(i int) bool { return sorted[i] > time.Second })
	return Age{rank(0.5), rank(0.99), rank(1), (time.Duration(len(sorted)-fresh) * SampleEvery).Seconds()}
}

// WriteCSV writes one line a sample.
func (s Series) WriteCSV(w io.Writer) error {
	out := bufio.NewWriter(w)
	fmt.Fprintln(out, "unix_ms,seconds,age_ms")
	for i, age := range s.Ages {
		offset := time.Duration(i) * SampleEvery
		fmt.Fprintf(out, "%d,%.2f,%.1f\n", s.From/1000+offset.Milliseconds(), offset.Seconds(), Milliseconds(age))
	}
	return out.Flush()
}

// Milliseconds keeps a hundredth of a millisecond.
func Milliseconds(d time.Duration) float64 { return math.Round(d.Seconds()*1e5) / 100 }
