package spool

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Open takes up what an earlier process has left in dir, which need not exist. limit is about how many bytes the spool may
// take. Open reads every file. Whatever is torn, damaged or missing becomes a hole or, at the end, is left out.
// If a later release has written one of the files, Open fails and changes none.
func Open(dir string, limit int64) (*Spool, error) {
	s := &Spool{
		dir: dir, allowed: limit, limit: limit, freeRoom: freeRoom, maxEntries: maxEntries, changed: make(chan struct{}), cursors: map[*cursor]bool{},
		wanting: make(chan struct{}, 1),
		open:    map[uint64]*Transaction{},
	}
	names, err := os.ReadDir(dir) // sorted
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, diskTrouble(dir, err)
	}
	var headers []*wire.SegmentHeader // nil for a file that has none, or is of an earlier lineage
	for _, name := range names {
		number, err := strconv.ParseUint(strings.TrimSuffix(name.Name(), ".spool"), 10, 64)
		if err != nil || name.Name() == barrierName {
			continue
		}
		file, err := os.OpenFile(filepath.Join(dir, name.Name()), os.O_RDWR, 0)
		if err != nil {
			s.Close()
			return nil, diskTrouble(dir, err)
		}
		// The process before may have died with its writes in the kernel's cache, so they do not count until they are synced.
		found := &segment{number: number, file: file, full: true, dirty: true}
		header, err := found.readHeader()
		if err != nil {
			file.Close()
			s.Close()
			return nil, err
		}
		if lineage := LineageOf(header.GetLineage()); header != nil && lineage != s.lineage {
			clear(headers)
			s.lineage = lineage
		}
		s.segments, headers, s.created, s.folderDirty = append(s.segments, found), append(headers, header), number, true
	}
	for ; len(headers) > 0 && headers[len(headers)-1] == nil; headers = headers[:len(headers)-1] {
		s.removeSegment(len(headers) - 1)
	}
	s.load(headers)
	s.discardOpen()
	if s.last.U < s.final.U {
		// The cut that let the earlier files go has been lost, or the stream that replaced their commits has.
		s.restart(s.lineage, fleet.Position{U: fleet.Timestamp(headers[0].From.GetU())})
	}
	return s, nil
}

// load builds the index.
func (s *Spool) load(headers []*wire.SegmentHeader) {
	for i, header := range headers {
		segment := s.segments[i]
		if header == nil {
			s.addHole(segment)
			continue
		}
		floor, from := fleet.Timestamp(header.Floor), header.From.Value()
		if i == 0 {
			// Files are removed from the front only once a sync point holds all that they held.
			s.final, s.highest = fleet.Position{U: floor}, floor
		}
		s.bound(floor)
		s.note(entry{cut: from})
		if header.OpensStream {
			s.narrow(from.U)
			s.final.U = min(s.final.U, from.U)
		}
		size := int64(math.MaxInt64)
		var next *wire.SegmentHeader
		if i+1 < len(headers) && headers[i+1] != nil {
			next = headers[i+1]
		}
		if next.GetPrevious() == segment.number {
			size = next.PreviousSize
		}
		s.loadFrames(segment, size)
		if next != nil && (next.Previous != segment.number || segment.end != size) {
			s.addHole(segment)
		}
	}
}

// loadFrames indexes the good frames among the first size bytes of a file.
func (s *Spool) loadFrames(segment *segment, size int64) {
	in := segment.readFrom(segment.end, size)
	for {
		frame := &wire.Frame{}
		length := scanRecord(in, frame)
		if length == 0 {
			return
		}
		s.add(location{segment, segment.end, uint32(length)}, frame)
		segment.end += int64(length)
	}
}

// addHole notes that frames are missing after those of a file. Until a later file's header bounds them, they may hold anything.
func (s *Spool) addHole(after *segment) {
	s.addEntry(entry{location: location{segment: after}, missing: true, high: math.MaxInt64})
	s.holes++
}

// bound says that nothing so far lies above floor. A hole may have held the start of a stream, which narrowed earlier frames.
func (s *Spool) bound(floor fleet.Timestamp) {
	if s.highest > floor {
		for i := range s.index {
			s.index[i].high = min(s.index[i].high, floor)
		}
		s.highest = floor
	}
}
