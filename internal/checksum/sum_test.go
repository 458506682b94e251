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
		var want [256]uint64
		for _, size := range rapid.SliceOf(rapid.IntRange(0, 3000)).Draw(t, "sizes") {
			image := append(change.Image{}, rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "image")...)
			sign := uint64(1)
			if rapid.Bool().Draw(t, "delete") {
				got.Change(change.Pair{Old: image})
				sign = -sign
			} else {
				got.Change(change.Pair{New: image})
			}
			hasher := blake3.New(2048, nil)
			hasher.Write(image)
			stretched := hasher.Sum(nil)
			for i := range want {
				want[i] += sign * binary.LittleEndian.Uint64(stretched[8*i:])
			}
		}
		for i, lane := range want {
			if binary.LittleEndian.Uint64(got.lanes[8*i:]) != lane {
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

func TestManyEqualRowsDoNotHashLikeOthers(t *testing.T) {
	var fee, free Sum
	fee.Change(change.Pair{New: change.Image("25")})
	free.Change(change.Pair{New: change.Image("0")})
	for doublings := 1; doublings <= 48; doublings++ {
		fee.Add(&fee)
		free.Add(&free)
		if fee.Digest() == free.Digest() || fee.Tag() == free.Tag() {
			t.Fatalf("2^%d equal rows hash alike, whatever their value", doublings)
		}
	}
}
