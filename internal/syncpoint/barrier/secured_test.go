package barrier

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestTheWatermarkIsWhatEveryNodeCanReach(t *testing.T) {
	type held = map[fleet.NodeName]Secured
	for name, c := range map[string]struct {
		held held
		want fleet.Timestamp
	}{
		"the least of all":           {held{"a": {Through: 30}, "b": {Through: 20}}, 20},
		"a node has not spoken":      {held{"a": {Through: 30}}, 0},
		"a former member is ignored": {held{"a": {Through: 30}, "b": {Through: 40}, "c": {Through: 10}}, 30},
		"a copy is not complete yet": {held{"a": {Through: 30}, "b": {Earliest: 35, Through: 40}}, 0},
		"it is complete":             {held{"a": {Through: 50}, "b": {Earliest: 35, Through: 40}}, 40},
	} {
		if got := Watermark([]fleet.NodeName{"a", "b"}, c.held, Order{}); got != c.want {
			t.Errorf("%s: got %v, not %v", name, got, c.want)
		}
	}
}
