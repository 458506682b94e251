package partner

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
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
	Page     page
	Checksum uint32
}

// page is a note, which is zero before the first, and the edition of the file that holds it.
type page struct {
	Note    Note
	Edition Edition
}

// Edition names a state of a file of notes. It is drawn at random for a new file, and rises by one whenever the server has been heard.
// etcd records one that has been synced, which shows if the partner's disk later goes back or is emptied.
type Edition int64

// mostEditions is more than a file has in a century.
const mostEditions = 1 << 39

func firstEdition() Edition { return 1 + rand.N[Edition](1<<62) }

// Continues reports whether this is the same file as it was at another edition, or later.
func (e Edition) Continues(earlier Edition) bool { return earlier <= e && e-earlier < mostEditions }

func seal(p page) storedNote {
	text, _ := binary.Append(nil, binary.BigEndian, p) // it has a fixed size
	return storedNote{Version: noteVersion, Page: p, Checksum: crc32.ChecksumIEEE(text)}
}

// notebook keeps the last note from one server, in memory and in a file.
type notebook struct {
	path    string
	last    atomic.Pointer[Note]
	changed chan struct{}
	// synced is an edition that outlasts a loss of power. opened is closed once there is one.
	synced atomic.Int64
	opened chan struct{}
}

func newNotebook(path string) *notebook {
	return &notebook{path: path, changed: make(chan struct{}, 1), opened: make(chan struct{})}
}

// take keeps a note that has come by the server's connection, and so is of its present life. It never blocks.
func (b *notebook) take(n Note) {
	if !b.extend(n) {
		b.last.Store(&n)
		b.touch()
	}
}

// extend keeps a note only of the life that was last heard, and never goes back: datagrams can be late, and overtake each other.
func (b *notebook) extend(n Note) bool {
	for {
		last := b.last.Load()
		if last == nil || last.Life != n.Life || last.Reign != n.Reign {
			return false
		}
		if last.Through > n.Through {
			n = *last
		}
		if b.last.CompareAndSwap(last, &n) {
			b.touch()
			return true
		}
	}
}

func (b *notebook) touch() {
	select {
	case b.changed <- struct{}{}:
	default:
	}
}

// read gives the zero page if this process has no trace of the server.
func (b *notebook) read() (page, error) {
	if last, edition := b.last.Load(), b.synced.Load(); last != nil && edition != 0 {
		return page{*last, Edition(edition)}, nil
	}
	text, err := os.ReadFile(b.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(text) == 0 {
		return page{}, nil
	} else if err != nil {
		return page{}, err
	}
	var stored storedNote
	if size, err := binary.Decode(text, binary.BigEndian, &stored); err != nil || size != len(text) || stored != seal(stored.Page) {
		return page{}, problem.New(problem.Corrupt, "cannot read %s: it is damaged, or a later release wrote it", b.path).
			WithHint("Run the release that wrote it. If it is damaged, remove it.")
	}
	return stored.Page, nil
}

// store keeps the file up to date until ctx ends, and writes the last note before it returns.
func (b *notebook) store(ctx context.Context) error {
	newest, err := b.read()
	if err != nil {
		return err
	}
	file, err := b.open()
	if err != nil {
		return err
	}
	defer file.Close()
	var written atomic.Int64
	var taken *Note
	newest.Edition = cmp.Or(newest.Edition, firstEdition())
	write := func() error {
		if last := b.last.Load(); last != taken {
			newest, taken = page{*last, newest.Edition + 1}, last
		}
		err := binary.Write(io.NewOffsetWriter(file, 0), binary.BigEndian, seal(newest))
		if err == nil {
			written.Store(int64(newest.Edition))
		}
		return err
	}
	sync := func(context.Context) error {
		edition := written.Load()
		if edition <= b.synced.Load() {
			return nil
		}
		err := unix.Fdatasync(int(file.Fd()))
		if err == nil && b.synced.Swap(edition) == 0 {
			close(b.opened)
		}
		return err
	}
	if err := write(); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return supervise.Every(ctx, syncEvery, sync) })
	group.Go(func() error {
		for {
			select {
			case <-ctx.Done():
			case <-b.changed:
			}
			if err := cmp.Or(write(), supervise.Pause(ctx, writeEvery)); err != nil {
				return err
			}
		}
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
