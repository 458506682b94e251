package status

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

var now = time.Date(2027, 1, 4, 3, 0, 0, 0, time.UTC)

func ago(d time.Duration) int64 { return now.Add(-d).UnixMicro() }

// dense is a survey of 60 nodes of 40 shards, all well, whose newest sync point has this age.
func dense(age time.Duration) *Survey {
	s := &Survey{
		Config: &config.Config{Clusters: []config.Cluster{{Name: "east"}, {Name: "west", Coordinators: []config.Coordinator{{Name: "c"}}}}}, At: now,
		Etcd: make([]store.MemberHealth, 3), Agents: map[fleet.ServerName]Answer{}, Coordinators: map[string]Answer{"c": {Status: &wire.ProcessStatus{Publishing: true}}},
	}
	s.Role = fleet.Role{Epoch: 7, Reign: 7, Phase: fleet.Open, Primary: "east", Standby: "west", Grid: fleet.Grid(20 * time.Millisecond)}
	s.Head = fleet.Marker{Number: 811, Epoch: 7, U: fleet.Timestamp(ago(age)), Time: now.Add(-age)}
	for n := range 60 {
		node := fleet.NodeName(fmt.Sprint("n", n))
		s.Role.Nodes = append(s.Role.Nodes, node)
		var shards []string
		for i := range 40 {
			shards = append(shards, fmt.Sprintf("shard_%04d", 40*n+i))
		}
		for i, cluster := range s.Config.Clusters {
			name := fleet.ServerName(fmt.Sprint(cluster.Name, "-", node))
			s.Config.Clusters[i].Nodes = append(cluster.Nodes, config.Node{Name: node, Servers: []config.Server{{Name: name}}})
			s.Agents[name] = Answer{At: now, Status: &wire.ProcessStatus{
				Database: &wire.Database{Shards: shards, Writable: i == 0, LeaseMs: 5000, Clock: ago(0), Resolved: ago(10 * time.Millisecond)},
				Shipping: &wire.Shipping{Connected: true, Shipped: ago(20 * time.Millisecond)},
				Applying: &wire.Applying{Stage: "streaming", Received: ago(60 * time.Millisecond), Applied: ago(age), LastBatchMs: 3},
			}}
		}
	}
	return s
}

const stall = 9 * time.Second

// fault spoils one node's answers, and says what the report must make of it.
type fault struct {
	stage Stage
	code  string
	shard string // if it can be pinpointed
	spoil func(primary, standby *Answer)
}

func faults() []fault {
	starve := func(p, s *Answer) { p.Status.Shipping.Shipped, s.Status.Applying.Received = ago(stall), ago(stall) }
	unmarked := func(p, s *Answer) { starve(p, s); p.Status.Database.Resolved = ago(stall) }
	return []fault{
		{StageApply, "agent_down", "", func(_, s *Answer) { s.Status, s.Err = nil, context.DeadlineExceeded }},
		{StageShip, "agent_down", "", func(p, s *Answer) { starve(p, s); p.Status, p.Err = nil, context.DeadlineExceeded }},
		{StageMark, "server_down", "", func(p, s *Answer) {
			starve(p, s)
			p.Status.Database = &wire.Database{Failure: &wire.Failure{Code: "unreachable"}}
		}},
		{StageMark, "prepared", "x", func(p, s *Answer) { unmarked(p, s); p.Status.Database.Prepared = &wire.Hold{Shards: []string{"x"}} }},
		{StageMark, "no_replica", "", func(p, s *Answer) { starve(p, s); p.Status.Database.LacksReplica = true }},
		{StageMark, "old_disk", "", func(p, s *Answer) {
			starve(p, s)
			p.Status.Database = &wire.Database{LacksReplica: true, Failure: &wire.Failure{Code: "no_replica"}}
			p.Status.DutyFailure = &wire.Failure{Code: "old_disk"}
		}},
		{StageMark, "marks_late", "", unmarked},
		{StageMark, "mark_stall", "", func(p, s *Answer) { unmarked(p, s); p.Status.Database.MarkStall = "the worker is not running" }},
		{StageShip, "failing", "", func(p, s *Answer) {
			starve(p, s)
			s.Status.Applying.Stage, p.Status.Shipping.Failure = "connecting", &wire.Failure{Fact: "could not open file"}
		}},
		{StageApply, "long_statement", "", func(_, s *Answer) {
			s.Status.Applying.BatchMs, s.Status.Database.Applier = 8000, &wire.Hold{AgeMs: 7900}
		}},
		{StageMark, "clock_behind", "", func(p, s *Answer) { unmarked(p, s); p.Status.Database.Clock = ago(stall) }},
		{StageShip, "ship_behind", "", starve},
		{StageLink, "link_slow", "", func(_, s *Answer) { s.Status.Applying.Received = ago(stall) }},
		{StageLink, "link_down", "", func(p, s *Answer) { starve(p, s); s.Status.Applying.Stage = "connecting" }},
		{StageCopy, "copying", "", func(_, s *Answer) { s.Status.Applying.Copy = &wire.Copy{Stage: "rows", Done: 1, Total: 2} }},
		{StageCopy, "dump_failed", "", func(_, s *Answer) {
			s.Status.Applying.Copy, s.Status.Applying.Failure = &wire.Copy{Stage: "snapshot"}, &wire.Failure{Code: "dump_failed"}
		}},
		{StageApply, "lock_wait", "x", func(_, s *Answer) { s.Status.Database.Blocker = &wire.Hold{Shards: []string{"x"}} }},
		{StageApply, "apply_slow", "", func(_, s *Answer) { s.Status.Applying.BatchMs = 8000 }},
		{StageApply, "hot_shard", "x", func(_, s *Answer) {
			a := s.Status.Applying
			a.BatchMs, a.LastBatchMs, a.BusiestShard, a.BusiestShare = 900, 900, "x", 0.9
		}},
		{StageApply, "diverged", "x", func(_, s *Answer) {
			s.Status.Applying.Failure = &wire.Failure{Code: "diverged", Shard: "x", Table: "t"}
		}},
	}
}

