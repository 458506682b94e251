package checksum

import (
	"encoding/binary"
	"testing"

	"lukechampine.com/blake3"
	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/change"
)

// The fast path, the assembly and the order of changes must all give what the plain definition gives.
func TestSumMatchesItsDefinition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var got Sum
		var want [1024]uint16
		for _, size := range rapid.SliceOf(rapid.IntRange(0, 3000)).Draw(t, "sizes") {
			image := append(change.Image{}, rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "image")...)
			sign := uint16(1)
			if rapid.Bool().Draw(t, "delete") {
				got.Change(change.Pair{Old: image})
				sign = 0xffff
			} else {
				got.Change(change.Pair{New: image})
			}
			hasher := blake3.New(2048, nil)
			hasher.Write(image)
			stretched := hasher.Sum(nil)
			for i := range want {
				want[i] += sign * binary.LittleEndian.Uint16(stretched[2*i:])
			}
		}
		for i, lane := range want {
			if binary.LittleEndian.Uint16(got.lanes[2*i:]) != lane {
				t.Fatalf("lane %d differs", i)
			}
		}
	})
}

func TestManyEqualRowsDoNotVanish(t *testing.T) {
	var s, empty Sum
	for range 1 << 16 {
		s.Change(change.Pair{New: change.Image("row")})
	}
	if s.Digest() == empty.Digest() {
		t.Fatal("65,536 equal rows hash like an empty table")
	}
}

func BenchmarkChange(b *testing.B) {
	var s Sum
	row := change.Pair{New: make(change.Image, 110)}
	for b.Loop() {
		s.Change(row)
	}
}

func BenchmarkDigest(b *testing.B) {
	var s Sum
	for b.Loop() {
		s.Digest()
	}
}
