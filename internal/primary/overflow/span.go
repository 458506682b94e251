package overflow

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// A span is the output plugin's messages, each after its length as a uvarint, in one Zstandard frame, in one age file. That is cut into parts,
// so that it needs neither a local disk nor a long request.
//
// The messages have passwords, and the twin's credentials reach the same folder. So each span has a key of its own, which only its
// record has. Nobody else can read the span, or make one that passes for it.

const (
	partBytes  = 8 << 20
	windowSize = 1 << 20
	// maxMessage is the most that PostgreSQL can send at once.
	maxMessage = 1 << 30
	// removePatience bounds the removal of a span that could not be finished.
	removePatience = 5 * time.Second
)

func newName(cluster fleet.ClusterName, now time.Time) string {
	return fmt.Sprintf("%s.%d.%s", cluster, now.Unix(), rand.Text())
}

func partName(name string, part int) string { return fmt.Sprintf("%s.%d", name, part) }

// parsePartName is false for an object that the cluster did not write.
func parsePartName(cluster fleet.ClusterName, object string) (name string, made time.Time, ok bool) {
	rest, ok := strings.CutPrefix(object, string(cluster)+".")
	fields := strings.Split(rest, ".")
	seconds, err := strconv.ParseInt(fields[0], 10, 64)
	if !ok || err != nil || len(fields) != 3 {
		return "", made, false
	}
	return strings.TrimSuffix(object, "."+fields[2]), time.Unix(seconds, 0), true
}

func remove(ctx context.Context, store *archive.Archive, node fleet.NodeName, span database.Span) error {
	for part := range span.Parts {
		if err := store.DeleteOverflow(ctx, node, partName(span.Name, part)); err != nil {
			return err
		}
	}
	return nil
}

// source is a decode.Stream.
type source interface {
	Next() (records []byte, long *change.LongRow, err error)
}

// write stores a source's messages until a span can end at or after a position. The span that it gives has no From.
func write(ctx context.Context, store *archive.Archive, server config.Server, from source, until fleet.LSN) (span database.Span, err error) {
	// Before and after, since what goes into the empty folder that a lost mount leaves behind is gone when the mount returns.
	if err := store.RequireSignpost(ctx, server.Node); err != nil {
		return span, err
	}
	key, err := age.GenerateX25519Identity()
	if err != nil {
		return span, err
	}
	span.Name, span.Key = newName(server.Cluster, time.Now()), key.String()
	defer func() {
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), removePatience)
			defer cancel()
			_ = remove(ctx, store, server.Node, span) // else sweep does
		}
	}()
	parts := &partWriter{put: func(content []byte) error {
		span.Parts++
		return cmp.Or(store.PutOverflow(ctx, server.Node, partName(span.Name, span.Parts-1), content), store.RequireSignpost(ctx, server.Node))
	}}
	encrypted, err := age.Encrypt(parts, key.Recipient())
	if err != nil {
		return span, err
	}
	out, err := zstd.NewWriter(encrypted, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(windowSize))
	if err != nil {
		return span, err
	}
	var end ending
	for end.resume < until {
		records, long, err := from.Next()
		if err == nil {
			err = cmp.Or(change.EachRecord(records, end.see), writeMessages(out, records, long))
		}
		if err != nil {
			return span, err
		}
	}
	span.To, span.Through = end.resume, end.resolved
	for _, finish := range []func() error{out.Close, encrypted.Close, parts.flush} {
		if err := finish(); err != nil {
			return span, err
		}
	}
	return span, nil
}

// writeMessages gives a long row a message of its own.
func writeMessages(out io.Writer, records []byte, long *change.LongRow) error {
	for _, b := range [][]byte{binary.AppendUvarint(nil, uint64(len(records))), records} {
		if _, err := out.Write(b); err != nil {
			return err
		}
	}
	if long == nil {
		return nil
	}
	start := long.AppendStart(nil)
	if _, err := out.Write(append(binary.AppendUvarint(nil, uint64(int64(len(start))+long.Size)), start...)); err != nil {
		return err
	}
	_, err := io.CopyN(struct{ io.Writer }{out}, long.Delta.Reader(), long.Size) // the encoder's ReadFrom would end a block
	return err
}

// ending finds where a span may end. The log is not in the order of timestamps, so that is not at a mark, but at the first commit above it.
// It is the kind of place to which a stream moves the slot, and a rejoin relies on that: see its logReachesFork.
type ending struct {
	resolved fleet.Timestamp // by the newest mark
	resume   fleet.LSN       // every commit before this is at or below resolved
	above    []change.Commit // in the log's order
}

func (e *ending) see(r *change.Record) error {
	switch n := len(e.above); {
	case (r.Kind == change.KindBegin || r.Kind == change.KindSetval) && (n == 0 || r.Commit.Timestamp > e.above[n-1].Timestamp):
		e.above = append(e.above, r.Commit) // one with a lower timestamp can never be the first above a mark
	case r.Kind == change.KindMark:
		e.resolved = max(e.resolved, r.Mark.Resolved)
		e.above = slices.DeleteFunc(e.above, func(c change.Commit) bool { return c.Timestamp <= e.resolved })
		if e.resume = r.Mark.LSN; len(e.above) > 0 {
			e.resume = e.above[0].LSN
		}
	}
	return nil
}

// partWriter cuts what is written into parts.
type partWriter struct {
	put     func([]byte) error
	pending []byte
}

