package initcopy

import (
	"io"

	"github.com/zeebo/xxh3"

	"github.com/tidemark-db/tidemark/internal/change"
)

// pieceDigest shows that a piece's deltas have arrived as they were read. It guards against faults, and TLS against forgers.
type pieceDigest struct{ *xxh3.Hasher }

func newPieceDigest() pieceDigest { return pieceDigest{xxh3.New()} }

// ApplyFlow reads all of a delta.
func (d pieceDigest) ApplyFlow(delta change.Flow) error {
	_, err := io.Copy(d.Hasher, delta.Reader())
	return err
}

func (d pieceDigest) bytes() []byte {
	sum := d.Sum128().Bytes()
	return sum[:]
}
