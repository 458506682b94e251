package ship

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestOnlyAPositionWithAnAnchorMakesAStreamSkipTheLog(t *testing.T) {
	opened := logStart{baseU: 50, pin: 1000, slot: 900}
	for name, c := range map[string]struct {
		own  logStart
		from fleet.Position
		want fleet.LSN
	}{
		"a cut":                                  {opened, fleet.Position{U: 60, Resume: 5000, Anchor: fleet.Mark{Resolved: 60, LSN: 5100}}, 5000},
		"the base":                               {opened, fleet.Position{U: 50, Resume: 1000}, 1000},
		"the base in a longer log":               {opened, fleet.Position{U: 50, Resume: 5000}, 1000},
		"the base in a shorter log":              {opened, fleet.Position{U: 50, Resume: 200}, 1000},
		"the base, which the slot has passed":    {logStart{baseU: 50, pin: 1000, slot: 3000}, fleet.Position{U: 50, Resume: 5000}, 1000},
		"a copy from a longer log":               {opened, fleet.Position{Resume: 5000}, 1000},
		"a copy of a node that was enrolled":     {logStart{slot: 900}, fleet.Position{Resume: 900}, 900},
		"a copy of one that resumed":             {logStart{pin: 1, slot: 900}, fleet.Position{Resume: 900}, 900},
		"an archived point":                      {logStart{baseU: 50, pin: 1000, slot: 3000}, fleet.Position{U: 60, Resume: 5000}, 3000},
		"an archived point that the slot passed": {logStart{baseU: 50, pin: 1000, slot: 3000}, fleet.Position{U: 60, Resume: 2000}, 2000},
	} {
		if got := c.own.placeOf(c.from); got != c.want {
			t.Errorf("from %s the stream starts at %d, want %d", name, got, c.want)
		}
	}
}
