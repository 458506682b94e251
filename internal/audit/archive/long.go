package archive

import (
	"bytes"
	"io"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Delta adds a table's delta, or its inverse, and gives its size. A long one goes into one block after another, so that
// an agent never holds it. It cannot be inverted that way, so that is left to the reader.
func (w *Writer) Delta(u int64, table change.TableID, delta change.Flow, inverse bool) (size int, err error) {
	if delta.Rest == nil {
		c := &wire.ArchivedChange{U: u, Table: int64(table), Delta: bytes.Clone(delta.Head), Invert: inverse}
		if err := invert(c); err != nil {
			return 0, err
		}
		return len(c.Delta), w.Change(c)
	}
	for in, more := delta.Reader(), true; more; {
		var piece bytes.Buffer
		piece.Grow(blockBytes + bytes.MinRead)
		if _, err := io.CopyN(&piece, in, blockBytes); err != nil && err != io.EOF {
			return 0, err
		}
		size, more = size+piece.Len(), piece.Len() == blockBytes
		if err := w.Change(&wire.ArchivedChange{U: u, Table: int64(table), Delta: piece.Bytes(), More: more, Invert: inverse}); err != nil {
			return 0, err
		}
	}
	return size, nil
}

func invert(c *wire.ArchivedChange) error {
	if !c.Invert {
		return nil
	}
	inverse := make(change.Delta, 0, len(c.Delta))
	err := change.Delta(c.Delta).Each(func(p change.Pair) { inverse = inverse.Append(change.Pair{Old: p.New, New: p.Old}) })
	c.Delta, c.Invert = inverse, false
	return err
}

// join reads on until the last of a block's changes is whole.
func (r *Reader) join(block *wire.ArchivedChanges) error {
	for len(block.Changes) > 0 && block.Changes[len(block.Changes)-1].More {
		var next wire.ArchivedChanges
		if _, err := r.next(&next); err != nil {
			return err
		} else if len(next.Changes) == 0 {
			return damaged(r.key, "A delta breaks off at byte %d.", r.offset)
		}
		last := block.Changes[len(block.Changes)-1]
		last.Delta, last.More = append(last.Delta, next.Changes[0].Delta...), next.Changes[0].More
		block.Changes = append(block.Changes, next.Changes[1:]...)
	}
	for _, c := range block.Changes {
		if err := invert(c); err != nil {
			return damaged(r.key, "A delta before byte %d cannot be parsed.", r.offset)
		}
	}
	return nil
}