func (w *partWriter) Write(b []byte) (int, error) {
	for rest := b; len(rest) > 0; {
		n := min(len(rest), partBytes-len(w.pending))
		if w.pending, rest = append(w.pending, rest[:n]...), rest[n:]; len(w.pending) == partBytes {
			if err := w.flush(); err != nil {
				return 0, err
			}
		}
	}
	return len(b), nil
}

func (w *partWriter) flush() error {
	content := w.pending
	if w.pending = nil; len(content) == 0 { // a Put that was given up may still be reading it
		return nil
	}
	return w.put(content)
}

// SpanReader gives the commits and marks of a span between two positions. It gives nothing that has not passed its check.
type SpanReader struct {
	ctx      context.Context
	config   *config.Config
	server   config.Server
	span     database.Span
	from, to fleet.LSN

	store   *archive.Archive
	part    bytes.Reader
	fetched int
	trouble error // why a part could not be fetched

	decoder *zstd.Decoder
	in      *bufio.Reader
	buffer  []byte
	unread  io.LimitedReader // of the last message
	ended   bool
}

// ReadSpan reads from a position up to one that is not beyond the span's end. It does no I/O. Close must follow.
func ReadSpan(ctx context.Context, cfg *config.Config, server config.Server, span database.Span, from, to fleet.LSN) *SpanReader {
	return &SpanReader{ctx: ctx, config: cfg, server: server, span: span, from: from, to: to}
}

// Close may be repeated.
func (r *SpanReader) Close() {
	if r.decoder != nil {
		r.decoder.Close()
	}
}

// Next is decode.Stream.Next, and gives io.EOF at the end. If a part is missing or damaged, it fails with archive.Damaged.
func (r *SpanReader) Next() (records []byte, long *change.LongRow, err error) {
	for !r.ended {
		if records, long, err = r.message(); err == nil {
			records, long, err = r.keepWanted(records, long)
		}
		if err != nil {
			return nil, nil, r.explain(err)
		}
		if len(records) > 0 {
			return records, long, nil
		}
	}
	return nil, nil, io.EOF
}

func (r *SpanReader) open() (err error) {
	if r.store, err = archive.Open(r.config); err != nil {
		return err
	}
	key, err := age.ParseX25519Identity(r.span.Key)
	if err != nil {
		return err
	}
	decrypted, err := age.Decrypt(readerFunc(r.readParts), key)
	if err != nil {
		return err
	}
	if r.decoder, err = zstd.NewReader(decrypted, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowSize)); err == nil {
		r.in = bufio.NewReader(r.decoder)
	}
	return err
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(b []byte) (int, error) { return f(b) }

// readParts fetches each part whole, since the twin may keep the stream waiting for longer than a store keeps a request open.
func (r *SpanReader) readParts(b []byte) (int, error) {
	for r.part.Len() == 0 && r.fetched < r.span.Parts {
		content, err := r.store.GetOverflow(r.ctx, r.server.Node, partName(r.span.Name, r.fetched), partBytes)
		if err != nil {
			r.trouble = err
			return 0, err
		}
		r.part.Reset(content)
		r.fetched++
	}
	return r.part.Read(b)
}

func (r *SpanReader) message() ([]byte, *change.LongRow, error) {
	if r.in == nil {
		if err := r.open(); err != nil {
			return nil, nil, err
		}
	}
	if _, err := io.Copy(io.Discard, readerFunc(r.readRest)); err != nil {
		return nil, nil, err
	}
	size, err := binary.ReadUvarint(r.in)
	if err != nil {
		return nil, nil, err
	} else if size > maxMessage {
		return nil, nil, fmt.Errorf("it has a message of %d bytes", size)
	}
	n := int(min(size, change.Long))
	r.buffer, r.unread = slices.Grow(r.buffer[:0], n)[:n], io.LimitedReader{R: r.in, N: int64(size) - int64(n)}
	if _, err := io.ReadFull(r.in, r.buffer); err != nil {
		return nil, nil, err
	}
	return change.SplitMessage(r.buffer, int64(size), readerFunc(r.readRest))
}

// readRest reads what message left of a long one.
func (r *SpanReader) readRest(b []byte) (int, error) {
	n, err := r.unread.Read(b)
	if err != nil && (err != io.EOF || r.unread.N > 0) {
		return n, r.explain(err)
	}
	return n, err
}

// keepWanted drops the records outside the two positions, by moving the rest down within the message.
func (r *SpanReader) keepWanted(records []byte, long *change.LongRow) ([]byte, *change.LongRow, error) {
	kept, wanted := records[:0], false
	err := change.EachRecord(records, func(record *change.Record) error {
		at := record.Commit.LSN
		if record.Kind == change.KindMark {
			at = record.Mark.LSN
		}
		r.ended = r.ended || at >= r.to
		if wanted = at >= r.from && !r.ended; wanted {
			kept = append(kept, record.Raw...)
		}
		return nil
	})
	if !wanted {
		long = nil // it belongs to the last record's commit
	}
	return kept, long, err
}

// explain tells an archive that does not answer from one that has lost the span.
func (r *SpanReader) explain(err error) error {
	if err = cmp.Or(r.trouble, err); r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	} else if problem.Has(err, archive.Unavailable) || errors.Is(err, errLost) {
		return err
	}
	return problem.New(archive.Damaged, "cannot read the log of %q from %v on: %w", r.server.Name, r.from, errLost).
		WithDetail("Its objects in the archive are nodes/%s/overflow/%s.*: %v.", r.server.Node, r.span.Name, err).
		WithHint(`Put them back from a copy of the archive, or run "tidemark recopy --node %s".`, r.server.Node)
}

var errLost = errors.New("the part that went to the archive is missing or damaged")
