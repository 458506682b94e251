package enrol

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestWhatARemovalWaitsFor(t *testing.T) {
	at := func(number uint64) archive.Point { return archive.Point{Number: number, U: fleet.Timestamp(number)} }
	archived := func(node fleet.NodeName, from, to uint64) *archive.Catalog {
		return &archive.Catalog{Node: node, Bases: []archive.Base{{At: at(from)}}, Segments: []archive.Segment{{From: at(from), To: at(to)}}}
	}
	head := func(number uint64, nodes int) fleet.Marker {
		return fleet.Marker{Number: number, U: fleet.Timestamp(number), Nodes: nodes}
	}
	catalogs := []*archive.Catalog{archived("n0", 30, 50), archived("n1", 10, 40), archived("left", 10, 20), {Node: "new"}}
	const expired = 15
	for name, c := range map[string]struct {
		owed  debts
		waits bool
	}{
		"no sync point":                          {debts{}, false},
		"a head that does not cover a new node":  {debts{head: head(40, 2)}, false},
		"a head that one node has not archived":  {debts{head: head(50, 2)}, true},
		"a head that covers a node with no base": {debts{head: head(40, 3)}, true},
		"the reign before, archived":             {debts{promoted: map[fleet.NodeName]archive.Point{"n1": at(25)}}, false},
		"the reign before, not archived":         {debts{promoted: map[fleet.NodeName]archive.Point{"n0": at(25)}}, true},
		"the reign before, expired":              {debts{promoted: map[fleet.NodeName]archive.Point{"n0": at(5)}}, false},
		"a retired node that has finished":       {debts{retired: map[fleet.NodeName]fleet.Marker{"left": head(20, 3)}}, false},
		"a retired node that has not":            {debts{retired: map[fleet.NodeName]fleet.Marker{"left": head(21, 3)}}, true},
	} {
		if err := c.owed.check(catalogs, expired); (err != nil) != c.waits {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
