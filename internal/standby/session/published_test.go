package session

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/store"
)

func TestALinkIsInDoubtUnlessTheMarkerConfirmsIt(t *testing.T) {
	own, other := checksum.Part{Name: "n0", Digest: fleet.Digest{1}}, checksum.Part{Name: "n1", Digest: fleet.Digest{2}}
	m := fleet.Marker{U: 5, Nodes: 2, Commits: checksum.RollUp(checksum.Chain, []checksum.Part{own, other})}
	told := otherParts{m.U: {links: []checksum.Part{other}}}
	for name, c := range map[string]struct {
		parts   otherParts
		link    fleet.Digest
		inDoubt bool
	}{
		"the published link":                  {told, own.Digest, false},
		"another link":                        {told, fleet.Digest{3}, true},
		"the other node has pruned its batch": {otherParts{}, fleet.Digest{3}, true},
	} {
		b := history.Batch{Link: c.link}
		if err := c.parts.check(m, "n0", &b, nil, 0); err != nil || b.LinkInDoubt != c.inDoubt {
			t.Errorf("%s: in doubt is %v (%v)", name, b.LinkInDoubt, err)
		}
	}
}

func TestWithoutTheOthersDigestsABatchMustFitTheNotedDepartures(t *testing.T) {
	noted := []store.Departure{{U: 5, Digest: fleet.Digest{1}}}
	for name, c := range map[string]struct {
		u    fleet.Timestamp
		own  history.Batch
		fits bool
	}{
		"the stream alone":            {4, history.Batch{Digest: fleet.Digest{2}}, true},
		"the published repair":        {5, history.Batch{Digest: fleet.Digest{1}, Repaired: true}, true},
		"a copy that changed nothing": {5, history.Batch{Digest: fleet.Digest{1}}, true},
		"the repair is missing":       {5, history.Batch{Digest: fleet.Digest{2}}, false},
		"the repair comes too early":  {4, history.Batch{Digest: fleet.Digest{1}, Repaired: true}, false},
	} {
		if err := (otherParts{}).check(fleet.Marker{U: c.u, Nodes: 2}, "n0", &c.own, noted, 0); (err == nil) != c.fits {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestANoteThatEtcdMayHaveLostIsNotTakenForNone(t *testing.T) {
	own := history.Batch{Digest: fleet.Digest{1}}
	for name, c := range map[string]struct {
		departs   bool
		noted     []store.Departure
		rebuiltAt uint64
		fits      bool
	}{
		"no node was repaired":         {false, nil, 20, true},
		"another node was":             {true, nil, 0, true},
		"another was, after a rebuild": {true, nil, 3, true},
		"the rebuild kept the note":    {true, []store.Departure{{U: 5, Digest: own.Digest}}, 20, true},
		"this one may have been":       {true, nil, 20, false},
	} {
		m := fleet.Marker{Number: 10, U: 5, Nodes: 2, Departs: c.departs}
		if err := (otherParts{}).check(m, "n0", &own, c.noted, c.rebuiltAt); (err == nil) != c.fits {
			t.Errorf("%s: %v", name, err)
		}
	}
}
