package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Before format 4, history could not hold a change that was made by hand. So an archive from the upgrade to that format may have a dump of the
// standby, just after such a change, as an object of its own. A route that passes its batch takes it as it takes a dump that the primary has logged.

const (
	dumpFolder = "dumps"
	dumpName   = "%020d-%020d"
)

// standbyDump names the standby's schema as of the batch at u. Of two at one batch, the one that was stored later counts.
type standbyDump struct{ u, stored fleet.Timestamp }

func (d standbyDump) name() string { return fmt.Sprintf(dumpName, int64(d.u), int64(d.stored)) }

func (d standbyDump) key(node fleet.NodeName) string { return nodeKey(node, dumpFolder, d.name()) }

// standbyDumps gives the oldest first.
func (a *Archive) standbyDumps(ctx context.Context, node fleet.NodeName) (dumps []standbyDump, err error) {
	entries, err := a.list(ctx, nodeKey(node, dumpFolder))
	for _, e := range entries {
		var d standbyDump
		if _, err := fmt.Sscanf(e.Name, dumpName, (*int64)(&d.u), (*int64)(&d.stored)); err == nil && d.name() == e.Name {
			dumps = append(dumps, d)
		}
	}
	return dumps, err
}

// addStandbyDump puts the last such dump on the route among the schema changes.
func (a *Archive) addStandbyDump(ctx context.Context, it *Itinerary) error {
	dumps, err := a.standbyDumps(ctx, it.Base.Node)
	dumps = slices.DeleteFunc(dumps, func(d standbyDump) bool { return d.u < it.Base.At.U || d.u > it.Marker.U })
	if err != nil || len(dumps) == 0 {
		return err
	}
	last := dumps[len(dumps)-1]
	var block wire.BaseManifest
	if err := a.readBlocks(ctx, last.key(it.Base.Node), &block); err != nil {
		return err
	}
	text, _, err := loggedDump{OfStandby: true}.with(block.Schema)
	before, _ := slices.BinarySearch(it.changedAt, last.u+1)
	it.SchemaChanges = slices.Insert(it.SchemaChanges, len(it.Manifest.SchemaChanges)+before, text)
	return err
}

// expireStandbyDumps deletes those from before the oldest base snapshot that is kept.
func (a *Archive) expireStandbyDumps(ctx context.Context, oldest Base) error {
	dumps, err := a.standbyDumps(ctx, oldest.Node)
	for i := 0; err == nil && i < len(dumps) && dumps[i].u < oldest.At.U; i++ {
		err = a.delete(ctx, dumps[i].key(oldest.Node))
	}
	return err
}

// checkStandbyDumps reads each of a node's.
func (k *checker) checkStandbyDumps(ctx context.Context, c *Catalog) error {
	dumps, err := k.standbyDumps(ctx, c.Node)
	for i := 0; err == nil && i < len(dumps); i++ {
		// The name has no sync point's number, so damage counts from the base snapshot before it.
		var from Point
		for _, b := range c.Bases {
			if b.At.U <= dumps[i].u {
				from = b.At
			}
		}
		if key := dumps[i].key(c.Node); from.Number != 0 {
			err = k.note(ctx, c, key, from.Number, from, k.readAll(ctx, key))
		}
	}
	return err
}
