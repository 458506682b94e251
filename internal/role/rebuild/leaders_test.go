package rebuild

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// addServers gives a leader's node more servers, which are named with -b, -c and so on. The leader is on timeline 2.
func (e *evidence) addServers(leader int, others ...record) {
	first := &e.servers[leader]
	first.branch = branch{system: "s", timeline: 2}
	first.state.Leader.System, first.state.Leader.Timeline = "s", 2
	of := first.Server
	for i, r := range others {
		r.Server = config.Server{Name: fleet.ServerName(fmt.Sprintf("%s-%c", of.Name, 'b'+i)), Cluster: of.Cluster, Node: of.Node}
		e.servers = append(e.servers, r)
	}
}

func replicaOn(timeline uint32, streams bool) record {
	return record{enrolled: true, branch: branch{"s", timeline, streams}}
}

var silent = record{err: errors.New("no answer")}

func TestSilentServersMayHaveReplacedTheLeaderThatAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		others []record
		toName string
	}{
		"the only replica is silent":            {others: []record{silent}},
		"one of three is silent":                {others: []record{replicaOn(2, true), replicaOn(1, false), silent}},
		"none is silent":                        {others: []record{{}, replicaOn(2, false)}},
		"two are silent":                        {[]record{silent, replicaOn(2, true), silent}, "%[1]s-b,%[1]s-d"},
		"one is silent, and one has a new disk": {[]record{silent, {}}, "%s-b"},
		"one is silent, and one follows nobody": {[]record{silent, replicaOn(2, false)}, "%s-b"},
	} {
		for _, leader := range []int{0, 2} {
			e := lost()
			e.addServers(leader, c.others...)
			plan, err := e.plan(nil)
			if c.toName == "" {
				if err != nil || len(plan.Unproved) > 0 {
					t.Errorf("%s: %v, with %v unproved", name, err, plan.Unproved)
				}
				continue
			}
			toName := fmt.Sprintf(c.toName, e.servers[leader].Name)
			if !problem.Has(err, problem.Refused) || !strings.Contains(problem.From(err).Hint, `"tidemark rebuild --without `+toName+`"`) {
				t.Errorf("%s: the rebuild goes on with %s, or names no way: %v", name, e.servers[leader].Name, err)
				continue
			}
			plan = mustPlan(t, e, strings.Split(toName, ",")...)
			if !slices.Equal(plan.Unproved, []string{string(e.servers[leader].Name)}) || plan.Role.Epoch <= unheardEpochs {
				t.Errorf("%s: on the operator's word %v are unproved, in epoch %d", name, plan.Unproved, plan.Role.Epoch)
			}
		}
	}
}

func TestALeaderThatAReplicaHasLeftBehindIsNotRevivedOnAnyWord(t *testing.T) {
	e := lost()
	e.addServers(0, silent, replicaOn(2, true), replicaOn(3, false))
	if _, err := e.plan(nil); !problem.Has(err, problem.Refused) || !strings.Contains(problem.From(err).Hint, `--without east-n0-b"`) {
		t.Fatalf("unasked: %v", err)
	}
	plan := mustPlan(t, e, "east-n0-b")
	if in := e.incumbent(plan.Role, "east", "n0", plan.Head); in.Timeline != 3 || in.Server == "east-n0" || in.Ceiling == 0 || len(plan.Unheard) != 1 {
		t.Errorf("%v are unheard, and the node's servers are judged against %+v", plan.Unheard, in)
	}
}

func TestAHandoffThatOnlyProcessesRememberIsNotUndoneByAnOldDisk(t *testing.T) {
	e := lost()
	later := e.servers[0].role
	later.Epoch, later.Reign, later.Primary, later.Standby, later.Base = 2, 2, "west", "east", e.servers[2].markers[9]
	e.coordinators = []recollection{{name: "west-1", cluster: "west", securing: securing{follows: later}}}
	mustPlan(t, e) // west's servers have come as far as the handoff, and have not heard of it

	e.servers[3].sealed = map[fleet.Timestamp]fleet.Digest{line(5): {}}
	if _, err := e.plan(nil); !problem.Has(err, problem.Refused) || !strings.Contains(problem.From(err).Hint, "--believe east-n1") {
		t.Errorf("with an old disk: %v", err)
	}
	e.believed = []string{"east-n1"}
	mustPlan(t, e)
}
