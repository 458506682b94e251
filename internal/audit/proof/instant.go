package proof

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Instant ties a statement's tables to the sync points on both sides: its marker, and the first of its chain. See docs/reference/commits.md.
type Instant struct {
	At       fleet.Timestamp `json:"at"`
	Checksum fleet.Digest    `json:"checksum"`
	Nodes    []Passage       `json:"nodes"`
}

// Passage is one node's way between the two sync points. So many Commits lead from Before to the instant's Link.
type Passage struct {
	Name    string       `json:"name"`
	Before  End          `json:"before"`
	Commits int          `json:"commits"`
	Link    fleet.Digest `json:"link"`
	After   End          `json:"after"`
}

// End is a node's part of a marker.
type End struct {
	Digest fleet.Digest `json:"digest"`
	Link   fleet.Digest `json:"link"`
	// IDs says which table has which id in the commits. It is absent if the marker does not cover that.
	IDs fleet.Digest `json:"ids,omitzero"`
}

func (e End) chainPart() fleet.Digest { return checksum.ChainPart(e.Link, e.IDs) }

func (in *Instant) coversIDs() bool {
	return slices.ContainsFunc(in.Nodes, func(p Passage) bool { return p.Before.IDs != fleet.Digest{} || p.After.IDs != fleet.Digest{} })
}

// SetInstant makes the statement of a sync point that of a proved instant after it.
func (s *Statement) SetInstant(in *restore.Instant) {
	s.Nodes, s.Instant = nil, &Instant{At: in.At, Checksum: in.Checksum()}
	if len(s.Chain) == 0 {
		s.Chain = []fleet.Marker{in.After}
	}
	for _, n := range in.Nodes {
		s.Nodes = append(s.Nodes, NewNode(n.Interval.Node, n.Contents))
		s.Instant.Nodes = append(s.Instant.Nodes, Passage{
			Name: string(n.Interval.Node), Commits: n.Commits, Link: n.Link,
			Before: End{n.From.Contents.Digest(), n.FirstLink, n.FirstIDs}, After: End{n.Interval.Contents.Digest(), n.Interval.LastLink, n.Interval.LastIDs},
		})
	}
}

// At is the timestamp that the statement's tables are of.
func (s Statement) At() fleet.Timestamp {
	if s.Instant != nil {
		return s.Instant.At
	}
	return s.Marker.U
}

// Checksum is what the statement's tables add up to.
func (s Statement) Checksum() fleet.Digest {
	if s.Instant != nil {
		return s.Instant.Checksum
	}
	return s.Marker.Checksum
}

func (s Statement) checkInstant() error {
	in := s.Instant
	if len(s.Chain) == 0 || in.At <= s.Marker.U || in.At >= s.Chain[0].U {
		return invalid("Its time does not lie between sync point %d and the next.", s.Marker.Number)
	}
	// A node with no commit on one side of the instant is as it is at that sync point.
	if !slices.EqualFunc(s.Nodes, in.Nodes, func(n Node, p Passage) bool {
		return n.Name == p.Name && (p.Commits == 0) == (p.Link == p.Before.Link) &&
			(p.Link != p.Before.Link || n.Digest == p.Before.Digest) && (p.Link != p.After.Link || n.Digest == p.After.Digest)
	}) {
		return invalid("Its nodes do not agree with their commits.")
	}
	rollUp := func(level checksum.Level, of func(Passage) fleet.Digest) fleet.Digest {
		var parts []checksum.Part
		for _, p := range in.Nodes {
			parts = append(parts, checksum.Part{Name: p.Name, Digest: of(p)})
		}
		return checksum.RollUp(level, parts)
	}
	goesOn := slices.ContainsFunc(in.Nodes, func(p Passage) bool { return p.Before.Link != fleet.Digest{} })
	if rollUp(checksum.Fleet, func(p Passage) fleet.Digest { return p.Before.Digest }) != s.Marker.Checksum ||
		goesOn && rollUp(checksum.Chain, func(p Passage) fleet.Digest { return p.Before.chainPart() }) != s.Marker.Commits {
		return invalid("Its commits do not start from sync point %d.", s.Marker.Number)
	}
	if rollUp(checksum.Fleet, func(p Passage) fleet.Digest { return p.After.Digest }) != s.Chain[0].Checksum ||
		rollUp(checksum.Chain, func(p Passage) fleet.Digest { return p.After.chainPart() }) != s.Chain[0].Commits {
		return invalid("Its commits do not end at sync point %d.", s.Chain[0].Number)
	}
	return nil
}
