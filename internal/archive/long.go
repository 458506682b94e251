package archive

import (
	"bytes"
	"cmp"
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
		joined := more && table != CommitsTable // a page may end anywhere
		if err := w.Change(&wire.ArchivedChange{U: u, Table: int64(table), Delta: piece.Bytes(), More: joined, Invert: inverse}); err != nil {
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
	for i := 0; i < len(block.Changes); i++ {
		c := block.Changes[i]
		if c.More || r.Shorten != nil && len(c.Delta) > change.Long {
			if err := r.readLong(block, c); err != nil {
				return err
			}
		}
		if err := invert(c); err != nil {
			return damaged(r.key, "A delta before byte %d cannot be parsed.", r.offset)
		}
	}
	return nil
}

func (r *Reader) readLong(block *wire.ArchivedChanges, c *wire.ArchivedChange) (err error) {
	delta := &pieces{r: r, block: block, unread: c.Delta, more: c.More}
	c.More = false
	if r.Shorten == nil {
		c.Delta, err = io.ReadAll(delta)
		return err
	}
	c.Delta, err = r.Shorten(c, delta)
	if err == nil {
		_, err = io.Copy(io.Discard, delta)
	}
	return cmp.Or(delta.failure, err)
}

// pieces reads a delta that may go on in the next blocks. It adds the changes that follow its last piece to the first block.
type pieces struct {
	r       *Reader
	block   *wire.ArchivedChanges
	unread  []byte
	more    bool
	failure error
}

func (p *pieces) Read(b []byte) (int, error) {
	for len(p.unread) == 0 && p.more && p.failure == nil {
		var next wire.ArchivedChanges
		_, p.failure = p.r.next(&next)
		if p.failure == nil && len(next.Changes) == 0 {
			p.failure = damaged(p.r.key, "A delta breaks off at byte %d.", p.r.offset)
		}
		if p.failure == nil {
			p.unread = next.Changes[0].Delta
			p.more = next.Changes[0].More
			p.block.Changes = append(p.block.Changes, next.Changes[1:]...)
		}
	}
	if len(p.unread) == 0 {
		return 0, cmp.Or(p.failure, io.EOF)
	}
	n := copy(b, p.unread)
	p.unread = p.unread[n:]
	return n, nil
}
