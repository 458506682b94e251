package commits

import (
	"cmp"
	"context"
	"io"
	"slices"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// archived is one node's segments. A segment has its newest sync point first, so it is read whole, and kept while it is needed.
type archived struct {
	archive *archive.Archive
	node    fleet.NodeName
	room    int

	catalog *archive.Catalog
	books   *archive.Books // of the segment that was used last
	batches []batch
	shelf   shelf
	pages   []shelvedPage // oldest first; nil until they have been read
}

type shelvedPage struct {
	u fleet.Timestamp
	extent
}

func (a *archived) close() {
	a.shelf.close()
	a.books, a.batches, a.pages = nil, nil, nil
}

// find turns to a segment that leads into a sync point. It says no only after a new listing.
func (a *archived) find(ctx context.Context, number uint64) (err error) {
	if a.books != nil && a.books.From.Number < number && number <= a.books.To.Number {
		return nil
	}
	a.close()
	if a.catalog != nil && !a.catalog.Omits(number-1) {
		a.books, _ = a.archive.BooksInto(ctx, a.catalog, number) // what it lists may have expired
	}
	if a.books == nil {
		if a.catalog, err = a.archive.CatalogFrom(ctx, a.node, number-1); err != nil {
			a.catalog = nil
			return err
		}
		if a.books, err = a.archive.BooksInto(ctx, a.catalog, number); err != nil {
			return err
		}
	}
	switch {
	case a.books == nil && a.catalog.Span().To.Number < number:
		return errNotYet
	case a.books == nil:
		return lack("it has no segment for that time")
	}
	for _, b := range a.books.Batches {
		a.batches = append(a.batches, batch{fleet.Timestamp(b.U), fleet.DigestFrom(b.Link), b.HasCommits})
	}
	return nil
}

func (a *archived) open(ctx context.Context, at fleet.Marker) (opening, error) {
	if err := a.find(ctx, at.Number+1); err != nil && (isFinal(err) || a.find(ctx, at.Number) != nil) {
		return opening{}, err
	}
	first, _, err := stretch(a.batches, at.U, at.U)
	if err != nil {
		return opening{}, err
	}
	contents, err := a.archive.ContentsIn(a.books, first)
	return opening{a.batches[first].u, a.batches[first].link, contents}, err
}

func (a *archived) read(ctx context.Context, above fleet.Timestamp, next uint64, through fleet.Timestamp) (*pages, error) {
	if err := a.find(ctx, next); err != nil {
		return nil, err
	}
	_, last, err := stretch(a.batches, above, through)
	if err == nil && a.pages == nil {
		err = a.fetch(ctx)
	}
	if err != nil {
		return nil, err
	}
	reach, unread := a.batches[last].u, a.pages
	var buffer []byte
	return &pages{reach: reach, close: func() {}, next: func() (fleet.Timestamp, []byte, error) {
		for len(unread) > 0 && unread[0].u <= reach {
			p := unread[0]
			if unread = unread[1:]; p.u > above {
				page, err := a.shelf.get(p.extent, &buffer)
				return p.u, page, err
			}
		}
		return 0, nil, io.EOF
	}}, nil
}

func (a *archived) fetch(ctx context.Context) error {
	a.shelf.room, a.pages = a.room, []shelvedPage{}
	err := a.archive.EachPage(ctx, a.books.Segment, func(u fleet.Timestamp, page []byte) error {
		e, err := a.shelf.put(page)
		a.pages = append(a.pages, shelvedPage{u, e})
		return err
	})
	if err != nil {
		a.close()
	}
	slices.SortStableFunc(a.pages, func(p, q shelvedPage) int { return cmp.Compare(p.u, q.u) })
	return err
}
