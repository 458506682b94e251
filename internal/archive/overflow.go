package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"path"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// A primary keeps here the part of its log that its slot has no room for. No sync point rests on these objects, and nothing else in this
// package reads them. Package overflow says what they hold, and encrypts them.

const overflowFolder = "overflow"

// PutOverflow stores one object.
func (a *Archive) PutOverflow(ctx context.Context, node fleet.NodeName, name string, content []byte) error {
	key := path.Join(a.root, nodeKey(node, overflowFolder, name))
	return unavailable("write to", a.bucket.Put(ctx, key, bytes.NewReader(content), int64(len(content))))
}

// GetOverflow reads an object of up to so many bytes. It fails with Damaged only if the archive is there, and the object is not.
func (a *Archive) GetOverflow(ctx context.Context, node fleet.NodeName, name string, limit int64) ([]byte, error) {
	key := nodeKey(node, overflowFolder, name)
	object, err := a.bucket.Get(ctx, path.Join(a.root, key))
	if errors.Is(err, fs.ErrNotExist) {
		if err := a.RequireSignpost(ctx, node); err != nil {
			return nil, err
		}
		return nil, damaged(key, "It is missing.")
	} else if err != nil {
		return nil, unavailable("read from", err)
	}
	defer object.Close()
	content, err := io.ReadAll(io.LimitReader(object, limit))
	return content, unavailable("read from", err)
}

// ListOverflow gives the names of a node's objects.
func (a *Archive) ListOverflow(ctx context.Context, node fleet.NodeName) (names []string, err error) {
	entries, err := a.list(ctx, nodeKey(node, overflowFolder))
	for _, e := range entries {
		names = append(names, e.Name)
	}
	return names, err
}

// DeleteOverflow removes an object, if it is there.
func (a *Archive) DeleteOverflow(ctx context.Context, node fleet.NodeName, name string) error {
	return a.delete(ctx, nodeKey(node, overflowFolder, name))
}
