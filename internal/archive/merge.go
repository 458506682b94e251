package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"

	"github.com/tidemark-db/tidemark/internal/wire"
)

// fingerprints has the hash that ends each of some plain segments, which stands for its name and all its bytes.
type fingerprints map[chain]bool

// merge stores one merged object, and deletes its sources. If one of them is damaged it only sets that apart.
func (m *Merger) merge(ctx context.Context, due merge) error {
	var list contentsBuilder
	for _, source := range due.sources {
		members, err := m.Archive.Members(ctx, source)
		if err == nil {
			err = m.Archive.eachIndex(ctx, members, list.add)
		}
		if err != nil {
			return m.setApart(source, err)
		}
	}
	merged := due.result()
	tail, err := m.Archive.sealContents(merged, &list.MergedContents)
	if err != nil {
		return err
	}
	merged.Size = list.bytes + int64(len(tail))

	// The object can be larger than the agent's disk, so it goes straight to the store. It is stored only if its last bytes arrive, and
	// those are sent once every block before them has been checked. So no damage gets into an object, which nobody may delete again.
	copied := map[Segment]fingerprints{}
	var culprit Segment
	var copyErr error
	content, sink := io.Pipe()
	done := make(chan struct{})
	go func() {
		defer close(done)
		for _, culprit = range due.sources {
			if copied[culprit], copyErr = m.readThrough(ctx, culprit, sink); copyErr != nil {
				sink.CloseWithError(errors.New("a segment could not be read"))
				return
			}
		}
		_, err := sink.Write(tail)
		sink.CloseWithError(err)
	}()
	err = m.Archive.bucket.Put(ctx, path.Join(m.Archive.root, merged.Key()), content, merged.Size)
	content.Close()
	<-done
	if copyErr != nil && !errors.Is(copyErr, io.ErrClosedPipe) {
		return m.setApart(culprit, copyErr)
	} else if err != nil {
		return unavailable("write to", err)
	}
	return m.replace(ctx, due.sources, merged, copied)
}

// replace deletes the sources whose segments a merged object has, byte for byte. Somebody else may have written that object, even if this
// agent has just stored one of that name. known has what is known of the sources already.
func (m *Merger) replace(ctx context.Context, sources []Segment, merged Segment, known map[Segment]fingerprints) error {
	held, err := m.readThrough(ctx, merged, io.Discard)
	if err = m.setApart(merged, err); err != nil {
		return err
	}
	for _, source := range sources {
		own := known[source]
		if own == nil && held != nil {
			own, err = m.readThrough(ctx, source, io.Discard)
			if err = m.setApart(source, err); err != nil {
				return err
			}
		}
		if own == nil || slices.ContainsFunc(slices.Collect(maps.Keys(own)), func(hash chain) bool { return !held[hash] }) {
			m.apart[source.Key()] = true
		} else if err := m.Archive.delete(ctx, source.Key()); err != nil {
			return err
		}
	}
	return nil
}

// readThrough checks every block of an object's segments, and copies the segments to sink. It gives nil with an error.
func (m *Merger) readThrough(ctx context.Context, object Segment, sink io.Writer) (fingerprints, error) {
	members, err := m.Archive.Members(ctx, object)
	if err != nil {
		return nil, err
	}
	found := fingerprints{}
	for _, s := range members {
		hash, err := m.copySegment(ctx, s, sink)
		if err != nil {
			return nil, err
		}
		found[hash] = true
	}
	return found, nil
}

func (m *Merger) copySegment(ctx context.Context, s Segment, sink io.Writer) (chain, error) {
	r, err := m.Archive.ReadSegment(ctx, s)
	if err != nil {
		return chain{}, err
	}
	defer r.Close()
	if _, err := sink.Write(r.block.Bytes()); err != nil { // the header
		return chain{}, err
	}
	for more := true; more; {
		if more, err = r.Next(nil); err != nil {
			return chain{}, err
		}
		// Before the bytes are passed on, since the store counts them.
		if r.offset > s.Size || !more && r.offset != s.Size {
			return chain{}, damaged(s.label(), "It does not have the %d bytes that it was listed with.", s.Size)
		}
		n, err := sink.Write(r.block.Bytes()[len(chain{}):])
		if err == nil && m.Pace != nil {
			err = m.Pace(ctx, n)
		}
		if err != nil {
			return chain{}, err
		}
	}
	return r.chain, nil
}

// contentsBuilder lists segments for a merged object.
type contentsBuilder struct {
	wire.MergedContents
	bytes int64
	last  *Index
}

// add fails unless the segment starts from the marker that the one before it ends with.
func (b *contentsBuilder) add(index *Index) error {
	if b.last == nil {
		b.addPoint(index, index.From)
	} else if b.last.Marker(b.last.To.Number).Hash() != index.Markers[0].Hash() {
		return index.unlinked(index.From.Number)
	}
	b.addPoint(index, index.To)
	b.Sizes = append(b.Sizes, index.Size)
	b.Notable = append(b.Notable, index.isNotable())
	b.bytes, b.last = b.bytes+index.Size, index
	return nil
}

func (b *contentsBuilder) addPoint(index *Index, p Point) {
	hash := index.Marker(p.Number).Hash()
	b.Numbers = append(b.Numbers, p.Number)
	b.Us = append(b.Us, int64(p.U))
	b.Hashes = append(b.Hashes, hash[:]...)
}

// sealContents gives the bytes that follow the last segment of a merged object.
func (a *Archive) sealContents(merged Segment, list *wire.MergedContents) ([]byte, error) {
	w, err := a.Create(merged.Key(), a.Scratch)
	if err != nil {
		return nil, err
	}
	defer w.Close()
	if err := w.Block(list); err != nil {
		return nil, err
	}
	stored, err := w.finish()
	if err != nil {
		return nil, err
	}
	tail, err := io.ReadAll(stored)
	if tail = binary.BigEndian.AppendUint32(tail, uint32(len(tail))); int64(len(tail)) > maxContents[merged.Level] {
		return nil, fmt.Errorf("the list of the segments in %s would take %d bytes, which no reader would fetch", merged.Key(), len(tail))
	}
	return tail, err
}
