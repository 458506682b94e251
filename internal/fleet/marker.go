package fleet

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"time"

	"lukechampine.com/blake3"
)

// Digest is a BLAKE3 hash. In JSON it is hexadecimal.
type Digest [32]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// Short is enough of the digest for a person to compare.
func (d Digest) Short() string { return hex.EncodeToString(d[:6]) }

// MarshalText implements encoding.TextMarshaler.
func (d Digest) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Digest) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(d)) {
		return fmt.Errorf("a digest has %d hexadecimal digits, not %d", hex.EncodedLen(len(d)), len(text))
	}
	_, err := hex.Decode(d[:], text)
	return err
}

// DigestFrom copies a digest out of a message or a row. Bytes of the wrong length give the zero digest, which matches
// no real one.
func DigestFrom(b []byte) Digest {
	if len(b) != len(Digest{}) {
		return Digest{}
	}
	return Digest(b)
}

// Marker records one sync point: the standby read at D equals the primary's snapshot at U.
//
// Markers are numbered from 1 across epochs, with no gaps but those that Skipped records. The zero Marker is the head of an empty ledger.
type Marker struct {
	Number   uint64    `json:"number"` // it must stay the first field: package store compares the start of the JSON
	Epoch    Epoch     `json:"epoch"`
	U        Timestamp `json:"u"`
	D        Timestamp `json:"d"`
	Time     time.Time `json:"time"`  // the agreed time at publication, to the microsecond
	Nodes    int       `json:"nodes"` // the checksum covers their names
	Checksum Digest    `json:"checksum"`
	Previous Digest    `json:"previous"`
	// Commits rolls up the nodes' chains of commits. It is zero in a marker of version 1: one of format 1, or the record of a fork.
	Commits Digest `json:"commits,omitzero"`
	// LostUntil is set if a failover may have given up commits above the marker before. None of those is later than this.
	// It is negated if the reign took the course Back. See GivesUp.
	LostUntil Timestamp `json:"lost_until,omitzero"`
	// BackTo is set in the record of a fork. The rows are again those of the sync point with this number.
	BackTo uint64 `json:"back_to,omitempty"`
	// Skipped is how many numbers just below this one the ledger passes over. etcd was rebuilt there, and the lost one may
	// have published some of them. Hash leaves it out, because Number and Previous already fix it.
	Skipped uint64 `json:"skipped,omitempty"`
	// Departs says that some node's digest here need not follow from the one before and the stream, because of a repair or a copy. It is
	// stored from format 3 on. Hash leaves it out: it is advice to a node that applies this sync point again, and says nothing of the rows.
	Departs bool `json:"departs,omitempty"`
}

// Hash covers every other field, and through Previous the whole ledger before it.
func (m Marker) Hash() Digest {
	if m.Number == 0 {
		return Digest{}
	}
	b, chained := []byte("tidemark marker 1\x00"), m.Commits != Digest{} || m.LostUntil != 0
	if chained {
		b = []byte("tidemark marker 2\x00")
	}
	for _, n := range []uint64{m.Number, uint64(m.Epoch), uint64(m.U), uint64(m.D), uint64(m.Time.UnixMicro()), uint64(m.Nodes)} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	b = append(append(b, m.Checksum[:]...), m.Previous[:]...)
	if chained || m.BackTo != 0 {
		b = binary.BigEndian.AppendUint64(b, m.BackTo)
	}
	if chained {
		b = append(binary.BigEndian.AppendUint64(b, uint64(m.LostUntil)), m.Commits[:]...)
	}
	return blake3.Sum256(b)
}

// Next builds the marker that follows m. D is the standby's clock, held above U and above the previous D.
func (m Marker) Next(epoch Epoch, u Timestamp, nodes int, checksum Digest, now time.Time) Marker {
	return Marker{
		Number: m.Number + 1, Epoch: epoch, U: u, D: max(TimestampAt(now), m.D+1, u+1),
		Time: TimestampAt(now).Time(), Nodes: nodes, Checksum: checksum, Previous: m.Hash(),
	}
}

// MarkerAfter is previous.Next for a sync point that the standby's nodes have sealed in this reign.
func (r Role) MarkerAfter(previous Marker, u Timestamp, nodes int, checksum, commits Digest, now time.Time) Marker {
	m := previous.Next(r.Epoch, u, nodes, checksum, now)
	m.Commits = commits
	if r.LostUntil > previous.U {
		m.LostUntil = r.LostUntil
		if r.Course == Back {
			m.LostUntil = -r.LostUntil
		}
	}
	return m
}

// GivesUp reports whether a failover may have given up commits that a time above the marker before should have. committed says that the
// reign's chain has a commit up to that time.
//
// LostUntil is from clocks that may have been ahead, and a commit of the new reign normally shows that the lost time was over. After
// the way back it shows nothing, because the chain begins with what that cluster had committed before the other took over.
func (m Marker) GivesUp(at Timestamp, committed bool) bool {
	if m.LostUntil < 0 {
		return at <= -m.LostUntil
	}
	return at <= m.LostUntil && !committed
}

// Follows reports whether m continues the ledger directly after previous.
func (m Marker) Follows(previous Marker) bool {
	return m.Predecessor() == previous.Number && m.Previous == previous.Hash() &&
		m.Epoch >= previous.Epoch && m.U > previous.U && m.D > previous.D
}

// NumberedFrom gives a marker that Next has just built, with its number raised to first if it is below that.
func (m Marker) NumberedFrom(first uint64) Marker {
	if m.Number < first {
		m.Skipped = first - m.Number
		m.Number = first
	}
	return m
}

// Predecessor is the number of the marker before this one.
func (m Marker) Predecessor() uint64 { return m.Number - m.Skipped - 1 }

// IsFirstFrom reports whether the ledger has no other marker from this number up to m.
func (m Marker) IsFirstFrom(number uint64) bool {
	return m.Predecessor() < number && number <= m.Number
}
