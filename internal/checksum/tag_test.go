package checksum

import (
	"bytes"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
)

func TestATagFollowsItsSum(t *testing.T) {
	var sum Sum
	var tag Tag
	var old change.Image
	for size := range 1100 {
		p := change.Pair{Old: old, New: append(change.Image{}, bytes.Repeat([]byte{byte(1 + size%200)}, size)...)}
		sum.Change(p)
		if tag.Change(p); tag != sum.Tag() {
			t.Fatalf("they differ after an image of %d bytes", size)
		}
		if old = nil; size%2 == 0 {
			old = p.New
		}
	}
}

func BenchmarkTagChange(b *testing.B) {
	var t Tag
	row := change.Pair{New: bytes.Repeat([]byte{1}, 110)}
	for b.Loop() {
		t.Change(row)
	}
}
