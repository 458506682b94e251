// Package bucket stores named, immutable objects in a folder or in an S3-compatible store.
//
// An object appears whole or not at all, and is durable once Put has returned.
package bucket

import (
	"context"
	"io"
	"net/url"
	"time"

	"github.com/tidemark-db/tidemark/internal/problem"
)

// Bucket is safe for concurrent use, by any number of processes. Keys are paths with slashes. What the caller's credentials do
// not allow fails with fs.ErrPermission.
//
// Every call, and every read of an object, returns once its context has ended or the store has stalled for stallTimeout. A Put or a Delete
// that fails so may still take effect later.
type Bucket interface {
	// Put stores an object, unless the key has one already. That is no error. If content fails, nothing is stored.
	Put(ctx context.Context, key string, content io.Reader, size int64) error
	// Get fails with fs.ErrNotExist if there is no such object.
	Get(ctx context.Context, key string) (io.ReadCloser, error)
	// GetRange is Get for length bytes from an offset on. It gives fewer if the object ends before.
	GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error)
	// List gives the objects and the folders directly under a folder, sorted by name.
	List(ctx context.Context, folder string) ([]Entry, error)
	// ListBetween is List for the objects whose names sort after one string and before another. An empty string is no bound.
	ListBetween(ctx context.Context, folder, after, before string) ([]Entry, error)
	// Delete removes an object, if it is there.
	Delete(ctx context.Context, key string) error
}

// UnknownSize may be given to Put for content that is still being made.
const UnknownSize = -1

// Entry is an object or a folder. A folder's size is 0.
type Entry struct {
	Name string
	Size int64
}

// Open understands file:///path and s3://bucket/prefix. It does no I/O.
func Open(address string) (Bucket, error) { return open(address, stallTimeout) }

// Folder is the bucket in a folder of this machine.
func Folder(path string) Bucket { return folder{path, stallTimeout} }

func open(address string, timeout time.Duration) (Bucket, error) {
	u, err := url.Parse(address)
	switch {
	case err != nil || u.User != nil:
	case u.Scheme == "file" && u.Host == "" && u.Path != "":
		return folder{u.Path, timeout}, nil
	case u.Scheme == "s3" && u.Host != "":
		return openS3(u, timeout)
	}
	return nil, badURL()
}

// badURL does not repeat the URL, in case someone has put a secret in it.
func badURL() *problem.Error {
	return problem.New(problem.BadConfig, "cannot use archive.url").
		WithHint("Use file:///some/folder, or s3://bucket/prefix?endpoint=https://host&region=name with credentials in the environment.")
}
