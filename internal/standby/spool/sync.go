package spool

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// syncGap is the pause between two syncs. It adds to the age of the secured watermark, and keeps the spool from
// competing for the disk with the server's own commits. While clients wait for the watermark, each cut is synced at once.
const (
	syncGap        = 40 * time.Millisecond
	awaitedSyncGap = 5 * time.Millisecond
)

// KeepSynced keeps making the spool durable until ctx ends.
func (s *Spool) KeepSynced(ctx context.Context, log *slog.Logger, awaited func() bool) error {
	return supervise.Retry(ctx, log, "syncing the spool", func(ctx context.Context) error {
		for {
			if err := s.Sync(ctx); err != nil {
				return err
			}
			gap := supervise.NextTick(syncGap)
			if awaited() {
				gap = awaitedSyncGap
			}
			if err := supervise.Pause(ctx, gap); err != nil {
				return err
			}
		}
	})
}

// Sync waits for a cut that is not durable yet, and makes it so. Frames are appended and read meanwhile.
//
// After a failure, a second sync could succeed although the kernel has dropped the pages. The frames may still be the only copy of
// secured commits, as when an earlier process had synced them. So the next call reads them back and writes them again, and gives up
// only those that do not pass their checksum.
func (s *Spool) Sync(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var through fleet.Timestamp
	if err := s.waitUntil(ctx, func() bool {
		through = s.syncable()
		return through > max(s.durable, s.final.U)
	}); err != nil {
		return err
	}
	rewinds := s.rewinds
	for _, segment := range slices.Clone(s.segments) {
		if err := s.syncSegment(segment); err != nil {
			return diskTrouble(s.dir, err)
		}
	}
	if s.folderDirty {
		s.folderDirty = false
		s.syncingFolder = true
		s.mu.Unlock()
		err := syncFolder(s.dir)
		s.mu.Lock()
		s.syncingFolder = false
		if err != nil {
			s.folderDirty = true
			return diskTrouble(s.dir, err)
		}
	}
	if rewinds == s.rewinds {
		s.durable = through
	}
	if s.synced != nil {
		close(s.synced)
		s.synced = nil
	}
	return nil
}

// Synced gives a channel that is closed after the next sync.
func (s *Spool) Synced() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.synced == nil {
		s.synced = make(chan struct{})
	}
	return s.synced
}

// syncSegment is called with the lock held, and lets go of it while it waits for the disk.
//
// A file whose last sync failed is first written over itself, so that this sync covers every page. The bytes are the same, so a
// write that is torn harms nothing. That happens under the lock, since the file must not be shortened between a read and its write.
func (s *Spool) syncSegment(segment *segment) error {
	if !segment.dirty {
		return nil
	}
	if segment.doubtful {
		good, err := segment.rewrite()
		if err != nil {
			return err
		}
		isLost := func(e entry) bool { return e.segment == segment && !e.missing && e.offset+int64(e.size) > good }
		if i := slices.IndexFunc(s.index, isLost); i >= 0 {
			s.cutBack(i)
		}
	}
	segment.dirty = false
	s.mu.Unlock()
	err := segment.file.Sync()
	s.mu.Lock()
	segment.doubtful = err != nil && !errors.Is(err, os.ErrClosed) // a closed one has been freed
	if !segment.doubtful {
		return nil
	}
	segment.dirty = true
	return err
}

// Changed gives a channel that is closed at the spool's next change.
func (s *Spool) Changed() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.changed
}

// syncable is the newest cut that no hole precedes, and whose frames will not be dropped.
func (s *Spool) syncable() fleet.Timestamp {
	if s.overflowing {
		return min(s.unbroken(), s.lastWithin)
	}
	return s.unbroken()
}

func (s *Spool) unbroken() fleet.Timestamp {
	hole := s.firstHole()
	if hole == len(s.index) {
		return s.last.U
	}
	through := s.final.U
	for _, e := range s.index[:hole] {
		through = max(through, e.cut.U)
	}
	return through
}
