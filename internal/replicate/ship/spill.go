package ship

import (
	"encoding/binary"
	"hash/crc32"
	"os"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// spill holds the tags of open intervals on disk.
//
// One or two intervals are open as a rule. While a prepared transaction holds the mark back they pile up, with a tag for
// each table in each, and we cannot stop reading, because the mark that frees them comes later in the log.
type spill struct {
	dir   string
	after int // how many tags may stay in memory

	file *os.File // nameless, made on first use
	end  int64
	live int // extents that have not been restored
}

type extent struct {
	offset int64
	size   int
	crc    uint32
}

const (
	spilledTagSize = 8 + len(checksum.Tag{})
	// residentTagSize is about what a tag takes in memory, with its share of a map.
	residentTagSize = 64
)

func (s *spill) evict(open []*interval) (err error) {
	if s.file == nil {
		if err := os.MkdirAll(s.dir, 0o700); err != nil {
			return s.explain(err)
		}
		if s.file, err = os.CreateTemp(s.dir, "sums"); err != nil {
			return s.explain(err)
		}
		os.Remove(s.file.Name())
	}
	var b []byte
	for _, in := range open {
		if len(in.tags) == 0 {
			continue
		}
		b = b[:0]
		for table, tag := range in.tags {
			b = append(binary.BigEndian.AppendUint64(b, uint64(table)), tag[:]...)
		}
		if _, err := s.file.WriteAt(b, s.end); err != nil {
			return s.explain(err)
		}
		in.spilled = append(in.spilled, extent{s.end, len(b), crc32.ChecksumIEEE(b)})
		in.tags = tags{}
		s.end += int64(len(b))
		s.live++
	}
	return nil
}

func (s *spill) restore(in *interval) error {
	for _, e := range in.spilled {
		b := make([]byte, e.size)
		if _, err := s.file.ReadAt(b, e.offset); err != nil {
			return s.explain(err)
		}
		if crc32.ChecksumIEEE(b) != e.crc {
			return s.explain(os.ErrInvalid)
		}
		for ; len(b) > 0; b = b[spilledTagSize:] {
			in.tags.add(change.TableID(binary.BigEndian.Uint64(b)), checksum.Tag(b[8:]))
		}
		if s.live--; s.live == 0 {
			s.end = 0
			return s.file.Truncate(0)
		}
	}
	return nil
}

func (s *spill) close() {
	if s.file != nil {
		s.file.Close()
	}
}

func (s *spill) explain(err error) error {
	return problem.New("state_dir", "could not keep checksums in %s: %w", s.dir, err).
		WithHint("Check the room and the health of that disk. Nothing is lost: the stream starts again.")
}
