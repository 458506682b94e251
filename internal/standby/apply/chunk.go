package apply

import (
	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
)

const (
	// laneBytes is the least work that is worth a connection and a commit of its own. Twice as much takes one connection about half an
	// interval. So a node that keeps up stays on one, and the larger batch that follows a delay is spread.
	laneBytes = 32 << 10
	// taskBytes is the size to which a large chunk's small tables are put together.
	taskBytes = 128 << 10
)

// chunk is as much of a batch as is folded in memory at once. A table's changes are applied chunk by chunk, in log order.
type chunk struct {
	tables map[change.TableID]*run
	bytes  int // of images
	memory int // held, with the messages that the images point into
	// hasLookups says that it changes one of lookupTables, and storesLookups that it stores a row which the types of later rows may look up.
	hasLookups, storesLookups bool
	// isOfReader says that its only table is one of readerTables.
	isOfReader bool
}

// run is a chunk's changes to one table. They are only collected at first, so that tables can be folded side by side.
type run struct {
	fold
	unfolded []change.Pair
	bytes    int
}

// add keeps pointers into the pair's images, which must not change afterwards.
func (c *chunk) add(table change.TableID, p change.Pair) {
	r := c.tables[table]
	if r == nil {
		if c.tables == nil {
			c.tables = map[change.TableID]*run{}
		}
		r = &run{}
		c.tables[table] = r
	}
	r.changes++
	r.unfolded = append(r.unfolded, p)
	r.bytes += len(p.Old) + len(p.New)
	c.bytes += len(p.Old) + len(p.New)
	c.memory += rowOverhead
}

// foldAll folds what has been collected, and gives the sum of what fold.add does.
func (r *run) foldAll() (lacking checksum.Tag) {
	if r.byImage == nil {
		r.byImage, r.rows = make(map[string]int32, len(r.unfolded)), make([]foldedRow, 0, len(r.unfolded))
	}
	for _, p := range r.unfolded {
		if tag := r.add(p); tag != (checksum.Tag{}) {
			lacking = lacking.Plus(tag)
		}
	}
	r.unfolded = nil
	return lacking
}

// whole folds the chunk into one share, or none if its changes cancel each other. It gives each table's tag from foldAll to count.
func (c *chunk) whole(count func(change.TableID, checksum.Tag)) []share {
	var s share
	for id, r := range c.tables {
		count(id, r.foldAll())
		s.add(id, r.delta())
	}
	if len(s.tables) == 0 {
		return nil
	}
	return []share{s}
}

// share is the part of a chunk that one connection applies, in one transaction.
type share struct {
	tables []int64
	deltas [][]byte
}

func (s *share) add(table change.TableID, delta change.Delta) {
	if len(delta) > 0 {
		s.tables, s.deltas = append(s.tables, int64(table)), append(s.deltas, delta)
	}
}

func (s share) queue(statements *pgx.Batch, term history.Term, u fleet.Timestamp, step int32) {
	statements.Queue(`SELECT tidemark.apply($1, $2, $3, $4, $5)`, int64(term), int64(u), step, s.tables, s.deltas)
}

// hash adds what the share does to its tables' effects. The extension refuses a delta unless the rows that it replaces
// and stores are these very images, so this is the hash of what the tables held and now hold.
func (s share) hash(effects checksum.Effects) checksum.Effects {
	for i, table := range s.tables {
		if err := effects[change.TableID(table)].Apply(s.deltas[i]); err != nil {
			panic(err) // we encoded it
		}
	}
	return effects
}
