package handoff

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestAFailoverAsksWhenARebuildHasLostTheSecuredWatermark(t *testing.T) {
	rebuilt := fleet.Role{Epoch: 4, Identity: fleet.Identity{Since: 4}}
	silent := []string{"the agent of n1 does not answer"}
	for name, test := range map[string]struct {
		role     fleet.Role
		head     fleet.Marker
		forecast Forecast
		want     bool
	}{
		"a node is silent":                    {rebuilt, fleet.Marker{Epoch: 3}, Forecast{Delays: silent}, true},
		"the head is the rebuild's own":       {rebuilt, fleet.Marker{Epoch: 4, Skipped: 900}, Forecast{Delays: silent}, true},
		"every node answers":                  {rebuilt, fleet.Marker{Epoch: 3}, Forecast{}, false},
		"the watermark has been set again":    {rebuilt, fleet.Marker{Epoch: 3}, Forecast{Applied: 1, Secured: 2, Delays: silent}, false},
		"sync points have flowed since":       {rebuilt, fleet.Marker{Epoch: 4}, Forecast{Delays: silent}, false},
		"etcd is the one that init has begun": {fleet.Role{Epoch: 1, Identity: fleet.Identity{Since: 1}}, fleet.Marker{}, Forecast{Delays: silent}, false},
	} {
		if got := test.forecast.blindAfterRebuild(test.role, test.head); got != test.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
