package rebuild

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/syncpoint/coordinator"
)

const (
	grid  = 20 * time.Millisecond
	start = fleet.Timestamp(1_800_000_000_000_000)
)

func line(n int) fleet.Timestamp { return start + fleet.Timestamp(int64(n)*grid.Microseconds()) }

// lost is two nodes a side with an empty etcd. East is the primary, and west has stored ten sync points. The servers are
// east-n0, east-n1, west-n0 and west-n1.
func lost() evidence { return lostFleet(2) }

// lostFleet is lost with any number of nodes. East's servers come first.
func lostFleet(nodes int) evidence {
	role := fleet.Role{
		Epoch: 1, Reign: 1, Phase: fleet.Open, Primary: "east", Standby: "west",
		Grid: fleet.Grid(grid), Identity: fleet.Identity{ID: "first", Since: 1, At: start},
	}
	for i := range nodes {
		role.Nodes = append(role.Nodes, fleet.NodeName(fmt.Sprintf("n%d", i)))
	}
	var markers []fleet.Marker
	for m := (fleet.Marker{}); len(markers) < 10; markers = append(markers, m) {
		m = m.Next(1, line(len(markers)+1), nodes, fleet.Digest{}, line(len(markers)+2).Time())
	}
	e := evidence{quorum: true, now: line(500).Time()}
	for _, cluster := range []fleet.ClusterName{"east", "west"} {
		for _, node := range role.Nodes {
			name := fleet.ServerName(string(cluster) + "-" + string(node))
			r := record{Server: config.Server{Name: name, Cluster: cluster, Node: node}, leader: true, enrolled: true, role: role}
			r.state.Side, r.state.Reign, r.state.Leader.Server = role.SideOf(cluster), 1, name
			if cluster == "west" {
				r.markers, r.sealed = markers, map[fleet.Timestamp]fleet.Digest{line(10): {}}
			} else {
				r.state.Epoch = 1
			}
			e.servers = append(e.servers, r)
		}
	}
	return e
}

func (e evidence) silence(i int) {
	e.servers[i] = record{Server: e.servers[i].Server, err: errors.New("no answer")}
}

func mustPlan(t *testing.T, e evidence, without ...string) Plan {
	t.Helper()
	plan, err := e.plan(without)
	if err != nil {
		t.Fatal(problem.Render(err))
	}
	return plan
}

func TestOneNodeThatHasHeardOfAHandoffDecides(t *testing.T) {
	e := lost()
	swapped := &e.servers[3].role
	swapped.Epoch, swapped.Reign, swapped.Primary, swapped.Standby = 2, 2, "west", "east"
	// An etcd that was restored from the middle of that handoff has aborted it, in the same epoch.
	e.servers[0].role.Epoch = 2
	e.believed = []string{"west-n1"}
	if role := mustPlan(t, e).Role; role.Primary != "west" || role.Epoch != 3 || role.Reign != 2 || role.Identity.Since != 3 {
		t.Errorf("planned %+v", role)
	}

	e.silence(3)
	_, err := e.plan(nil)
	if !problem.Has(err, problem.Refused) || !strings.Contains(problem.From(err).Hint, `"tidemark rebuild --without west-n1"`) {
		t.Fatalf("with that node away: %s", problem.Render(err))
	}
	if plan := mustPlan(t, e, "west-n1"); len(plan.Unheard) != 1 || plan.Role.Epoch < 10 {
		t.Errorf("on the operator's word: %+v", plan)
	}
}

