package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// The record of a fork is the one marker that no history leads to. A node whose twin kept its rows has it at the start of a
// segment, but if every node is copied again, none does. So it is also stored by itself. It holds no rows, and never expires.

const forkName = "%020d"

func forkKey(number uint64) string { return "forks/" + fmt.Sprintf(forkName, number) }

// listForks gives the numbers of the forks' records.
func (a *Archive) listForks(ctx context.Context) (numbers []uint64, err error) {
	entries, err := a.list(ctx, "forks")
	for _, e := range entries {
		var number uint64
		if _, err := fmt.Sscanf(e.Name, forkName, &number); err == nil && fmt.Sprintf(forkName, number) == e.Name {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// KeepFork stores the record of a fork, unless the archive has it. Its local file goes in the folder scratch.
func (a *Archive) KeepFork(ctx context.Context, record fleet.Marker, scratch string) error {
	kept, err := a.listForks(ctx)
	if err != nil || slices.Contains(kept, record.Number) {
		return err
	}
	w, err := a.Create(forkKey(record.Number), scratch)
	if err != nil {
		return err
	}
	defer w.Close()
	if err := w.Block(wire.NewMarker(record)); err != nil {
		return err
	}
	return w.Store(ctx)
}

func (a *Archive) fork(ctx context.Context, number uint64) (fleet.Marker, error) {
	var block wire.Marker
	if err := a.readBlocks(ctx, forkKey(number), &block); err != nil {
		return fleet.Marker{}, err
	}
	record := block.Value()
	if record.Number != number || record.BackTo == 0 {
		return fleet.Marker{}, damaged(forkKey(number), "It is not the record of a fork at sync point %d.", number)
	}
	return record, nil
}

// withForks puts before a row of markers the records of the forks that directly precede it, back to from. Each is believed only
// because the marker after it vouches for it, so a forged one cannot pass off a lost sync point as a fork.
func (v *View) withForks(ctx context.Context, markers []fleet.Marker, from uint64) ([]fleet.Marker, error) {
	for len(markers) > 0 && markers[0].Predecessor() >= from && slices.Contains(v.forks, markers[0].Predecessor()) {
		record, err := v.fork(ctx, markers[0].Predecessor())
		if err != nil {
			return nil, err
		}
		if !markers[0].Follows(record) {
			return nil, damaged(forkKey(record.Number), "Sync point %d does not follow it. One of them was altered.", markers[0].Number)
		}
		markers = append([]fleet.Marker{record}, markers...)
	}
	return markers, nil
}
