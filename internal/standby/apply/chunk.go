package apply

import (
	"cmp"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
)

// laneBytes is the least work that is worth a connection and a commit of its own.
const laneBytes = 128 << 10

// chunk is as much of a batch as is folded in memory at once. Chunks are applied one after another, in log order.
type chunk struct {
	tables map[change.TableID]*fold
	bytes  int // of images
	memory int // held, with the messages that the images point into
	// storesLookups says that it stores a row which the types of later rows may look up.
	storesLookups bool
	// isOfReader says that its only table is one of readerTables.
	isOfReader bool
}

// add gives what fold.add does.
func (c *chunk) add(table change.TableID, p change.Pair) (lacking checksum.Tag) {
	f := c.tables[table]
	if f == nil {
		if c.tables == nil {
			c.tables = map[change.TableID]*fold{}
		}
		f = &fold{byImage: map[string]int32{}}
		c.tables[table] = f
	}
	f.changes++
	c.bytes += len(p.Old) + len(p.New)
	c.memory += rowOverhead
	return f.add(p)
}

// share is the part of a chunk that one connection applies, in one transaction.
type share struct {
	tables []int64
	deltas [][]byte
	bytes  int
}

// divide spreads the chunk evenly over at most n shares. A table that outweighs a share is split, if it may be.
func (c *chunk) divide(n int, definitions map[change.TableID]change.Definition, guardedIn func(change.TableID) ([]change.ColumnID, error)) ([]share, error) {
	n = max(1, min(n, c.bytes/laneBytes))
	type piece struct {
		table change.TableID
		delta change.Delta
	}
	var pieces []piece
	for id, f := range c.tables {
		var deltas []change.Delta
		if n > 1 && len(f.rows) > n && f.size() > c.bytes/n {
			guarded, err := guardedIn(id)
			if err != nil {
				return nil, err
			}
			if f.independent(guarded) {
				deltas = f.runs(n)
			} else if d := definitions[id]; d.Splittable {
				deltas = f.split(n, d.Key)
			}
		}
		if deltas == nil {
			deltas = []change.Delta{f.delta()}
		}
		for _, delta := range deltas {
			pieces = append(pieces, piece{id, delta})
		}
	}
	slices.SortFunc(pieces, func(a, b piece) int { return cmp.Compare(len(b.delta), len(a.delta)) })
	shares := make([]share, n)
	for _, p := range pieces {
		if len(p.delta) == 0 {
			break
		}
		lightest := &shares[0]
		for i := range shares {
			if shares[i].bytes < lightest.bytes {
				lightest = &shares[i]
			}
		}
		lightest.tables = append(lightest.tables, int64(p.table))
		lightest.deltas = append(lightest.deltas, p.delta)
		lightest.bytes += len(p.delta)
	}
	return slices.DeleteFunc(shares, func(s share) bool { return s.bytes == 0 }), nil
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
