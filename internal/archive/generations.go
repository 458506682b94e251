package archive

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// A holder's file keeps every earlier key. So whoever has the keys of the first and the last of some objects has those between, and it takes two
// reads to tell. Neither needs a key. An object that cannot be read is left for its readers to find.

// KeysInUse gives the ids of the keys of a node's oldest base snapshot, and of its newest objects.
func (a *Archive) KeysInUse(ctx context.Context, node fleet.NodeName) []string {
	bases, _ := a.bases(ctx, node, "bases")
	if len(bases) == 0 {
		return nil
	}
	newest := bases[len(bases)-1]
	ids := append(keyOf(a.Read(ctx, bases[0].Key())), keyOf(a.Read(ctx, newest.Key()))...)
	if unmerged, _ := a.listLevel(ctx, Segment{Node: node}, newest.At.Number, Newest); len(unmerged) > 0 {
		ids = append(ids, keyOf(a.ReadSegment(ctx, unmerged[len(unmerged)-1]))...)
	}
	return ids
}

// KeysToRefill gives the ids of the keys that an agent needs for an itinerary's rows and secrets.
func (a *Archive) KeysToRefill(ctx context.Context, it *Itinerary) []string {
	ids := append(keyOf(a.Read(ctx, it.Base.Key())), it.KeysNeeded()...)
	if len(it.Legs) > 0 {
		ids = append(ids, keyOf(a.ReadSegment(ctx, it.Legs[len(it.Legs)-1].Segment))...)
	}
	return ids
}

// keyOf takes an object that has just been opened, and gives one id or none.
func keyOf(r *Reader, err error) []string {
	if err != nil {
		return nil
	}
	defer r.Close()
	if _, err := r.next(nil); err != nil || r.generation == "" {
		return nil
	}
	return []string{r.generation}
}
