package commits

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// mostLeaving bounds the nodes that can be found to have left between two sync points. "tidemark retire" takes out one at a time.
const mostLeaving = 3

// vouched says how far the markers prove some hauls to be whole and true.
type vouched struct {
	members []*haul // of the markers after the first
	markers int     // after the first
	chain   int     // archive.Continued or archive.Restarted
}

// vouch follows the nodes' chains through some markers. Those after the first are of one epoch, and have as many nodes each.
//
// A marker hashes each member's name and chain, so one that fits proves that no node and no commit is missing. The chains must also
// start at the first marker, or commits could have been cut off their front. started says that this is known. Or else they start
// from zero, as all do with a reign.
func vouch(hauls []*haul, markers []fleet.Marker, started bool) (v vouched) {
	old := withoutJoining(hauls)
	if markers[0].Epoch != markers[1].Epoch || markers[0].BackTo != 0 {
		if v.chain = archive.Restarted; len(reaching(old, 0)) >= markers[0].Nodes {
			v.members = members(hauls, 1, markers[1], v.chain)
		}
	}
	if v.members == nil && !started {
		old = members(old, 0, markers[0], archive.Continued)
	}
	if v.members == nil && old != nil {
		v.chain = archive.Continued
		v.members = members(slices.DeleteFunc(slices.Clone(hauls), func(h *haul) bool { return !h.joins && !slices.Contains(old, h) }), 1, markers[1], v.chain)
	}
	for v.members != nil && v.markers+1 < len(markers) && members(v.members, v.markers+1, markers[v.markers+1], v.chain) != nil {
		v.markers++
	}
	return v
}

func withoutJoining(hauls []*haul) []*haul {
	return slices.DeleteFunc(slices.Clone(hauls), func(h *haul) bool { return h.joins })
}

// reaching gives the hauls that have a stop at the nth marker.
func reaching(hauls []*haul, n int) []*haul {
	return slices.DeleteFunc(slices.Clone(hauls), func(h *haul) bool { return len(h.stops) <= n })
}

// members gives the hauls whose nth stops are exactly what a marker covers, or nil. A node that has been retired may have gone on a little.
func members(hauls []*haul, n int, m fleet.Marker, chain int) []*haul {
	hauls = reaching(hauls, n)
	if extra := len(hauls) - m.Nodes; extra < 0 || extra > mostLeaving {
		return nil
	}
	var choose func(hauls []*haul, from int) []*haul
	choose = func(hauls []*haul, from int) []*haul {
		for i := from; i < len(hauls) && len(hauls) > m.Nodes; i++ {
			if found := choose(slices.Delete(slices.Clone(hauls), i, i+1), i); found != nil {
				return found
			}
		}
		if len(hauls) > m.Nodes {
			return nil
		}
		chains := make([]checksum.NodeChain, len(hauls))
		for i, h := range hauls {
			chains[i] = checksum.NodeChain{Node: h.node, Link: h.stops[n].ends[chain].Link, IDs: h.stops[n].ids}
		}
		if fit, _ := checksum.FitChains(chains, m.Commits); fit {
			return hauls
		}
		return nil
	}
	return choose(hauls, 0)
}
