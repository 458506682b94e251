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
// One or two intervals are open as a rule. While a prepared transaction holds the mark back they pile up, with a Sum of 2 KiB
// for each table in each, and we cannot stop reading, because the mark that frees them comes later in the log. A cut needs only
// the tags. One of those takes less room than the smallest row does in the log, so the file stays smaller than the WAL that waits.
type spill struct {
	dir   string
	after int // how many Sums may stay in memory

	file *os.File // nameless, made on first use
	end  int64
	live int // extents that have not been restored
}

type extent struct {
	offset int64
	size   int
	crc    uint32
}

const spilledTagSize = 8 + len(checksum.Tag{})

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
		if len(in.sums) == 0 {
			continue
		}
		b = b[:0]
		for table, sum := range in.sums {
			tag := sum.Tag()
			b = append(binary.BigEndian.AppendUint64(b, uint64(table)), tag[:]...)
		}
		if _, err := s.file.WriteAt(b, s.end); err != nil {
			return s.explain(err)
		}
		in.spilled = append(in.spilled, extent{s.end, len(b), crc32.ChecksumIEEE(b)})
		in.sums = checksum.Sums{}
		s.end += int64(len(b))
		s.live++
	}
	return nil
}

// tags gives those of an interval that is being closed, from memory and from the file.
func (s *spill) tags(in *interval) (map[change.TableID]checksum.Tag, error) {
	tags := in.tags
	for table, sum := range in.sums {
		tags.add(table, sum.Tag())
	}
	for _, e := range in.spilled {
		b := make([]byte, e.size)
		if _, err := s.file.ReadAt(b, e.offset); err != nil {
			return nil, s.explain(err)
		}
		if crc32.ChecksumIEEE(b) != e.crc {
			return nil, s.explain(os.ErrInvalid)
		}
		for ; len(b) > 0; b = b[spilledTagSize:] {
			tags.add(change.TableID(binary.BigEndian.Uint64(b)), checksum.Tag(b[8:]))
		}
		s.live--
		if s.live == 0 {
			s.end = 0
			return tags, s.file.Truncate(0)
		}
	}
	return tags, nil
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
