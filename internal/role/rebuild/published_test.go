package rebuild

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// pointAt is a later marker of lost's ledger, which no server has.
func pointAt(number int) fleet.Marker {
	m := lost().servers[2].markers[9]
	for n := 11; n <= number; n++ {
		m = m.Next(1, line(n), 2, fleet.Digest{byte(n)}, line(n+1).Time())
	}
	return m
}

func TestTheLedgerGoesOnFromTheArchiveIfTheServersHaveOldDisks(t *testing.T) {
	e := lost()
	e.archive.newest = map[fleet.NodeName]fleet.Marker{"n0": pointAt(90), "n1": pointAt(90)}
	if head := mustPlan(t, e).Head; head != pointAt(90) {
		t.Errorf("the archive has 90, and the head is %d", head.Number)
	}

	e.archive.newest["n1"] = pointAt(10)
	if _, err := e.plan(nil); !strings.Contains(fmt.Sprint(err), `-n0" alone`) {
		t.Errorf("with one node's folder against all else: %v", err)
	}
	e.coordinators = []recollection{{cluster: "west", overheard: []fleet.Marker{pointAt(91)}}}
	if head := mustPlan(t, e).Head; head != pointAt(91) {
		t.Errorf("a coordinator has seen the next, and the head is %d", head.Number)
	}

	e.coordinators = nil
	e.silence(2)
	e.without = []string{"west-n0"}
	if head := mustPlan(t, e, e.without...).Head; head.Number != 10 {
		t.Errorf("without the server that may be stolen, the head is %d", head.Number)
	}
}

func TestArchivedPointsThatAFailoverGaveUpStayOutOfTheLedger(t *testing.T) {
	e := lost()
	e.archive.newest = map[fleet.NodeName]fleet.Marker{"n0": pointAt(90), "n1": pointAt(90)}
	for i := range e.servers {
		r := &e.servers[i]
		r.role.Epoch, r.role.Reign, r.role.Primary, r.role.Standby, r.role.Base = 2, 2, "west", "east", pointAt(10)
		if r.Cluster == "west" {
			r.state.Side, r.state.Reign = fleet.Primary, 2
		}
	}
	if head := mustPlan(t, e).Head; head.Number != 10 {
		t.Errorf("west has opened at 10, and the head is %d", head.Number)
	}
}

func TestTheHeadIsNotBelowWhatProcessesHaveSeenPublished(t *testing.T) {
	seen := pointAt(90)
	for name, c := range map[string]struct {
		coordinator []fleet.Marker
		agents      []fleet.ServerName
		kept        bool
	}{
		"a coordinator":           {coordinator: []fleet.Marker{pointAt(89), seen}, kept: true},
		"the agents of two nodes": {agents: []fleet.ServerName{"east-n0", "east-n1"}, kept: true},
		"an agent and its twin":   {agents: []fleet.ServerName{"east-n0", "west-n0"}},
	} {
		e := lost()
		e.coordinators = []recollection{{cluster: "west", overheard: c.coordinator}}
		e.agents = map[fleet.ServerName]securing{}
		for _, agent := range c.agents {
			e.agents[agent] = securing{overheard: seen}
		}
		plan := mustPlan(t, e)
		written := e.contents(plan.Role).Markers
		head := written[len(written)-1]
		kept := head.U == seen.U && head.Checksum == seen.Checksum && head.Follows(plan.Head) && head.Number == plan.Role.FirstNumber
		if kept != c.kept || !kept && head != plan.Head {
			t.Errorf("%s saw 90, and the head is %+v", name, head)
		}
	}
}
