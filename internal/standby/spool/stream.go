package spool

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/release"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// schemaChangeBytes is what a schema change counts for in the size of a batch. Its text is short, but it is slow to replay,
// and its locks are held until the batch is published. A backlog of them in one batch could overflow the server's lock
// table, at every attempt.
const schemaChangeBytes = 256 << 10

// A spool may grow to twice its limit, or by leastOverflow if that is more, before it sheds frames that have not been applied.
// Those cost the primary a second reading of its log.
const leastOverflow = 64 << 20

// Stream appends the frames of one connection to the twin, or to another server of the node.
type Stream struct {
	Lineage Lineage
	// From is the cut after which the frames must start. Its Resume is 0 if only its U is known, which is not enough for the twin.
	From fleet.Position
	// Pieces is for the twin too.
	Pieces *wire.PieceTerms

	spool  *Spool
	opened bool // it has a file
	begun  bool
}

// Begin gives a stream that continues from the newest cut, and ends any earlier one. Until its first frame comes, the spool
// keeps what the earlier one brought beyond that cut: if the primary is lost, it is the only trace of those commits.
func (s *Spool) Begin() *Stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stream = &Stream{Lineage: s.lineage, From: s.last, Pieces: s.pieceTerms(), spool: s}
	s.announce()
	return s.stream
}

// Append adds a frame, and may change it.
//
// It waits while the spool or its disk is full, unless the reader cannot move without more. Holding the frame back would then
// stop the barrier for good, so dropFrames makes room.
func (t *Stream) Append(ctx context.Context, frame *wire.Frame) error {
	s := t.spool
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stream == t && !t.begun {
		t.begun = true
		s.refusedPieces = false
		s.narrow(t.From.U)
		s.freeSpent()
	}
	setWindow(frame, max(fleet.Timestamp(frame.Low), t.From.U+1), fleet.Timestamp(frame.High))
	if err := s.requireEarlierPieces(frame); s.stream == t && err != nil {
		return err
	}
	for mayGoOn := !s.full(); !mayGoOn; {
		if s.fitDisk(); s.full() {
			s.reader.offerAhead()
		}
		var err error
		mayGoOn, err = s.awaitRoom(ctx, func() bool { return s.stream != t || !s.full() || s.reader.isStarved() || s.isClogged() })
		if err != nil {
			return err
		}
	}
	if s.stream == t && s.full() && (len(s.open) > 0 || frame.Piece != nil) {
		return s.refusePieces()
	}
	if s.stream == t && s.full() {
		if !s.overflowing {
			s.overflowing = true
			s.lastWithin = s.last.U
		}
		s.dropFrames(s.bytes >= s.limit+max(s.limit, leastOverflow))
	}
	s.reviewOverflow()
	defer func() { s.diskFull = false }()
	for s.stream == t {
		if s.ended.Excludes(frame.Life, frame.LastCut()) {
			return errReplaced
		}
		err := t.write(frame)
		if err == nil {
			return nil
		}
		if !isDiskFull(err) {
			return diskTrouble(s.dir, err)
		}
		// Room comes from a sync point, which frees frames, or from a reader that has applied part of a large transaction.
		before := s.freed
		s.diskFull = true
		s.freeSpent()
		s.reader.offerAhead()
		hasChanged, waitErr := s.awaitRoom(ctx, func() bool {
			return s.stream != t || s.freed > before || len(s.index) == 0 || s.reader.isStarved() || s.isClogged()
		})
		if waitErr != nil {
			return waitErr
		} else if !hasChanged {
			continue // only another write can tell whether the disk has room again
		}
		if s.stream == t && s.freed == before && len(s.open) > 0 {
			return s.refusePieces()
		}
		s.dropFrames(false)
		if s.freed == before {
			s.dropFrames(true)
		}
		if s.freed == before {
			return diskTrouble(s.dir, err)
		}
	}
	return ErrRewound
}

// setWindow says which of a frame's commits count. If none does, the frame loses its records. A piece has no window of its own.
func setWindow(frame *wire.Frame, low, high fleet.Timestamp) {
	if frame.Piece != nil {
		frame.Low, frame.High = 0, 0
		return
	}
	frame.Low, frame.High = int64(low), int64(high)
	if low > high {
		frame.Low, frame.High = 0, 0
		frame.Records, frame.RecordsSize, frame.Remaining, frame.SchemaChanges = nil, 0, 0, 0
	}
}

// narrow takes back the commits above a cut, because a new stream is about to bring them again. A frame that is left with
// none is still kept until the cut is published, since a loss of power may yet erase the new stream.
func (s *Spool) narrow(cut fleet.Timestamp) {
	for i := range s.index {
		s.index[i].high = min(s.index[i].high, cut)
		if t := s.index[i].of; t != nil && t.keptThrough > cut {
			s.discard(t, cut)
		}
	}
	s.highest = min(s.highest, cut)
	for c := range s.cursors {
		if c.reach > cut {
			c.err = ErrRewound
		}
	}
	if s.reader != nil {
		s.reader.ahead, s.reader.uncut = 0, 0
	}
	if n := len(s.segments); n > 0 {
		s.segments[n-1].full = true
	}
}

