package handoff

import (
	"errors"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestOnlyTheTrueLeadersDrainCounts(t *testing.T) {
	drained := testimony{asked: true, leads: true, leased: true, timeline: 2, drainedAt: 7}
	down := testimony{asked: true, err: errors.New("refused")}
	for name, c := range map[string]struct {
		servers []testimony
		clock   fleet.Timestamp
	}{
		"a leader and its replica":             {[]testimony{drained, {asked: true}}, 7},
		"a replica that is down":               {[]testimony{drained, down}, 7},
		"a deposed server with no lease":       {[]testimony{drained, {asked: true, leads: true, timeline: 1}}, 7},
		"a leader that refuses the login":      {[]testimony{down, {asked: true}}, 0},
		"a server that has not been asked yet": {[]testimony{drained, {}}, 0},
		"a successor that has not drained":     {[]testimony{drained, {asked: true, leads: true, timeline: 3}}, 0},
		"a successor that has fallen silent":   {[]testimony{drained, {asked: true, err: down.err, timeline: 3}}, 0},
		"a predecessor that still has a lease": {[]testimony{drained, {asked: true, leads: true, leased: true, timeline: 1}}, 0},
		"a node that is not configured":        {nil, 0},
	} {
		if got := judgeDrain(c.servers); got.Clock != c.clock {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
