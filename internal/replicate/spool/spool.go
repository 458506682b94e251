// Package spool holds received frames on disk until they have been applied.
//
// It is a buffer, not a record: the primary keeps its log until a sync point is published, so a spool is thrown away
// with its session and is never synced. One goroutine appends and another reads.
package spool

import (
	"context"
	"errors"
	"os"
	"sync"
	"syscall"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// maxFrames bounds the index, which is in memory, to about 16 MiB. That is over an hour of an idle node.
const maxFrames = 250_000

// uncutBytes is how many bytes of records may arrive with no cut before the spool offers them anyway.
const uncutBytes = 8 << 20

// schemaChangeBytes is what a schema change counts for in the size of a batch. Its text is short, but it is slow to replay,
// and its locks are held until the batch is published. A backlog of them in one batch could overflow the server's lock
// table, at every attempt.
const schemaChangeBytes = 256 << 10

// Spool is a queue of frames.
//
// One transaction can be larger than any limit, and its cut comes after it. So when much has arrived with no cut, the
// spool offers the grid line above it ahead of time. The reader then applies frames as they come, and waits for the cut.
//
// Appending waits while the spool is full, unless the reader cannot move without more. The limit therefore gives way if
// a batch's own cut lies behind a large transaction of a later batch. Holding that back would stop the barrier for good.
type Spool struct {
	limit   int64
	grid    fleet.Grid
	offered func() // called, with the lock held, when Offer has grown
	files   segments

	mu       sync.Mutex
	changed  chan struct{} // closed and replaced on every change
	index    []entry
	dropped  int // how many entries have left the front of index
	bytes    int64
	received fleet.Timestamp // the newest cut
	highest  fleet.Timestamp // of any commit
	uncut    int64           // bytes of records since that cut
	ahead    fleet.Timestamp // the line that is offered before its cut
	read     fleet.Timestamp // the end of the last finished Read
	starved  bool            // a Read is waiting for a frame
}

type entry struct {
	location
	weight    int64           // what it adds to the size of a batch
	low, high fleet.Timestamp // of its commits
	lastCut   fleet.Timestamp
}

// spent reports whether the frame has nothing for any batch above u.
func (e entry) spent(u fleet.Timestamp) bool { return e.high <= u && e.lastCut <= u }

// Create makes an empty spool in dir, for a stream that starts after from. It removes what an earlier one left.
func Create(dir string, limit int64, from fleet.Timestamp, grid fleet.Grid, offered func()) (*Spool, error) {
	s := &Spool{
		limit: limit, grid: grid, offered: offered, files: segments{dir: dir, size: min(limit/4, maxSegment)},
		changed: make(chan struct{}), received: from, read: from,
	}
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)); err != nil {
		return nil, s.files.explain(err)
	}
	return s, nil
}

// Close removes the files. Append and Read must have returned.
func (s *Spool) Close() { s.files.close() }

// Size is the bytes that wait to be applied.
func (s *Spool) Size() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

// Full reports whether Append may have to wait.
func (s *Spool) Full() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.full()
}

func (s *Spool) full() bool { return s.bytes >= s.limit || len(s.index) >= maxFrames }

// Append adds a frame. It waits for room, also when the disk is full and the reader can free some.
func (s *Spool) Append(ctx context.Context, frame *wire.Frame) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	needed := func() bool { return s.starved || max(s.received, s.ahead) <= s.read }
	if s.full() {
		s.offerAhead()
	}
	if err := s.waitUntil(ctx, func() bool { return !s.full() || needed() }); err != nil {
		return err
	}
	at, err := s.files.write(frame)
	for isFull(err) {
		if s.offerAhead(); needed() {
			break
		}
		before := s.dropped
		if err := s.waitUntil(ctx, func() bool { return s.dropped > before || needed() }); err != nil {
			return err
		}
		at, err = s.files.write(frame)
	}
	if err != nil {
		return err
	}
	weight := int64(frame.RecordsSize) + int64(frame.SchemaChanges)*schemaChangeBytes
	s.index = append(s.index, entry{at, weight, fleet.Timestamp(frame.Low), fleet.Timestamp(frame.High), frame.LastCut()})
	s.bytes += int64(at.size)
	s.highest = max(s.highest, fleet.Timestamp(frame.High))
	if cut := frame.LastCut(); cut != 0 {
		s.received, s.uncut = max(s.received, cut), 0
		s.offered()
	} else if s.uncut += int64(frame.RecordsSize); s.uncut >= uncutBytes {
		s.offerAhead()
	}
	s.starved = false
	s.announce()
	return nil
}

func isFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}

func (s *Spool) offerAhead() {
	if line := s.grid.Ceil(s.highest); line > s.ahead {
		s.ahead = line
		s.offered()
		s.announce()
	}
}

// Read visits, in order, the frames that hold commits or cuts between the last Read and through. It waits for those
// that have not arrived, and frees those that no later Read needs.
func (s *Spool) Read(ctx context.Context, through fleet.Timestamp, visit func(*wire.Frame) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for next, done := s.dropped, false; !done; next++ {
		if next == s.dropped+len(s.index) {
			s.starved = true
			s.announce()
			if err := s.waitUntil(ctx, func() bool { return next < s.dropped+len(s.index) }); err != nil {
				return err
			}
		}
		e := s.index[next-s.dropped]
		if e.high > s.read && e.low <= through || e.lastCut > s.read {
			s.mu.Unlock()
			frame, err := s.files.read(e.location)
			if err == nil {
				err = visit(frame)
			}
			s.mu.Lock()
			if err != nil {
				return err
			}
		}
		if next == s.dropped && e.spent(through) {
			s.index, s.dropped, s.bytes = s.index[1:], s.dropped+1, s.bytes-int64(e.size)
			s.files.release(e.location)
			s.announce()
		}
		done = e.lastCut >= through
	}
	s.read = through
	s.announce()
	return nil
}

// Offer says how far the stream has been received, and how far a batch that starts after u can go within about budget
// bytes of records. If anything above u has been received, so is the offer above u.
func (s *Spool) Offer(u fleet.Timestamp, budget int64) (offer, received fleet.Timestamp) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.received <= u {
		return max(s.received, s.ahead), s.received
	}
	for _, e := range s.index {
		if e.spent(u) {
			continue
		}
		if budget -= e.weight; budget < 0 && e.lastCut > u {
			return e.lastCut, s.received
		}
	}
	return s.received, s.received
}

// WaitBeyond returns once there is an offer above u.
func (s *Spool) WaitBeyond(ctx context.Context, u fleet.Timestamp) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.waitUntil(ctx, func() bool { return max(s.received, s.ahead) > u })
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
