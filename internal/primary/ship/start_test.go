package ship

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestOnlyAPositionWithAnAnchorMakesAStreamSkipTheLog(t *testing.T) {
	opened := logStart{baseU: 50, pin: 1000, Log: database.Log{Slot: 900}}
	for name, c := range map[string]struct {
		own  logStart
		from fleet.Position
		want fleet.LSN
	}{
		"a cut":                                  {opened, fleet.Position{U: 60, Resume: 5000, Anchor: fleet.Mark{Resolved: 60, LSN: 5100}}, 5000},
		"the base":                               {opened, fleet.Position{U: 50, Resume: 1000}, 1000},
		"the base in a longer log":               {opened, fleet.Position{U: 50, Resume: 5000}, 1000},
		"the base in a shorter log":              {opened, fleet.Position{U: 50, Resume: 200}, 1000},
		"the base, which the slot has passed":    {logStart{baseU: 50, pin: 1000, Log: database.Log{Slot: 3000}}, fleet.Position{U: 50, Resume: 5000}, 1000},
		"a copy from a longer log":               {opened, fleet.Position{Resume: 5000}, 1000},
		"a copy of a node that was enrolled":     {logStart{Log: database.Log{Slot: 900}}, fleet.Position{Resume: 900}, 900},
		"a copy of one that resumed":             {logStart{pin: 1, Log: database.Log{Slot: 900}}, fleet.Position{Resume: 900}, 900},
		"an archived point":                      {logStart{baseU: 50, pin: 1000, Log: database.Log{Slot: 3000}}, fleet.Position{U: 60, Resume: 5000}, 3000},
		"an archived point that the slot passed": {logStart{baseU: 50, pin: 1000, Log: database.Log{Slot: 3000}}, fleet.Position{U: 60, Resume: 2000}, 2000},
	} {
		if got := c.own.placeOf(c.from, 0); got != c.want {
			t.Errorf("from %s the stream starts at %d, want %d", name, got, c.want)
		}
	}
}

func TestAStreamSkipsOnlyTheSpansThatAreOlderThanTheTwinsTables(t *testing.T) {
	own := logStart{Log: database.Log{Slot: 3000, Overflow: []database.Span{{From: 1000, To: 2000, Through: 60}, {From: 2000, To: 3000, Through: 70}}}}
	for name, c := range map[string]struct {
		from     fleet.Position
		copiedAt fleet.Timestamp
		want     fleet.LSN
	}{
		"a copy from after the overflow":      {fleet.Position{Resume: 3000}, 75, 3000},
		"a copy from before it":               {fleet.Position{Resume: 1000}, 75, 1000},
		"a copy from a longer log":            {fleet.Position{Resume: 3000}, 55, 1000},
		"an archived point":                   {fleet.Position{U: 65, Resume: 2500}, 0, 2000},
		"an archived point from a longer log": {fleet.Position{U: 55, Resume: 5000}, 0, 1000},
		"an archived point that is gone":      {fleet.Position{U: 45, Resume: 500}, 0, 500},
	} {
		if got := own.placeOf(c.from, c.copiedAt); got != c.want {
			t.Errorf("from %s the stream starts at %d, want %d", name, got, c.want)
		}
	}
}

func TestOnlyATwinThatHasEveryCommitOfTheOldLogGoesOnAfterPgUpgrade(t *testing.T) {
	own := logStart{pgUpgrade: database.LogBreak{QuietFrom: 1000, ResumesAt: 5000}}
	for resume, moves := range map[fleet.LSN]bool{0: false, 999: false, 1000: true, 4999: true, 5000: false} {
		from := fleet.Position{U: 60, Resume: resume, Anchor: fleet.Mark{Resolved: 60, LSN: resume}}
		want := from
		if moves {
			want = fleet.Position{U: 60, Resume: 5000}
		}
		if got := own.pastPgUpgrade(from); got != want {
			t.Errorf("from %d the stream starts at %+v, want %+v", resume, got, want)
		}
	}
}
