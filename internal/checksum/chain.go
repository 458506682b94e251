package checksum

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// A table's checksum sees neither timestamps nor the values that a row had in between, so it cannot vouch for an instant between two
// sync points. A hash chain of each node's commits does. docs/reference/commits.md has its bytes.

var (
	commitPrefix = []byte("tidemark commit 1\x00")
	linkPrefix   = []byte("tidemark link 1\x00")
	idsPrefix    = []byte("tidemark ids 1\x00")
	partPrefix   = []byte("tidemark chain part 1\x00")
)

// CommitHash takes the records of one commit. The zero value has none.
type CommitHash struct {
	hash       hash.Hash
	hasRecords bool
}

// Add takes records, which may be cut anywhere.
func (h *CommitHash) Add(records []byte) {
	if h.hash == nil {
		h.hash = sha256.New()
	}
	if !h.hasRecords {
		h.hash.Reset()
		h.hash.Write(commitPrefix)
		h.hasRecords = true
	}
	h.hash.Write(records)
}

// Commits gathers the commits between two timestamps, in any order. The zero value has none.
type Commits struct {
	// Open takes the records of the commit that was begun last.
	Open   CommitHash
	openAt fleet.Timestamp
	ended  []commit
}

type commit struct {
	at     fleet.Timestamp
	digest fleet.Digest
}

// Begin starts a commit, and ends the one before. One that gets no records does not count, since only some readings of a log show it.
func (c *Commits) Begin(at fleet.Timestamp) {
	if c.Open.hasRecords {
		c.ended = append(c.ended, commit{at: c.openAt})
		c.Open.hash.Sum(c.ended[len(c.ended)-1].digest[:0])
	}
	c.Open.hasRecords, c.openAt = false, at
}

// ChainEnd is the last link of a chain, and how many commits have been added to it.
type ChainEnd struct {
	Link    fleet.Digest
	Commits int
}

// Link adds the commits at or below a timestamp to some chains, and forgets them. No more of those may follow.
//
// The log is not in order of timestamp, and a node that applies it again may cut it into other batches. So the commits are sorted.
func (c *Commits) Link(through fleet.Timestamp, chains ...*ChainEnd) {
	if c.openAt <= through {
		c.Begin(0)
	}
	slices.SortFunc(c.ended, func(a, b commit) int {
		if a.at != b.at {
			return cmp.Compare(a.at, b.at)
		}
		return bytes.Compare(a.digest[:], b.digest[:])
	})
	text, n := make([]byte, 0, 2*sha256.BlockSize), 0
	for ; n < len(c.ended) && c.ended[n].at <= through; n++ {
		for _, chain := range chains {
			text = append(append(text[:0], linkPrefix...), chain.Link[:]...)
			text = binary.BigEndian.AppendUint64(text, uint64(c.ended[n].at))
			*chain = ChainEnd{sha256.Sum256(append(text, c.ended[n].digest[:]...)), chain.Commits + 1}
		}
	}
	c.ended = slices.Delete(c.ended, 0, n)
}

// TableIDs hashes which table has which id. Commits name tables by id, and checksums by name, so a marker must tie the two together.
func TableIDs(definitions map[change.TableID]change.Definition) fleet.Digest {
	text := slices.Clone(idsPrefix)
	for _, id := range slices.Sorted(maps.Keys(definitions)) {
		if d := definitions[id]; d.IsTable() {
			text = append(binary.BigEndian.AppendUint64(text, uint64(id)), d.Schema+"\x00"+d.Name+"\x00"...)
		}
	}
	return sha256.Sum256(text)
}

// ChainPart is what a node adds to a marker's commits: its last link, with its TableIDs. Those are zero before format 4.
func ChainPart(link, ids fleet.Digest) fleet.Digest {
	if ids == (fleet.Digest{}) {
		return link
	}
	return sha256.Sum256(slices.Concat(partPrefix, link[:], ids[:]))
}

// NodeChain is one node's chain of commits at a sync point.
type NodeChain struct {
	Node      fleet.NodeName
	Link, IDs fleet.Digest
}

// FitChains reports whether the nodes' chains give a marker's commits, and whether that marker covers their tables' ids. Nobody can pass
// off one kind of marker for the other, since no run of commits leads to the hash of a link with ids.
func FitChains(chains []NodeChain, commits fleet.Digest) (fit, coversIDs bool) {
	var with, without []Part
	for _, c := range chains {
		with = append(with, Part{Name: string(c.Node), Digest: ChainPart(c.Link, c.IDs)})
		without = append(without, Part{Name: string(c.Node), Digest: c.Link})
	}
	if RollUp(Chain, without) == commits {
		return true, false
	}
	fit = RollUp(Chain, with) == commits
	return fit, fit
}
