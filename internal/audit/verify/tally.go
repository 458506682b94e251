package verify

import (
	"encoding/binary"
	"io"
	"sync"

	"lukechampine.com/blake3"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// maxImageBytes bounds the differing rows that one side collects for a table.
const maxImageBytes = 24 << 20

// tally is what one scan computes. Both twins make theirs from the same request. It is safe for concurrent use.
type tally struct {
	salt []byte

	mu     sync.Mutex
	sums   checksum.Sums
	sketch sketch
	images map[uint64]change.Image // of the wanted elements; nil until one is met
	room   int
}

func newTally(request *wire.ScanRequest) *tally {
	t := &tally{
		salt: request.Salt, sums: checksum.Sums{}, sketch: newSketch(int(min(request.Cells, largeSketch))),
		images: map[uint64]change.Image{}, room: maxImageBytes,
	}
	for _, id := range request.Tables {
		t.sums.Of(change.TableID(id))
	}
	for _, key := range request.Wanted {
		t.images[key] = nil
	}
	return t
}

// forget takes back all that has been counted for a table. A tally with a sketch has no other.
func (t *tally) forget(id change.TableID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	*t.sums[id] = checksum.Sum{}
	clear(t.sketch)
}

// count makes a delta's changes to a table that it covers, or takes them back.
func (t *tally) count(id change.TableID, delta change.Delta, back bool) error {
	var sum checksum.Sum
	if err := sum.Apply(delta); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	sign := int64(1)
	if back {
		sign = -1
		t.sums[id].Subtract(&sum)
	} else {
		t.sums[id].Add(&sum)
	}
	if len(t.salt) == 0 {
		return nil
	}
	return delta.Each(func(p change.Pair) {
		for part := range p.Old.Parts() {
			t.note(part, -sign)
		}
		for part := range p.New.Parts() {
			t.note(part, sign)
		}
	})
}

// countLong is count for a delta that is not held whole. It gives the number of its images.
func (t *tally) countLong(id change.TableID, delta change.Flow, back bool) (images int64, err error) {
	err = change.EachImage(delta.Reader(), func(image io.Reader, size int64, isNew bool) error {
		images++
		return change.EachPiece(image, size, func(p change.Piece) error {
			part, size := p.Part()
			return t.countPart(id, part, size, isNew != back)
		})
	})
	return images, err
}

// countPart puts one element in, or takes it out.
func (t *tally) countPart(id change.TableID, part io.Reader, size int64, in bool) error {
	if size <= maxImageBytes {
		held := make([]byte, size)
		if _, err := io.ReadFull(part, held); err != nil {
			return err
		}
		return t.count(id, change.Delta{}.Append(change.Pair{New: held}), !in)
	}
	var sum checksum.Sum
	salted := blake3.New(32, nil)
	salted.Write(t.salt)
	if err := sum.ChangeFrom(io.TeeReader(part, salted), size, in); err != nil {
		return err
	}
	sign := int64(-1)
	if in {
		sign = 1
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.sums[id].Add(&sum); len(t.salt) > 0 && len(t.sketch) > 0 {
		t.sketch.add(keyOf(salted.Sum(nil)), sign)
	}
	return nil
}

func keyOf(hash []byte) uint64 { return binary.BigEndian.Uint64(hash) % prime }

func (t *tally) note(image change.Image, n int64) {
	hash := blake3.Sum256(append(append(make([]byte, 0, 256), t.salt...), image...))
	key := keyOf(hash[:])
	if len(t.sketch) > 0 {
		t.sketch.add(key, n)
	}
	if have, wanted := t.images[key]; wanted && have == nil && len(image) <= t.room {
		t.images[key], t.room = append(change.Image{}, image...), t.room-len(image)
	}
}