func TestOneNodesWordIsNotEnough(t *testing.T) {
	appended := func(u fleet.Timestamp, number uint64) func(*record) {
		return func(r *record) {
			r.markers = []fleet.Marker{lost().servers[2].markers[9].Next(1, u, 2, fleet.Digest{}, u.Time()).NumberedFrom(number)}
		}
	}
	for name, forge := range map[string]func(*record){
		"another primary":         func(r *record) { r.role.Epoch, r.role.Reign, r.role.Primary, r.role.Standby = 2, 2, "west", "east" },
		"a node retired":          func(r *record) { r.role = r.role.Retire("n0") },
		"a lease of a year":       func(r *record) { r.role.Epoch, r.role.Lease = 2, 365*24*time.Hour },
		"the last epoch":          func(r *record) { r.state.SealedEpoch = math.MaxInt64 },
		"the last number":         appended(line(10), math.MaxInt64),
		"a point that is not one": appended(line(11), 0),
		"a point in the future":   appended(line(1_000_000), 0),
	} {
		e := lost()
		forge(&e.servers[1]) // a machine has power over its twin
		forge(&e.servers[3])
		if _, err := e.plan(nil); !strings.Contains(fmt.Sprint(err), `"east-n1" alone`) {
			t.Errorf("%s: %v", name, err)
		}
	}

	// The other node has applied the point, and has not stored its marker yet.
	e := lost()
	appended(line(11), 0)(&e.servers[3])
	e.servers[2].sealed[line(11)] = fleet.Digest{}
	if head := mustPlan(t, e).Head; head.Number != 11 {
		t.Errorf("the head is %d", head.Number)
	}
}

func TestAnotherNodesBatchDoesNotConfirmAForgedMarker(t *testing.T) {
	stored := lost().servers[2].markers
	proposal := stored[9].Next(1, line(11), 2, fleet.Digest{}, line(12).Time())
	forged := stored[9].Next(1, line(11), 2, fleet.Digest{1}, line(12).Time())
	e := lost()
	e.servers[2].sealed[line(11)] = fleet.Digest{}
	e.servers[2].noted = []fleet.Marker{proposal}

	e.servers[3].markers = []fleet.Marker{forged}
	if _, err := e.plan(nil); !strings.Contains(fmt.Sprint(err), `"west-n1" alone`) {
		t.Errorf("with another checksum: %v", err)
	}
	e.servers[3].markers = []fleet.Marker{proposal}
	if head := mustPlan(t, e).Head; head != proposal {
		t.Errorf("with the marker that was proposed, the head is %d", head.Number)
	}
}

func TestTheLastNodeWithADiskNeedsASecondWord(t *testing.T) {
	e := lost()
	stored := e.servers[2].markers
	proposal := stored[9].Next(1, line(11), 2, fleet.Digest{}, line(12).Time())
	e.servers[2].sealed[line(11)] = fleet.Digest{}
	e.servers[2].noted = []fleet.Marker{proposal}
	e.servers[3] = record{Server: e.servers[3].Server, leader: true}
	if _, err := e.plan(nil); !problem.Has(err, problem.Refused) || !strings.Contains(problem.From(err).Hint, "--believe west-n0") {
		t.Errorf("with nobody else's word: %v", err)
	}

	e.coordinators = []recollection{{cluster: "west", proposed: []fleet.Marker{stored[9]}}}
	if head := mustPlan(t, e).Head; head.Number != 10 {
		t.Errorf("a coordinator has sent 10, and the head is %d", head.Number)
	}

	e.coordinators = nil
	e.believed = []string{"west-n0"}
	if head := mustPlan(t, e).Head; head != proposal {
		t.Errorf("on the operator's word the head is %d", head.Number)
	}
}

// A forced failover has neither --believe nor --without, so the hint has to give the whole command.
func TestTheRefusalOfOneNodesWordNamesACommandThatWorks(t *testing.T) {
	e := lostFleet(3)
	e.promote = "west"
	for i := range 3 {
		e.silence(i)
	}
	e.servers[4] = record{Server: e.servers[4].Server, leader: true}
	e.servers[5].markers, e.servers[5].sealed = nil, nil // it is being copied
	_, err := e.plan([]string{"east"})
	if !problem.Has(err, problem.Refused) {
		t.Fatal(err)
	}
	const want = `run "tidemark rebuild --without east --believe west-n0", and then the failover again`
	if hint := problem.From(err).Hint; !strings.Contains(hint, want) {
		t.Errorf("the hint is: %s", hint)
	}
	e.promote = ""
	e.believed = []string{"west-n0"}
	mustPlan(t, e, "east")
}

