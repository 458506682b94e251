package checksum

import (
	"encoding/binary"

	"lukechampine.com/blake3/guts"

	"github.com/tidemark-db/tidemark/internal/change"
)

// Change does to a Tag what Sum.Change does to its Sum. The primary needs no more, and it takes one block of BLAKE3's output for
// each image where a Sum takes 32.
func (t *Tag) Change(p change.Pair) {
	if p.Old != nil {
		*t = t.Minus(tagOf(p.Old))
	}
	if p.New != nil {
		*t = t.Plus(tagOf(p.New))
	}
}

func tagOf(image change.Image) (t Tag) {
	if len(image) > guts.ChunkSize || image.IsWide() {
		var s Sum
		s.Change(change.Pair{New: image})
		return s.Tag()
	}
	words := guts.ChainingValue(rootOf(image))
	for i, word := range words[:tagLaneBytes/4] {
		binary.LittleEndian.PutUint32(t[4*i:], word)
	}
	t[tagLaneBytes] = 1
	return t
}
