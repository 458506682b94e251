package spool

import "syscall"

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
