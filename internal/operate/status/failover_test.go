package status

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func findings(found handoff.Findings) []byte {
	found.Reign = 7
	text, _ := json.Marshal(found)
	return text
}

// inspected is dense, with all that the checks of a failover need.
func inspected(age time.Duration) *Survey {
	s := dense(age)
	s.Head.Nodes, s.Secured = len(s.Role.Nodes), fleet.Timestamp(ago(80*time.Millisecond))
	s.Records = &handoff.Records{Standing: store.Standing{Role: s.Role, Head: store.Tip{Marker: s.Head}}}
	s.Leaders, s.Elected = map[[2]string]fleet.ServerName{}, map[fleet.ClusterName]bool{"west": true}
	for _, node := range s.Role.Nodes {
		server := fleet.ServerName("west-" + node)
		s.Leaders[[2]string{"west", string(node)}] = server
		s.Agents[server].Status.Findings = findings(handoff.Findings{})
	}
	return s
}

func TestStatusForetellsEachObjectionWithItsFlag(t *testing.T) {
	n3 := func(s *Survey) *wire.ProcessStatus { return s.Agents["west-n3"].Status }
	for want, spoil := range map[string]func(*Survey){
		"": func(*Survey) {},
		"short_gaps --accept-short-gaps": func(s *Survey) {
			n3(s).Findings = findings(handoff.Findings{Guessed: []history.ShortGap{{Sequence: "s", Guessed: true}}})
		},
		"outdated_indexes --accept-outdated-indexes": func(s *Survey) { n3(s).Findings = findings(handoff.Findings{Outdated: []string{"en_US"}}) },
		"no_replica --accept-closed-nodes":           func(s *Survey) { n3(s).Database.LacksReplica = true },
		"damage --accept-damage":                     func(s *Survey) { s.Records.Quarantined = []store.DamagedTable{{Node: "n3", Shard: "a", Table: "b"}} },
		"loss --accept-loss":                         func(s *Survey) { n3(s).Applying.RepeatedFailure = "cannot PREPARE" },
		"unseen ":                                    func(s *Survey) { n3(s).Findings = nil },
		"unfit ":                                     func(s *Survey) { s.Records = nil },
		"outdated_indexes --accept-outdated-indexes, no_replica --accept-closed-nodes": func(s *Survey) {
			n3(s).Database.LacksReplica, n3(s).Findings = true, findings(handoff.Findings{Outdated: []string{"en_US"}})
		},
		"loss --accept-loss, unseen ": func(s *Survey) {
			n3(s).Database.Failure = &wire.Failure{Code: string(problem.Unreachable)}
			s.Agents["west-n4"] = Answer{Err: problem.New(problem.Unreachable, "no answer")}
		},
	} {
		s := inspected(100 * time.Millisecond)
		spoil(s)
		r := Diagnose(s)
		var got []string
		for _, o := range r.Objections {
			got = append(got, o.Code+" "+o.Flag)
		}
		var screen bytes.Buffer
		r.Print(&screen, false)
		if strings.Join(got, ", ") != want || r.FailoverReady != (want == "") || want != "" && !strings.Contains(screen.String(), r.Objections[0].Flag) {
			t.Errorf("the objections are %q, not %q, and ready is %t:\n%s", got, want, r.FailoverReady, &screen)
		}
	}
}

// With no archive nothing can stand in for a node that is away, so what it has secured does not count.
func TestTheCostOfAFailoverCountsFromTheSyncPointWhileANodeIsAway(t *testing.T) {
	s := inspected(20 * time.Second)
	s.Config.Archive.URL, s.Secured = "", fleet.Timestamp(ago(100*time.Millisecond))
	s.Agents["west-n3"].Status.Database = &wire.Database{Failure: &wire.Failure{Code: "unreachable"}}
	if r := Diagnose(s); r.CostMillis == nil || *r.CostMillis != 20_000 || !slices.Equal(r.Away, []fleet.NodeName{"n3"}) {
		t.Errorf("the cost is %d ms, and these are away: %v", *r.CostMillis, r.Away)
	}
}