func TestExactlyTheSpoiledNodesAreBlamedOnOneScreen(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, all := dense(stall), faults()
		spoiled := rapid.MapOfN(rapid.IntRange(0, 59), rapid.IntRange(0, len(all)-1), 1, 60).Draw(t, "faults")
		for n := range 60 {
			east, west := fleet.ServerName(fmt.Sprint("east-n", n)), fleet.ServerName(fmt.Sprint("west-n", n))
			primary, standby := s.Agents[east], s.Agents[west]
			if i, ok := spoiled[n]; ok {
				all[i].spoil(&primary, &standby)
			} else if n%2 == 0 { // its spool has filled while it waited, which is not its fault
				standby.Status.Applying.SpoolFull, standby.Status.Applying.Received = true, ago(stall/2)
				primary.Status.Database.RetainedWalBytes, primary.Status.Database.RetainedWalLimit = 9, 10
			}
			s.Agents[east], s.Agents[west] = primary, standby
		}
		s.Etcd[0].Err, s.Coordinators["c"].Status.CertificateExpiresUnix = context.DeadlineExceeded, now.Unix()
		r := Diagnose(s)
		if len(r.HoldingBack) != len(spoiled) {
			t.Fatalf("%d nodes are blamed, not %d", len(r.HoldingBack), len(spoiled))
		}
		for n, i := range spoiled {
			want := all[i]
			h := r.HoldingBack[slices.IndexFunc(r.HoldingBack, func(h Holdup) bool { return string(h.Node) == fmt.Sprint("n", n) })]
			if h.Stage != want.stage || h.Code != want.code || h.Hint == "" || h.Pinpointed != (want.shard != "") || !h.Pinpointed && len(h.Shards) != 40 {
				t.Fatalf("%s at %s was taken for %+v", want.code, want.stage, h)
			}
		}
		var screen bytes.Buffer
		if r.Print(&screen, false); strings.Count(screen.String(), "\n") > 24 {
			t.Fatalf("it does not fit on a screen:\n%s", &screen)
		}
	})
}

func TestVerdicts(t *testing.T) {
	silent := Answer{Err: context.DeadlineExceeded, At: now}
	for _, c := range []struct {
		want  Verdict
		age   time.Duration
		spoil func(*Survey)
	}{
		{Healthy, time.Second / 10, func(*Survey) {}},
		{Degraded, time.Second / 10, func(s *Survey) { s.Agents["west-n3"] = silent }}, // only we cannot reach it
		{Stalled, stall, func(s *Survey) { s.Agents["west-n3"] = silent }},
		{Stalled, stall, func(*Survey) {}},
		{Stalled, stall, func(s *Survey) { s.Head.U = fleet.Timestamp(ago(-time.Hour)) }}, // a fast clock hides nothing
		{Lagging, stall, func(s *Survey) { s.Head.Time = now }},
		{Fenced, time.Second / 10, func(s *Survey) { s.Agents["east-n3"].Status.Database.Writable = false }},
		{HandingOver, stall, func(s *Survey) { s.Role.Phase = fleet.Revoked }},
		{NoStandby, stall, func(s *Survey) { s.Role.Diverged, s.Head.Epoch = true, 6 }},
		{Unknown, stall, func(s *Survey) { s.Role, s.EtcdErr = fleet.Role{}, context.DeadlineExceeded }},
	} {
		s := dense(c.age)
		c.spoil(s)
		if r := Diagnose(s); r.Verdict != c.want || (len(r.HoldingBack) > 0) != (c.age == stall) {
			t.Errorf("want %s, got %s: %+v", c.want, r.Verdict, r.HoldingBack)
		}
	}
}

func TestANodeThatCannotOpenForWantOfAReplicaSaysSo(t *testing.T) {
	s := dense(stall)
	s.Role.Diverged, s.Head.Epoch = true, 6
	db := s.Agents["east-n3"].Status.Database
	db.Writable, db.LacksReplica = false, true
	if r := Diagnose(s); r.Verdict != Fenced || len(r.Warnings) != 1 || r.Warnings[0].Code != "no_replica" || r.Warnings[0].Subjects[0] != "east-n3" {
		t.Errorf("got %s with %+v", r.Verdict, r.Warnings)
	}
}

