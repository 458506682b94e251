package apply

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/change"
)

// A table is modelled as a multiset of images, with few distinct ones so that duplicates and cycles are common.
type multiset map[string]int

func image(key, value int) change.Image {
	return fmt.Appendf(nil, "\x01\x01%d\x02\x01%d", key, value)
}

// applyDelta is as strict as the extension: every old row must be there before any new row is stored.
func (m multiset) applyDelta(t *rapid.T, d change.Delta) {
	var added []string
	if err := d.Each(func(p change.Pair) {
		if p.Old != nil {
			if m[string(p.Old)]--; m[string(p.Old)] < 0 {
				t.Fatalf("the delta removes %q, which is not there", p.Old)
			}
		}
		if p.New != nil {
			added = append(added, string(p.New))
		}
	}); err != nil {
		t.Fatal(err)
	}
	for _, row := range added {
		m[row]++
	}
	maps.DeleteFunc(m, func(_ string, n int) bool { return n == 0 })
}

func TestAFoldDoesWhatItsChangesDid(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		anyRow := rapid.Custom(func(t *rapid.T) change.Image {
			return image(rapid.IntRange(0, 5).Draw(t, "key"), rapid.IntRange(0, 1).Draw(t, "value"))
		})
		before := multiset{}
		for _, row := range rapid.SliceOf(anyRow).Draw(t, "rows") {
			before[string(row)]++
		}
		after, f := maps.Clone(before), fold{byImage: map[string]int32{}}
		for range rapid.IntRange(0, 60).Draw(t, "changes") {
			var p change.Pair
			if len(after) > 0 && rapid.Bool().Draw(t, "has old") {
				p.Old = change.Image(rapid.SampledFrom(slices.Sorted(maps.Keys(after))).Draw(t, "old"))
			}
			if p.Old == nil || rapid.Bool().Draw(t, "has new") {
				p.New = anyRow.Draw(t, "new")
			}
			after.applyDelta(t, change.Delta{}.Append(p))
			f.add(p)
		}

		whole := maps.Clone(before)
		if whole.applyDelta(t, f.delta()); !maps.Equal(whole, after) {
			t.Fatalf("the delta gives %v, the changes gave %v", whole, after)
		}
		owner, inParts := map[byte]int{}, maps.Clone(before)
		for i, part := range f.split(3, []change.ColumnID{1}) {
			inParts.applyDelta(t, part)
			_ = part.Each(func(p change.Pair) {
				for _, row := range []change.Image{p.Old, p.New} {
					if row == nil {
						continue
					}
					if earlier, ok := owner[row[2]]; ok && earlier != i {
						t.Fatalf("key %c is in two parts", row[2])
					}
					owner[row[2]] = i
				}
			})
		}
		if !maps.Equal(inParts, after) {
			t.Fatalf("the parts give %v, the changes gave %v", inParts, after)
		}
	})
}
