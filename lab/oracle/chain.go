package oracle

import (
	"encoding/binary"
	"encoding/hex"

	"lukechampine.com/blake3"
)

// This file was written from docs/reference/checksum.md alone.

// Link is what a marker holds beside its Point.
type Link struct {
	Time     int64  `json:"time"` // in microseconds since 1970
	Nodes    int64  `json:"nodes"`
	Previous string `json:"previous"`
	BackTo   int64  `json:"back_to,omitempty"`
	// Commits is empty in a marker of version 1.
	Commits   string `json:"commits,omitempty"`
	LostUntil int64  `json:"lost_until,omitempty"`
}

func markerHash(p Point, link Link) string {
	text := []byte("tidemark marker 1\x00")
	if link.Commits != "" {
		text = []byte("tidemark marker 2\x00")
	}
	for _, n := range []int64{p.Number, p.Epoch, p.U, p.D, link.Time, link.Nodes} {
		text = binary.BigEndian.AppendUint64(text, uint64(n))
	}
	text, _ = hex.AppendDecode(text, []byte(p.Checksum+link.Previous)) // what is not hexadecimal gives a wrong hash
	if link.BackTo != 0 || link.Commits != "" {
		text = binary.BigEndian.AppendUint64(text, uint64(link.BackTo))
	}
	if link.Commits != "" {
		text, _ = hex.AppendDecode(binary.BigEndian.AppendUint64(text, uint64(link.LostUntil)), []byte(link.Commits))
	}
	hash := blake3.Sum256(text)
	return hex.EncodeToString(hash[:])
}

// judgeChain works out the hash of each marker, which the next must hold. A gap in the numbers is another rule's.
func judgeChain(v *Verdict, listing Listing) {
	for i, link := range listing.Links {
		want := hex.EncodeToString(new(digest)[:])
		if p := listing.Points[i]; i > 0 && listing.Points[i-1].Number == p.predecessor() {
			want = markerHash(listing.Points[i-1], listing.Links[i-1])
		} else if p.predecessor() != 0 {
			continue
		}
		if v.Tried["links"]++; link.Previous != want {
			v.Add(BrokenChain, "in %s, sync point %d follows %s, but the one before it hashes to %s", listing.Source, listing.Points[i].Number, link.Previous, want)
		}
	}
}
