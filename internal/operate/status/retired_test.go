package status

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func TestOnlyAMembersLapsedLeaseFencesTheFleet(t *testing.T) {
	s := dense(0)
	agent := s.Agents["east-n3"].Status
	agent.LeaseFailure = &wire.Failure{Code: codeLapsed, Fact: "every lease has lapsed"}
	agent.Database.Writable = false
	blamesTheLapse := func() bool {
		return slices.ContainsFunc(Diagnose(s).HoldingBack, func(h Holdup) bool { return h.Code == codeLapsed })
	}
	if !blamesTheLapse() {
		t.Error("a member's lapsed lease was not named")
	}
	s.Role.Nodes = slices.DeleteFunc(slices.Clone(s.Role.Nodes), func(node fleet.NodeName) bool { return node == "n3" })
	s.Role.Retired = []fleet.NodeName{"n3"}
	if blamesTheLapse() {
		t.Error("a retired node's lapsed lease was taken for the fleet's")
	}
}
