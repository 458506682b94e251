package checksum

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// A table's checksum sees neither timestamps nor the values that a row had in between, so it cannot vouch for an instant between two
// sync points. A hash chain of each node's commits does. docs/reference/commits.md has its bytes.

var (
	commitPrefix = []byte("tidemark commit 1\x00")
	linkPrefix   = []byte("tidemark link 1\x00")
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
