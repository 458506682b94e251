package archive

import (
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// The objects of format 0 start with the same line as later ones, but have no signatures, and weaker checksums. A reader that fell back
// to it by itself would let anybody who can write to the archive do without a key. So only Archive.Format0 reads it, which a person sets.

// markFormat says how some contents are to be hashed.
func markFormat(contents history.Contents, format0 bool) {
	for id, d := range contents.Definitions {
		if d.Format0 != format0 {
			d.Format0 = format0
			contents.Definitions[id] = d
		}
	}
}

// requireDigest fails unless a batch's contents have its digest, in the format that was asked for.
func (a *Archive) requireDigest(key string, contents history.Contents, digest fleet.Digest, u int64) error {
	if markFormat(contents, a.Format0); contents.Digest() == digest {
		return nil
	}
	markFormat(contents, !a.Format0)
	refusal := problem.New(Damaged, "cannot trust the archive's object %s", key)
	switch {
	case contents.Digest() != digest:
		return damaged(key, "The summaries do not add up to the digest of its batch %d.", u)
	case a.Format0:
		return refusal.WithDetail("Its checksums are not those of format 0.").WithHint("Leave --format out.")
	}
	return refusal.WithDetail("It has the weaker checksums of format 0, which are read only with --format 0.").
		WithHint(`Give that to "restore" or "archive check" if the archive is known to be so old.`)
}
