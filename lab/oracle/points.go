package oracle

import (
	"maps"
	"slices"
)

// judgeListings checks that every source tells the same unbroken, rising story, and gives that story by number.
func judgeListings(v *Verdict, h History) map[int64]Point {
	known, firstSource := map[int64]Point{}, map[int64]string{}
	for _, listing := range h.Listings {
		judgeChain(v, listing)
		var last int64
		for i, p := range listing.Points {
			switch {
			case i == 0 && !listing.Whole:
			case p.Number == last:
				v.Add(RepeatedPoint, "%s gave sync point %d twice", listing.Source, p.Number)
			case p.Number < last:
				v.Add(BackwardPoint, "%s gave sync point %d after %d", listing.Source, p.Number, last)
			case p.predecessor() > last:
				v.Add(LostPoint, "%s went from sync point %d to %d", listing.Source, last, p.Number)
			}
			last = p.Number
			if earlier, ok := known[p.Number]; !ok {
				known[p.Number], firstSource[p.Number] = p, listing.Source
			} else if earlier != p {
				v.Add(ChangedPoint, "%s gave %+v, but %s gave %+v", firstSource[p.Number], earlier, listing.Source, p)
			}
		}
		if last < listing.Through {
			v.Add(LostPoint, "%s ends at sync point %d, but %d was published", listing.Source, last, listing.Through)
		}
	}
	for _, p := range known {
		if before, ok := known[p.predecessor()]; ok && (p.U <= before.U || p.D <= before.D || p.Epoch < before.Epoch) {
			v.Add(BackwardPoint, "%+v does not lie after %+v", p, before)
		}
		if p.Skipped != 0 {
			judgeGap(v, p, known, h)
		}
	}
	return known
}

// followsTotalRestart reports whether, between two sync points, a majority of etcd's members restarted, and so did the five nodes of one
// cluster that store the markers, or all its nodes if it has fewer. Nothing that runs could then tell that their disks had not gone back.
func followsTotalRestart(h History, before, after Point) bool {
	const storingNodes, clockError = 5, 3_000_000
	between := func(times []int64) bool {
		return slices.ContainsFunc(times, func(at int64) bool { return before.U-h.ClockLead-clockError <= at && at <= after.D+clockError })
	}
	members, needed := 0, 1
	for _, times := range h.Restarts.Members {
		if between(times) {
			members++
		}
	}
	if i := slices.IndexFunc(h.Sightings, func(s Sighting) bool { return s.Number == before.Number }); i >= 0 {
		needed = max(min(h.Sightings[i].Nodes, storingNodes), 1)
	}
	nodes := map[string][]string{}
	for _, s := range h.Restarts.Servers {
		if between(s.At) && !slices.Contains(nodes[s.Cluster], s.Node) {
			if nodes[s.Cluster] = append(nodes[s.Cluster], s.Node); len(nodes[s.Cluster]) == needed {
				return 2*members > len(h.Restarts.Members)
			}
		}
	}
	return false
}

// judgeGap allows a gap where a rebuild reported one. A follower may have seen sync points inside it, which the lost
// etcd published and no server stored. The ledger must not go back behind those either. After a total restart, a gap must be empty.
func judgeGap(v *Verdict, p Point, known map[int64]Point, h History) {
	v.Tried["gaps"]++
	isInside := func(number int64) bool { return p.predecessor() < number && number < p.Number }
	before, isKnown := known[p.predecessor()]
	switch {
	case slices.ContainsFunc(h.Rebuilds, func(r Rebuild) bool { return r.FirstNumber == p.Number && r.Point == p.predecessor() }):
	case !isKnown || !followsTotalRestart(h, before, p):
		v.Add(LostPoint, "sync point %d skips the numbers after %d, with no rebuild that reported that and no total restart", p.Number, p.predecessor())
	case slices.ContainsFunc(slices.Collect(maps.Keys(known)), isInside):
		v.Add(LostPoint, "sync point %d skips numbers after %d that had been published", p.Number, p.predecessor())
	}
	for _, inside := range known {
		if isInside(inside.Number) && (p.U < inside.U || p.D <= inside.D || p.Epoch <= inside.Epoch) {
			v.Add(BackwardPoint, "%+v does not lie after %+v", p, inside)
		}
	}
}

// Landing is how far a standby node had applied, asked after a sync point was seen.
type Landing struct {
	Point, U int64
	Server   string
	Applied  int64 // the U of its newest sealed batch
}

// judgeLandings catches what a read at D cannot, since that waits for a node which is a little late.
func judgeLandings(v *Verdict, landings []Landing) {
	for _, l := range landings {
		if v.Tried["landings"]++; l.Applied < l.U {
			v.Add(EarlyPoint, "sync point %d (U %d) was published, and then %s had applied only %d", l.Point, l.U, l.Server, l.Applied)
		}
	}
}
