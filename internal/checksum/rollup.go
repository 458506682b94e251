package checksum

import (
	"encoding/binary"
	"slices"
	"strings"

	"lukechampine.com/blake3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Level says what a roll-up stands for, so that digests of different levels cannot be confused.
type Level string

// The levels. A schema's parts are the entries of its tables that have rows (see Heading.Entry), and
// a node's parts are its schemas that have such tables.
const (
	Schema Level = "schema"
	Node   Level = "node"
	Fleet  Level = "fleet"
	Chain  Level = "chain" // its parts are the nodes' ChainParts
)

// Part is a named digest.
type Part struct {
	Name   string       `json:"name"`
	Digest fleet.Digest `json:"digest"`
}

// RollUp hashes parts in the byte order of their names. It sorts them in place.
func RollUp(level Level, parts []Part) fleet.Digest {
	slices.SortFunc(parts, func(a, b Part) int { return strings.Compare(a.Name, b.Name) })
	b := append(make([]byte, 0, 32+64*len(parts)), "tidemark "+level+" 1\x00"...)
	for _, p := range parts {
		b = append(appendName(b, p.Name), p.Digest[:]...)
	}
	return blake3.Sum256(b)
}

// Tag is a small projection of a Sum: its first two lanes and its count of rows. The primary sends one for every table
// that changes in an interval, so size matters.
//
// Tags add up as their Sums do. So the standby can check a batch of any run of intervals, whichever streams brought them. A
// fault that changes a Sum goes unnoticed with a chance of about one in 2^128, but a Tag is too small to resist a forger.
type Tag [tagLaneBytes + 4]byte

const tagLaneBytes = 16

// Tag shortens the Sum.
func (s *Sum) Tag() (t Tag) {
	copy(t[:tagLaneBytes], s.lanes[:])
	binary.LittleEndian.PutUint32(t[tagLaneBytes:], uint32(s.Rows))
	return t
}

// Plus gives the tag of the changes of both t and other.
func (t Tag) Plus(other Tag) Tag {
	le := binary.LittleEndian
	for i := 0; i < tagLaneBytes; i += 8 {
		le.PutUint64(t[i:], le.Uint64(t[i:])+le.Uint64(other[i:]))
	}
	le.PutUint32(t[tagLaneBytes:], le.Uint32(t[tagLaneBytes:])+le.Uint32(other[tagLaneBytes:]))
	return t
}
