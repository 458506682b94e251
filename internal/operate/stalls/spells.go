package stalls

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/store"
)

// Over is the age beyond which the fleet counts as stalled.
const Over = time.Second

// longestPause is the most that lies between two looks at a stalled fleet.
const longestPause = 30 * time.Second

// spell is a stall while it is being recorded.
type spell struct {
	store.Stall
	// asked is when the last look began, and looked the last that found a cause. shares has the time before each of those, by its cause.
	asked, looked time.Time
	shares        map[culprit]time.Duration
}

// culprit is a blame without the words, in which figures change from look to look.
type culprit struct {
	node                   fleet.NodeName
	code, table, statement string
}

func culpritOf(b store.Blame) culprit { return culprit{b.Node, b.Code, b.Table, b.Statement} }

// spellAfter begins when a sync point has become too old.
func spellAfter(head fleet.Marker, now time.Time) *spell {
	began := now.Add(Over - status.Age(head, now))
	if began.Before(head.Time) { // it was that old when it was published
		began = head.Time
	}
	return &spell{
		Stall: store.Stall{Began: began.UTC().Truncate(time.Microsecond), Ongoing: true}, looked: began, shares: map[culprit]time.Duration{},
	}
}

// resume goes on with a stall that another coordinator has recorded.
func resume(stored store.Stall) *spell {
	return &spell{Stall: stored, looked: stored.End(), shares: map[culprit]time.Duration{culpritOf(stored.Blame): stored.End().Sub(stored.Began)}}
}

// join adds the rest of the same stall.
func (s *spell) join(rest *spell) *spell {
	if rest.Code != "" && rest.looked.After(s.looked) {
		s.found(rest.Blame, rest.looked)
	}
	s.Seconds, s.Ongoing = rest.End().Sub(s.Began).Round(time.Millisecond).Seconds(), rest.Ongoing
	s.AgeMaxMillis = max(s.AgeMaxMillis, rest.AgeMaxMillis)
	return s
}

// lasts notes that a sync point was still the newest at a time.
func (s *spell) lasts(head fleet.Marker, until time.Time) {
	s.Seconds = max(s.Seconds, until.Sub(s.Began).Round(time.Millisecond).Seconds())
	s.AgeMaxMillis = max(s.AgeMaxMillis, status.Age(head, until).Milliseconds())
}

// found counts the time since the last look towards a cause. The stall is blamed on the one with the most.
func (s *spell) found(blame store.Blame, now time.Time) {
	s.shares[culpritOf(blame)] += now.Sub(s.looked)
	if s.shares[culpritOf(blame)] >= s.shares[culpritOf(s.Blame)] {
		s.Blame = blame
	}
	s.looked = now
}

// wantsLook spaces looks further apart as a stall goes on, since each asks every server, and the fleet may be overloaded.
func (s *spell) wantsLook(now time.Time) bool {
	if !s.Ongoing {
		return s.Code == ""
	}
	return s.asked.IsZero() || now.Sub(s.asked) >= min(max(s.asked.Sub(s.Began)/2, Over/4), longestPause)
}

func (s *spell) record() store.Stall {
	stall := s.Stall
	if stall.Code == "" {
		stall.Blame = store.Blame{Code: "unknown", Cause: "no look at the fleet has shown a cause"}
	}
	return stall
}
