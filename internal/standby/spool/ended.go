package spool

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

var errReplaced = errors.New("the frame is from a leader that has been replaced, and its successor's log lacks it")

// FollowEnded calls Exclude with each record, until ctx ends.
func (s *Spool) FollowEnded(ctx context.Context, records <-chan fleet.Ended) {
	for {
		select {
		case <-ctx.Done():
			return
		case ended := <-records:
			s.Exclude(ended)
		}
	}
}

// Exclude drops what replaced leaders have shipped beyond their ends, and refuses it from now on, whoever brings it. None of it is secured.
func (s *Spool) Exclude(ended fleet.Ended) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ended = ended
	var newest entry // with a cut
	for i, e := range s.index {
		if e.cut.U != 0 {
			newest = e
		}
		if ended.Excludes(e.life, e.cut.U) {
			s.cutBack(i)
			break
		}
	}
	// Its verdicts say nothing of the successor's clock.
	if end, replaced := ended.At[newest.life]; replaced {
		s.sound = slices.DeleteFunc(s.sound, func(r fleet.Run) bool { return r.From >= end })
		for i := range s.sound {
			s.sound[i].Through = min(s.sound[i].Through, end)
		}
	}
}

// Ended is the revision of the record that Exclude was last given. A report names it, and must read it before anything else of the spool.
func (s *Spool) Ended() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ended.Revision
}
