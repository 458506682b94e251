package archive

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A segment every five seconds is 604,800 objects a node in 35 days, which nobody can list during a failover. So runs of segments are
// merged (see merger.go), and a merged object is named like one long segment:
//
//	merged = the segments' objects as they were stored, an object with the contents, u32 length of that
//
// Each segment keeps its own hashes and signatures, which start from the name that it had. So merging gives no block a new signer.
// The contents let a reader find a segment, and pass over it while planning. They are compared with each segment that is read.

// topLevel is the level of the objects that are never merged again. A plain segment's level is 0.
const topLevel = 2

// maxContents bounds the bytes after the last segment, for each level. One request fetches that many.
var maxContents = [topLevel + 1]int64{1: 8 << 10, 2: 64 << 10}

// contents is the list of segments at the end of a merged object.
type contents struct {
	*wire.MergedContents
	of      Segment
	offsets []int64
	// revoked is set if the signer's key has been revoked, and nobody has vouched for block. The segments may be sound all the same,
	// so the list is still used to find them, but its word is not taken for any of them.
	revoked *x509.Certificate
	block   chain
}

func (c *contents) point(i int) Point { return Point{c.Numbers[i], fleet.Timestamp(c.Us[i])} }

func (c *contents) hash(i int) fleet.Digest { return fleet.Digest(c.Hashes[i*len(fleet.Digest{}):]) }

// between gives the segments from one sync point to another, or none unless segments start and end just there.
func (c *contents) between(from, to Point) (members []Segment) {
	first, starts := slices.BinarySearch(c.Numbers, from.Number)
	end, ends := slices.BinarySearch(c.Numbers, to.Number)
	for i := first; starts && ends && i < end; i++ {
		members = append(members, Segment{Node: c.of.Node, From: c.point(i), To: c.point(i + 1), Size: c.Sizes[i], markersOnly: c.of.markersOnly, in: c, nth: i})
	}
	return members
}

// isNotable reports whether an itinerary needs more of a segment than the hashes at its ends.
func (i *Index) isNotable() bool { return len(i.SchemaChanges) > 0 }

// canBePassed reports whether a segment's merged object says all that an itinerary needs of it.
func (s Segment) canBePassed() bool {
	return s.in != nil && s.in.revoked == nil && !s.in.Notable[s.nth]
}

// label names a segment in an error, so that the reader can find the file.
func (s Segment) label() string {
	if s.in == nil {
		return s.Key()
	}
	return s.in.of.Key() + "#" + path.Base(s.Key())
}

// Members gives the plain segments that a listed object stands for, oldest first. That is the object itself, unless it is a merged one.
func (a *Archive) Members(ctx context.Context, s Segment) ([]Segment, error) {
	if s.Level == 0 {
		return []Segment{s}, nil
	}
	c, err := a.contentsOf(ctx, s)
	if errors.Is(err, fs.ErrNotExist) {
		return a.findMoved(ctx, s, s.Level)
	} else if err != nil {
		return nil, err
	}
	return c.between(s.From, s.To), nil
}

// findMoved looks above a level for the segments of an object that has gone since it was listed. An object is deleted only once one of a
// higher level has its segments, so looking at the levels in rising order cannot miss them.
func (a *Archive) findMoved(ctx context.Context, s Segment, above int) ([]Segment, error) {
	for level := above + 1; level <= topLevel; level++ {
		later, err := a.listLevel(ctx, Segment{Node: s.Node, Level: level, markersOnly: s.markersOnly}, s.To.Number, Newest)
		if err != nil {
			return nil, err
		}
		for _, merged := range later {
			if !merged.covers(s) {
				continue
			}
			c, err := a.contentsOf(ctx, merged)
			if errors.Is(err, fs.ErrNotExist) {
				continue
			} else if err != nil {
				return nil, err
			}
			members := c.between(s.From, s.To)
			if s.Level > 0 && len(members) > 0 || len(members) == 1 && members[0].Size == s.Size {
				return members, nil
			}
		}
	}
	return nil, damaged(s.label(), "It is missing.")
}

// contentsOf fails with fs.ErrNotExist if the object has gone.
func (a *Archive) contentsOf(ctx context.Context, s Segment) (*contents, error) {
	// Two agents' signatures differ in length, and the object that is there now may be the other's. So this asks for more than there should be.
	offset := max(0, s.Size-maxContents[s.Level])
	stored, err := a.bucket.GetRange(ctx, path.Join(a.root, s.Key()), offset, 2*maxContents[s.Level])
	if err != nil {
		return nil, unavailable("read from", err)
	}
	defer stored.Close()
	tail := bytes.NewBuffer(make([]byte, 0, maxContents[s.Level]+bytes.MinRead))
	if _, err := tail.ReadFrom(stored); err != nil {
		return nil, unavailable("read from", err)
	}
	return a.parseContents(s, tail.Bytes(), offset)
}

