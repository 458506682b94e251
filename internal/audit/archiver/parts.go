package archiver

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/audit/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// partBytes of deltas make a part. It is sent to the archive while the scan rests.
	partBytes = 32 << 20
	// maxPartBytes bounds a part's local file, for a table without a key, in which the scan never rests.
	maxPartBytes = 1 << 30
)

// partWriter is a scan.Sink that fills one part of a base backup after another, and keeps the sums of what it has put there.
type partWriter struct {
	ctx   context.Context
	round *round
	sums  checksum.Sums

	file    *archive.Writer // nil between parts
	bytes   int
	parts   []*wire.BaseManifestPart // the last is the file's
	failure error                    // of the archive, and not of the server
}

func (r *round) newPartWriter(ctx context.Context) *partWriter {
	return &partWriter{ctx: ctx, round: r, sums: checksum.Sums{}}
}

func (w *partWriter) Count(table change.TableID, delta change.Flow, back bool) error {
	_, err := w.add(table, delta, back)
	return err
}

// add puts a delta, or its inverse, into the open part.
func (w *partWriter) add(table change.TableID, delta change.Flow, inverse bool) (size int, err error) {
	if w.file == nil {
		name := w.round.nextPartName()
		if w.file, w.failure = w.round.archive.Create(w.round.base.PartKey(name), w.round.scratch); w.failure != nil {
			return 0, w.failure
		}
		w.parts = append(w.parts, &wire.BaseManifestPart{Name: name})
	}
	part := w.parts[len(w.parts)-1]
	if at, found := slices.BinarySearch(part.Tables, int64(table)); !found {
		part.Tables = slices.Insert(part.Tables, at, int64(table))
	}
	sum, err := checksum.Watch(delta, func(delta change.Flow) (err error) {
		size, err = w.file.Delta(0, table, delta, inverse)
		return err
	})
	if inverse {
		w.sums.Of(table).Subtract(sum)
	} else {
		w.sums.Of(table).Add(sum)
	}
	if w.bytes += size; err == nil && w.bytes >= maxPartBytes {
		err = w.store()
	}
	return size, err
}

// Forget leaves the table's rows where they are. A part counts only for the tables that the manifest lists with it.
func (w *partWriter) Forget(table change.TableID) error {
	delete(w.sums, table)
	for _, part := range w.parts {
		part.Tables = slices.DeleteFunc(part.Tables, func(id int64) bool { return id == int64(table) })
	}
	return w.store()
}

// rest sends a part that is full, and holds the base backup to its rate.
func (w *partWriter) rest(ctx context.Context, bytes int) (err error) {
	if w.bytes >= partBytes {
		err = w.store()
	}
	for limiter := w.round.limiter; bytes > 0 && err == nil; bytes -= limiter.Burst() {
		err = limiter.WaitN(ctx, min(bytes, limiter.Burst()))
	}
	return err
}

func (w *partWriter) store() error {
	if w.file == nil {
		return nil
	}
	defer w.close()
	w.failure = w.file.Store(w.ctx)
	w.parts[len(w.parts)-1].Size = w.file.Size()
	return w.failure
}

// finish gives the parts since the last call, in the order in which they were filled.
func (w *partWriter) finish() (parts []*wire.BaseManifestPart, err error) {
	err = w.store()
	parts, w.parts = w.parts, nil
	return parts, err
}

func (w *partWriter) close() {
	if w.file != nil {
		w.file.Close()
	}
	w.file, w.bytes = nil, 0
}
