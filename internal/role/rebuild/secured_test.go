package rebuild

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func TestARebuildBoundsTheLostWatermark(t *testing.T) {
	now := time.Unix(10_000, 0)
	ago := func(d time.Duration) fleet.Timestamp { return fleet.TimestampAt(now.Add(-d)) }
	old := func(through time.Duration) securing {
		return securing{through: ago(through), started: now.Add(-time.Hour)}
	}
	restarted, silent := securing{started: now.Add(-5 * time.Second)}, securing{}
	role := fleet.Role{Standby: "west", Nodes: []fleet.NodeName{"a", "b"}}
	for name, c := range map[string]struct {
		coordinator, a, replicaOfA, b securing
		etcdWorks                     bool
		want                          fleet.Timestamp
	}{
		"the coordinator knows it exactly":  {old(50 * time.Second), restarted, restarted, restarted, false, ago(50 * time.Second)},
		"another node remembers":            {restarted, restarted, restarted, old(40 * time.Second), false, ago(40 * time.Second)},
		"a silent replica may have led":     {silent, old(50 * time.Second), silent, old(40 * time.Second), false, ago(40 * time.Second)},
		"every process has restarted":       {restarted, restarted, restarted, restarted, false, ago(5*time.Second - clockSlack)},
		"nobody answers":                    {silent, silent, silent, silent, false, ago(-clockSlack)},
		"the old etcd could still raise it": {old(time.Minute), old(time.Minute), old(time.Minute), old(time.Minute), true, ago(-clockSlack)},
	} {
		server := func(node fleet.NodeName, name fleet.ServerName) record {
			return record{Server: config.Server{Cluster: "west", Node: node, Name: name}}
		}
		e := evidence{
			now: now, gathered: now, servers: []record{server("a", "a1"), server("a", "a2"), server("b", "b1")},
			agents:       map[fleet.ServerName]securing{"a1": c.a, "a2": c.replicaOfA, "b1": c.b},
			coordinators: []recollection{{cluster: "west", securing: c.coordinator}, {cluster: "east", securing: old(time.Hour)}},
		}
		if c.etcdWorks {
			e.etcd.Role.Epoch = 1
		}
		if got := e.securedAtMost(role, fleet.Marker{}); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

// A process answers at once, and the rebuild then waits for the servers and the etcd that are lost.
func TestTheWaitForTheLostRegionDoesNotMakeAProcessYounger(t *testing.T) {
	const uptime, wait = 5 * time.Second, time.Minute
	answer := securingOf(&wire.ProcessStatus{UptimeMs: uptime.Milliseconds()})
	answered := time.Now()
	e := evidence{
		now: answered.Add(wait), gathered: answered.Add(wait),
		coordinators: []recollection{{cluster: "west", securing: answer}},
	}
	want := fleet.TimestampAt(answered.Add(clockSlack - uptime + time.Millisecond))
	if got := e.securedAtMost(fleet.Role{Standby: "west"}, fleet.Marker{}); got > want {
		t.Errorf("the bound is %v later than the coordinator's start allows", got.Sub(want))
	}
	e.coordinators[0].securing = securingOf(nil)
	if got := e.securedAtMost(fleet.Role{Standby: "west"}, fleet.Marker{}); got < fleet.TimestampAt(e.now) {
		t.Errorf("a coordinator that did not answer has lowered the bound to %v", got)
	}
}