func TestNoNumberCanHaveBeenUsed(t *testing.T) {
	e := lost()
	if plan := mustPlan(t, e); plan.Head.Number != 10 || plan.Role.FirstNumber <= 500 {
		t.Errorf("500 intervals have passed, and the ledger goes on from %d with %d", plan.Head.Number, plan.Role.FirstNumber)
	}
	e.servers[0].state.Clock = line(1_000_000)
	if first := mustPlan(t, e).Role.FirstNumber; first <= 1_000_000 {
		t.Errorf("a primary's clock is a million intervals on, and the first number is %d", first)
	}

	e = lost()
	e.now = line(900_000).Time()
	e.silence(2)
	e.silence(3)
	if first := mustPlan(t, e, "west").Role.FirstNumber; first <= 900_000 {
		t.Errorf("with no ledger at hand, the first number is %d", first)
	}
}

func TestWhatEveryNodeHasAppliedIsPublished(t *testing.T) {
	e := lost()
	e.servers[2].sealed = map[fleet.Timestamp]fleet.Digest{line(10): {}, line(11): {1}, line(12): {3}}
	e.servers[3].sealed = map[fleet.Timestamp]fleet.Digest{line(10): {}, line(11): {2}}
	plan := mustPlan(t, e)
	markers := e.contents(plan.Role).Markers
	head := markers[len(markers)-1]
	want := checksum.RollUp(checksum.Fleet, []checksum.Part{{Name: "n0", Digest: fleet.Digest{1}}, {Name: "n1", Digest: fleet.Digest{2}}})
	if head.U != line(11) || head.Checksum != want || head.Number != plan.Role.FirstNumber || !head.Follows(plan.Head) {
		t.Errorf("the head is %+v", head)
	}

	e.servers[3].held = []fleet.Timestamp{line(12)} // a schema change, which the other node has already committed
	if u, _ := e.furthestCommon(plan.Role, plan.Head); u != line(12) {
		t.Errorf("a prepared batch does not count: %v", u)
	}
	e.servers[3].readyAt = line(13) // it is being copied again
	if u, _ := e.furthestCommon(plan.Role, plan.Head); u != 0 {
		t.Errorf("a batch of an unfinished copy counts: %v", u)
	}
}

func TestAPrimaryWithAnEmptyDiskIsNotTakenIn(t *testing.T) {
	e := lost()
	e.servers[1] = record{Server: e.servers[1].Server, leader: true}
	plan := mustPlan(t, e)
	if in := e.incumbent(plan.Role, "east", "n1", plan.Head); in.Ceiling != plan.Head.U {
		t.Errorf("it is judged against %+v", in)
	}
}

func TestPointsThatOnlyACoordinatorSawContinueTheLedger(t *testing.T) {
	e := lost()
	m := e.servers[2].markers[9]
	for n := 11; n <= 14; n++ {
		m = m.Next(1, line(n), 2, fleet.Digest{}, line(n+1).Time())
		if n != 13 {
			e.coordinators = append(e.coordinators, recollection{overheard: []fleet.Marker{m}})
		}
	}
	if head := mustPlan(t, e).Head; head.Number != 12 {
		t.Errorf("11, 12 and 14 were seen, and the head is %d", head.Number)
	}
}

