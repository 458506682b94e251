package restore

import (
	"context"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// openObjects are read at once, each up to blocksAhead blocks beyond the sieve.
	openObjects = 4
	blocksAhead = 4
	// An object is opened again this often if the store breaks off without a block's progress.
	fetchAttempts = 5
)

// source is an object that holds deltas of a route.
type source struct {
	key      string
	size     int64
	preamble int
	counts   func(*wire.ArchivedChange) bool
	tables   []int64          // all that it can have changes of, if that is known
	scratch  string           // the folder for long images, or empty if they are to be held whole
	segment  *archive.Segment // in place of key, since merging moves a segment
}

// sourcesOf lists a route's objects in the order in which the sieve needs them.
func sourcesOf(it *archive.Itinerary, scratch string) (sources []source) {
	for i := range slices.Backward(it.Legs) {
		leg := &it.Legs[i]
		sources = append(sources, source{"", leg.Size, archive.SegmentPreamble, leg.Has, nil, scratch, &leg.Segment})
	}
	for _, part := range it.Manifest.Parts {
		tables := slices.Sorted(slices.Values(part.Tables))
		sources = append(sources, source{it.Base.PartKey(part.Name), part.Size, 0, func(c *wire.ArchivedChange) bool {
			_, found := slices.BinarySearch(tables, c.Table)
			return found
		}, tables, scratch, nil})
	}
	return sources
}

// block is checked changes, and the bytes of the archive that they stand for.
type block struct {
	changes []*wire.ArchivedChange
	bytes   int64
	long    longValues
}

// fetch visits the sources' blocks in order, while it reads and decompresses the next ones.
func fetch(ctx context.Context, a *archive.Archive, sources []source, visit func(block) error) error {
	return fetchAhead(ctx, a, sources, blocksAhead, visit)
}

// fetchAhead is fetch with room for more blocks of each object. Objects are decompressed side by side only as far as that goes.
func fetchAhead(ctx context.Context, a *archive.Archive, sources []source, ahead int, visit func(block) error) error {
	group, ctx := errgroup.WithContext(ctx)
	objects := make(chan chan block, openObjects-1)
	group.Go(func() error {
		defer close(objects)
		for _, s := range sources {
			blocks := make(chan block, ahead)
			if err := send(ctx, objects, blocks); err != nil {
				return err
			}
			group.Go(func() error {
				err := s.read(ctx, a, blocks)
				if err == nil { // else no later object may be visited
					close(blocks)
				}
				return err
			})
		}
		return nil
	})
	group.Go(func() error {
		for blocks := range objects {
			for open := true; open; {
				var b block
				select {
				case <-ctx.Done():
					return context.Cause(ctx)
				case b, open = <-blocks:
				}
				if err := visit(b); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return group.Wait()
}

func send[T any](ctx context.Context, queue chan<- T, value T) error {
	select {
	case queue <- value:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s source) open(ctx context.Context, a *archive.Archive) (*archive.Reader, error) {
	if s.segment != nil {
		return a.ReadSegment(ctx, *s.segment)
	}
	return a.Read(ctx, s.key)
}

func (s source) read(ctx context.Context, a *archive.Archive, blocks chan<- block) error {
	var offset int64 // through which the blocks have been handed on
	attempt := func() error {
		r, err := s.open(ctx, a)
		if err != nil {
			return err
		}
		defer r.Close()
		for skipped := 0; skipped < s.preamble || r.Offset() < offset; skipped++ {
			if _, err := r.Next(nil); err != nil {
				return err
			}
		}
		for more := true; more; {
			var m wire.ArchivedChanges
			long := longValues{}
			if s.scratch != "" {
				r.Shorten = func(c *wire.ArchivedChange, delta io.Reader) ([]byte, error) {
					if !s.counts(c) || c.Table == 0 { // which is a schema change
						return nil, nil
					}
					return long.shorten(delta, s.scratch)
				}
			}
			if more, err = r.Next(&m); err != nil {
				return err
			}
			changes := slices.DeleteFunc(m.Changes, func(c *wire.ArchivedChange) bool { return !s.counts(c) })
			if err := send(ctx, blocks, block{changes, r.Offset() - offset, long}); err != nil {
				return err
			}
			offset = r.Offset()
		}
		return nil
	}
	for failures := 1; ; failures++ {
		before := offset
		err := attempt()
		if offset > before {
			failures = 0
		}
		if !problem.Has(err, archive.Unavailable) || failures == fetchAttempts {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(100 * time.Millisecond << failures):
		}
	}
}
