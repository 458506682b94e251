// Package spool keeps the frames that a standby node has received, from when they arrive until a sync point holds them.
//
// A spool outlives streams, sessions and the agent itself. It is synced in the background, so applying never waits for its
// disk. Its invariant: between Final and Received it holds every commit of the node exactly once, unless it has a hole that it
// knows of. Durable never passes a hole.
//
// A stream can break anywhere, and its frames hold commits above its last cut, because the log is not in timestamp order. The
// next stream starts from that cut and sends those commits again. So each frame counts only for a window of timestamps, which
// readers find in its Low and High, and the start of a stream narrows the windows of the frames before it.
//
// Holes come from damage, and from a batch that is larger than the spool. The frames of such a batch are dropped as they are
// applied. If the session ends before their sync point is published, the spool is cut back to the hole and they are fetched
// again. So are the frames of later batches that had to be shed, because they came before this batch's cut.
package spool

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

const (
	// maxEntries bounds the index, which is in memory, to about 22 MiB. See joinRuns.
	maxEntries = 250_000
	// maxOpenFiles matters only on a link that keeps breaking, because each stream starts a file.
	maxOpenFiles = 2048
)

// ErrRewound ends a stream or a reader whose place in the spool no longer exists. It passes by starting again.
var ErrRewound = errors.New("the spool has gone back to an earlier cut, and what followed it will be received again")

// Lineage says whose changes a spool holds, and for which tables. The zero Lineage is that of a spool that is not in use.
type Lineage struct {
	Reign fleet.Epoch
	// Copy is the timestamp from which the node's initial copy is complete, or 0 if it has had none in this reign. A stream
	// leaves out what that copy already holds.
	Copy fleet.Timestamp
}

// Holding is what a spool holds at one moment.
type Holding struct {
	Lineage
	// Final is how far the node's tables hold the changes for good. The spool has let go of those.
	Final fleet.Timestamp
	// Durable is the newest cut that would survive a loss of power. It is never below Final.
	Durable fleet.Timestamp
	// Received is the newest cut.
	Received fleet.Timestamp
	// Bytes is the room that the frames above Final take, and Weight is their size before compression.
	Bytes, Weight int64
	// Full says that a stream may have to wait.
	Full bool
}

// Spool is safe for concurrent use, by one Stream, one Reader and any number of relays.
type Spool struct {
	dir        string
	allowed    int64                          // by the configuration
	freeRoom   func(dir string) (int64, bool) // on the disk, if that is known
	maxEntries int
	diskShare  int64 // see ShareDisk

	mu      sync.Mutex
	limit   int64         // allowed, or less on a small disk; see fitDisk
	changed chan struct{} // closed and replaced on every change
	synced  chan struct{} // nil unless somebody has called Synced
	lineage Lineage
	final   fleet.Position // only its U is known until the node's tables have been read
	last    fleet.Position // the newest cut
	durable fleet.Timestamp
	highest fleet.Timestamp // of any commit
	// lastWithin is the newest cut from before the spool went beyond its limit, if overflowing is set. No later one is made
	// durable meanwhile, so their frames may be dropped.
	lastWithin  fleet.Timestamp
	overflowing bool

	ended   fleet.Ended // see Exclude
	sound   fleet.Runs  // the twin's verdicts
	wanting chan struct{}

	index         []entry
	dropped       int // how many entries have left the front of index
	passed        int // how many at its front are of no more use, unless they are pieces; see passSpent
	holes         int // how many entries are missing
	shed          int // how many of those had commits that the reader has not had
	bytes, weight int64

	segments      []*segment
	created       uint64 // the number of the newest file that there has been
	freed         int    // counts the files whose room has been given back
	rewinds       int    // counts the times that entries were taken off the end
	folderDirty   bool   // a file has been created since the folder was last synced
	syncingFolder bool   // Sync is doing that now
	diskFull      bool   // a stream is waiting for room on the disk
	buffer        []byte

	stream        *Stream // the only one that may append
	reader        *Reader
	cursors       map[*cursor]bool
	open          map[uint64]*Transaction // by id
	refusedPieces bool                    // and no stream has brought a frame since
}

type entry struct {
	location
	weight    int64           // what it adds to the size of a batch
	low, high fleet.Timestamp // the window of its commits that count
	cut       fleet.Position  // its last, or zero
	life      int64           // that has shipped the cut
	samples   bool            // its cuts have samples of sequences
	missing   bool            // it is a hole: the frame is not on disk
	shed      bool            // it was dropped although a later batch needs it
	of        *Transaction    // if it is a piece or an outcome
	isPiece   bool
}

// spent reports whether the frame has nothing for any batch above u.
func (e entry) spent(u fleet.Timestamp) bool {
	return e.high <= u && e.cut.U <= u && (e.of == nil || e.of.keptThrough <= u)
}

// holds reports whether the frame may have commits that count, above after and at or below through.
func (e entry) holds(after, through fleet.Timestamp) bool {
	return max(e.low, after+1) <= min(e.high, through)
}

// Holding is safe to call at any time.
func (s *Spool) Holding() Holding {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Holding{s.lineage, s.final.U, max(s.durable, s.final.U), s.last.U, s.bytes, s.weight, s.full() || s.diskFull}
}

