package oracle

import "slices"

// judgeListings checks that every source tells the same unbroken, rising story, and gives that story by number.
func judgeListings(v *Verdict, listings []Listing, rebuilds []Rebuild) map[int64]Point {
	known, firstSource := map[int64]Point{}, map[int64]string{}
	for _, listing := range listings {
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
			judgeGap(v, p, known, rebuilds)
		}
	}
	return known
}

// judgeGap allows a gap only where a rebuild reported one. A follower may have seen sync points inside it, which the lost
// etcd published and no server stored. The ledger must not go back behind those either.
func judgeGap(v *Verdict, p Point, known map[int64]Point, rebuilds []Rebuild) {
	v.Tried["gaps"]++
	if !slices.ContainsFunc(rebuilds, func(r Rebuild) bool { return r.FirstNumber == p.Number && r.Point == p.predecessor() }) {
		v.Add(LostPoint, "sync point %d skips the numbers after %d, and no rebuild reported that", p.Number, p.predecessor())
	}
	for _, inside := range known {
		if p.predecessor() < inside.Number && inside.Number < p.Number && (p.U < inside.U || p.D <= inside.D || p.Epoch <= inside.Epoch) {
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
