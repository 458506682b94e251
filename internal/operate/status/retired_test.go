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

func TestARetiredNodeThatCannotArchiveIsNamedAfterARebuild(t *testing.T) {
	s := dense(0)
	s.Config.Archive.URL = "file:///archive"
	s.Role.Nodes = slices.DeleteFunc(slices.Clone(s.Role.Nodes), func(node fleet.NodeName) bool { return node == "n3" })
	s.Role.Retired = []fleet.NodeName{"n3"}
	s.Role.Keepers = map[fleet.NodeName]fleet.ClusterName{"n3": "west"}
	s.LastPoints = map[fleet.NodeName]fleet.Marker{"n3": {}}
	for name, c := range map[string]struct {
		chores []*wire.Chore
		warns  bool
	}{
		"no word":   {nil, true},
		"a failure": {[]*wire.Chore{{Name: wire.ChoreArchive, Point: 5, Failure: &wire.Failure{Fact: "the store is away"}}}, true},
		"success":   {[]*wire.Chore{{Name: wire.ChoreArchive, Point: 5}}, false},
	} {
		s.Agents["west-n3"].Status.Chores = c.chores
		warns := slices.ContainsFunc(Diagnose(s).Warnings, func(w Warning) bool { return w.Code == "archive_behind" && slices.Contains(w.Subjects, "n3") })
		if warns != c.warns {
			t.Errorf("after %s it warns: %v", name, warns)
		}
	}
}

func TestADeadServersLastLapseDoesNotHideIt(t *testing.T) {
	s := dense(0)
	agent := s.Agents["east-n3"].Status
	agent.LeaseFailure = &wire.Failure{Code: codeLapsed, Fact: "every lease has lapsed"}
	agent.Database = &wire.Database{Failure: &wire.Failure{Code: "unreachable", Fact: "could not connect"}}
	if holdups := Diagnose(s).HoldingBack; slices.ContainsFunc(holdups, func(h Holdup) bool { return h.Code == codeLapsed }) {
		t.Errorf("the holdups are %+v", holdups)
	}
}