func TestTheCostOfAFailoverEndsAtThePrimarysLastRenewal(t *testing.T) {
	s := inspected(40 * time.Second)
	s.Secured = fleet.Timestamp(ago(39 * time.Second))
	if r := Diagnose(s); r.CostMillis == nil || *r.CostMillis != 39_000 {
		t.Errorf("beside a primary that is alive the cost is %v", r.CostMillis)
	}
	const renewed, ceilingLead = 38700 * time.Millisecond, 900 * time.Millisecond
	s.Pulse = &lease.Pulse{Watched: time.Minute, Last: store.LastRenewal{Ceiling: fleet.Timestamp(ago(renewed - ceilingLead))}}
	if r := Diagnose(s); r.CostMillis == nil || *r.CostMillis != 300 {
		t.Errorf("once it is lost the cost is %v", r.CostMillis)
	}
	s.Pulse.Last.Ceiling = 1 // as after a rebuild
	if r := Diagnose(s); r.CostMillis != nil {
		t.Errorf("with no time of a renewal the cost is %d", *r.CostMillis)
	}
}

func TestStatusSaysWhyAnAutomaticFailoverHasNotBegun(t *testing.T) {
	for want, said := range map[string]*handoff.AutomaticState{
		"max_loss":       {Enabled: true, Withheld: handoff.Objections{{Code: "max_loss", Reason: "It costs too much."}}},
		"off":            {},
		"no_coordinator": nil,
		"unfit":          {Enabled: true},
	} {
		s := inspected(time.Minute)
		if want == "unfit" {
			s.Role.Diverged, s.Head.Epoch = true, 6
		}
		s.Config.Failover.Automatic, s.Pulse = true, &lease.Pulse{Watched: time.Minute}
		for name, answer := range s.Coordinators {
			if answer.Status.AutomaticFailover, _ = json.Marshal(said); said == nil {
				s.Coordinators[name] = Answer{Err: problem.New(problem.Unreachable, "no answer")}
			}
		}
		r := Diagnose(s)
		var screen bytes.Buffer
		if r.Print(&screen, false); len(r.Automatic.Withheld) != 1 || !strings.Contains(screen.String(), "["+want+"]") {
			t.Errorf("it should be withheld for %s:\n%s", want, &screen)
		}
	}
}

func TestStatusWarnsBeforehandIfTheAutomaticFailoverIsOnlyPartlyOn(t *testing.T) {
	for said, want := range map[string]int{`{"enabled": true}`: 0, `{"enabled": true, "forbidden": true}`: 1, `{"enabled": false}`: 1} {
		s := inspected(0)
		s.Config.Failover.Automatic = true
		for _, answer := range s.Coordinators {
			answer.Status.AutomaticFailover = []byte(said)
		}
		if got := Diagnose(s).Warnings; len(got) != want || want == 1 && got[0].Code != "automatic_off" {
			t.Errorf("the coordinator says %s, and the warnings are %v", said, got)
		}
	}
}

func TestOneSchemaOnEveryNodeIsHealthy(t *testing.T) {
	s := dense(0)
	for _, answer := range s.Agents {
		answer.Status.Database.Shards = []string{"public"}
	}
	if r := Diagnose(s); r.Verdict != Healthy {
		t.Errorf("the verdict is %s: %s", r.Verdict, r.Summary)
	}
	s = dense(0)
	db := s.Agents["east-n1"].Status.Database
	db.Shards = append(slices.Clone(db.Shards), "shard_0000")
	if r := Diagnose(s); len(r.Warnings) != 1 || r.Warnings[0].Code != "shard_owned_twice" {
		t.Errorf("with a shard half moved the warnings are %+v", r.Warnings)
	}
}

func TestANodeThatARetirementHasSealedIsNamed(t *testing.T) {
	s := dense(0)
	db := s.Agents["east-n1"].Status.Database
	db.Writable, db.Sealed, db.Epoch = false, true, 7
	if r := Diagnose(s); len(r.Warnings) != 1 || !strings.Contains(r.Warnings[0].Hint, "retire --node n1") {
		t.Errorf("the warnings are %+v", r.Warnings)
	}
}

func TestWhatHoldsBackARejoinedStandbyIsNamed(t *testing.T) {
	s := dense(time.Minute)
	s.Role.Diverged, s.Head.Epoch = true, 6
	if r := Diagnose(s); r.HoldingBack[0].Code != "awaiting_rejoin" {
		t.Errorf("before the rejoin the holdups are %+v", r.HoldingBack)
	}
	for _, node := range s.Role.Nodes {
		s.Agents[fleet.ServerName("west-"+node)].Status.Database.Pins = &wire.Pins{Reign: 7}
	}
	s.Agents["west-n3"].Status.Applying.Failure = &wire.Failure{Code: string(problem.Refused), Fact: "it lies in the future"}
	if r := Diagnose(s); r.Verdict != NoStandby || len(r.HoldingBack) != 1 || r.HoldingBack[0].Node != "n3" {
		t.Errorf("after it the verdict is %s, and the holdups are %+v", r.Verdict, r.HoldingBack)
	}
}
