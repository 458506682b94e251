package partner

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// Note says that a life of a server may have acknowledged its log up to a position. Only a disk of that node can check the signature.
type Note struct {
	Reign, Life, Through, Signature int64
}

const (
	noteVersion = 1
	// No commit waits for the partner's disk. So a partner that is killed may forget what it heard in the last writeEvery, and one that
	// loses its power what it heard in the last syncEvery. That matters only if the server loses its disk at the same moment.
	writeEvery = 10 * time.Millisecond
	syncEvery  = 250 * time.Millisecond
)

// storedNote is the whole content of a note's file, big-endian. It lies within one sector, and is overwritten in place.
type storedNote struct {
	Version  uint32
	Note     Note
	Checksum uint32
}

func seal(n Note) storedNote {
	text, _ := binary.Append(nil, binary.BigEndian, n) // it has a fixed size
	return storedNote{Version: noteVersion, Note: n, Checksum: crc32.ChecksumIEEE(text)}
}

// notebook keeps the last note from one server, in memory and in a file.
type notebook struct {
	path    string
	last    atomic.Pointer[Note]
	changed chan struct{}
}

func newNotebook(path string) *notebook {
	return &notebook{path: path, changed: make(chan struct{}, 1)}
}

// take never blocks.
func (b *notebook) take(n Note) {
	if last := b.last.Load(); last != nil && *last == n {
		return
	}
	b.last.Store(&n)
	select {
	case b.changed <- struct{}{}:
	default:
	}
}

// read gives nil if this process has never heard from the server.
func (b *notebook) read() (*Note, error) {
	if last := b.last.Load(); last != nil {
		return last, nil
	}
	text, err := os.ReadFile(b.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(text) == 0 {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var stored storedNote
	if size, err := binary.Decode(text, binary.BigEndian, &stored); err != nil || size != len(text) || stored != seal(stored.Note) {
		return nil, problem.New(problem.Corrupt, "cannot read %s: it is damaged, or a later release wrote it", b.path).
			WithHint("Run the release that wrote it. If it is damaged, remove it.")
	}
	return &stored.Note, nil
}

// store keeps the file up to date until ctx ends, and writes the last note before it returns.
func (b *notebook) store(ctx context.Context) error {
	file, err := b.open()
	if err != nil {
		return err
	}
	defer file.Close()
	var unsynced atomic.Bool
	write := func() error {
		last := b.last.Load()
		if last == nil {
			return nil
		}
		defer unsynced.Store(true)
		return binary.Write(io.NewOffsetWriter(file, 0), binary.BigEndian, seal(*last))
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for {
			if err := cmp.Or(write(), supervise.Pause(ctx, writeEvery)); err != nil {
				return err
			}
			select {
			case <-ctx.Done():
			case <-b.changed:
			}
		}
	})
	group.Go(func() error {
		return supervise.Every(ctx, syncEvery, func(context.Context) error {
			if !unsynced.Swap(false) {
				return nil
			}
			return unix.Fdatasync(int(file.Fd()))
		})
	})
	return errors.Join(group.Wait(), write(), file.Sync())
}

// open makes the file if need be, and makes sure that its name outlasts a loss of power.
func (b *notebook) open() (*os.File, error) {
	folder := filepath.Dir(b.path)
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(b.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for _, name := range []string{folder, filepath.Dir(folder), filepath.Dir(filepath.Dir(folder))} {
		if err := durable.SyncFolder(name); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, nil
}
