package apply

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/change/changetest"
	"github.com/tidemark-db/tidemark/internal/checksum"
)

func TestAFoldFollowsARowWhoseImagesOmitValues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	table := changetest.NewTable(random)
	for round := range 300 {
		rows, f := table.Rows(), fold{byImage: map[string]int32{}}
		var primary, standby checksum.Tag
		for range random.IntN(40) {
			p := table.Change()
			primary, standby = primary.Plus(checksum.TagOf(p)), standby.Plus(f.add(p))
		}
		var added []change.Image
		_ = f.delta().Each(func(p change.Pair) {
			standby = standby.Plus(checksum.TagOf(p))
			if p.Old != nil {
				i := slices.IndexFunc(rows, func(row change.Image) bool { return bytes.Equal(row, p.Old.Filled(row)) })
				if i < 0 {
					t.Fatalf("round %d: the delta replaces %.40q, which was not there before it", round, p.Old)
				}
				p.New = p.New.Filled(rows[i])
				rows = slices.Delete(rows, i, i+1)
			}
			if p.New != nil {
				added = append(added, p.New)
			}
		})
		rows = slices.SortedFunc(slices.Values(append(rows, added...)), func(a, b change.Image) int { return bytes.Compare(a, b) })
		if !reflect.DeepEqual(rows, table.Rows()) || standby != primary {
			t.Fatalf("round %d: the delta gives %d rows for %d, and the tag %x for %x", round, len(rows), len(table.Rows()), standby, primary)
		}
	}
}
