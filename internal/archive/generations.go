package archive

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// A holder's file keeps every earlier key. So whoever has the keys of the first and the last of some objects has those between, and it takes two
// reads to tell. Neither needs a key. An object that cannot be read is left for its readers to find.

// KeysOfBases gives the ids of the keys of a node's oldest and newest base snapshots.
func (a *Archive) KeysOfBases(ctx context.Context, node fleet.NodeName) []string {
	bases, _ := a.bases(ctx, node, "bases")
	if len(bases) == 0 {
		return nil
	}
	return append(keyOf(a.Read(ctx, bases[0].Key())), keyOf(a.Read(ctx, bases[len(bases)-1].Key()))...)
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
