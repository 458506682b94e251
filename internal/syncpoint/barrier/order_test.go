package barrier

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestTargetsAndTheWatermarkLieOnlyOnLinesThatAllHaveFoundSoundAgainstOneLife(t *testing.T) {
	role := fleet.Role{Nodes: []fleet.NodeName{"a", "b"}, Grid: fleet.Grid(10 * time.Microsecond)}.Upgrade()
	const head, offer, received = 100, 150, 200
	run := func(life int64, from, through fleet.Timestamp) fleet.Runs {
		return fleet.Runs{{Life: life, From: from, Through: through}}
	}
	for name, c := range map[string]struct {
		b                 fleet.Runs
		stored, unordered fleet.Timestamp
		target, watermark fleet.Timestamp
	}{
		"all is sound":            {b: run(1, 0, 200), target: 150, watermark: 200},
		"the verdict is late":     {b: run(1, 0, 135), target: 130, watermark: 130},
		"the offer is spoiled":    {b: slices.Concat(run(1, 0, 120), run(1, 163, 190)), target: 120, watermark: 190},
		"the whole batch is":      {b: run(1, 170, 900), target: 180, watermark: 200},
		"by the other timekeeper": {b: run(2, 0, 200), target: 140, watermark: 140},
		"by a third":              {b: run(3, 0, 200)},
		"not received yet":        {b: run(1, 200, 900), target: 210},
		"the stored watermark":    {stored: 170, target: 170, watermark: 170},
		"before the upgrade":      {unordered: 185, target: 150, watermark: 180},
	} {
		role.GossipedThrough = c.unordered
		order, runs := OrderOf(role, c.stored), map[fleet.NodeName]fleet.Runs{"a": slices.Concat(run(1, 0, 900), run(2, 0, 140)), "b": c.b}
		b, held := New(role.Nodes, head, 1), map[fleet.NodeName]Secured{}
		b.KeepOrder(order)
		var target fleet.Timestamp
		for _, node := range role.Nodes {
			b.Step(Joined{node})
			for _, target = range b.Step(Reported{Node: node, Report: Report{Copied: true, Earliest: head + 10, Offer: offer, Received: received, Sound: runs[node]}}).Orders.Targets {
			}
			held[node] = Secured{Earliest: head + 1, Through: received, Sound: runs[node]}
		}
		if watermark := Watermark(role.Nodes, held, order); target != c.target || watermark != c.watermark {
			t.Errorf("%s: the target is %d and the watermark %d, want %d and %d", name, target, watermark, c.target, c.watermark)
		}
	}
}

func TestTheNodeThatLacksTheOthersTimekeeperIsNamed(t *testing.T) {
	role := fleet.Role{Nodes: []fleet.NodeName{"a", "b", "c"}, Grid: fleet.Grid(10 * time.Microsecond)}.Upgrade()
	b := New(role.Nodes, 100, 1)
	b.KeepOrder(OrderOf(role, 0))
	report := func(node fleet.NodeName, life int64) {
		b.Step(Reported{Node: node, Report: Report{Copied: true, Earliest: 110, Offer: 150, Received: 150, Sound: fleet.Runs{{Life: life, Through: 150}}}})
	}
	for node, life := range map[fleet.NodeName]int64{"a": 1, "b": 2, "c": 1} {
		b.Step(Joined{node})
		report(node, life)
	}
	if b.Doubter() != "b" {
		t.Errorf("it names %q", b.Doubter())
	}
	if report("b", 1); b.Doubter() != "" {
		t.Errorf("it names %q, though there is a target", b.Doubter())
	}
}