func (t *Stream) write(frame *wire.Frame) (err error) {
	s := t.spool
	var at location
	if n := len(s.segments); n > 0 && !s.segments[n-1].full {
		at, err = s.segments[n-1].write(frame, &s.buffer)
	} else {
		at, err = t.startSegment(frame)
	}
	if err != nil {
		return err
	}
	at.segment.full = at.segment.end >= s.segmentBytes()
	s.add(at, frame)
	s.reader.hear(frame)
	s.announce()
	return nil
}

// segmentBytes is the size at which a file is full. Small files are freed sooner, but the spool must reach its limit with half of
// the files that it may have open.
func (s *Spool) segmentBytes() int64 {
	return max(min(s.limit/4, usualSegmentBytes), 2*s.limit/maxOpenFiles)
}

// startSegment writes a frame to a new file.
func (t *Stream) startSegment(frame *wire.Frame) (location, error) {
	s := t.spool
	header := &wire.SegmentHeader{
		Lineage: NewLineage(s.lineage), From: wire.NewPosition(s.last), OpensStream: !t.opened, Floor: int64(max(s.highest, s.last.U)),
		Format: release.FileFormat,
	}
	if n := len(s.segments); n > 0 {
		header.Previous, header.PreviousSize = s.segments[n-1].number, s.segments[n-1].end
	}
	// Open takes a missing first file for one that a sync point has freed, so no file may outlive the one before it.
	if s.folderDirty || s.syncingFolder {
		if err := syncFolder(s.dir); err != nil {
			return location{}, err
		}
	}
	s.created++
	segment, err := createSegment(s.dir, s.created)
	if err != nil {
		return location{}, err
	}
	s.fitDisk()
	at, err := segment.write(header, &s.buffer)
	if err == nil {
		at, err = segment.write(frame, &s.buffer)
	}
	if err != nil {
		segment.remove()
		return location{}, err
	}
	s.segments, s.folderDirty, t.opened = append(s.segments, segment), true, true
	return at, nil
}

func (s *Spool) add(at location, frame *wire.Frame) {
	for _, cut := range frame.Cuts {
		s.noteVerdicts(fleet.DecodeRuns(cut.Sound))
	}
	s.addEntry(s.file(entryOf(at, frame), frame))
	if len(s.index) >= s.maxEntries {
		s.joinRuns()
	}
}

func entryOf(at location, frame *wire.Frame) entry {
	e := entry{
		location: at, weight: int64(frame.RecordsSize) + int64(frame.SchemaChanges)*schemaChangeBytes,
		life: frame.Life, low: fleet.Timestamp(frame.Low), high: fleet.Timestamp(frame.High), samples: len(frame.EarlierSamples) > 0,
	}
	for _, cut := range frame.Cuts {
		e.cut = cut.GetPosition().Value()
		e.samples = e.samples || len(cut.Sequences) > 0 || len(cut.FormerPositions) > 0
	}
	return e
}

func (s *Spool) addEntry(e entry) {
	s.index = append(s.index, e)
	e.segment.live++
	s.bytes += int64(e.size)
	s.weight += e.weight
	s.note(e)
}

// dropFrames makes room while a batch that is larger than the spool passes through it. That is one with a large transaction, or
// the first after another node's copy, which spans the whole backlog. It empties the files that the reader has finished with, if
// they lie wholly after every cut that may have been called durable.
//
// With shed, it also empties those that a later batch needs, as when a second large transaction comes before this batch's cut.
func (s *Spool) dropFrames(shed bool) {
	if s.reader == nil || !s.reader.starved {
		return
	}
	kept := s.last.U
	if s.overflowing {
		kept = s.lastWithin
	}
	for end := len(s.index); end > 0; {
		segment := s.index[end-1].segment
		entries := s.index[end-segment.live : end]
		end -= len(entries)
		applied := true
		for _, e := range entries {
			if e.cut.U != 0 && e.cut.U <= kept {
				return
			}
			applied = applied && e.spent(s.reader.through)
		}
		if entries[0].missing && !shed {
			return
		}
		if entries[0].missing || !segment.full || !applied && !shed {
			continue
		}
		for i := range entries {
			e := &entries[i]
			s.bytes -= int64(e.size)
			e.size = 0
			e.missing = true
			e.shed = !e.spent(s.reader.through)
			if e.shed {
				s.shed++
			}
		}
		segment.empty()
		s.holes += len(entries)
		s.freed++
	}
}

// NewLineage converts to a message.
func NewLineage(l Lineage) *wire.Lineage {
	return &wire.Lineage{Reign: uint64(l.Reign), Copy: int64(l.Copy)}
}

// LineageOf converts from a message.
func LineageOf(m *wire.Lineage) Lineage {
	return Lineage{fleet.Epoch(m.GetReign()), fleet.Timestamp(m.GetCopy())}
}