func TestNobodyIsToldToRestartTheReplicaOfAnOldDisk(t *testing.T) {
	s := dense(stall)
	agent := s.Agents["east-n3"].Status
	agent.Database.Writable, agent.Database.LacksReplica, agent.DutyFailure = false, true, &wire.Failure{Code: "old_disk"}
	warnings := Diagnose(s).Warnings
	if i := slices.IndexFunc(warnings, func(w Warning) bool { return w.Code == "no_replica" }); i < 0 || !strings.Contains(warnings[i].Hint, "promote it") {
		t.Errorf("the warnings are %+v", warnings)
	}
}

func TestAReplicaThatDoesNotFollowIsNamedWhateverElseIsWrong(t *testing.T) {
	s := dense(stall)
	node := &s.Config.Clusters[1].Nodes[3]
	leader := s.Agents[node.Servers[0].Name].Status
	node.Servers = append(node.Servers, config.Server{Name: "the-replica"})
	s.Agents["the-replica"] = Answer{Status: &wire.ProcessStatus{Database: &wire.Database{Replica: true}}}
	leader.Database.LacksReplica = true
	leader.Applying.Failure = &wire.Failure{Code: "stream_gap", Fact: "the stream has a gap"}
	r := Diagnose(s)
	if !strings.Contains(fmt.Sprint(r.HoldingBack, r.Warnings), "the-replica does not confirm") {
		t.Errorf("got %+v with %+v", r.HoldingBack, r.Warnings)
	}
}

func TestASurveyOutlastsItsPatienceOnlyWhileAnswersCome(t *testing.T) {
	for lastAnswer, want := range map[time.Duration]time.Duration{0: Patience, 4 * time.Second: 4*time.Second + Patience/3} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			awaitSilence(t.Context(), Patience, func() int64 { return int64(min(time.Since(began), lastAnswer)) })
			if took := time.Since(began); (took - want).Abs() > Patience/10 {
				t.Errorf("with answers until %v it waited %v", lastAnswer, took)
			}
		})
	}
}

func TestALostPrimaryIsToldFromACutLink(t *testing.T) {
	silence := func(s *Survey, cluster string) {
		for name := range s.Agents {
			if strings.HasPrefix(string(name), cluster) {
				s.Agents[name] = Answer{At: now, Err: context.DeadlineExceeded}
			}
		}
	}
	renewing := &lease.Pulse{Renewing: map[fleet.NodeName]bool{}}
	for _, node := range dense(0).Role.Nodes {
		renewing.Renewing[node] = true
	}
	for name, c := range map[string]struct {
		spoil   func(*Survey)
		state   PrimaryState
		verdict Verdict
		says    []string
	}{
		"a cut link, seen from the standby": {func(s *Survey) { silence(s, "east"); s.Pulse = renewing },
			PrimaryAlive, LinkCut, []string{"60 of 60 nodes writable", "Do not fail over"}},
		"a dead primary": {func(s *Survey) { silence(s, "east"); s.Pulse = &lease.Pulse{Watched: 3 * time.Second} },
			PrimaryLost, Lost, []string{"0 of 60 nodes writable", "tidemark failover --to west"}},
		"a primary that may have been given another etcd": {func(s *Survey) { silence(s, "east"); s.Unwatched = true },
			PrimaryUnknown, Unknown, []string{"60 not heard from", "tidemark failover --to west --force"}},
		"a dead standby": {func(s *Survey) { silence(s, "west"); s.Coordinators["c"] = Answer{Err: context.DeadlineExceeded} },
			PrimaryAlive, Stalled, []string{"Bring west back", "Do not fail over"}},
		"a standby that is cut off from etcd too": {func(s *Survey) { silence(s, "east"); s.EtcdErr = context.DeadlineExceeded },
			PrimaryUnknown, Stalled, []string{"60 not heard from", "Ask again from another site"}},
	} {
		s := dense(stall)
		c.spoil(s)
		var screen bytes.Buffer
		r := Diagnose(s)
		r.Print(&screen, false)
		if r.PrimaryState != c.state || r.Verdict != c.verdict || slices.ContainsFunc(c.says, func(words string) bool { return !strings.Contains(screen.String(), words) }) {
			t.Errorf("%s: the primary is %s, and the report is\n%s", name, r.PrimaryState, &screen)
		}
	}
}

func TestARevokedPrimaryIsNotCalledLostWhileItsLeaseMayRun(t *testing.T) {
	s := dense(stall)
	s.Role.Phase = fleet.Revoked
	s.Role.Lease = 6 * time.Second
	for ago, want := range map[time.Duration]PrimaryState{time.Second: PrimaryUnknown, 7 * time.Second: PrimaryLost} {
		s.FinalRenewal = &store.LastRenewal{Ceiling: fleet.Timestamp(s.At.Add(-ago).UnixMicro())}
		if got := Diagnose(s).PrimaryState; got != want {
			t.Errorf("%v after its last renewal the primary is %s, and should be %s", ago, got, want)
		}
	}
}
