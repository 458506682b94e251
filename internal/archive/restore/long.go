package restore

import (
	"bytes"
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
)

// One row can be larger than an agent's memory. So as an agent reads the archive, each image of over change.Long bytes goes into
// a file, and a short stand-in takes its place in the delta. Equal images have equal stand-ins, so the sieve needs to know nothing
// of this. A command has no budget, and holds such rows whole.

// standInPrefix begins no image, because it is no varint. The image's hash follows it.
var standInPrefix = bytes.Repeat([]byte{0xff}, binary.MaxVarintLen64+1)

// scratchReserve is the room that long images leave on their disk, which may be the server's too.
const scratchReserve = reservedBytes

// longImages has the images of one block, by their stand-ins. Their files have no names, and the collector closes each once the
// last lane and load has let go of it.
type longImages map[string]*io.SectionReader

// scratchOf is the folder for the long images of a server's agent.
func scratchOf(cfg *config.Config, server config.Server) string {
	return filepath.Join(cfg.StateDir, string(server.Name))
}

// shorten gives a delta with the same effect as the one that it reads, in which each long image has a stand-in.
func (l longImages) shorten(delta io.Reader, folder string) (short change.Delta, err error) {
	err = change.EachImage(delta, func(content io.Reader, size int64, isNew bool) (err error) {
		var image change.Image
		if size > change.Long {
			image, err = l.add(content, size, folder)
		} else {
			image = make(change.Image, size)
			_, err = io.ReadFull(content, image)
		}
		if isNew {
			short = short.Append(change.Pair{New: image})
		} else {
			short = short.Append(change.Pair{Old: image})
		}
		return err
	})
	return short, err
}

func (l longImages) add(content io.Reader, size int64, folder string) (standIn change.Image, err error) {
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return nil, err
	}
	var disk syscall.Statfs_t
	if syscall.Statfs(folder, &disk) == nil && disk.Blocks > 0 && disk.Bavail*uint64(disk.Bsize) < uint64(size+scratchReserve) {
		return nil, fmt.Errorf("a long row needs %d MiB in %s, and that much is not free", (size+scratchReserve)>>20+1, folder)
	}
	file, err := os.CreateTemp(folder, "row-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, err
	}
	hash := blake3.New(32, nil)
	if _, err := io.Copy(io.MultiWriter(file, hash), content); err != nil {
		return nil, err
	}
	standIn = hash.Sum(bytes.Clone(standInPrefix))
	l[string(standIn)] = io.NewSectionReader(file, 0, size)
	return standIn, nil
}

// open gives a reader of its own of the image that a stand-in stands for, or nil for any other image.
func (l longImages) open(image change.Image) *io.SectionReader {
	if len(l) == 0 {
		return nil
	}
	stored := l[string(image)]
	if stored == nil {
		return nil
	}
	return io.NewSectionReader(stored, 0, stored.Size())
}

// apply is sum.Apply for a delta that may have stand-ins. unread is a failure to read a file, and malformed one to parse the delta.
func (l longImages) apply(sum *checksum.Table, delta change.Delta) (unread, malformed error) {
	malformed = delta.Each(func(p change.Pair) {
		// shorten gives each image a pair of its own.
		long := l.open(p.Old)
		if long == nil {
			long = l.open(p.New)
		}
		if long == nil {
			sum.Change(p)
		} else if unread == nil {
			unread = sum.ChangeFrom(long, p.New != nil)
		}
	})
	return unread, malformed
}

// storeLong stores a load that is one long row. Unless this is a rehearsal, it notes the load's number in the same statement.
func (n *node) storeLong(ctx context.Context, conn *pgx.Conn, l load) error {
	sql := fmt.Sprintf(`SELECT tidemark.load_unchecked(%d, NULL, 0, ARRAY[%d::bigint], ARRAY[$1])`, n.term, l.tables[0])
	if n.rehearsal == nil {
		sql = fmt.Sprintf(`WITH noted AS (INSERT INTO tidemark.restore_loads VALUES (%d)) `, l.number) + sql
	}
	head := binary.AppendUvarint([]byte{0}, uint64(l.long.Size())+1) // a pair with no old image, up to the new one
	return database.ExecLong(ctx, conn, sql, int64(len(head))+l.long.Size(), func(server io.Writer) error {
		_, err := io.Copy(server, io.MultiReader(bytes.NewReader(head), l.long))
		return err
	})
}
