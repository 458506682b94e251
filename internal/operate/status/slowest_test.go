package status

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/syncpoint/trace"
)

// playPoints publishes 100 sync points of two nodes. One of them is delayed at a stage, on n3.
func playPoints(s *Survey, at Stage) {
	const grid, delay = 20 * time.Millisecond, 300 * time.Millisecond
	mark := time.Unix(1e9, 0)
	tail := trace.NewTail([]fleet.NodeName{"n3", "n4"}, fleet.TimestampAt(mark))
	var departures trace.Departures
	departures.Begin(mark, grid)
	for i := range 100 {
		take := func(stage Stage, usual time.Duration) time.Duration {
			if stage == at && i == 99 {
				return usual + delay
			}
			return usual
		}
		mark = mark.Add(take(StageMark, grid))
		u, now := fleet.TimestampAt(mark), mark.Add(take(StageShip, time.Millisecond))
		departures.Sent(now, u)
		tail.Received(mark, "n4", u)
		now = now.Add(take(StageLink, 400*time.Millisecond)) // the longest stage is not to blame for being so
		tail.Received(now, "n3", u)
		tail.Doubts(now, "n3")
		now = now.Add(take(StageClock, 0))
		tail.Doubts(now, "")
		tail.Aimed(now, u)
		tail.Sealed(now, "n4", u)
		now = now.Add(take(StageApply, 5*time.Millisecond))
		tail.Sealed(now, "n3", u)
		tail.Published(now.Add(take(StagePublish, 40*time.Millisecond)), u)
	}
	s.Coordinators[Diagnose(s).Coordinator].Status.SlowPoints = tail.Slowest()
	s.Agents["east-n3"].Status.Shipping.LateMarks = departures.Latest()
}

func TestTheSlowestSyncPointsAreTracedToTheirNodeAndStage(t *testing.T) {
	for stage, node := range map[Stage]fleet.NodeName{StageMark: "n3", StageClock: "n3", StageShip: "n3", StageLink: "n3", StageApply: "n3", StagePublish: ""} {
		s := dense(0)
		playPoints(s, stage)
		r := Diagnose(s)
		var screen strings.Builder
		r.Print(&screen, false)
		if !slices.Equal(r.Slowest, []Wait{{node, stage, 1, 766}}) || !strings.Contains(screen.String(), "waited for "+string(stage)) {
			t.Errorf("a delay at %s gave %+v:\n%s", stage, r.Slowest, &screen)
		}
	}
}

func TestANodeWithoutANearPartnerIsNamed(t *testing.T) {
	s := dense(0)
	s.Agents["east-n3"].Status.Database.Partner = new("")
	s.Agents["east-n4"].Status.Database.Partner = new(s.Config.Cluster("west").Coordinators[0].Name)
	s.Agents["east-n5"].Status.Database.Partner = new("east-n6")
	var named []string
	for _, w := range Diagnose(s).Warnings {
		if w.Code == "no_partner" {
			named = append(named, w.Subjects...)
		}
	}
	if !slices.Equal(named, []string{"east-n3", "east-n4"}) {
		t.Errorf("it names %v", named)
	}
}
