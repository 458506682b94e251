package commits

import (
	"os"
	"slices"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/scratch"
)

// shelf keeps bytes that are read again in another order. A transaction can be larger than memory, so whatever exceeds room moves to a file.
type shelf struct {
	room  int
	tail  []byte // the newest bytes; a writer appends to it
	file  *scratch.File
	filed int64
}

// extent is a run of a shelf's bytes. It lies all in the file, or all in memory.
type extent struct{ start, size int64 }

func (s *shelf) size() int64 { return s.filed + int64(len(s.tail)) }

// since ends an extent that began at some size.
func (s *shelf) since(start int64) (extent, error) {
	e := extent{start, s.size() - start}
	if len(s.tail) <= s.room {
		return e, nil
	}
	if err := s.moveToFile(); err != nil {
		return e, problem.New(NoScratch, "could not set commits aside in %s: %w", os.TempDir(), err).
			WithHint("Set TMPDIR to a private folder with room for the largest transaction, twice.")
	}
	return e, nil
}

func (s *shelf) moveToFile() (err error) {
	if s.file == nil {
		if s.file, err = scratch.Create(""); err != nil {
			return err
		}
	}
	if _, err := s.file.Write(s.tail); err != nil {
		return err
	}
	s.filed, s.tail = s.size(), s.tail[:0]
	return nil
}

func (s *shelf) put(b []byte) (extent, error) {
	start := s.size()
	s.tail = append(s.tail, b...)
	return s.since(start)
}

// get uses buffer for an extent that is in the file.
func (s *shelf) get(e extent, buffer *[]byte) ([]byte, error) {
	if e.start >= s.filed {
		return s.tail[e.start-s.filed:][:e.size], nil
	}
	*buffer = slices.Grow((*buffer)[:0], int(e.size))[:e.size]
	_, err := s.file.ReadAt(*buffer, e.start)
	return *buffer, err
}

func (s *shelf) close() {
	if s.file != nil {
		s.file.Close()
	}
	*s = shelf{}
}
