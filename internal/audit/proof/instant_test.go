package proof

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

func testInstant() Statement {
	s := testStatement()
	node := s.Nodes[0]
	p := Passage{Name: node.Name, Before: End{Digest: fleet.Digest{1}, Link: fleet.Digest{2}}, Commits: 1, Link: fleet.Digest{3}, After: End{Digest: fleet.Digest{4}, Link: fleet.Digest{5}}}
	after := func(previous fleet.Marker, u fleet.Timestamp, end End) fleet.Marker {
		return fleet.Role{Epoch: 1}.MarkerAfter(previous, u, 1, checksum.RollUp(checksum.Fleet, []checksum.Part{{Name: p.Name, Digest: end.Digest}}),
			checksum.RollUp(checksum.Chain, []checksum.Part{{Name: p.Name, Digest: end.Link}}), u.Time())
	}
	s.Marker = after(fleet.Marker{}, 1000, p.Before)
	s.Chain = []fleet.Marker{after(s.Marker, 3000, p.After)}
	s.Instant = &Instant{At: 2000, Checksum: testStatement().Marker.Checksum, Nodes: []Passage{p}}
	return s
}

func TestAnInstantMustFitTheSyncPointsOnBothSides(t *testing.T) {
	key, public := testKey(1)
	bundle, err := Sign(testInstant(), key)
	if s, unopened := Open(bundle, public); err != nil || unopened != nil || s.At() != 2000 || s.Format != "tidemark proof 3" {
		t.Fatal(s, err, unopened)
	}
	for name, forge := range map[string]func(*Statement, *Passage){
		"a later time":           func(s *Statement, _ *Passage) { s.Instant.At = 3001 },
		"an earlier time":        func(s *Statement, _ *Passage) { s.Instant.At = 999 },
		"no later sync point":    func(s *Statement, _ *Passage) { s.Chain = nil },
		"other rows":             func(s *Statement, _ *Passage) { s.Instant.Checksum[0]++ },
		"other rows before":      func(_ *Statement, p *Passage) { p.Before.Digest[1]++ },
		"other commits before":   func(_ *Statement, p *Passage) { p.Before.Link[1]++ },
		"other rows after":       func(_ *Statement, p *Passage) { p.After.Digest[1]++ },
		"ids that no marker has": func(_ *Statement, p *Passage) { p.After.IDs[1]++ },
		"other commits after":    func(_ *Statement, p *Passage) { p.After.Link[1]++ },
		"changes with no commit": func(_ *Statement, p *Passage) { p.Commits, p.Link = 0, p.Before.Link },
	} {
		s := testInstant()
		if forge(&s, &s.Instant.Nodes[0]); !problem.Has(second(Sign(s, key)), Invalid) {
			t.Errorf("it passes with %s", name)
		}
	}
}