// parseContents is given the bytes of a merged object from an offset on.
func (a *Archive) parseContents(s Segment, tail []byte, offset int64) (*contents, error) {
	end := len(tail) - 4
	if end < 0 || int64(binary.BigEndian.Uint32(tail[end:])) > int64(end) {
		return nil, damaged(s.Key(), "It does not end with a list of its segments.")
	}
	start := end - int(binary.BigEndian.Uint32(tail[end:]))
	r, err := a.readStored(s.Key(), s.Key(), io.NopCloser(bytes.NewReader(tail[start:end])))
	if err != nil {
		return nil, err
	}
	c := &contents{MergedContents: &wire.MergedContents{}, of: s}
	r.onUnvouched = func() { c.revoked, c.block = r.signer, r.chain }
	if err := r.blocks(c.MergedContents); err != nil {
		return nil, err
	}
	if more, err := r.Next(nil); err != nil {
		return nil, err
	} else if more || !c.layOut(offset+int64(start)) {
		return nil, damaged(s.Key(), "Its list of segments does not fit its name or its length.")
	}
	return c, nil
}

// layOut works out the offsets, and reports whether the list fits the object's name, and the bytes that precede the list.
func (c *contents) layOut(bytes int64) bool {
	n := len(c.Sizes)
	if len(c.Numbers) != n+1 || len(c.Us) != n+1 || len(c.Hashes) != (n+1)*len(fleet.Digest{}) || len(c.Notable) != n {
		return false
	}
	c.offsets = make([]int64, n+1)
	for i, size := range c.Sizes {
		if size <= 0 || size > bytes-c.offsets[i] || c.Numbers[i] >= c.Numbers[i+1] {
			return false
		}
		c.offsets[i+1] = c.offsets[i] + size
	}
	return c.point(0) == c.of.From && c.point(n) == c.of.To && c.offsets[n] == bytes
}

// ReadSegment opens a plain segment, wherever merging has put it by now. Close must follow.
func (a *Archive) ReadSegment(ctx context.Context, s Segment) (*Reader, error) {
	var stored io.ReadCloser
	var err error
	level := 0
	if s.in == nil {
		stored, err = a.bucket.Get(ctx, path.Join(a.root, s.Key()))
	} else {
		level = s.in.of.Level
		stored, err = a.bucket.GetRange(ctx, path.Join(a.root, s.in.of.Key()), s.in.offsets[s.nth], s.Size)
	}
	if errors.Is(err, fs.ErrNotExist) {
		moved, err := a.findMoved(ctx, s, level)
		if err != nil {
			return nil, err
		}
		return a.ReadSegment(ctx, moved[0].heldTo(s))
	} else if err != nil {
		return nil, unavailable("read from", err)
	}
	r, err := a.readStored(s.Key(), s.label(), stored)
	if err == nil && s.in != nil {
		r.vet = s.matchContents
	}
	return r, err
}

// heldTo makes a segment that has moved answer for what was said of it at its old place, since a plan may rest on that.
func (s Segment) heldTo(old Segment) Segment {
	if old.in != nil {
		s.was = &old
	}
	return s
}

// matchContents fails unless a segment's first block is what its merged object says of it.
func (s Segment) matchContents(block *wire.SegmentIndex) error {
	index, err := parseIndex(s, block)
	if err != nil {
		return err
	}
	for said := &s; said != nil; said = said.was {
		if index.Markers[0].Hash() != said.in.hash(said.nth) || index.Marker(s.To.Number).Hash() != said.in.hash(said.nth+1) ||
			index.isNotable() && !said.in.Notable[said.nth] {
			return damaged(said.label(), "It is not what the list of segments at the object's end says. One of them was altered.")
		}
	}
	return nil
}

// nextVetted is Next for the first block of a segment in a merged object.
func (r *Reader) nextVetted(m proto.Message) (bool, error) {
	vet := r.vet
	r.vet = nil
	block, wanted := m.(*wire.SegmentIndex)
	if !wanted {
		block = &wire.SegmentIndex{}
	}
	err := r.blocks(block)
	if err == nil {
		err = vet(block)
	}
	return err == nil, err
}

// segmentBlocks reads a plain segment's first blocks, which must be there.
func (a *Archive) segmentBlocks(ctx context.Context, s Segment, blocks ...proto.Message) error {
	r, err := a.ReadSegment(ctx, s)
	if err != nil {
		return err
	}
	defer r.Close()
	return r.blocks(blocks...)
}

// indexAt reads the index of the segment in a listed object that leads on from a sync point, or else of the last one.
func (a *Archive) indexAt(ctx context.Context, s Segment, number uint64) (*Index, error) {
	members, err := a.Members(ctx, s)
	if err != nil {
		return nil, err
	}
	return a.Index(ctx, members[min(endingFrom(members, number+1), len(members)-1)])
}
