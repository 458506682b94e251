package handoff

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Node b has found no line sound from 130 to 170, nor beyond 190.
func withUnsoundLines() (fleet.Role, map[fleet.NodeName]fleet.Runs) {
	return fleet.Role{Nodes: []fleet.NodeName{"a", "b"}, Grid: fleet.Grid(10 * time.Microsecond), CatchingUp: true}.Upgrade(),
		map[fleet.NodeName]fleet.Runs{"a": {{Life: 1, Through: 300}}, "b": {{Life: 1, Through: 120}, {Life: 1, From: 170, Through: 190}}}
}

func TestAFailoverNarrowsItsAimOnlyToSoundLines(t *testing.T) {
	role, sound := withUnsoundLines()
	for name, c := range map[string]struct {
		head, failsAt, aim fleet.Timestamp
		exact              bool
	}{
		"the half is unsound":        {head: 100, failsAt: 190, aim: 120},
		"so is all up to it":         {head: 120, failsAt: 190, aim: 180},
		"the line before is unsound": {head: 100, failsAt: 160, aim: 120, exact: true},
		"no sound line is left":      {head: 120, failsAt: 180, aim: 120},
	} {
		s := situation{View: View{Holding: store.Reports{
			"a": {Reach: 300, Sound: sound["a"], FailsAt: c.failsAt, FailsFirstThere: c.exact}, "b": {Reach: 300, Sound: sound["b"]},
		}}}
		s.Role, s.Head.U = role, c.head
		if aim, reach := s.nearer().Through, s.reach(); aim != c.aim || reach != 190 {
			t.Errorf("%s: it aims at %d, and could reach %d", name, aim, reach)
		}
	}
}

func TestAFailoversPlanCountsOnlyOnSoundLines(t *testing.T) {
	role, sound := withUnsoundLines()
	var standby config.Cluster
	statuses := map[fleet.ServerName]*wire.ProcessStatus{}
	for node, runs := range sound {
		standby.Nodes = append(standby.Nodes, config.Node{Name: node, Servers: []config.Server{{Name: fleet.ServerName(node)}}})
		statuses[fleet.ServerName(node)] = &wire.ProcessStatus{Applying: &wire.Applying{Received: 300, Sound: runs.Encode()}}
	}
	if reach := foreseeFrom(standby, store.Overview{Role: role}, nil, statuses, 0).Reach; reach != 190 {
		t.Errorf("the plan expects to reach %d", reach)
	}
}
