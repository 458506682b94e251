package coordinator

import (
	"math"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/syncpoint/barrier"
)

// A sync point costs every pair of nodes some milliseconds of CPU and several flushes, whether it carries one row or a thousand. So a
// fleet that has little to do asks its primaries for fewer marks, if it is large, starved or idle. The request goes with
// the targets to each node, and from there to its twin: see extension/src/workers/stride.c. Nothing but speed depends on it.
//
// No node could decide this alone. Every sync point waits for the slowest mark, so one quiet node would hold back a busy fleet.

const (
	// A fleet whose checksum has stood still for idleAfter has its marks idleSpacing apart.
	idleAfter   = 10 * time.Second
	idleSpacing = 160 * time.Millisecond
	// Otherwise they lie up to pairSpacing apart, times the root of the number of nodes. That is where the cost, which falls as
	// the spacing grows, balances the age. On the default grid it gives 40 ms from 8 nodes on, 80 ms from 32, and 160 ms from 128.
	pairSpacing = 14200 * time.Microsecond
	// They may also lie as far apart as a round takes, from its target to its last seal, which adds at most half of that to the mean age.
	// No round counts for more than longestRound, so that one stall changes little.
	longestRound = 2 * idleSpacing
	// With worthRows on the mean node, a sync point's fixed cost is too small a share to be worth any age.
	worthRows = 120
	// weighEvery is the span over which the rows are counted. It is of the primary's time, or a busy fleet would look quiet after a stall.
	weighEvery = time.Second
)

// spacer says how far apart a fleet's marks may be. Its zero value asks for every line.
type spacer struct {
	changedAt time.Time
	since     fleet.Timestamp
	rows      int64         // that the nodes have sealed since then
	rounds    int           // how many have ended since then
	roundTime time.Duration // and what they took together
	byLoad    time.Duration // for the span before
	targets   []namedTarget // that have no sync point yet, and have not long been given up
}

type namedTarget struct {
	u  fleet.Timestamp
	at time.Time
}

// noteTarget takes a new target.
func (s *spacer) noteTarget(now time.Time, u fleet.Timestamp) {
	s.targets = append(s.targets[max(len(s.targets)-barrier.MaxTargets, 0):], namedTarget{u, now})
}

// count takes the rows of one node's batch.
func (s *spacer) count(rows int64) { s.rows += rows }

// notePoint takes a new sync point, and whether its checksum differs from the last.
func (s *spacer) notePoint(now time.Time, u fleet.Timestamp, nodes int, changed bool) {
	for ; len(s.targets) > 0 && s.targets[0].u <= u; s.targets = s.targets[1:] {
		s.rounds++
		s.roundTime += min(now.Sub(s.targets[0].at), longestRound)
	}
	if changed || s.changedAt.IsZero() {
		s.changedAt = now
	}
	if span := u.Sub(s.since); s.since == 0 || span >= weighEvery {
		if s.since != 0 {
			untilWorth := float64(span) * worthRows * float64(nodes) / float64(max(s.rows, 1))
			widest := max(float64(pairSpacing)*math.Sqrt(float64(nodes)), float64(s.roundTime)/float64(max(s.rounds, 1)))
			s.byLoad = time.Duration(min(untilWorth, widest))
		}
		s.since, s.rows, s.rounds, s.roundTime = u, 0, 0, 0
	}
}

// spacing gives two, four or eight lines of the grid, as a rule, or 0 for every line.
func (s *spacer) spacing(now time.Time, grid time.Duration) (spacing time.Duration) {
	widest := min(s.byLoad, idleSpacing)
	if !s.changedAt.IsZero() && now.Sub(s.changedAt) > idleAfter {
		widest = idleSpacing
	}
	for wider := 2 * grid; 0 < wider && wider <= widest; wider *= 2 {
		spacing = wider
	}
	return spacing
}

// spacing is 0 while somebody waits for the marks: a handoff, or the clients that have a max_loss.
func (r *round) spacing() time.Duration {
	spacing := r.spacer.spacing(time.Now(), time.Duration(r.authority.Role.Grid))
	if spacing == 0 || r.store.Awaited() || r.store.Announced(r.authority.Role).Phase != fleet.Open {
		return 0
	}
	return spacing
}
