package spool

import (
	"context"
	"errors"
	"os"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Sync waits for a cut that is not durable yet, and makes it so. Frames are appended and read meanwhile.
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
	var files []*os.File
	for _, segment := range s.segments {
		if segment.dirty {
			files, segment.dirty = append(files, segment.file), false
		}
	}
	folder, rewinds := s.folderDirty, s.rewinds
	s.folderDirty, s.syncingFolder = false, folder

	s.mu.Unlock()
	err := syncFiles(files)
	if err == nil && folder {
		err = syncFolder(s.dir)
	}
	s.mu.Lock()
	s.syncingFolder = false

	if err != nil {
		// A second sync could succeed although the kernel has dropped the pages, so they are fetched again.
		s.folderDirty = true
		if i := slices.IndexFunc(s.index, func(e entry) bool { return e.cut.U > s.durable || e.low > s.durable }); i >= 0 {
			s.cutBack(i)
		}
		return diskTrouble(s.dir, err)
	}
	if rewinds == s.rewinds {
		s.durable = through
	}
	return nil
}

// Changed gives a channel that is closed at the spool's next change.
func (s *Spool) Changed() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.changed
}

// syncable is the newest cut that no hole precedes.
func (s *Spool) syncable() fleet.Timestamp {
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

func syncFiles(files []*os.File) error {
	for _, file := range files {
		if err := file.Sync(); err != nil && !errors.Is(err, os.ErrClosed) { // a closed one has been freed
			return err
		}
	}
	return nil
}
