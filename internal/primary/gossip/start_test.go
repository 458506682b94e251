package gossip

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/truetime"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func TestANewClockIsComparedWithOneThatHasBeenOrWithAllMembers(t *testing.T) {
	cold := rollCall{members: []fleet.NodeName{"a", "b", "c"}}
	for _, present := range [][]string{{"a"}, {"a", "b"}, {"b", "retired"}} {
		if cold.hear(&wire.ClockReading{Present: present}); cold.done {
			t.Fatalf("it is done with %v", cold.present)
		}
	}
	warm := cold
	cold.hear(&wire.ClockReading{Present: []string{"c"}})
	warm.hear(&wire.ClockReading{Compared: true})
	if !cold.done || !warm.done {
		t.Errorf("it is not done: %+v, %+v", cold, warm)
	}
}

func TestALeapIsFearedUntilEveryPeerHasFollowedIt(t *testing.T) {
	const size = 80 * time.Millisecond
	s := NewService(nil, config.Server{}, nil, &truetime.Clock{})
	now := time.Now()
	s.followers.expect("peer", estimate{fleet.TimestampAt(now), now})
	fearedAfter := func(span time.Duration, answers bool) (feared time.Duration) {
		for range span / round {
			now = now.Add(round)
			s.fastestWall = estimate{fleet.TimestampAt(now.Add(size)), now}
			if answers {
				s.followers.answered("peer", s.wallAt(now))
			}
			known := &wire.ClockReading{Fastest: int64(s.fastestWall.value)}
			s.exchangeStarts(now, nil, known)
			feared = time.Duration(known.Leap) * time.Microsecond
		}
		return feared
	}
	if feared := fearedAfter(time.Hour, false); feared != size {
		t.Errorf("a silent peer is taken to be %v behind", feared)
	}
	if feared := fearedAfter(2*leapFor, true); feared != 0 {
		t.Errorf("a peer that has followed is taken to be %v behind", feared)
	}
}
