package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/durable"
)

const (
	// unfinished starts the name of a file that is still being written. One that is older than abandonedAfter was left by
	// a writer that died.
	unfinished     = ".unfinished-"
	abandonedAfter = time.Hour
	// maxRead is the most that one call reads, so that a slow file server shows progress.
	maxRead = 1 << 20
)

// folder is a bucket in a file system. It never creates its root: if that is missing, so is a mount, and the archive
// must not grow on the disk beneath.
//
// Its methods make their calls to the file system through detach, since the folder may be on a file server.
type folder struct {
	root    string
	timeout time.Duration
}

func (f folder) path(key string) string { return filepath.Join(f.root, filepath.FromSlash(key)) }

func (f folder) Put(ctx context.Context, key string, content io.Reader, _ int64) error {
	dog := watch(ctx, f.timeout)
	defer dog.stop()
	lent := &loan{content: content, dog: dog}
	defer lent.end()
	_, err := detach(dog.ctx, f.root, func() (any, error) { return nil, f.put(key, lent) }, nil)
	return err
}

// loan lets a call that may be abandoned read the caller's content, but only until Put returns.
type loan struct {
	mu      sync.Mutex
	content io.Reader
	dog     *watchdog
}

func (l *loan) Read(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.content == nil {
		return 0, fs.ErrClosed
	}
	l.dog.progress()
	return l.content.Read(p)
}

func (l *loan) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.content = nil
}

func (f folder) put(key string, content io.Reader) error {
	dir := path.Dir(key)
	if err := f.makeFolder(dir); err != nil {
		return err
	}
	file, err := os.OpenFile(f.path(path.Join(dir, unfinished+rand.Text())), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o640)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = io.Copy(file, content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	// Unlike a rename, a link does not replace what is there.
	if err := os.Link(file.Name(), f.path(key)); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return durable.SyncFolder(f.path(dir))
}

func (f folder) makeFolder(dir string) error {
	_, err := os.Stat(f.path(dir))
	if !errors.Is(err, fs.ErrNotExist) || dir == "." {
		return err
	}
	if err := f.makeFolder(path.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(f.path(dir), 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return durable.SyncFolder(f.path(path.Dir(dir)))
}

func (f folder) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	return f.GetRange(ctx, key, 0, math.MaxInt64)
}

func (f folder) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	dog := watch(ctx, f.timeout)
	file, err := detach(dog.ctx, f.root, func() (*os.File, error) { return openAt(f.path(key), offset) }, func(late *os.File) { late.Close() })
	return dog.object(&detachedFile{ctx: dog.ctx, root: f.root, file: file, rest: io.LimitReader(file, length)}, err)
}

func openAt(name string, offset int64) (*os.File, error) {
	file, err := os.Open(name)
	if err != nil || offset == 0 {
		return file, err
	}
	if _, err := file.Seek(offset, io.SeekStart); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// detachedFile reads into a buffer of its own, because a read that was abandoned may fill it at any later time. No read follows
// such a one, since ctx has ended.
type detachedFile struct {
	ctx    context.Context
	root   string
	file   *os.File
	rest   io.Reader // of the file
	buffer []byte
}

func (d *detachedFile) Read(p []byte) (int, error) {
	size := min(len(p), maxRead)
	if len(d.buffer) < size {
		d.buffer = make([]byte, size)
	}
	buffer := d.buffer[:size]
	n, err := detach(d.ctx, d.root, func() (int, error) { return d.rest.Read(buffer) }, nil)
	return copy(p, buffer[:n]), err
}

// Close does not wait, since closing too asks the file server.
func (d *detachedFile) Close() error {
	go d.file.Close()
	return nil
}

func (f folder) List(ctx context.Context, dir string) ([]Entry, error) {
	return f.ListBetween(ctx, dir, "", "")
}

func (f folder) ListBetween(ctx context.Context, dir, after, before string) ([]Entry, error) {
	dog := watch(ctx, f.timeout)
	defer dog.stop()
	return detach(dog.ctx, f.root, func() ([]Entry, error) { return f.list(dir, after, before, dog.progress) }, nil)
}

func (f folder) list(dir, after, before string, progress func()) ([]Entry, error) {
	found, err := os.ReadDir(f.path(dir))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(f.root)
	}
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, 0, len(found))
	for _, e := range found {
		progress()
		if name := e.Name(); (name <= after || before != "" && name >= before) && !strings.HasPrefix(name, unfinished) {
			continue
		}
		switch info, err := e.Info(); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return nil, err
		case e.IsDir():
			entries = append(entries, Entry{Name: e.Name()})
		case !strings.HasPrefix(e.Name(), unfinished):
			entries = append(entries, Entry{e.Name(), info.Size()})
		case time.Since(info.ModTime()) > abandonedAfter:
			_ = os.Remove(f.path(path.Join(dir, e.Name()))) // a reader may have no right to
		}
	}
	return entries, nil
}

func (f folder) Delete(ctx context.Context, key string) error {
	dog := watch(ctx, f.timeout)
	defer dog.stop()
	_, err := detach(dog.ctx, f.root, func() (any, error) { return nil, os.Remove(f.path(key)) }, nil)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
