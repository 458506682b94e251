package spool

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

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
			if s.shortenRun(&s.index[i], ended) {
				i++
			}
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

// shortenRun makes an entry end with the last of its frames whose cut is not excluded, and reports whether it has one. Those may be secured.
// A single frame needs no such care, since all its cuts are of one mark.
func (s *Spool) shortenRun(e *entry, ended fleet.Ended) (has bool) {
	frames, _ := e.read() // what is damaged or missing is fetched again in any case
	var size uint32
	kept := *e
	for _, frame := range frames {
		if ended.Excludes(frame.Life, frame.LastCut()) {
			break
		}
		if size += uint32(recordPrefix + proto.Size(frame)); len(frame.Cuts) > 0 {
			kept.size, kept.cut, has = size, entryOf(e.location, frame).cut, true
		}
	}
	s.bytes -= int64(e.size - kept.size)
	*e = kept
	return has
}

// Ended is the revision of the record that Exclude was last given. A report names it, and must read it before anything else of the spool.
func (s *Spool) Ended() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ended.Revision
}