// reviewOverflow lets cuts be made durable again once the spool is within its limit, and has all its frames.
func (s *Spool) reviewOverflow() {
	s.overflowing = s.overflowing && (s.full() || s.holes > 0)
}

func (s *Spool) full() bool {
	return s.bytes >= s.limit || len(s.index) >= s.maxEntries || len(s.segments) >= maxOpenFiles
}

// Release says that the node's tables hold a lineage up to a position for good, and frees the frames that only led there.
// A spool of another lineage, or one that has not come that far, starts afresh from the position. So the zero Lineage empties it.
func (s *Spool) Release(lineage Lineage, at fleet.Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.release(lineage, at)
}

func (s *Spool) release(lineage Lineage, at fleet.Position) {
	if lineage != s.lineage || at.U > s.last.U {
		s.restart(lineage, at)
		return
	}
	if at.U > s.final.U || at.U == s.final.U && at.Resume != 0 {
		s.final = at
	}
	if s.last.U == s.final.U && s.last.Resume == 0 {
		s.last = s.final
	}
	s.freeSpent()
	if s.shed > 0 && s.reader != nil && s.reader.through <= s.final.U {
		s.cutBack(s.firstHole())
	}
	s.reviewOverflow()
}

func (s *Spool) freeSpent() {
	for len(s.index) > 0 && s.index[0].spent(s.final.U) {
		s.forget(s.index[0])
		s.index, s.dropped = s.index[1:], s.dropped+1
		s.passed = max(0, s.passed-1)
	}
	s.passSpent()
	for len(s.segments) > 0 && s.segments[0].live == 0 && s.segments[0].full {
		s.removeSegment(0)
	}
	s.announce()
}

func (s *Spool) forget(e entry) {
	e.segment.live--
	s.bytes -= int64(e.size)
	s.weight -= e.weight
	if e.missing {
		s.holes--
	}
	if e.shed {
		s.shed--
	}
}

func (s *Spool) removeSegment(i int) {
	s.segments[i].remove()
	s.segments = slices.Delete(s.segments, i, i+1)
	s.freed++
}

// restart empties the spool.
func (s *Spool) restart(lineage Lineage, at fleet.Position) {
	s.lineage, s.final, s.sound = lineage, at, nil
	s.cutBack(0)
}

// cutBack takes the i-th entry and all later ones out of the spool, or more if there is a hole before them. It ends the spool's
// stream and its readers.
func (s *Spool) cutBack(i int) {
	i = min(i, s.firstHole())
	for _, e := range s.index[i:] {
		s.forget(e)
		if e.of != nil {
			s.discard(e.of, 0)
		}
	}
	s.discardOpen()
	s.passed = min(s.passed, i)
	removed := false
	for n := len(s.segments); n > 0 && s.segments[n-1].live == 0; n-- {
		s.removeSegment(n - 1)
		removed = true
	}
	if i > 0 {
		// The next file's header says where this one ends, so a failure to shorten it does no harm.
		kept := s.index[i-1]
		kept.segment.end, kept.segment.full = kept.offset+int64(kept.size), true
		_ = kept.segment.file.Truncate(kept.segment.end)
	}
	if removed {
		_ = syncFolder(s.dir) // before any new file exists, which a file that came back would otherwise seem to precede
	}
	s.index, s.last, s.highest = s.index[:i], s.final, s.final.U
	for _, e := range s.index {
		s.note(e)
	}
	s.durable = min(s.durable, s.last.U)
	s.overflowing = false
	s.stream = nil
	s.rewinds++
	for c := range s.cursors {
		c.err = ErrRewound
	}
	s.announce()
}

func (s *Spool) note(e entry) {
	s.highest = max(s.highest, e.high)
	if e.cut.U > s.last.U {
		s.last = e.cut
	}
}

// CloseHoles cuts the spool back to its first hole, so that the missing frames are received again. The caller must have
// released all that is final, since a hole down there is no loss, and what follows it may be the only copy.
func (s *Spool) CloseHoles() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeHoles()
}

func (s *Spool) closeHoles() {
	if s.holes > 0 && s.reader == nil {
		s.cutBack(s.firstHole())
	}
}

// firstHole is the place in the index of the first frame that is missing, or the index's length.
func (s *Spool) firstHole() int {
	if s.holes > 0 {
		for i, e := range s.index {
			if e.missing {
				return i
			}
		}
	}
	return len(s.index)
}

// MoveTo gives the spool's files to another folder, and leaves the spool empty and out of use.
func (s *Spool) MoveTo(dir string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.segments) > 0 {
		if err := errors.Join(os.RemoveAll(dir), os.Rename(s.dir, dir), syncFolder(dir)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return diskTrouble(s.dir, err)
		}
	}
	s.restart(Lineage{}, fleet.Position{}) // the files are no longer where it would remove them
	return nil
}

// Close closes the files and leaves them. Nothing may be using the spool.
func (s *Spool) Close() {
	for _, segment := range s.segments {
		segment.file.Close()
	}
}

func (s *Spool) announce() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// waitUntil is called with the lock held, and tests the condition with it held.
func (s *Spool) waitUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		changed := s.changed
		s.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		s.mu.Lock()
	}
	return nil
}
