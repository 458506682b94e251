package gossip

import (
	"maps"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A server that starts, or becomes a primary, takes its time from its own wall clock. That may be ahead of the other nodes' clocks or
// behind them, so the server allows for the worst until its agent says that the clock has been compared. If it was ahead, all who
// hear of it leap forward, and a node that does not hear is left behind by as much.

// rollCall finds out when a new clock has been compared: once it has met one that had been, or else those of all members that take writes.
type rollCall struct {
	members []fleet.NodeName
	// present are the nodes whose clocks have gone into our estimate. It is empty until our own has.
	present []string
	done    bool
	began   time.Time
	// adrift says that our server has no lease, and that some node is out of reach. That one may start anew and not wait for us, so
	// nothing that we hear meanwhile counts.
	adrift bool
}

// hear takes the word of our own server, or of a peer who has its reading or gets that with our reply.
func (c *rollCall) hear(r *wire.ClockReading) {
	for _, name := range r.Present {
		if slices.Contains(c.members, fleet.NodeName(name)) && !slices.Contains(c.present, name) {
			c.present = append(c.present, name)
		}
	}
	c.done = c.done || r.Compared || len(c.present) == len(c.members)
}

func (c *rollCall) tell(r *wire.ClockReading) {
	if r.Compared = c.done; !c.done {
		r.Present = slices.Clone(c.present)
	}
}

// leap is how far the fastest wall clock has jumped beyond what some node is known to have followed.
type leap struct {
	size  time.Duration
	until fleet.Timestamp
}

func (l leap) read(now fleet.Timestamp) time.Duration {
	if now >= l.until {
		return 0
	}
	return l.size
}

// hear takes a word, which must not outlast its teller for long if it is false.
func (l *leap) hear(now fleet.Timestamp, word leap) {
	if size := word.read(now); size >= evenWithin {
		*l = leap{max(l.read(now), min(size, widestSpread)), max(l.until, min(word.until, leapAt(now, size).until))}
	}
}

// leapAt gives a leap that lasts until all who ask a node that was left behind have heard of it. They then keep it up.
func leapAt(now fleet.Timestamp, size time.Duration) leap {
	return leap{size, now + fleet.Timestamp(leapFor.Microseconds())}
}

// following is how far a peer has come with the fastest wall clock. What it is told reaches its server within a round.
type following struct{ told, reached estimate }

// followers are the peers that this agent asks.
type followers map[fleet.NodeName]following

// expect starts to count for a peer, even if it never answers.
func (f followers) expect(node fleet.NodeName, wall estimate) {
	if f[node].reached.value == 0 {
		f[node] = following{wall, wall}
	}
}

// answered notes that a peer who steers its clock has been told of wall.
func (f followers) answered(node fleet.NodeName, wall estimate) {
	if f.expect(node, wall); wall.at.Sub(f[node].told.at) >= round {
		f[node] = following{told: wall, reached: f[node].told}
	}
}

// furthestBehind is what wall has gained on the peer that has followed it least.
func (f followers) furthestBehind(wall estimate) (gain time.Duration) {
	for peer := range maps.Values(f) {
		if then := peer.reached; then.value != 0 {
			gain = max(gain, wall.value.Sub(then.value)-wall.at.Sub(then.at))
		}
	}
	return gain
}

// wallAt reads the fastest wall clock. The caller holds the lock.
func (s *Service) wallAt(now time.Time) estimate {
	return estimate{s.fastestWall.readWith(wallDrag, now), now}
}

// exchangeStarts is the part of an exchange that concerns new clocks. It adds to known. The caller holds the lock.
func (s *Service) exchangeStarts(now time.Time, r, known *wire.ClockReading) {
	fastest, wall := fleet.Timestamp(known.Fastest), s.wallAt(now)
	// Without the agreed time, no reading has been taken in. Nor can the server follow one after a long pause, until it has that time anew.
	_, takenIn := s.time.Now()
	takenIn = takenIn && fleet.Timestamp(r.GetFastestWall()).Sub(s.ownWall.read(now)) < widestSpread+round
	if takenIn && known.Steering && r.GetSteering() && r.Fastest != 0 && !s.roll.done && !s.roll.adrift {
		if r.Compared {
			s.leap.hear(fastest, leapAt(fastest, wall.value.Sub(fleet.Timestamp(r.FastestWall))))
		}
		s.roll.hear(r)
	}
	s.leap.hear(fastest, leap{time.Duration(r.GetLeap()) * time.Microsecond, fleet.Timestamp(r.GetLeapUntil())})
	s.leap.hear(fastest, leapAt(fastest, s.followers.furthestBehind(wall)))
	known.Leap, known.LeapUntil = s.leap.read(fastest).Microseconds(), int64(s.leap.until)
	s.gapUntil = max(s.gapUntil, min(fleet.Timestamp(r.GetGapUntil()), leapAt(fastest, 0).until))
	known.GapUntil = int64(s.gapUntil)
	s.roll.tell(known)
}

// callRoll begins anew for a server that may have started since.
func (s *Service) callRoll(members []fleet.NodeName) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.roll, s.steeredAt, s.hurryUntil = rollCall{members: members, began: time.Now()}, time.Time{}, time.Now().Add(hurryFor)
}

// callRollAgain is for a server that has come to doubt its clock. The caller holds the lock.
func (s *Service) callRollAgain(adrift bool) {
	s.roll = rollCall{members: s.roll.members, began: time.Now(), adrift: adrift}
	if !adrift {
		s.hurryUntil = time.Now().Add(hurryFor)
	}
}

func (s *Service) calledRollSince(then time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.roll.began.After(then)
}

// pace is the time between two rounds. They are short at first, since commits wait until the server has heard the roll call's end.
func (s *Service) pace() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Now().Before(s.hurryUntil) {
		return hurriedRound
	}
	return round
}
