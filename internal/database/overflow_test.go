package database

import (
	"reflect"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestOnlyTheSpansThatLeadToTheSlotCount(t *testing.T) {
	spans := func(bounds ...fleet.LSN) (all []Span) {
		for ; len(bounds) > 0; bounds = bounds[2:] {
			all = append(all, Span{From: bounds[0], To: bounds[1]})
		}
		return all
	}
	for name, c := range map[string]struct {
		slot           fleet.LSN
		recorded, want []Span
	}{
		"none":                    {50, nil, nil},
		"at the end":              {30, spans(10, 20, 20, 30), spans(10, 20, 20, 30)},
		"not moved yet":           {10, spans(10, 20, 20, 30), spans(10, 20, 20, 30)},
		"moved by hand":           {31, spans(10, 20, 20, 30), nil},
		"after a gap":             {40, spans(10, 20, 25, 40), spans(25, 40)},
		"before a gap":            {15, spans(10, 20, 25, 40), spans(10, 20)},
		"taken back by a crash":   {5, spans(10, 20), nil},
		"stored again after that": {25, spans(5, 25, 10, 20, 20, 30), spans(5, 25, 25, 30)},
	} {
		if got := leadingTo(c.slot, c.recorded); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
