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
// Each node stores its own, since a node's credentials may reach nothing but its own folder.

const forkName = "%020d"

func forkKey(node fleet.NodeName, number uint64) string {
	return nodeKey(node, "forks", fmt.Sprintf(forkName, number))
}

// listForks gives the numbers of the forks' records.
func (a *Archive) listForks(ctx context.Context, node fleet.NodeName) (numbers []uint64, err error) {
	entries, err := a.list(ctx, nodeKey(node, "forks", ""))
	for _, e := range entries {
		var number uint64
		if _, err := fmt.Sscanf(e.Name, forkName, &number); err == nil && fmt.Sprintf(forkName, number) == e.Name {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// KeepFork stores the record of a fork, unless the node has. Its local file goes in the folder scratch.
func (a *Archive) KeepFork(ctx context.Context, node fleet.NodeName, record fleet.Marker, scratch string) error {
	kept, err := a.listForks(ctx, node)
	if err != nil || slices.Contains(kept, record.Number) {
		return err
	}
	w, err := a.Create(forkKey(node, record.Number), scratch)
	if err != nil {
		return err
	}
	defer w.Close()
	if err := w.Block(wire.NewMarker(record)); err != nil {
		return err
	}
	return w.Store(ctx)
}

func (a *Archive) fork(ctx context.Context, node fleet.NodeName, number uint64) (fleet.Marker, error) {
	var block wire.Marker
	if err := a.readBlocks(ctx, forkKey(node, number), &block); err != nil {
		return fleet.Marker{}, err
	}
	record := block.Value()
	if record.Number != number || record.BackTo == 0 {
		return fleet.Marker{}, damaged(forkKey(node, number), "It is not the record of a fork at sync point %d.", number)
	}
	return record, nil
}

// withForks puts before a row of markers the records of the forks that directly precede it, back to from. Each is believed only
// because the marker after it vouches for it, so a forged one cannot pass off a lost sync point as a fork.
func (v *View) withForks(ctx context.Context, markers []fleet.Marker, from uint64) ([]fleet.Marker, error) {
	for len(markers) > 0 && markers[0].Predecessor() >= from && len(v.forks[markers[0].Predecessor()]) > 0 {
		record, err := v.forkBefore(ctx, markers[0])
		if err != nil {
			return nil, err
		}
		markers = append([]fleet.Marker{record}, markers...)
	}
	return markers, nil
}

// forkBefore gives the first node's record that a marker follows, so that one node cannot spoil it for the others.
func (v *View) forkBefore(ctx context.Context, next fleet.Marker) (record fleet.Marker, err error) {
	for _, node := range v.forks[next.Predecessor()] {
		record, err = v.fork(ctx, node, next.Predecessor())
		if err == nil && next.Follows(record) {
			return record, nil
		} else if err == nil {
			err = damaged(forkKey(node, record.Number), "Sync point %d does not follow it. One of them was altered.", next.Number)
		}
	}
	return fleet.Marker{}, err
}
