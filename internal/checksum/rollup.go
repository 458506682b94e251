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

// The levels. A schema's parts are its tables that have rows, and a node's parts are its schemas that have such tables.
const (
	Schema Level = "schema"
	Node   Level = "node"
	Fleet  Level = "fleet"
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
		b = binary.BigEndian.AppendUint32(b, uint32(len(p.Name)))
		b = append(append(b, p.Name...), p.Digest[:]...)
	}
	return blake3.Sum256(b)
}

// Tag is half of a digest. The twins compare tags of every table that changes, in every interval, so size matters.
type Tag [16]byte

// Tag shortens the Sum's digest.
func (s *Sum) Tag() Tag {
	digest := s.Digest()
	return Tag(digest[:])
}
