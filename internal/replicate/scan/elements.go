package scan

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"io"

	"github.com/tidemark-db/tidemark/internal/change"
)

// fingerprint names an element within one scan. Among a billion rows and a billion changes, two share one with a chance of
// about 1 in 10^11. The seeds are random and never leave the process, so nobody can choose rows that collide.
type fingerprint [12]byte

func (f fingerprint) partition() int { return int(f[0]) % partitionCount }

type seeds [2]maphash.Seed

func fingerprintOf(high, low uint64) (f fingerprint) {
	binary.LittleEndian.PutUint64(f[:], high)
	binary.LittleEndian.PutUint32(f[8:], uint32(low))
	return f
}

// take reads an element to its end, and copies it to keep.
func (s seeds) take(element change.Flow, keep io.Writer) (fingerprint, error) {
	if element.Rest == nil {
		_, err := keep.Write(element.Head)
		return fingerprintOf(maphash.Bytes(s[0], element.Head), maphash.Bytes(s[1], element.Head)), err
	}
	var high, low maphash.Hash
	high.SetSeed(s[0])
	low.SetSeed(s[1])
	_, err := io.CopyBuffer(io.MultiWriter(&high, &low, keep), struct{ io.Reader }{element.Reader()}, make([]byte, 4<<10))
	return fingerprintOf(high.Sum64(), low.Sum64()), err
}

// eachElement reads a delta, and visits its elements: each large value, and each row without its large values. visit must read
// all of the element, which comes as one of an image's Parts. key is set if the row has large values.
func eachElement(delta change.Flow, visit func(element change.Flow, key []byte, isNew bool) error) (err error) {
	if delta.Rest != nil {
		return change.EachImage(delta.Reader(), func(image io.Reader, size int64, isNew bool) error {
			return change.EachPiece(image, size, func(p change.Piece) error {
				part, _ := p.Part()
				return visit(change.Flow{Rest: part}, p.Key, isNew)
			})
		})
	}
	visitImage := func(image change.Image, isNew bool) {
		for part := range image.Parts() {
			if err == nil {
				err = visit(change.Flow{Head: part}, part.BindingKey(), isNew)
			}
		}
	}
	malformed := change.Delta(delta.Head).Each(func(p change.Pair) {
		visitImage(p.Old, false)
		visitImage(p.New, true)
	})
	return cmp.Or(err, malformed)
}
