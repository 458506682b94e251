package checksum

import (
	"cmp"
	"io"
	"slices"

	"lukechampine.com/blake3"

	"github.com/tidemark-db/tidemark/internal/change"
)

// flowBuffer is how much of a long delta is held at once.
const flowBuffer = 64 << 10

// ApplyFlow is Apply for a delta of any size. After an error the Table is useless.
func (t *Table) ApplyFlow(f change.Flow) error {
	if f.Rest == nil {
		return t.Apply(f.Head)
	}
	return t.ApplyFrom(f.Reader())
}

// Watch hashes a delta while use reads all of it.
func (t *Table) Watch(f change.Flow, use func(change.Flow) error) error {
	if f.Rest == nil {
		return cmp.Or(t.Apply(f.Head), use(f))
	}
	seen, shown := io.Pipe()
	hashed := make(chan error)
	go func() {
		err := t.ApplyFrom(seen)
		seen.CloseWithError(err)
		hashed <- err
	}()
	err := use(change.Flow{Rest: io.TeeReader(f.Reader(), shown)})
	shown.CloseWithError(err)
	return cmp.Or(err, <-hashed)
}

// ApplyFrom is Apply for a delta that is read as it is hashed.
func (s *Sum) ApplyFrom(delta io.Reader) error {
	var whole Table
	err := whole.ApplyFrom(delta)
	s.Add(&whole.total)
	return err
}

// ApplyFrom is Apply for a delta that is read as it is hashed.
func (t *Table) ApplyFrom(delta io.Reader) error {
	// A delta is more often long because it has many rows, and those take the usual, faster way.
	buffer := make([]byte, flowBuffer)
	return change.EachImage(delta, func(image io.Reader, size int64, isNew bool) error {
		if size > int64(len(buffer)) {
			return t.ChangeFrom(image, isNew)
		}
		if _, err := io.ReadFull(image, buffer[:size]); err != nil {
			return err
		}
		if isNew {
			t.Change(change.Pair{New: buffer[:size]})
		} else {
			t.Change(change.Pair{Old: buffer[:size]})
		}
		return nil
	})
}

// ChangeFrom puts one image in, or takes it out.
//
// The key's columns may come after a long value. That is why an element ends with the key: each entry's hash is begun as the entry
// passes, and ended once the key is known.
func (t *Table) ChangeFrom(image io.Reader, isNew bool) (err error) {
	type begun struct {
		id     change.ColumnID
		hasher *blake3.Hasher
	}
	var key []byte
	buffer := make([]byte, flowBuffer)
	elements := []begun{{noColumn, blake3.New(len(lanes{}), nil)}}
	if len(t.binding) == 0 && len(t.ignored) == 0 {
		_, err = io.CopyBuffer(elements[0].hasher, image, buffer)
	} else {
		err = change.EachEntry(image, func(e change.Entry, text *io.LimitedReader) error {
			switch {
			case t.ignored[e.ID]:
				return nil
			case slices.Contains(t.binding, e.ID):
				value, err := io.ReadAll(text) // it has fitted into an index
				key = append(append(key, e.Raw...), value...)
				return err
			case len(t.binding) > 0:
				elements = append(elements, begun{e.ID, blake3.New(len(lanes{}), nil)})
			}
			hasher := elements[len(elements)-1].hasher
			hasher.Write(e.Raw)
			_, err := io.CopyBuffer(hasher, text, buffer)
			return err
		})
	}
	for _, element := range elements {
		element.hasher.Write(key)
		t.count(element.id, (*lanes)(element.hasher.Sum(nil)), isNew)
	}
	return err
}
