package measure

import (
	"slices"
	"time"
)

// Span is the time from From up to, but without, To.
type Span struct{ From, To int64 }

// Holds reports whether a time lies in the span.
func (s Span) Holds(time int64) bool { return s.From <= time && time < s.To }

func within(spans []Span, time int64) bool {
	return slices.ContainsFunc(spans, func(s Span) bool { return s.Holds(time) })
}

// Outside sums up the samples that lie in none of the spans.
func (s Series) Outside(spans []Span) Age {
	var rest Series
	for i, age := range s.Ages {
		if !within(spans, s.From+int64(i)*SampleEvery.Microseconds()) {
			rest.Ages = append(rest.Ages, age)
		}
	}
	return rest.Summary()
}

// Pulse notes in which milliseconds of a window something happened.
type Pulse struct {
	window Span
	beats  []bool
}

// NewPulse has noted nothing yet.
func NewPulse(window Span) *Pulse {
	return &Pulse{window, make([]bool, (window.To-window.From)/1000+1)}
}

// Add takes a time, in any order.
func (p *Pulse) Add(time int64) {
	if p.window.Holds(time) {
		p.beats[(time-p.window.From)/1000] = true
	}
}

// LongestGap is the longest time in which nothing happened, within a part of the window.
func (p *Pulse) LongestGap(part Span) time.Duration {
	var longest, gap time.Duration
	for _, beat := range p.beats[(part.From-p.window.From)/1000 : (part.To-p.window.From)/1000] {
		if gap += time.Millisecond; beat {
			gap = 0
		}
		longest = max(longest, gap)
	}
	return longest
}
