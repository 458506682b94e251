package initcopy

import (
	"io"

	"github.com/zeebo/xxh3"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// pieceDigest shows that a piece's deltas have arrived as they were read. It guards against faults, and TLS against forgers.
type pieceDigest interface {
	// ApplyFlow reads all of a delta.
	ApplyFlow(change.Flow) error
	bytes() []byte
}

// newPieceDigest gives the kind that the plan names. The former release knows only that of rows, which costs as much as the table's checksum.
func newPieceDigest(plan *wire.CopyPlan) pieceDigest {
	if plan.DigestsBytes {
		return bytesDigest{xxh3.New()}
	}
	return rowsDigest{checksum.NewTable(nil)}
}

type bytesDigest struct{ *xxh3.Hasher }

func (d bytesDigest) ApplyFlow(delta change.Flow) error {
	_, err := io.Copy(d.Hasher, delta.Reader())
	return err
}

func (d bytesDigest) bytes() []byte {
	sum := d.Sum128().Bytes()
	return sum[:]
}

type rowsDigest struct{ *checksum.Table }

func (d rowsDigest) bytes() []byte {
	sum := d.Digest()
	return sum[:]
}