func TestAProposalIsKeptOnlyIfNoOtherCanHaveHadItsNumber(t *testing.T) {
	stored := lost().servers[2].markers
	proposal := stored[9].Next(1, line(11), 2, fleet.Digest{}, line(12).Time())
	rival := stored[9].Next(1, line(11), 2, fleet.Digest{}, line(13).Time())
	for name, c := range map[string]struct {
		other  recollection
		undone bool
		head   uint64
	}{
		"the other coordinator proposed nothing": {other: recollection{overheard: stored}, head: 11},
		"it proposed another marker":             {other: recollection{overheard: stored, proposed: []fleet.Marker{rival}}, head: 10},
		"it does not answer":                     {head: 10},
		"it has started since":                   {other: recollection{overheard: stored[9:]}, head: 10},
		"a node has undone the batch":            {other: recollection{overheard: stored}, undone: true, head: 10},
	} {
		e := lost()
		c.other.cluster = "west"
		e.coordinators = []recollection{{cluster: "east"}, {cluster: "west", overheard: stored, proposed: []fleet.Marker{stored[9], proposal}}, c.other}
		e.servers[2].sealed[line(11)] = fleet.Digest{}
		if !c.undone {
			e.servers[3].sealed[line(11)] = fleet.Digest{}
		}
		if head := mustPlan(t, e).Head; head.Number != c.head {
			t.Errorf("%s: the head is %d, not %d", name, head.Number, c.head)
		}
	}
}

func TestAProposalThatEveryNodeHasStoredOutlivesTheCoordinators(t *testing.T) {
	stored := lost().servers[2].markers
	proposal := stored[9].Next(1, line(11), 2, fleet.Digest{}, line(12).Time())
	next := proposal.Next(1, line(12), 2, fleet.Digest{}, line(13).Time())
	rival := stored[9].Next(1, line(11), 2, fleet.Digest{}, line(13).Time())
	both := []fleet.Marker{next, proposal}
	for name, c := range map[string]struct {
		second, proposed []fleet.Marker
		undone           bool
		head             uint64
	}{
		"both nodes have both":            {second: both, head: 12},
		"one lacks the last":              {second: both[1:], head: 11},
		"one has none":                    {head: 10},
		"one has another":                 {second: []fleet.Marker{rival}, head: 10},
		"a coordinator remembers a rival": {second: both, proposed: []fleet.Marker{rival}, head: 10},
		"one has undone the batches":      {second: both, undone: true, head: 10},
	} {
		e := lost()
		e.coordinators = []recollection{{cluster: "east"}, {cluster: "west", proposed: c.proposed}}
		e.servers[2].noted = both
		e.servers[3].noted = c.second
		for _, m := range both {
			e.servers[2].sealed[m.U] = fleet.Digest{}
			if !c.undone {
				e.servers[3].sealed[m.U] = fleet.Digest{}
			}
		}
		plan := mustPlan(t, e)
		if plan.Head.Number != c.head {
			t.Errorf("%s: the head is %d, not %d", name, plan.Head.Number, c.head)
		}
		if chain := e.ledger(plan.Role); chain[len(chain)-1] != plan.Head {
			t.Errorf("%s: under the new record the head is %d", name, chain[len(chain)-1].Number)
		}
	}
}

