package resync

import (
	"encoding/binary"
	"os"
	"sort"

	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
)

const entrySize = 16

// selection is the rows that a second scan is to pick out. They may be all of a table, so they are in a file that is mapped into memory.
type selection struct {
	salt   salt
	file   *os.File
	end    int
	tables map[change.TableID][]span // by bucket
	mapped []byte
}

// span is where a bucket's chosen entries are in the file, in order of key.
type span struct{ from, to int }

func newSelection(cfg *config.Config, server config.Server, s salt) (*selection, error) {
	file, err := scratchFile(cfg, server)
	return &selection{salt: s, file: file, tables: map[change.TableID][]span{}}, err
}

func (s *selection) close() {
	if s.mapped != nil {
		_ = unix.Munmap(s.mapped)
	}
	s.file.Close()
}

// add takes the entries of one of a table's buckets.
func (s *selection) add(table change.TableID, number, buckets int, entries []entry) error {
	if len(entries) == 0 {
		return nil
	}
	b := make([]byte, 0, len(entries)*entrySize)
	for _, e := range entries {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, e.key), e.copies)
	}
	if s.tables[table] == nil {
		s.tables[table] = make([]span, buckets)
	}
	s.tables[table][number] = span{s.end, s.end + len(b)}
	s.end += len(b)
	_, err := s.file.Write(b)
	return diskTrouble(err)
}

// finish comes after the last add and before the first take.
func (s *selection) finish() (err error) {
	if s.end > 0 {
		s.mapped, err = unix.Mmap(int(s.file.Fd()), 0, s.end, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	return diskTrouble(err)
}

// take strikes up to limit copies of a row off the selection, and says how many there were.
func (s *selection) take(table change.TableID, element change.Image, limit uint64) uint64 {
	spans := s.tables[table]
	if spans == nil {
		return 0
	}
	key := s.salt.key(element)
	in := spans[bucketOf(key, len(spans))]
	entries := s.mapped[in.from:in.to]
	keyAt := func(i int) uint64 { return binary.BigEndian.Uint64(entries[i*entrySize:]) }
	i := sort.Search(len(entries)/entrySize, func(i int) bool { return keyAt(i) >= key })
	if i == len(entries)/entrySize || keyAt(i) != key {
		return 0
	}
	copies := entries[i*entrySize+8:]
	left := binary.BigEndian.Uint64(copies)
	binary.BigEndian.PutUint64(copies, left-min(left, limit))
	return min(left, limit)
}
