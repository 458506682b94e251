package archive

import (
	"context"
	"io"
	"os"
	"path"
	"path/filepath"

	"github.com/tidemark-db/tidemark/internal/archive/bucket"
	"github.com/tidemark-db/tidemark/internal/config"
)

// Outbox is a folder on an agent's own disk that is laid out as an archive. It keeps segments that the real one could not take.
type Outbox struct {
	*Archive
	dir string
}

// NewOutbox does no I/O. The folder must exist before the Outbox is used.
func NewOutbox(dir string, cfg *config.Config) Outbox {
	a := New(bucket.Folder(dir), cfg.Deployment)
	a.keychain.config = cfg // its objects are delivered as they are
	return Outbox{Archive: a, dir: dir}
}

// OpenSegment gives a segment's object as it is stored.
func (o Outbox) OpenSegment(s Segment) (*os.File, error) {
	return os.Open(filepath.Join(o.dir, o.root, filepath.FromSlash(s.Key())))
}

// PutSegment stores the object of a segment that has been written elsewhere.
func (a *Archive) PutSegment(ctx context.Context, s Segment, object io.ReadSeeker) error {
	if err := a.bucket.Put(ctx, path.Join(a.root, s.Key()), object, s.Size); err != nil {
		return unavailable("write to", err)
	}
	return nil
}

// Deliver moves a segment into the real archive. The Outbox keeps it until confirm has said that it went to the right place.
func (o Outbox) Deliver(ctx context.Context, s Segment, to *Archive, confirm func(context.Context) error) error {
	file, err := o.OpenSegment(s)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := to.PutSegment(ctx, s, file); err != nil {
		return err
	}
	if err := confirm(ctx); err != nil {
		return err
	}
	return o.Drop(ctx, s)
}

// Drop removes a segment from the Outbox.
func (o Outbox) Drop(ctx context.Context, s Segment) error { return o.delete(ctx, s.Key()) }