func TestAStoredProposalOutlivesTheDiskOfANode(t *testing.T) {
	rival := lostFleet(3).servers[3].markers[9].Next(1, line(11), 3, fleet.Digest{1}, line(12).Time())
	replica := config.Server{Name: "west-n0-b", Cluster: "west", Node: "n0"}
	for name, c := range map[string]struct {
		nodes, emptied int // the first nodes are the emptied ones
		change         func(e *evidence, last *record)
		head           uint64
	}{
		"two of three are left":  {nodes: 3, emptied: 1, head: 11},
		"two listeners are left": {nodes: 7, emptied: 3, head: 11},
		"one of two is left":     {nodes: 2, emptied: 1, head: 10},
		"one of three is left":   {nodes: 3, emptied: 2, head: 10},
		"one listener is left":   {nodes: 7, emptied: 4, head: 10},
		"no listener is left":    {nodes: 7, emptied: 5, head: 10},
		"the one that is left is believed": {nodes: 2, emptied: 1, head: 11,
			change: func(e *evidence, last *record) { e.believed = []string{string(last.Name)} }},
		"a coordinator has sent what that one has": {nodes: 2, emptied: 1, head: 11,
			change: func(e *evidence, last *record) { e.coordinators[1].proposed = last.noted }},
		"only the emptied one is believed": {nodes: 2, emptied: 1, head: 10,
			change: func(e *evidence, _ *record) { e.believed = []string{"west-n0"} }},
		"one has stored none": {nodes: 3, emptied: 1, head: 10,
			change: func(_ *evidence, last *record) { last.noted = nil }},
		"one has stored another": {nodes: 3, emptied: 1, head: 10,
			change: func(_ *evidence, last *record) { last.noted = []fleet.Marker{rival} }},
		"one has taken its batch back": {nodes: 4, emptied: 1, head: 10,
			change: func(_ *evidence, last *record) { delete(last.sealed, line(11)) }},
		"one that is no listener has taken its batch back": {nodes: 7, emptied: 1, head: 10,
			change: func(_ *evidence, last *record) { delete(last.sealed, line(11)) }},
		"the node is only away": {nodes: 3, emptied: 1, head: 11,
			change: func(e *evidence, _ *record) { e.silence(3) }},
		"the other of two is away": {nodes: 2, emptied: 1, head: 11,
			change: func(e *evidence, _ *record) { e.silence(2) }},
		"the other of two is away, and the proposal lies in the future": {nodes: 2, emptied: 1, head: 10,
			change: func(e *evidence, last *record) {
				e.silence(2)
				last.noted[0].U = fleet.TimestampAt(e.now.Add(time.Hour))
				last.sealed[last.noted[0].U] = fleet.Digest{}
			}},
		"one is away, and one has taken its batch back": {nodes: 4, emptied: 1, head: 10,
			change: func(e *evidence, last *record) {
				e.silence(4)
				delete(last.sealed, line(11))
			}},
		"one has been enrolled again": {nodes: 3, head: 11,
			change: func(_ *evidence, last *record) { last.sealed, last.noted, last.markers = nil, nil, nil }},
		"its replica is away": {nodes: 3, emptied: 1, head: 11,
			change: func(e *evidence, _ *record) {
				e.servers = append(e.servers, record{Server: replica, err: errors.New("no answer")})
			}},
		"its replica has a disk": {nodes: 3, emptied: 1, head: 11,
			change: func(e *evidence, _ *record) { e.servers = append(e.servers, record{Server: replica, enrolled: true}) }},
	} {
		e := lostFleet(c.nodes)
		west := e.servers[c.nodes:]
		e.coordinators = []recollection{{cluster: "east", overheard: west[0].markers}, {cluster: "west"}}
		proposal := west[0].markers[9].Next(1, line(11), c.nodes, fleet.Digest{}, line(12).Time())
		for i := range west {
			west[i].sealed[proposal.U] = fleet.Digest{}
			if slices.Contains(coordinator.Listeners(west[i].role), west[i].Node) {
				west[i].noted = []fleet.Marker{proposal}
			}
		}
		for i := range c.emptied {
			west[i] = record{Server: west[i].Server, leader: true}
		}
		if c.change != nil {
			c.change(&e, &west[c.nodes-1])
		}
		plan := mustPlan(t, e, "west-n0")
		if plan.Head.Number != c.head {
			t.Errorf("%s: the head is %d, not %d", name, plan.Head.Number, c.head)
		}
		if written := e.contents(plan.Role).Markers; written[len(written)-1] != plan.Head {
			t.Errorf("%s: the ledger that is written ends at %d", name, written[len(written)-1].Number)
		}
	}
}

