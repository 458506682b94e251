package restore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/jackc/pgx/v5"
	"lukechampine.com/blake3"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/scratch"
)

// One row can be larger than an agent's memory. So as an agent reads the archive, the large values of each image of over change.Long
// bytes go into a file, and short stand-ins take their places in the image. A command has no budget, and holds such rows whole.

// standInPrefix is long enough for a stand-in to count as a large value. The hash of the value follows it.
var standInPrefix = bytes.Repeat([]byte{0xff}, change.LargeAbove)

// scratchReserve is the room that long images leave on their disk, which may be the server's too.
const scratchReserve = reservedBytes

// longValues has the values of one block or row, by the hashes in their stand-ins. Their files have no names, and the collector closes
// each once the last lane and load has let go of it.
type longValues map[[32]byte]*io.SectionReader

// longImage is an image that is read from memory and files, once.
type longImage struct {
	io.Reader
	size int64
}

// scratchOf is the folder for the long images of a server's agent.
func scratchOf(cfg *config.Config, server config.Server) string {
	return filepath.Join(cfg.StateDir, string(server.Name))
}

// shorten gives the delta that it reads, with stand-ins in its long images.
func (l longValues) shorten(delta io.Reader, folder string) (short change.Delta, err error) {
	var old change.Image
	err = change.EachOptionalImage(delta, func(content io.Reader, size int64, isNew bool) (err error) {
		var image change.Image
		if size > change.Long {
			image, err = l.add(content, size, folder)
		} else if content != nil {
			image = make(change.Image, size)
			_, err = io.ReadFull(content, image)
		}
		if isNew {
			short = short.Append(change.Pair{Old: old, New: image})
		}
		old = image
		return err
	})
	return short, err
}

func (l longValues) add(content io.Reader, size int64, folder string) (short change.Image, err error) {
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return nil, err
	}
	var disk syscall.Statfs_t
	if syscall.Statfs(folder, &disk) == nil && disk.Blocks > 0 && disk.Bavail*uint64(disk.Bsize) < uint64(size+scratchReserve) {
		return nil, fmt.Errorf("a long row needs %d MiB in %s, and that much is not free", (size+scratchReserve)>>20+1, folder)
	}
	file, err := scratch.Create(folder)
	if err != nil {
		return nil, err
	}
	var offset int64
	err = change.EachEntry(content, func(e change.Entry, text *io.LimitedReader) error {
		if text.N <= change.LargeAbove {
			small, err := io.ReadAll(text)
			short = append(append(short, e.Raw...), small...)
			return err
		}
		hash := blake3.New(32, nil)
		size, err := io.Copy(io.MultiWriter(file, hash), text)
		l[[32]byte(hash.Sum(nil))] = io.NewSectionReader(file, offset, size)
		short, offset = short.AppendText(e.ID, hash.Sum(bytes.Clone(standInPrefix))), offset+size
		return err
	})
	return short, err
}

// stored gives the value that a text stands in for, or nil, and its hash.
func (l longValues) stored(text []byte) (value *io.SectionReader, digest [32]byte) {
	if rest, found := bytes.CutPrefix(text, standInPrefix); found && len(rest) == len(digest) {
		return l[[32]byte(rest)], [32]byte(rest)
	}
	return nil, digest
}

// digest is the same for a value and for its stand-in.
func (l longValues) digest(text []byte) [32]byte {
	if value, digest := l.stored(text); value != nil {
		return digest
	}
	return blake3.Sum256(text)
}

// with adds those of the others that an image needs. l may be nil.
func (l longValues) with(others longValues, image change.Image) longValues {
	for _, text := range image.Columns() {
		if value, digest := others.stored(text); value != nil && l == nil {
			l = longValues{digest: value}
		} else if value != nil {
			l[digest] = value
		}
	}
	return l
}

// open gives an image with its values in the place of their stand-ins, or nil if it has none.
func (l longValues) open(image change.Image) *longImage {
	if len(l) == 0 || longValues(nil).with(l, image) == nil {
		return nil
	}
	var parts []io.Reader
	var size int64
	for e := range image.Entries() {
		if value, _ := l.stored(e.Text); value == nil {
			parts, size = append(parts, bytes.NewReader(e.Raw)), size+int64(len(e.Raw))
		} else {
			head := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(e.ID)), uint64(value.Size()))
			parts = append(parts, bytes.NewReader(head), io.NewSectionReader(value, 0, value.Size()))
			size += int64(len(head)) + value.Size()
		}
	}
	return &longImage{io.MultiReader(parts...), size}
}

// apply is sum.Apply for a delta that may have stand-ins. unread is a failure to read a file, and malformed one to parse the delta.
func (l longValues) apply(sum *checksum.Table, delta change.Delta) (unread, malformed error) {
	hashIfLong := func(image change.Image, isNew bool) (unhashed change.Image) {
		long := l.open(image)
		if long == nil {
			return image
		}
		unread = cmp.Or(unread, sum.ChangeFrom(long, isNew))
		return nil
	}
	malformed = delta.Each(func(p change.Pair) {
		sum.Change(change.Pair{Old: hashIfLong(p.Old, false), New: hashIfLong(p.New, true)})
	})
	return unread, malformed
}

// storeLong stores a load that is one long row. Unless this is a rehearsal, it notes the load's number in the same statement.
func (n *node) storeLong(ctx context.Context, conn *pgx.Conn, l load) error {
	sql := fmt.Sprintf(`SELECT tidemark.load_unchecked(%d, NULL, 0, ARRAY[%d::bigint], ARRAY[$1])`, n.term, l.tables[0])
	if n.rehearsal == nil {
		sql = fmt.Sprintf(`WITH noted AS (INSERT INTO tidemark.restore_loads VALUES (%d)) `, l.number) + sql
	}
	head := binary.AppendUvarint([]byte{0}, uint64(l.long.size)+1) // a pair with no old image, up to the new one
	return database.ExecLong(ctx, conn, sql, int64(len(head))+l.long.size, func(server io.Writer) error {
		_, err := io.Copy(server, io.MultiReader(bytes.NewReader(head), l.long))
		return err
	})
}
