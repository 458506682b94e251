package resync

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASketchGrowsWithTheDifference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, differing := range []int{0, 1, 10, 1000, 20_000} {
		all := make([]uint64, 50_000+differing)
		for i := range all {
			all[i] = random.Uint64()
		}
		onlyOwn := differing / 2
		theirs := all[onlyOwn:]
		d := decoder{own: all[:onlyOwn+50_000]}
		for next := fewestCells; !d.extend(encodeCells(theirs, len(d.cells), next)); next += next / 8 {
			if next > 2*differing+100 {
				t.Fatalf("%d cells do not show %d symbols", next, differing)
			}
		}
		t.Logf("%d symbols took %d cells", differing, len(d.cells))
		want := slices.Concat(all[:onlyOwn], all[onlyOwn+50_000:])
		if !slices.Equal(slices.Sorted(slices.Values(d.found)), slices.Sorted(slices.Values(want))) {
			t.Errorf("of %d symbols it found %d, or other ones", differing, len(d.found))
		}
	}
}

func FuzzADamagedSketchEnds(f *testing.F) {
	f.Add(encodeCells([]uint64{1, 2, 3}, 0, 16))
	f.Add(encodeCells([]uint64{5}, 0, 1)[:cellSize-1])
	f.Fuzz(func(t *testing.T, cells []byte) {
		d := decoder{own: []uint64{2, 3, 4}}
		if d.extend(cells); len(d.found) > len(d.cells) {
			t.Error("it found more symbols than it has cells")
		}
	})
}
