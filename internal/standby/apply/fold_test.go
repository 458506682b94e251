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

// Both columns are unique here. Runs that are called independent must apply in any order with no value ever held twice.
func TestIndependentRunsNeverMeetOnAUniqueValue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		clash := func(m multiset) bool {
			keys, values := map[byte]int{}, map[byte]int{}
			for row, n := range m {
				if keys[row[2]], values[row[5]] = keys[row[2]]+n, values[row[5]]+n; keys[row[2]] > 1 || values[row[5]] > 1 {
					return true
				}
			}
			return false
		}
		digit := rapid.IntRange(0, 4)
		after, f := multiset{}, fold{byImage: map[string]int32{}}
		mutate := func(times int) {
			for range times {
				var p change.Pair
				if len(after) > 0 && rapid.Bool().Draw(t, "has old") {
					p.Old = change.Image(rapid.SampledFrom(slices.Sorted(maps.Keys(after))).Draw(t, "old"))
				}
				switch {
				case p.Old != nil && rapid.Bool().Draw(t, "keeps both"):
					p.New = fmt.Appendf(slices.Clone(p.Old[:6]), "\x03\x01%d", digit.Draw(t, "other"))
				case p.Old == nil || rapid.Bool().Draw(t, "has new"):
					p.New = image(digit.Draw(t, "key"), digit.Draw(t, "value"))
				}
				tried := maps.Clone(after)
				if tried.applyDelta(t, change.Delta{}.Append(p)); !clash(tried) {
					after = tried
					f.add(p)
				}
			}
		}
		mutate(6)
		table := maps.Clone(after)
		f = fold{byImage: map[string]int32{}}
		if mutate(rapid.IntRange(1, 4).Draw(t, "changes")); len(f.rows) == 0 || !f.independent([]change.ColumnID{1, 2}) {
			return
		}
		for _, run := range rapid.Permutation(f.runs(3)).Draw(t, "order") {
			if table.applyDelta(t, run); clash(table) {
				t.Fatalf("a unique value is held twice in %v", table)
			}
		}
		if !maps.Equal(table, after) {
			t.Fatalf("the runs give %v, the changes gave %v", table, after)
		}
	})
}
