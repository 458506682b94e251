package checksum

import (
	"encoding/binary"
	"io"

	"lukechampine.com/blake3"

	"github.com/tidemark-db/tidemark/internal/change"
)

// Effect is what some changes do to a table, in the two forms that the standby needs: one for its books, and one to compare with the primary.
type Effect struct {
	Table *Table
	Tag   Tag // over whole images, whether or not the table has a binding
}

// Apply makes every change of a delta.
func (e *Effect) Apply(d change.Delta) error {
	return d.Each(func(p change.Pair) {
		e.Table.Change(p)
		e.Tag = e.Tag.Plus(TagOf(p))
	})
}

// ApplyFrom is Apply for a delta that is read as it is hashed.
func (e *Effect) ApplyFrom(delta io.Reader) error {
	var whole Sum
	err := e.Table.Watch(change.Flow{Rest: delta}, func(f change.Flow) error { return whole.ApplyFrom(f.Reader()) })
	e.Tag = e.Tag.Plus(whole.Tag())
	return err
}

// Add makes the changes that other stands for.
func (e *Effect) Add(other *Effect) {
	e.Table.Add(other.Table)
	e.Tag = e.Tag.Plus(other.Tag)
}

// Effects holds an Effect for each table that has changed.
type Effects map[change.TableID]*Effect

// TagOf is the Tag of a Sum of one change. It computes only the lanes that a Tag has.
func TagOf(p change.Pair) (t Tag) {
	if p.New != nil {
		t = imageTag(p.New, 1)
	}
	if p.Old != nil {
		t = t.Plus(imageTag(p.Old, -1))
	}
	return t
}

func imageTag(image change.Image, count int64) (t Tag) {
	le, hash := binary.LittleEndian, blake3.Sum256(image)
	for i := 0; i < tagLaneBytes; i += 8 {
		le.PutUint64(t[i:], le.Uint64(hash[i:])*uint64(count))
	}
	le.PutUint32(t[tagLaneBytes:], uint32(count))
	return t
}
