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
// Markers are numbered from 1 with no gaps, across epochs. The zero Marker is the head of an empty ledger.
type Marker struct {
	Number   uint64    `json:"number"`
	Epoch    Epoch     `json:"epoch"`
	U        Timestamp `json:"u"`
	D        Timestamp `json:"d"`
	Time     time.Time `json:"time"`  // the agreed time at publication, to the microsecond
	Nodes    int       `json:"nodes"` // the checksum covers their names
	Checksum Digest    `json:"checksum"`
	Previous Digest    `json:"previous"`
	// BackTo is set in the record of a fork. The rows are again those of the sync point with this number.
	BackTo uint64 `json:"back_to,omitempty"`
}

// Hash covers every field, and through Previous the whole ledger before it.
func (m Marker) Hash() Digest {
	if m.Number == 0 {
		return Digest{}
	}
	b := []byte("tidemark marker 1\x00")
	for _, n := range []uint64{m.Number, uint64(m.Epoch), uint64(m.U), uint64(m.D), uint64(m.Time.UnixMicro()), uint64(m.Nodes)} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	b = append(append(b, m.Checksum[:]...), m.Previous[:]...)
	if m.BackTo != 0 {
		b = binary.BigEndian.AppendUint64(b, m.BackTo)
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

// Follows reports whether m continues the ledger directly after previous.
func (m Marker) Follows(previous Marker) bool {
	return m.Number == previous.Number+1 && m.Previous == previous.Hash() &&
		m.Epoch >= previous.Epoch && m.U > previous.U && m.D > previous.D
}
