package status

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Each case is a screen that misled an operator in a drill.
func TestTheScreenLeadsToTheRightAction(t *testing.T) {
	silent := Answer{At: now, Err: context.DeadlineExceeded}
	eachAgent := func(s *Survey, cluster string, change func(*Answer)) {
		for name, answer := range s.Agents {
			if strings.HasPrefix(string(name), cluster) {
				change(&answer)
				s.Agents[name] = answer
			}
		}
	}
	losePrimary := func(s *Survey, member error) {
		eachAgent(s, "east", func(a *Answer) { *a = silent })
		s.Pulse, s.Etcd[0] = &lease.Pulse{Watched: stall}, store.MemberHealth{Site: "east", Err: member}
	}
	handOver := func(s *Survey) {
		s.Head.Epoch--
		eachAgent(s, "west", func(a *Answer) { a.Status.Applying.Stage = "connecting" })
	}
	replaceMembers := func(s *Survey, members int) {
		s.EtcdErr = context.DeadlineExceeded
		for i := range members {
			s.Etcd[i].Err = problem.New(store.ForeignEtcd, "the member belongs to another etcd cluster")
		}
		s.crossCheck(t.Context(), nil, Patience)
	}
	for name, c := range map[string]struct {
		age         time.Duration
		spoil       func(*Survey)
		says, never string
	}{
		"the runbooks' code is shown": {stall, func(s *Survey) { s.Agents["west-n3"] = silent }, "[agent_down]", "lost-node.md"},
		"waiting for a lost node has a price": {stall, func(s *Survey) {
			s.Agents["east-n3"], s.Agents["west-n3"].Status.Applying.Stage = silent, "connecting"
		}, "a failover loses all that the other nodes commit meanwhile", "LINK CUT"},
		"only the primary's agents are down": {stall, func(s *Survey) { losePrimary(s, nil) }, "starting them loses nothing", "LINK CUT"},
		"its whole region is":                {stall, func(s *Survey) { losePrimary(s, context.DeadlineExceeded) }, "PRIMARY LOST", "still answers"},
		"a failed statement stops the catching up": {stall, func(s *Survey) {
			s.Secured, s.Agents["west-n3"].Status.Applying.Failure = fleet.Timestamp(ago(0)), &wire.Failure{Code: "schema_change_failed"}
		}, "cannot apply that until", "would first apply"},
		"and does so when the primary is lost": {stall, func(s *Survey) {
			losePrimary(s, context.DeadlineExceeded)
			s.Secured, s.Agents["west-n3"].Status.Applying.Failure = fleet.Timestamp(ago(0)), &wire.Failure{Code: "diverged"}
		}, "cannot apply that until node n3 is mended [diverged]", "would first apply"},
		"a promoted standby cannot start without a replica": {stall, func(s *Survey) {
			standby := s.Agents["west-n3"].Status
			standby.Applying.Stage, standby.Database.LacksReplica = "starting", true
		}, "[no_replica]", "link_down"},
		"a primary without one commits nothing": {stall, func(s *Survey) {
			s.Agents["west-n3"].Status.Applying.Received, s.Agents["east-n3"].Status.Database.LacksReplica = ago(stall), true
		}, "its shards commit nothing", "lost-node.md"},
		"equal causes share a warning": {0, func(s *Survey) {
			for name, port := range map[fleet.ServerName]string{"east-n3": "4001", "east-n4": "4002"} {
				s.Agents[name] = Answer{At: now, Err: errors.New("read tcp 10.0.0.1:" + port + "->10.0.0.2:7000: read: connection reset by peer")}
			}
		}, "connection reset by peer: east-n3, east-n4", "read tcp"},
		"a primary without etcd knows no sync point": {stall, func(s *Survey) {
			s.EtcdErr, s.Head = context.DeadlineExceeded, fleet.Marker{}
		}, "is not known", "No sync point yet"},
		"streams start anew after a handoff": {1500 * time.Millisecond, handOver, "STALLED", "LINK CUT"},
		"but not for long":                   {stall, handOver, "LINK CUT", "STALLED"},
		"a failover is still stuck after a rebuild": {stall, func(s *Survey) {
			handOver(s)
			s.Role.Diverged, s.Role.Reign, s.Unopened = true, s.Role.Epoch, []fleet.NodeName{"n3"}
			s.Role.Epoch++
			s.Agents["east-n3"].Status.Database.Failure = &wire.Failure{Code: "not_enrolled"}
		}, "HANDOFF STUCK", "tidemark rejoin"},
		"and the node that it waits for is away": {stall, func(s *Survey) {
			handOver(s)
			s.Role.Diverged, s.Role.Reign, s.Unopened = true, s.Role.Epoch, []fleet.NodeName{"n3"}
			s.Role.Epoch++
			s.Agents["east-n3"] = silent
		}, "n3 of east has not opened", "tidemark rejoin"},
		"a lock has cost a node its lease": {0, func(s *Survey) {
			s.Agents["east-n3"].Status.Database = &wire.Database{Epoch: 1, Failure: &wire.Failure{Code: "table_locked", Fact: "pid 7 holds a lock"}}
		}, "FENCED", "not heard from"},
		"and has not yet": {0, func(s *Survey) {
			s.Agents["east-n3"].Status.Database = &wire.Database{Epoch: 1, Writable: true, Failure: &wire.Failure{Code: "table_locked", Fact: "pid 7 holds a lock"}}
		}, "pid 7 holds a lock", "FENCED"},
		"a coordinator sees an emptied etcd": {stall, func(s *Survey) { replaceMembers(s, 2) }, "STALE ETCD", "no_quorum"},
		"two members have lost their disks":  {stall, func(s *Survey) { loseDisks(s, 2) }, `run "tidemark rebuild"`, "STALE ETCD"},
		"one member can be taken in again":   {stall, func(s *Survey) { loseDisks(s, 1) }, "no_quorum", "tidemark rebuild"},
		"every member has gone back": {stall, func(s *Survey) {
			turnAway(s, 3, store.ErrWentBack)
			s.crossCheck(t.Context(), nil, Patience)
		}, "STALE ETCD", "no_quorum"},
		"two members wait for the third": {stall, func(s *Survey) { turnAway(s, 2, store.ErrMemberBehind) }, "Bring back the members", "STALE ETCD"},
		"etcd is full": {stall, func(s *Survey) {
			s.Etcd[1].Room, s.Pulse = store.Room{InUse: 9, Quota: 9, Full: true}, &lease.Pulse{Watched: stall}
		}, "[etcd_full]", "PRIMARY LOST"},
		"and soon will be":               {0, func(s *Survey) { s.Etcd[1].Room = store.Room{InUse: 5, Quota: 9} }, "over half of its quota", "HEALTHY"},
		"one foreign member is not that": {stall, func(s *Survey) { replaceMembers(s, 1) }, "no_quorum", "STALE ETCD"},
	} {
		s := dense(c.age)
		c.spoil(s)
		var screen strings.Builder
		Diagnose(s).Print(&screen, false)
		if !strings.Contains(screen.String(), c.says) || strings.Contains(screen.String(), c.never) {
			t.Errorf("%s: want %q and not %q in\n%s", name, c.says, c.never, &screen)
		}
	}
}

func loseDisks(s *Survey, members int) { turnAway(s, members, store.ErrMemberLostDisk) }

func turnAway(s *Survey, members int, answer error) {
	s.EtcdErr = problem.New(problem.Unreachable, "could not reach a quorum of etcd")
	for i := range members {
		s.Etcd[i].Err = answer
	}
}
