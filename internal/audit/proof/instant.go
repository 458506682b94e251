package proof

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Instant ties a statement's tables to the sync points on both sides: its marker, and the first of its chain. See docs/reference/commits.md.
type Instant struct {
	At       fleet.Timestamp `json:"at"`
	Checksum fleet.Digest    `json:"checksum"`
	Nodes    []Passage       `json:"nodes"`
	Joined   []Newcomer      `json:"joined,omitempty"`
}

// Newcomer is a node that only the later sync point covers.
type Newcomer struct {
	Name  string `json:"name"`
	After End    `json:"after"`
}

// Passage is one node's way between the two sync points. So many Commits lead from Before to the instant's Link.
type Passage struct {
	Name    string       `json:"name"`
	Before  End          `json:"before"`
	Commits int          `json:"commits"`
	Link    fleet.Digest `json:"link"`
	After   End          `json:"after"`
	// Left says that only the earlier sync point covers the node. It has no commits, and After repeats its digest and link.
	Left bool `json:"left,omitempty"`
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
		p := Passage{
			Name: string(n.Interval.Node), Commits: n.Commits, Link: n.Link, Left: n.Interval.Left,
			Before: End{n.From.Contents.Digest(), n.FirstLink, n.FirstIDs}, After: endOf(n.Interval),
		}
		if p.Left {
			p.After = p.Before
		}
		s.Instant.Nodes = append(s.Instant.Nodes, p)
	}
	for _, joined := range in.Joined {
		s.Instant.Joined = append(s.Instant.Joined, Newcomer{string(joined.Node), endOf(joined)})
	}
}

func endOf(in *archive.Interval) End { return End{in.Contents.Digest(), in.LastLink, in.LastIDs} }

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
		return n.Name == p.Name && (!p.Left || p.Commits == 0 && p.After == p.Before) && (p.Commits == 0) == (p.Link == p.Before.Link) &&
			(p.Link != p.Before.Link || n.Digest == p.Before.Digest) && (p.Link != p.After.Link || n.Digest == p.After.Digest)
	}) {
		return invalid("Its nodes do not agree with their commits.")
	}
	before, after := map[string]End{}, map[string]End{}
	for _, p := range in.Nodes {
		if before[p.Name] = p.Before; !p.Left {
			after[p.Name] = p.After
		}
	}
	if len(before) != len(in.Nodes) || len(after) == 0 {
		return invalid("It has a node twice, or none that is in both sync points.")
	}
	// A marker that covers ids is of format 4, where a node has no part in transactions across nodes until it is covered.
	for _, n := range in.Joined {
		if _, wasMember := before[n.Name]; wasMember || n.After.IDs == (fleet.Digest{}) {
			return invalid("Nothing shows that node %q has joined after its time.", n.Name)
		}
		after[n.Name] = n.After
	}
	goesOn := slices.ContainsFunc(in.Nodes, func(p Passage) bool { return p.Before.Link != fleet.Digest{} })
	if rows, commits := rollUp(before); rows != s.Marker.Checksum || goesOn && commits != s.Marker.Commits {
		return invalid("Its commits do not start from sync point %d.", s.Marker.Number)
	}
	if rows, commits := rollUp(after); rows != s.Chain[0].Checksum || commits != s.Chain[0].Commits {
		return invalid("Its commits do not end at sync point %d.", s.Chain[0].Number)
	}
	return nil
}

// rollUp gives the checksum and the commits of a marker with these nodes.
func rollUp(ends map[string]End) (rows, commits fleet.Digest) {
	var digests, links []checksum.Part
	for name, e := range ends {
		digests, links = append(digests, checksum.Part{Name: name, Digest: e.Digest}), append(links, checksum.Part{Name: name, Digest: e.chainPart()})
	}
	return checksum.RollUp(checksum.Fleet, digests), checksum.RollUp(checksum.Chain, links)
}
