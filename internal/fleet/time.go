// Package fleet holds the words that all of Tidemark shares: timestamps, positions, markers and roles.
//
// It does no I/O and imports nothing else of ours.
package fleet

import (
	"fmt"
	"strconv"
	"time"
)

// Timestamp is a reading of a hybrid clock, in microseconds since 1970. It orders commits exactly, and tells the time
// only roughly. In JSON it is a decimal string.
type Timestamp int64

// TimestampAt is the timestamp that an undisturbed clock shows at t.
func TimestampAt(t time.Time) Timestamp { return Timestamp(t.UnixMicro()) }

// Time is the wall time at which an undisturbed clock shows t.
func (t Timestamp) Time() time.Time { return time.UnixMicro(int64(t)).UTC() }

// Sub is the time from u to t. An operator may name the year 9999, and a Duration holds only 292 years. Beyond that the result is
// the longest Duration of the right sign.
func (t Timestamp) Sub(u Timestamp) time.Duration { return t.Time().Sub(u.Time()) }

func (t Timestamp) String() string { return strconv.FormatInt(int64(t), 10) }

// MarshalText implements encoding.TextMarshaler.
func (t Timestamp) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Timestamp) UnmarshalText(text []byte) error {
	n, err := strconv.ParseInt(string(text), 10, 64)
	*t = Timestamp(n)
	return err
}

// ParseTime takes RFC 3339, what psql prints, or a U. A time must name its zone, since a guess could be wrong by hours.
func ParseTime(text string) (t time.Time, ok bool) {
	for _, separator := range []string{"T", " "} {
		for _, zone := range []string{"Z07:00", "Z0700", "Z07", " UTC"} {
			if t, err := time.Parse("2006-01-02"+separator+"15:04:05"+zone, text); err == nil {
				return t, true
			}
		}
	}
	if u := Timestamp(0); u.UnmarshalText([]byte(text)) == nil && u > 1e15 {
		return u.Time(), true
	}
	return time.Time{}, false
}

// Grid cuts time into intervals of this length. Every U is a line of the grid. An interval is named by its upper
// line, which it includes.
type Grid time.Duration

// Floor is the last line at or below t.
func (g Grid) Floor(t Timestamp) Timestamp {
	return t - t%Timestamp(time.Duration(g).Microseconds())
}

// Ceil is the first line at or above t: the interval that t falls in.
func (g Grid) Ceil(t Timestamp) Timestamp {
	return g.Floor(t + Timestamp(time.Duration(g).Microseconds()) - 1)
}

// LSN is a position in a node's write-ahead log.
type LSN uint64

func (l LSN) String() string { return fmt.Sprintf("%X/%X", uint32(l>>32), uint32(l)) }

// Mark is a node's promise, written at LSN, that no commit at or below Resolved will follow.
type Mark struct {
	Resolved Timestamp
	LSN      LSN
}

// Position says how to read a node's log from just after U.
//
// Every commit above U lies at or after Resume. So does Anchor, the mark that closed U. A reader that does not meet the
// anchor is reading some other history. Anchor is zero at the start of a reign and of a copy. Nothing then says which
// log Resume belongs to, so the primary skips no commit on its account.
type Position struct {
	U      Timestamp
	Resume LSN
	Anchor Mark
}
