package spool

import (
	"context"
	"syscall"
	"time"
)

// lookEvery is how often a stream that waits for room looks at the disk.
const lookEvery = 250 * time.Millisecond

// mostKeptFree is the room that a spool leaves on its disk, for a batch that has to pass through it. It is several files.
const mostKeptFree = 8 * usualSegmentBytes

// fitDisk lowers the limit to what the disk has room for, or raises it again.
//
// Whatever lies within the limit is made durable, and must then be kept until it is published. If that filled the disk, a batch that
// needs more frames than these could never end.
func (s *Spool) fitDisk() {
	free, known := s.freeRoom(s.dir)
	if !known {
		return
	}
	room := s.bytes + free
	s.limit = max(1, min(s.allowed, room-min(room/2, mostKeptFree), room/max(s.diskShare, 1)))
}

// awaitRoom is waitUntil for a stream that has no room. Somebody else may free some on the disk, and nothing tells the spool of that.
// So the wait also ends after lookEvery, with the result false.
func (s *Spool) awaitRoom(ctx context.Context, condition func() bool) (bool, error) {
	bounded, cancel := context.WithTimeout(ctx, lookEvery)
	defer cancel()
	if s.waitUntil(bounded, condition) == nil {
		return true, nil
	}
	return false, context.Cause(ctx)
}

// IsAtLimit reports whether the spool is full although its disk has refused nothing.
func (s *Spool) IsAtLimit() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.full()
}

// ShareDisk keeps the spool to the room on its disk divided by a number. It is called before the spool is used.
func (s *Spool) ShareDisk(divisor int64) { s.diskShare = divisor }

func freeRoom(dir string) (bytes int64, known bool) {
	var disk syscall.Statfs_t
	// A file system that does not count its blocks reports none.
	if syscall.Statfs(dir, &disk) != nil || disk.Blocks == 0 {
		return 0, false
	}
	return int64(disk.Bavail) * disk.Bsize, true
}
