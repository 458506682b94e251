package archive

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Books are a plain segment's batches, oldest first.
type Books struct {
	Segment
	Batches []*wire.ArchivedBatch
}

// BooksInto reads those of a segment that leads to a sync point from the one before. It gives nil if the catalog has none.
func (a *Archive) BooksInto(ctx context.Context, c *Catalog, number uint64) (*Books, error) {
	s, found, err := a.segmentInto(ctx, c, number)
	if !found {
		return nil, err
	}
	batches, err := a.batches(ctx, s)
	if err != nil {
		return nil, err
	} else if len(batches) == 0 || batches[0].U != int64(s.From.U) || batches[len(batches)-1].U != int64(s.To.U) {
		return nil, damaged(s.label(), "It lacks a batch.")
	}
	return &Books{s, batches}, nil
}

// ContentsIn gives what the node held at the nth batch of some books.
func (a *Archive) ContentsIn(b *Books, n int) (history.Contents, error) {
	return a.addUp(b.label(), b.Batches[:n+1])
}

// EachPage visits all of a plain segment's pages of commits, each with the U of its batch. Only those of one batch are in order.
func (a *Archive) EachPage(ctx context.Context, s Segment, visit func(u fleet.Timestamp, page []byte) error) error {
	p, err := a.readPages(ctx, s)
	if err != nil {
		return err
	}
	defer p.r.Close()
	for {
		var block wire.ArchivedChanges
		if more, err := p.r.Next(&block); !more {
			return err
		}
		for _, c := range block.Changes {
			if c.Table != CommitsTable {
				continue
			}
			if err := visit(fleet.Timestamp(c.U), c.Delta); err != nil {
				return err
			}
		}
	}
}
