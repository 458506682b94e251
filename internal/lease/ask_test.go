package lease

import (
	"context"
	"testing"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// looks are an agent's answers, in turn.
type looks struct {
	wire.StatusClient
	left []*wire.Database
}

func (l *looks) Describe(context.Context, *wire.StatusRequest, ...grpc.CallOption) (*wire.ProcessStatus, error) {
	if len(l.left) == 0 {
		return nil, context.DeadlineExceeded
	}
	next := l.left[0]
	l.left = l.left[1:]
	return &wire.ProcessStatus{Database: next}, nil
}

func TestALookFromBeforeTheQuestionDoesNotShowThatANodeWrites(t *testing.T) {
	look := func(clock int64, writable bool) *wire.Database {
		return &wire.Database{Clock: clock, Writable: writable, LeaseMs: 1}
	}
	for name, c := range map[string]struct {
		answers []*wire.Database
		want    bool
	}{
		"it still writes":           {[]*wire.Database{look(1, true), look(1, true), look(2, true)}, true},
		"its lease has ended since": {[]*wire.Database{look(1, true), look(2, false)}, false},
		"it has never had a lease":  {[]*wire.Database{{Clock: 1, Writable: true}, {Clock: 2, Writable: true}}, false},
		"its lease is in doubt":     {[]*wire.Database{look(1, true), {Clock: 2, Writable: true, LeaseMs: 1, LeaseInDoubt: true}}, false},
		"it takes no other look":    {[]*wire.Database{look(1, true), look(1, true)}, false},
	} {
		if got := writesNow(t.Context(), &looks{left: c.answers}, fleet.Role{}); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestOnlyAFollowerOfTheSameEtcdConsentsToALease(t *testing.T) {
	role := fleet.Role{Epoch: 21, Reign: 1, Nodes: []fleet.NodeName{"n0"}, Identity: fleet.Identity{ID: "east's", Since: 21}}
	same := &wire.Pins{Identity: "east's", IdentitySince: 21, HighestEpoch: 21, Reign: 1}
	earlier := &wire.Pins{Identity: "west's", IdentitySince: 11, HighestEpoch: 11, Reign: 1}
	promoted := &wire.Pins{Identity: "west's", IdentitySince: 11, HighestEpoch: 12, Reign: 12, LedReign: 12}
	for name, c := range map[string]struct {
		db               *wire.Database
		confirms, denies bool
	}{
		"a leader with the same record":       {&wire.Database{Pins: same}, true, false},
		"a replica":                           {&wire.Database{Pins: same, Replica: true}, false, false},
		"a new disk":                          {&wire.Database{Writable: true}, false, false},
		"a follower of another etcd":          {&wire.Database{Pins: earlier}, false, false},
		"a server that takes writes":          {&wire.Database{Pins: earlier, Writable: true, LeaseMs: 1}, false, true},
		"the fenced primary of a later reign": {&wire.Database{Pins: promoted}, false, true},
	} {
		var said testimony
		said.hear(role, config.Node{Name: "n0", Servers: []config.Server{{Name: "a"}}}, map[fleet.ServerName]*wire.Database{"a": c.db})
		if said.confirmed["n0"] != c.confirms || (said.denied != "") != c.denies {
			t.Errorf("%s: heard %+v", name, said)
		}
	}
}

func TestALeaderThatMayHaveBeenReplacedDoesNotConsentForItsNode(t *testing.T) {
	role := fleet.Role{Epoch: 1, Reign: 1, Identity: fleet.Identity{ID: "etcd", Since: 1}}
	node := config.Node{Name: "n0", Servers: []config.Server{{Name: "a"}, {Name: "b"}}}
	pins := &wire.Pins{Identity: "etcd", IdentitySince: 1, HighestEpoch: 1, Reign: 1}
	followed, alone := &wire.Database{Pins: pins}, &wire.Database{Pins: pins, LacksReplica: true}
	for name, c := range map[string]struct {
		a, b *wire.Database
		want bool
	}{
		"it has its replica, whose agent is silent": {followed, nil, true},
		"it has none, and the other is silent":      {alone, nil, false},
		"the other's agent cannot ask its server":   {alone, &wire.Database{Failure: &wire.Failure{}}, false},
		"the other knows no more":                   {alone, &wire.Database{Pins: pins, Replica: true}, true},
	} {
		var said testimony
		said.hear(role, node, map[fleet.ServerName]*wire.Database{"a": c.a, "b": c.b})
		if said.confirmed["n0"] != c.want {
			t.Errorf("%s: heard %+v", name, said)
		}
	}
}
