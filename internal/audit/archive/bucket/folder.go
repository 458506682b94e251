package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"
)

const (
	// unfinished starts the name of a file that is still being written. One that is older than abandonedAfter was left by
	// a writer that died.
	unfinished     = ".unfinished-"
	abandonedAfter = time.Hour
)

// folder is a bucket in a file system. It never creates its root: if that is missing, so is a mount, and the archive
// must not grow on the disk beneath.
type folder string

func (f folder) path(key string) string { return filepath.Join(string(f), filepath.FromSlash(key)) }

func (f folder) Put(_ context.Context, key string, content io.ReadSeeker, _ int64) error {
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
	return f.sync(dir)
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
	return f.sync(path.Dir(dir))
}

func (f folder) sync(dir string) error {
	file, err := os.Open(f.path(dir))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (f folder) Get(_ context.Context, key string) (io.ReadCloser, error) {
	return os.Open(f.path(key))
}

func (f folder) List(_ context.Context, dir string) ([]Entry, error) {
	found, err := os.ReadDir(f.path(dir))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(string(f))
	}
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, 0, len(found))
	for _, e := range found {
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

func (f folder) Delete(_ context.Context, key string) error {
	if err := os.Remove(f.path(key)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
