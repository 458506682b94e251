package spool

import (
	"context"
	"math"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// uncutBytes is how many bytes of records may arrive with no cut before the reader offers them anyway.
const uncutBytes = 8 << 20

// cursor is a place in the spool from which frames are being handed out.
type cursor struct {
	next  int             // counts from the first entry that the spool ever had
	cut   fleet.Timestamp // the newest that has been handed out, or the starting point
	reach fleet.Timestamp // no commit above this has been handed out
	err   error           // set once what was handed out no longer counts
}

// step waits for the cursor's next entry, and moves past it. starved is called before waiting.
func (s *Spool) step(ctx context.Context, c *cursor, starved func()) (entry, error) {
	if c.err == nil && max(c.next, s.dropped) >= s.dropped+len(s.index) {
		starved()
	}
	if err := s.waitUntil(ctx, func() bool { return c.err != nil || max(c.next, s.dropped) < s.dropped+len(s.index) }); err != nil {
		return entry{}, err
	}
	if c.err != nil {
		return entry{}, c.err
	}
	if c.next < s.dropped && c.cut < s.final.U {
		return entry{}, ErrRewound // a sync point has overtaken the cursor
	}
	c.next = max(c.next, s.dropped) + 1
	return s.index[c.next-1-s.dropped], nil
}

// hand reads the entry that a cursor has just passed, and calls visit without the lock. Commits above through will be ignored.
// If the frame is damaged, the spool is cut back to it, so that it is received again.
func (s *Spool) hand(c *cursor, e entry, through fleet.Timestamp, visit func(entry, *wire.Frame) error) error {
	c.reach, c.cut = max(c.reach, min(e.high, through)), max(c.cut, e.cut.U)
	if e.missing {
		return ErrRewound
	}
	s.mu.Unlock()
	err := e.each(visit)
	s.mu.Lock()
	switch i := c.next - 1 - s.dropped; {
	case c.err != nil:
		return c.err
	case !problem.Has(err, problem.Corrupt):
	case i < 0 || s.index[i].missing:
		return ErrRewound // its file was freed meanwhile
	default:
		s.cutBack(s.firstToNeed(i))
		c.err = err
	}
	return err
}

// Reader hands the spool's frames to one session, batch by batch.
//
// One transaction can be larger than any limit, and its cut comes after it. So when much has arrived with no cut, the
// reader offers the grid line above it ahead of time. The session then applies frames as they come, and waits for the cut.
type Reader struct {
	spool   *Spool
	grid    fleet.Grid
	offered func() // called, with the spool's lock held, when Offer has grown
	cursor  cursor

	read    fleet.Timestamp // the end of the last finished Read
	through fleet.Timestamp // the end of the present one
	starved bool            // it is waiting for a frame
	uncut   int64           // bytes of records since the newest cut
	ahead   fleet.Timestamp // the line that is offered before its cut
	weight  int64
}

// Follow gives a reader for a node whose tables have just been rolled back to a position that is final. It ends any earlier
// reader. What the spool holds above the position is kept if it continues from there without a hole.
//
// With a zero grid, the reader offers only what has been received whole.
func (s *Spool) Follow(lineage Lineage, at fleet.Position, grid fleet.Grid, offered func()) *Reader {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at.U < s.final.U {
		s.restart(lineage, at)
	}
	s.release(lineage, at)
	s.closeReader()
	s.closeHoles()
	s.reader = &Reader{spool: s, grid: grid, offered: offered, read: at.U}
	s.cursors[&s.reader.cursor] = true
	// A stream that waits for room would take a reader with nothing to offer for one that will never make any.
	if s.full() || s.diskFull {
		s.reader.offerAhead()
	}
	return s.reader
}

// Close must be called once Read has returned.
func (r *Reader) Close() {
	r.spool.mu.Lock()
	defer r.spool.mu.Unlock()
	if r.spool.reader == r {
		r.spool.closeReader()
	}
}

func (s *Spool) closeReader() {
	if s.reader != nil {
		s.reader.cursor.err = ErrRewound
		delete(s.cursors, &s.reader.cursor)
		s.reader = nil
		s.announce()
	}
}

// isStarved reports whether there is a reader that can do nothing until another frame is appended. That is also so when it
// has nothing left to offer and all that it has read is published, because then no sync point will come to make room.
func (r *Reader) isStarved() bool {
	return r != nil && (r.starved || max(r.spool.last.U, r.ahead, r.read) <= r.spool.final.U)
}

// hear is told of each frame that is appended.
func (r *Reader) hear(frame *wire.Frame) {
	if r == nil {
		return
	}
	r.starved = false
	if frame.Piece == nil {
		r.uncut += int64(frame.RecordsSize)
	}
	if len(frame.Cuts) > 0 {
		r.uncut = 0
		r.offered()
	} else if r.uncut >= uncutBytes {
		r.offerAhead()
	}
}

func (r *Reader) offerAhead() {
	if r == nil || r.grid == 0 {
		return
	}
	select {
	case r.spool.wanting <- struct{}{}:
	default:
	}
	if line := r.grid.Ceil(r.spool.highest); line > r.ahead {
		r.ahead = line
		r.offered()
		r.spool.announce()
	}
}

// Read visits, in order, the frames that hold commits or cuts between the last Read and through. It waits for those
// that have not arrived. A commit counts only if it lies between its frame's Low and High, and a cut may come twice.
// The pieces of a transaction come after its outcome: see Transaction.expand.
func (r *Reader) Read(ctx context.Context, through fleet.Timestamp, visit func(*wire.Frame) error) error {
	s, c := r.spool, &r.cursor
	s.mu.Lock()
	defer s.mu.Unlock()
	r.through, c.next, c.cut = through, s.dropped+s.passed, r.read
	concerns := func(e entry) bool { return e.holds(r.read, through) || e.cut.U > r.read }
	for done := false; !done; {
		e, err := s.step(ctx, c, func() {
			r.starved = true
			s.announce()
		})
		if err == nil && concerns(e) {
			err = s.hand(c, e, through, func(own entry, frame *wire.Frame) error {
				if done || !concerns(own) {
					return nil
				}
				done = own.cut.U >= through
				if e.of != nil {
					own.weight = e.weight
				}
				r.weight += own.weight
				return e.of.expand(frame, visit)
			})
		}
		if err != nil {
			r.starved = false
			return err
		}
		done = e.cut.U >= through
	}
	r.read = through
	s.announce()
	return nil
}

// Weight counts what Read has visited, in the unit of Holding.Weight. It belongs to the goroutine that reads.
func (r *Reader) Weight() int64 { return r.weight }

// Offer says how far the stream has been received, and how far a batch that starts after u can go within about budget
// bytes of records. If anything above u has been received, so is the offer above u.
func (r *Reader) Offer(u fleet.Timestamp, budget int64) (offer, received fleet.Timestamp) {
	s := r.spool
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shed > 0 {
		return min(u, r.through), s.last.U // the next batch has a hole, which is closed when this one is published
	}
	if s.last.U <= u {
		return max(s.last.U, r.ahead), s.last.U
	}
	for _, e := range s.index {
		if e.spent(u) {
			continue
		}
		budget -= e.weight
		if budget < 0 && e.cut.U > u {
			return e.cut.U, s.last.U
		}
	}
	return s.last.U, s.last.U
}

// WaitBeyond returns once there is an offer above u.
func (r *Reader) WaitBeyond(ctx context.Context, u fleet.Timestamp) error {
	s := r.spool
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.waitUntil(ctx, func() bool { return max(s.last.U, r.ahead) > u || r.cursor.err != nil }); err != nil {
		return err
	}
	return r.cursor.err
}

// Watch returns once the spool has been cut back under the reader, whose offers are void from then on.
func (r *Reader) Watch(ctx context.Context) error {
	return r.WaitBeyond(ctx, math.MaxInt64)
}