func TestWithANodeAwayAProposalIsKeptIfTwoNodesSawItPublished(t *testing.T) {
	stored := lost().servers[2].markers
	first := stored[9].Next(1, line(11), 2, fleet.Digest{}, line(12).Time())
	second := first.Next(1, line(12), 2, fleet.Digest{}, line(13).Time())
	forged := stored[9].Next(1, line(11), 2, fleet.Digest{1}, line(12).Time())
	type seen map[fleet.ServerName]fleet.Marker
	for name, c := range map[string]struct {
		seen seen
		head uint64
	}{
		"both saw both":             {seen{"east-n0": second, "east-n1": second}, 12},
		"one saw only the first":    {seen{"east-n0": second, "east-n1": first}, 11},
		"one saw neither":           {seen{"east-n0": second, "east-n1": stored[9]}, 10},
		"one does not answer":       {seen{"east-n0": second}, 10},
		"an agent and its twin":     {seen{"east-n0": second, "west-n0": second}, 10},
		"they saw different ones":   {seen{"east-n0": forged, "east-n1": first}, 10},
		"what no server has stored": {seen{"east-n0": forged, "east-n1": forged}, 10},
	} {
		e := lost()
		e.silence(3)
		e.servers[2].noted = []fleet.Marker{second, first}
		e.agents = map[fleet.ServerName]securing{}
		for agent, m := range c.seen {
			e.agents[agent] = securing{overheard: m}
		}
		plan := mustPlan(t, e, "west-n1")
		if plan.Head.Number != c.head {
			t.Errorf("%s: the head is %d, not %d", name, plan.Head.Number, c.head)
		}
		plan.Role.Reign = 2
		if chain := e.ledger(plan.Role); chain[len(chain)-1].Number != 10 {
			t.Errorf("%s: after a failover from 10 the head is %d", name, chain[len(chain)-1].Number)
		}
	}
}

// After etcd was restored, the nodes store proposals before the coordinator finds out that their numbers have been used.
func TestAStoredProposalIsNotAdoptedIfItsNumberWasPublishedEarlier(t *testing.T) {
	stored := lost().servers[2].markers
	proposal := stored[9].Next(1, line(20), 2, fleet.Digest{}, line(21).Time())
	forgotten := stored[9].Next(1, line(11), 2, fleet.Digest{}, line(12).Time())
	for name, c := range map[string]struct {
		seen fleet.Marker
		head uint64
	}{
		"the one before":      {stored[9], 11},
		"the proposal":        {proposal, 11},
		"its successor":       {proposal.Next(1, line(21), 2, fleet.Digest{}, line(22).Time()), 11},
		"a rival":             {forgotten, 10},
		"a rival's successor": {forgotten.Next(1, line(12), 2, fleet.Digest{}, line(13).Time()), 10},
	} {
		e := lost()
		e.coordinators = []recollection{{cluster: "east"}, {cluster: "west"}}
		e.agents = map[fleet.ServerName]securing{e.servers[0].Name: {overheard: c.seen}}
		for _, i := range []int{2, 3} {
			e.servers[i].noted = []fleet.Marker{proposal}
			e.servers[i].sealed[proposal.U] = fleet.Digest{}
		}
		plan := mustPlan(t, e)
		if plan.Head.Number != c.head {
			t.Errorf("an agent has seen %s: the head is %d, not %d", name, plan.Head.Number, c.head)
		}
		if chain := e.ledger(plan.Role); chain[len(chain)-1] != plan.Head {
			t.Errorf("an agent has seen %s: under the new record the head is %d", name, chain[len(chain)-1].Number)
		}
	}
}

// With no ceiling, the node would be admitted with any old disk, and an empty one would be refilled at the reign's base.
func TestAPrimaryThatDoesNotAnswerIsJudgedWhenItReturns(t *testing.T) {
	e := lost()
	e.silence(1)
	plan := mustPlan(t, e, "east-n1")
	if in := e.incumbent(plan.Role, "east", "n1", plan.Head); in.Ceiling != plan.Head.U {
		t.Errorf("it is judged against %+v", in)
	}
	plan.Role.Reign = 2
	if in := e.incumbent(plan.Role, "east", "n1", plan.Head); in.Ceiling == 0 {
		t.Error("before the reign's first sync point, it counts as having acknowledged nothing")
	}
}

