package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"path"

	"github.com/tidemark-db/tidemark/internal/archive/bucket"
)

// CreateStreamed is Create for an object that is too large for the local disk. Its blocks go straight to the store, so writing them takes as long as
// the store does. The object appears only with Store.
func (a *Archive) CreateStreamed(ctx context.Context, key string) (*Writer, error) {
	content, sink := io.Pipe()
	s := &stream{PipeWriter: sink, done: make(chan struct{})}
	go func() {
		defer close(s.done)
		s.err = unavailable("write to", a.bucket.Put(ctx, path.Join(a.root, key), content, bucket.UnknownSize))
		if s.err == nil { // the store may have stopped reading, since it has an object of that name
			_, _ = io.Copy(io.Discard, content)
		}
		content.CloseWithError(cmp.Or(s.err, io.ErrClosedPipe))
	}()
	return (&Writer{archive: a, key: key, stream: s}).begin()
}

// stream is the content of a Put that is under way.
type stream struct {
	*io.PipeWriter
	done chan struct{}
	err  error // of the Put, once done is closed
}

// end completes the object.
func (s *stream) end() error {
	s.PipeWriter.Close()
	<-s.done
	return s.err
}

// Close gives the object up, unless it is complete.
func (s *stream) Close() error {
	s.CloseWithError(errors.New("the object was given up"))
	<-s.done
	return nil
}
