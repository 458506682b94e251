// Package checksum hashes the rows of tables, and rolls tables up to the checksum of a sync point.
//
// A table's Sum does not depend on the order of its rows, and follows each change at a fixed cost. That is what lets
// both sides know the checksum of terabytes fifty times a second.
package checksum

import (
	"encoding/binary"

	"lukechampine.com/blake3"
	"lukechampine.com/blake3/guts"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// lanes is 256 little-endian 64-bit integers.
type lanes [2048]byte

// Sum is the LtHash of a multiset of row images, and their count. The zero Sum is an empty table.
//
// Each image is stretched by BLAKE3 to 256 lanes of 64 bits, which are added lane by lane. The lanes are that wide because 2^n
// copies of any row add up to zero in lanes of n bits. A Sum may also be a difference between two tables, with a negative count.
type Sum struct {
	lanes lanes
	Rows  int64
}

// Change takes the old row out and puts the new one in.
func (s *Sum) Change(p change.Pair) {
	if p.Old != nil {
		countLanes(&s.lanes, nil, p.Old, false)
		s.Rows--
	}
	if p.New != nil {
		countLanes(&s.lanes, nil, p.New, true)
		s.Rows++
	}
}

// Apply makes every change of a delta.
func (s *Sum) Apply(d change.Delta) error { return d.Each(s.Change) }

// Add makes the changes that other stands for.
func (s *Sum) Add(other *Sum) {
	addLanes(&s.lanes, &other.lanes)
	s.Rows += other.Rows
}

// Subtract undoes the changes that other stands for.
func (s *Sum) Subtract(other *Sum) {
	subtractLanes(&s.lanes, &other.lanes)
	s.Rows -= other.Rows
}

// SumSize is the length of an encoded Sum.
const SumSize = len(lanes{}) + 8

// AppendTo encodes the Sum: the lanes, then the count.
func (s *Sum) AppendTo(b []byte) []byte {
	return binary.BigEndian.AppendUint64(append(b, s.lanes[:]...), uint64(s.Rows))
}

// Digest is the BLAKE3 hash of the encoded Sum.
func (s *Sum) Digest() fleet.Digest {
	var b [SumSize]byte
	return blake3.Sum256(s.AppendTo(b[:0]))
}

// countLanes puts an element's lanes into a total and into a share of it, which may be nil, or takes them out.
func countLanes(total, share *lanes, element []byte, isNew bool) {
	if len(element) <= guts.ChunkSize {
		countShort(total, share, element, isNew)
		return
	}
	var stretched lanes
	stretch(&stretched, element)
	stretched.countIn(total, share, isNew)
}

// Nearly every element fits one chunk. Going straight to the compression function saves the hasher's set-up.
func countShort(total, share *lanes, image []byte, isNew bool) {
	root := guts.Node{CV: guts.IV, Flags: guts.FlagChunkStart, BlockLen: guts.BlockSize}
	for ; len(image) > guts.BlockSize; image = image[guts.BlockSize:] {
		root.Block = guts.PadBlock(image[:guts.BlockSize])
		root.CV, root.Flags = guts.ChainingValue(root), 0
	}
	root.Block, root.BlockLen = guts.PadBlock(image), uint32(len(image))
	root.Flags |= guts.FlagChunkEnd | guts.FlagRoot
	countRoot(total, share, &root, isNew)
}

func countRootByLibrary(total, share *lanes, root *guts.Node, isNew bool) {
	var stretched lanes
	const half = len(stretched) / 2
	guts.CompressBlocks((*[half]byte)(stretched[:half]), *root)
	root.Counter = guts.MaxSIMD
	guts.CompressBlocks((*[half]byte)(stretched[half:]), *root)
	stretched.countIn(total, share, isNew)
}

func (l *lanes) countIn(total, share *lanes, isNew bool) {
	total.combine(l, isNew)
	if share != nil {
		share.combine(l, isNew)
	}
}

// stretch gives the first 2,048 bytes of BLAKE3's output for the image.
func stretch(out *lanes, image []byte) {
	hasher := blake3.New(len(out), nil)
	hasher.Write(image)
	*out = lanes(hasher.Sum(nil))
}

// Sums holds a Sum for each of a node's tables. A table that is absent is empty, or unchanged.
type Sums map[change.TableID]*Sum

// Of gives a table's Sum, creating it if need be.
func (m Sums) Of(table change.TableID) *Sum {
	s := m[table]
	if s == nil {
		s = new(Sum)
		m[table] = s
	}
	return s
}
