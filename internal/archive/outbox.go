package archive

import (
	"context"
	"os"
	"path"
	"path/filepath"

	"github.com/tidemark-db/tidemark/internal/archive/bucket"
)

// Outbox is a folder on an agent's own disk that is laid out as an archive. It keeps segments that the real one could not take.
type Outbox struct {
	*Archive
	dir string
}

// NewOutbox does no I/O. The folder must exist before the Outbox is used.
func NewOutbox(dir, deployment string) Outbox {
	return Outbox{Archive: New(bucket.Folder(dir), deployment), dir: dir}
}

// Deliver moves a segment into the real archive. The Outbox keeps it until confirm has said that it went to the right place.
func (o Outbox) Deliver(ctx context.Context, s Segment, to *Archive, confirm func(context.Context) error) error {
	file, err := os.Open(filepath.Join(o.dir, o.root, filepath.FromSlash(s.Key())))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := to.bucket.Put(ctx, path.Join(to.root, s.Key()), file, s.Size); err != nil {
		return unavailable("write to", err)
	}
	if err := confirm(ctx); err != nil {
		return err
	}
	return o.Drop(ctx, s)
}

// Drop removes a segment from the Outbox.
func (o Outbox) Drop(ctx context.Context, s Segment) error { return o.delete(ctx, s.Key()) }
