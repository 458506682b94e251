package restore

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/scratch"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// tailBlockBytes is how much of a tail is held in memory.
const tailBlockBytes = 4 << 20

// tail has the changes to rows between a sync point and an instant. They are read oldest first, and a sieve needs them newest first. One
// transaction can be larger than memory, so all but the newest block wait in a file that has no name.
type tail struct {
	deltas map[change.TableID]change.Delta // oldest first, and not folded
	bytes  int
	file   *scratch.File
	ends   []int64 // of the blocks in it
}

func (t *tail) add(table change.TableID, p change.Pair) (err error) {
	if t.deltas == nil {
		t.deltas = map[change.TableID]change.Delta{}
	}
	t.deltas[table] = t.deltas[table].Append(p)
	if t.bytes += len(p.Old) + len(p.New) + 2; t.bytes < tailBlockBytes {
		return nil
	}
	if t.file == nil {
		if t.file, err = scratch.Create(""); err != nil {
			return err
		}
		t.ends = []int64{0}
	}
	encoded, err := proto.Marshal(&wire.ArchivedChanges{Changes: t.newest()})
	if err == nil {
		_, err = t.file.Write(encoded)
	}
	t.deltas, t.bytes, t.ends = nil, 0, append(t.ends, t.ends[len(t.ends)-1]+int64(len(encoded)))
	return err
}

// newest gives the block in memory. A sieve takes a delta's pairs one by one, so those may be of one row.
func (t *tail) newest() (changes []*wire.ArchivedChange) {
	for _, table := range slices.Sorted(maps.Keys(t.deltas)) {
		var pairs []change.Pair
		_ = t.deltas[table].Each(func(p change.Pair) { pairs = append(pairs, p) }) // we encoded it
		var reversed change.Delta
		for _, p := range slices.Backward(pairs) {
			reversed = reversed.Append(p)
		}
		changes = append(changes, &wire.ArchivedChange{Table: int64(table), Delta: reversed})
	}
	return changes
}

// eachBlock goes backwards in time.
func (t *tail) eachBlock(visit func(block) error) error {
	err := visit(block{changes: t.newest()})
	for i := len(t.ends) - 1; i > 0 && err == nil; i-- {
		var stored wire.ArchivedChanges
		encoded := make([]byte, t.ends[i]-t.ends[i-1])
		if _, err = t.file.ReadAt(encoded, t.ends[i-1]); err == nil {
			err = proto.Unmarshal(encoded, &stored)
		}
		if err == nil {
			err = visit(block{changes: stored.Changes})
		}
	}
	return err
}
