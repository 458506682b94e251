// Package pace says how fast a copy or a restore goes, and how long its present stage will take.
package pace

import (
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// settling is how long a stage must have run for its pace to mean anything.
const settling = time.Second

// Start is where some work stood when a stage began. A stage that is resumed does not begin at zero.
type Start struct {
	At          time.Time
	Done, Bytes int64
}

// Pace is the mean since a Start. A field that is zero is not known.
type Pace struct {
	BytesPerSecond int64 `json:"bytes_per_s"`
	LeftMillis     int64 `json:"left_ms"`
}

// Until gives the pace up to now, when done of total units of the stage are done.
func (s Start) Until(now time.Time, done, total, bytes int64) (p Pace) {
	took := now.Sub(s.At)
	if s.At.IsZero() || took < settling {
		return p
	}
	p.BytesPerSecond = int64(float64(max(bytes-s.Bytes, 0)) / took.Seconds())
	if s.Done < done && done < total {
		p.LeftMillis = int64(float64(took.Milliseconds()) * float64(total-done) / float64(done-s.Done))
	}
	return p
}

// With gives the pace of two nodes that work at once.
func (p Pace) With(other Pace) Pace {
	return Pace{p.BytesPerSecond + other.BytesPerSecond, max(p.LeftMillis, other.LeftMillis)}
}

// After adds what is known to a description, as in "rows 40%, 12 MiB/s, about 3m0s left".
func (p Pace) After(description string) string {
	parts := []string{description}
	if p.BytesPerSecond > 0 {
		parts = append(parts, humanize.IBytes(uint64(p.BytesPerSecond))+"/s")
	}
	if left := time.Duration(p.LeftMillis) * time.Millisecond; left > 0 {
		parts = append(parts, "about "+max(left, time.Second).Round(time.Second).String()+" left")
	}
	return strings.Join(parts, ", ")
}
