package handoff

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
)

func TestAFailoverAsksWhenARebuildHasLostTheSecuredWatermark(t *testing.T) {
	rebuilt := fleet.Role{LostWatermark: 50}
	silent := []string{"the agent of n1 does not answer"}
	for name, test := range map[string]struct {
		role     fleet.Role
		forecast Forecast
		want     bool
	}{
		"a node is silent":                    {rebuilt, Forecast{Applied: 10, Reach: 60, Delays: silent}, true},
		"the head is the rebuild's own":       {rebuilt, Forecast{Applied: 49, Reach: 60, Delays: silent}, true},
		"a spool has been lost":               {rebuilt, Forecast{Applied: 10, Reach: 10}, true},
		"the new watermark is still lower":    {rebuilt, Forecast{Applied: 10, Secured: 40, Reach: 40}, true},
		"every spool goes far enough":         {rebuilt, Forecast{Applied: 10, Reach: 50}, false},
		"the watermark has been set again":    {rebuilt, Forecast{Applied: 10, Secured: 50, Delays: silent}, false},
		"sync points have flowed since":       {rebuilt, Forecast{Applied: 60, Delays: silent}, false},
		"etcd is the one that init has begun": {fleet.Role{}, Forecast{Delays: silent}, false},
	} {
		if why := test.forecast.shortOfLostWatermark(test.role); (why != "") != test.want {
			t.Errorf("%s: got %q", name, why)
		}
	}
}

func TestTheNumbersInARebuildsGapAreNotCountedAsLostSyncPoints(t *testing.T) {
	now := store.Standing{
		Role:    fleet.Role{Nodes: []fleet.NodeName{"a"}, FirstNumber: 2000},
		Head:    store.Tip{Marker: fleet.Marker{Number: 2005, U: 300, Nodes: 1}},
		Secured: store.Secured{Through: 300},
	}
	for target, want := range map[uint64]string{7: "and the published sync points up to 2005.", 2000: "and 5 published sync points."} {
		if losses := lossesAt(fleet.Marker{Number: target, U: 100, Nodes: 1}, fleet.Across, now); !strings.HasSuffix(losses[0], want) {
			t.Errorf("going to %d: %q", target, losses)
		}
	}
}

// A node has to be refilled at the head, so the failover has a target, and nothing that etcd knows to be secured lies above it.
func TestAFailoverThatCannotCatchUpAsksToo(t *testing.T) {
	head := fleet.Marker{Number: 7, U: 100, Nodes: 1}
	alone := fleet.Role{Nodes: []fleet.NodeName{"a"}, Revision: 1}
	rebuilt := alone
	rebuilt.LostWatermark = 200
	for name, test := range map[string]struct {
		role fleet.Role
		want int
	}{
		"nothing else has happened": {alone, 0},
		"etcd has been rebuilt":     {rebuilt, 1},
		"a node is being added":     {alone.Add("b"), 1},
	} {
		now := store.Standing{Role: test.role, Head: store.Tip{Marker: head}, Secured: store.Secured{Through: head.U}}
		if losses := lossesAt(head, fleet.Across, now); len(losses) != test.want {
			t.Errorf("%s: the losses are %q", name, losses)
		}
	}
}
