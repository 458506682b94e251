package spool

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const maxSegment = 16 << 20

// DiskTrouble is the code for a spool that cannot be written.
const DiskTrouble problem.Code = "spool_disk"

// segments are the spool's files. Each is a run of frames: a CRC-32 (4 bytes, big-endian), then the protobuf message.
// Only the process that wrote them ever reads them, so the index in memory has the lengths and there is no version.
type segments struct {
	dir     string
	size    int64 // at which a new file is started
	open    []*segment
	created int
	buffer  []byte
}

type segment struct {
	file *os.File
	end  int64
	live int // frames that have not been released
}

type location struct {
	segment *segment
	offset  int64
	size    uint32
}

func (f *segments) write(frame *wire.Frame) (at location, err error) {
	if len(f.open) == 0 || f.open[len(f.open)-1].end >= f.size {
		f.created++
		file, err := os.OpenFile(filepath.Join(f.dir, fmt.Sprintf("%010d.spool", f.created)), os.O_CREATE|os.O_EXCL|os.O_RDWR, 0o600)
		if err != nil {
			return at, f.explain(err)
		}
		f.open = append(f.open, &segment{file: file})
	}
	if f.buffer, err = (proto.MarshalOptions{}).MarshalAppend(append(f.buffer[:0], 0, 0, 0, 0), frame); err != nil {
		return at, err
	}
	binary.BigEndian.PutUint32(f.buffer, crc32.ChecksumIEEE(f.buffer[4:]))
	last := f.open[len(f.open)-1]
	if _, err := last.file.WriteAt(f.buffer, last.end); err != nil {
		return at, f.explain(err)
	}
	at = location{last, last.end, uint32(len(f.buffer))}
	last.end += int64(len(f.buffer))
	last.live++
	return at, nil
}

// read may run beside the other methods.
func (f *segments) read(at location) (*wire.Frame, error) {
	b := make([]byte, at.size)
	frame := &wire.Frame{}
	_, err := at.segment.file.ReadAt(b, at.offset)
	if err != nil || binary.BigEndian.Uint32(b) != crc32.ChecksumIEEE(b[4:]) || proto.Unmarshal(b[4:], frame) != nil {
		return nil, problem.New(problem.Corrupt, "could not read the frame at byte %d of %s: it is damaged", at.offset, at.segment.file.Name()).
			WithHint("Nothing is lost: the primary sends it again. Check the health of that disk.")
	}
	return frame, nil
}

// release frees a frame. Frames are released in the order of writing.
func (f *segments) release(at location) {
	s := at.segment
	if s.live--; s.live > 0 {
		return
	}
	if len(f.open) == 1 {
		// A reader that keeps up empties the file all the time. Writing over its start keeps the spool in a few pages
		// of cache, which seldom reach the disk.
		s.end = 0
		return
	}
	s.file.Close()
	os.Remove(s.file.Name())
	f.open = slices.Delete(f.open, 0, 1)
}

func (f *segments) close() {
	for _, s := range f.open {
		s.file.Close()
	}
	os.RemoveAll(f.dir)
}

func (f *segments) explain(err error) error {
	return problem.New(DiskTrouble, "could not write the spool in %s: %w", f.dir, err).
		WithHint("Make room on that disk, or move state_dir. Nothing is lost: the primary keeps its log meanwhile.")
}