func TestAForcedFailoverOutranksAPrimaryThatWasRebuiltByItself(t *testing.T) {
	east := lost()
	east.silence(2)
	east.silence(3)
	for range 10 {
		rebuilt := mustPlan(t, east, "west").Role
		east.servers[0].role = rebuilt
		east.servers[1].role = rebuilt
	}
	west := lost()
	west.silence(0)
	west.silence(1)
	if forced := mustPlan(t, west, "east").Role; !forced.Version().Outdates(east.servers[0].role) {
		t.Errorf("the failover begins in epoch %d, and east has reached %d", forced.Epoch, east.servers[0].role.Epoch)
	}
}

// West was promoted while east was down. Then east, which never heard of it, was rebuilt while west was down.
func TestAnOperatorDecidesBetweenRecordsThatHaveParted(t *testing.T) {
	for name, since := range map[string]fleet.Epoch{"east has the higher counts": 1, "west has": 501} {
		e := lost()
		for i := range e.servers {
			r := &e.servers[i]
			if r.Cluster == "east" {
				r.role.Epoch = 11
				r.role.Identity = fleet.NewIdentity(11, line(400).Time())
			} else {
				r.role.Primary = "west"
				r.role.Standby = "east"
				r.role.Epoch = since + 1
				r.role.Reign = since + 1
				r.role.Identity = fleet.Identity{ID: "west's", Since: since, At: line(100)}
			}
			r.state.Side = fleet.Primary
			r.state.Reign = r.role.Reign
			r.state.Epoch = r.role.Epoch
			r.pins.Role = r.role.Version()
			r.pins.Led = fleet.Led{Reign: r.role.Reign, IdentityAt: r.role.Identity.At}
		}
		if plan, err := e.plan(nil); !problem.Has(err, problem.Refused) || !strings.Contains(problem.From(err).Hint, "--believe west-n") {
			t.Errorf("%s, and unasked the rebuild chose %q: %v", name, plan.Role.Primary, err)
		}
		e.believed = []string{"west-n0"}
		if role := mustPlan(t, e).Role; role.Primary != "west" || role.Epoch <= max(11, since+1) {
			t.Errorf("%s, and on the operator's word the rebuild planned %+v", name, role)
		}
		e.believed = []string{"east-n0"}
		if role := mustPlan(t, e).Role; role.Primary != "east" || role.Reign <= since+1 || role.Course != fleet.Back {
			t.Errorf("%s, and to go on with the earlier reign the rebuild planned %+v", name, role)
		}
		ahead := fleet.TimestampAt(e.now.Add(time.Minute))
		e.servers[2].state.Clock = ahead
		if until := mustPlan(t, e).Role.LostUntil; until < ahead {
			t.Errorf("%s, and west's commits are given up until %v, though its clock had come to %v", name, until, ahead)
		}
	}
}

func TestTheLastPointsBeforeAHandoffAreTakenFromTheCoordinators(t *testing.T) {
	e := lost()
	all := e.servers[2].markers
	for i := range e.servers {
		r := &e.servers[i]
		r.role.Epoch, r.role.Reign = 2, 2
		r.role.Primary, r.role.Standby = "west", "east"
		r.role.Base = all[9]
		r.markers = r.markers[:min(len(r.markers), 7)] // their sessions ended before they had stored the rest
	}
	stray := all[7].Next(1, line(20), 2, fleet.Digest{1}, line(21).Time())
	e.coordinators = []recollection{{cluster: "west", overheard: all[8:9], proposed: []fleet.Marker{all[7], stray}}}
	chain := e.contents(mustPlan(t, e).Role).Markers
	if len(chain) != len(all) || chain[8].Hash() != all[8].Hash() {
		t.Fatalf("the ledger has %d of the %d sync points", len(chain), len(all))
	}
}

func TestTheWayBackOutranksAForcedFailoverThatItNeverHeardOf(t *testing.T) {
	west := lost()
	west.silence(0)
	west.silence(1)
	opened := mustPlan(t, west, "east").Role.Epoch + 1
	east := lost()
	east.silence(2)
	east.silence(3)
	east.promote = "east"
	if back := mustPlan(t, east, "west").Role.Epoch; back <= opened {
		t.Errorf("west has opened in epoch %d, and east returns in %d", opened, back)
	}
}
