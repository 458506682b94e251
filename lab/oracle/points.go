package oracle

// judgeListings checks that every source tells the same unbroken, rising story, and gives that story by number.
func judgeListings(v *Verdict, listings []Listing) map[int64]Point {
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
			case p.Number > last+1:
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
		if before, ok := known[p.Number-1]; ok && (p.U <= before.U || p.D <= before.D || p.Epoch < before.Epoch) {
			v.Add(BackwardPoint, "%+v does not lie after %+v", p, before)
		}
	}
	return known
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
