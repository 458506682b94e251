package checksum_test

import (
	"bytes"
	"testing"
	"testing/iotest"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
)

// A delta has one checksum, and is malformed or not, however it is cut into pieces.
func FuzzFlowAgreesWithDelta(f *testing.F) {
	delta := change.Delta{}.Append(change.Pair{New: change.Image{}}).Append(change.Pair{Old: []byte("old"), New: bytes.Repeat([]byte("new"), 30_000)})
	f.Add([]byte(delta), uint16(7))
	f.Add([]byte(delta[:100]), uint16(3))
	f.Add([]byte{0}, uint16(0))
	f.Fuzz(func(t *testing.T, delta []byte, cut uint16) {
		var whole, pieces checksum.Table
		n := int(cut) % (len(delta) + 1)
		wholeErr := whole.Apply(delta)
		piecesErr := pieces.ApplyFlow(change.Flow{Head: delta[:n], Rest: iotest.HalfReader(bytes.NewReader(delta[n:]))})
		if (wholeErr == nil) != (piecesErr == nil) || wholeErr == nil && whole.Digest() != pieces.Digest() {
			t.Fatalf("whole: %d rows (%v); in pieces: %d rows (%v)", whole.Rows(), wholeErr, pieces.Rows(), piecesErr)
		}
	})
}
