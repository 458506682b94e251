package handoff

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
)

func stuckRole() fleet.Role {
	return fleet.Role{Epoch: 2, Reign: 2, Phase: fleet.Open, Primary: "west", Standby: "east", Nodes: []fleet.NodeName{"n0", "n1"}, Diverged: true}
}

func TestAnAnswerCoversOnlyThePlanThatWasShown(t *testing.T) {
	shown := Plan{Epoch: 2, Role: stuckRole(), Target: fleet.Marker{Number: 7}, Losses: []string{"n0 gives up 1.5s, and 20 sync points."}}
	for name, c := range map[string]struct {
		change  func(*Plan)
		covered bool
	}{
		"nothing":                  {func(*Plan) {}, true},
		"the figures of a loss":    {func(p *Plan) { p.Losses = []string{"n0 gives up 1m2.25s, and 3000 sync points."} }, true},
		"a loss has gone":          {func(p *Plan) { p.Losses = nil }, true},
		"another operator began":   {func(p *Plan) { *p = Plan{Epoch: 2, Begun: true} }, true},
		"the node of a loss":       {func(p *Plan) { p.Losses = []string{"n1 gives up 1.5s, and 20 sync points."} }, false},
		"the epoch":                {func(p *Plan) { p.Epoch++ }, false},
		"the members":              {func(p *Plan) { p.Role = p.Role.Retire("n1") }, false},
		"the point":                {func(p *Plan) { p.Target.Number = 0 }, false},
		"the course":               {func(p *Plan) { p.Course = fleet.Again }, false},
		"a node needs the archive": {func(p *Plan) { p.Ways = Ways{{Node: "n0", Source: FromArchive}} }, false},
		"a node lacks passwords":   {func(p *Plan) { p.Ways = Ways{{Node: "n0", LacksPasswords: true}} }, false},
	} {
		later := shown
		c.change(&later)
		if err := shown.requireSame(later); (err == nil) != c.covered {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAChosenPointIsNotTakenOnAStalePlan(t *testing.T) {
	head, target := fleet.Marker{Number: 9, Epoch: 1, Nodes: 2}, fleet.Marker{Number: 7, Epoch: 1, Nodes: 2}
	publish := func(v *View) { v.Head.Marker = fleet.Marker{Number: 10, Epoch: 2, Nodes: 2} }
	for name, c := range map[string]struct {
		course fleet.Course
		wish   Wish
		change func(*View)
		taken  bool
	}{
		"nothing has changed":                       {fleet.Again, Wish{Point: 7}, func(*View) {}, true},
		"a named point, and a new sync point":       {fleet.Across, Wish{Point: 7}, publish, true},
		"a named point, and a retirement":           {fleet.Across, Wish{Point: 7}, func(v *View) { v.Role = v.Role.Retire("n1") }, false},
		"a node lacked the head, and has caught up": {fleet.Across, Wish{}, publish, false},
		"starting again, and no longer stuck":       {fleet.Again, Wish{Point: 7}, publish, false},
		"the way back, and no longer stuck":         {fleet.Back, Wish{}, publish, false},
	} {
		plan := Plan{Role: stuckRole(), Head: head, Course: c.course, Target: target}
		if c.course == fleet.Across {
			plan.Head.Epoch = plan.Role.Reign // the standby follows
		}
		m := Machine{Epoch: 2, Request: Request{Kind: fleet.Failover, Course: c.course, Target: target, Basis: plan.Basis(c.wish)}}
		v := View{Standing: store.Standing{Role: plan.Role, Head: store.Tip{Marker: plan.Head}}}
		c.change(&v)
		if d := m.Step(time.Now(), v); (d.Name == "choose") != c.taken || d.Outdated == c.taken {
			t.Errorf("%s: the move is %q, and outdated is %t", name, d.Name, d.Outdated)
		}
	}
}
