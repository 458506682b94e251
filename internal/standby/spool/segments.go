package spool

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// DiskTrouble is the code for a spool that cannot be written.
const DiskTrouble problem.Code = "spool_disk"

const (
	usualSegmentBytes = 16 << 20
	// A record is a CRC-32 of all that follows it, the length of a protobuf message, and the message. Both numbers are 4
	// bytes and big-endian.
	recordPrefix = 8
	// maxRecord is the most that the transport lets through in one frame.
	maxRecord = 64 << 20
	// A read that the disk fails is tried readAttempts times, readPause apart.
	readAttempts = 5
	readPause    = 200 * time.Millisecond
)

// segment is one file of a spool: a wire.SegmentHeader, then frames. It is only ever appended to, and only by the process
// that created it, so a write that a loss of power has torn cannot lie before a good one.
type segment struct {
	number   uint64
	file     *os.File
	end      int64
	live     int  // how many of its frames are in the index
	full     bool // it takes no more frames
	dirty    bool // it has been written since it was last synced
	doubtful bool // its last sync failed
}

type location struct {
	segment *segment
	offset  int64
	size    uint32
}

func segmentName(number uint64) string { return fmt.Sprintf("%020d.spool", number) }

func createSegment(dir string, number uint64) (*segment, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, segmentName(number)), os.O_CREATE|os.O_EXCL|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	return &segment{number: number, file: file}, nil
}

// write appends a record. buffer is scratch space that the caller keeps between calls.
func (s *segment) write(message proto.Message, buffer *[]byte) (location, error) {
	b, err := proto.MarshalOptions{}.MarshalAppend(append((*buffer)[:0], make([]byte, recordPrefix)...), message)
	if err != nil {
		return location{}, err
	}
	*buffer = b
	binary.BigEndian.PutUint32(b[4:], uint32(len(b)-recordPrefix))
	binary.BigEndian.PutUint32(b, crc32.ChecksumIEEE(b[4:]))
	if _, err := s.file.WriteAt(b, s.end); err != nil {
		s.full = true
		return location{}, err
	}
	at := location{s, s.end, uint32(len(b))}
	s.end += int64(len(b))
	s.dirty = true
	return at, nil
}

// rewrite writes the file's good records over themselves, and gives the offset at which they end.
func (s *segment) rewrite() (good int64, err error) {
	for in := s.readFrom(0, s.end); ; {
		record := nextRecord(in)
		if record == nil {
			return good, nil
		}
		if _, err := s.file.WriteAt(record, good); err != nil {
			return good, err
		}
		good += int64(len(record))
	}
}

// readFrom reads the part of the file between two offsets.
func (s *segment) readFrom(start, end int64) *bufio.Reader {
	return bufio.NewReaderSize(io.NewSectionReader(retryingReader{s.file}, start, end-start), 64<<10)
}

// retryingReader repeats a read that the disk fails. What cannot be read counts as damage, and takes all later frames with it.
type retryingReader struct{ io.ReaderAt }

func (r retryingReader) ReadAt(b []byte, offset int64) (int, error) {
	for attempt := 1; ; attempt++ {
		n, err := r.ReaderAt.ReadAt(b, offset)
		if !errors.Is(err, syscall.EIO) || attempt == readAttempts {
			return n, err
		}
		time.Sleep(readPause)
	}
}

func (s *segment) remove() {
	s.file.Close()
	os.Remove(s.file.Name())
}

// empty frees the room of a segment's frames. The file stays, so that a later process sees that something is missing here.
func (s *segment) empty() {
	s.full, s.dirty = true, false
	_ = s.file.Truncate(0) // if that fails, the frames are still good
	s.file.Close()
}

// read gives the frames at a location. It needs no lock.
func (at location) read() (frames []*wire.Frame, err error) {
	b := make([]byte, at.size)
	if _, err := (retryingReader{at.segment.file}).ReadAt(b, at.offset); err != nil {
		return nil, at.damaged()
	}
	for len(b) > 0 {
		if len(b) < recordPrefix {
			return nil, at.damaged()
		}
		size := recordPrefix + int64(binary.BigEndian.Uint32(b[4:]))
		frame := &wire.Frame{}
		if size > int64(len(b)) || !parseRecord(b[:size], frame) {
			return nil, at.damaged()
		}
		frames = append(frames, frame)
		b = b[size:]
	}
	return frames, nil
}

func (at location) damaged() error {
	return problem.New(problem.Corrupt, "could not read the frame at byte %d of %s: it is damaged", at.offset, at.segment.file.Name()).
		WithHint("It is fetched again, from another server of the node or from the primary. Check the health of that disk.")
}

func isIntact(record []byte) bool {
	return binary.BigEndian.Uint32(record) == crc32.ChecksumIEEE(record[4:])
}

func parseRecord(record []byte, message proto.Message) bool {
	return isIntact(record) && proto.Unmarshal(record[recordPrefix:], message) == nil
}

// nextRecord gives the next record of a file, or nil at the end of the file's good records.
func nextRecord(in *bufio.Reader) []byte {
	prefix, err := in.Peek(recordPrefix)
	if err != nil || binary.BigEndian.Uint32(prefix[4:]) > maxRecord {
		return nil
	}
	record := make([]byte, recordPrefix+binary.BigEndian.Uint32(prefix[4:]))
	if _, err := io.ReadFull(in, record); err != nil || !isIntact(record) {
		return nil
	}
	return record
}

// scanRecord parses the next record of a file and gives its size, or 0 at the end of the file's good records.
func scanRecord(in *bufio.Reader, message proto.Message) int {
	record := nextRecord(in)
	if record == nil || proto.Unmarshal(record[recordPrefix:], message) != nil {
		return 0
	}
	return len(record)
}

// syncFolder makes the creation and removal of a spool's files durable, and that of the two folders above them.
func syncFolder(dir string) error {
	for range 3 {
		if err := durable.SyncFolder(dir); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		dir = filepath.Dir(dir)
	}
	return nil
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}

func diskTrouble(dir string, err error) error {
	return problem.New(DiskTrouble, "could not write the spool in %s: %w", dir, err).
		WithHint("Make room on that disk, or move state_dir. The primary keeps its log meanwhile, but nothing more is secured.")
}
