package handoff

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/syncpoint/barrier"
)

// A failover has two fences. The first ends the leases, and freezes the secured watermark. The standby then applies what it has
// received, while the last lease runs out. The second fence ends the sync points, so the head becomes the point that is promoted.

// unaskedLoss is how much a failover may leave in the spools unasked, if it lies above the secured watermark and cannot be applied.
// The watermark trails the spools by about this much at worst.
const unaskedLoss = 500 * time.Millisecond

// longestStandstill is how long a failover that has narrowed its aim, and is past its deadline, still waits for the next sync
// point. It is several times what a full batch takes.
const longestStandstill = 15 * time.Second

// reach is how far the standby could catch up, by the reports of the nodes that have made one.
func (s situation) reach() fleet.Timestamp {
	var nodes []fleet.NodeName
	held := map[fleet.NodeName]barrier.Secured{}
	for _, node := range s.Role.Covering() {
		if report, reported := s.Holding[node]; reported {
			if s.watermarkLost() {
				report.Earliest = 0 // an agent that has just started may take its node for one that is still being copied
			}
			nodes, held[node] = append(nodes, node), barrier.Secured{Earliest: report.Earliest, Through: report.Reach, Sound: report.Sound}
		}
	}
	reach := barrier.Watermark(nodes, held, s.order())
	if len(s.Role.Aim.Without) > 0 {
		return s.order().Highest(s.verdicts(), 0, min(reach, s.beforeJoining(s.Role.Aim.Without)))
	}
	return reach
}

func (s situation) order() barrier.Order { return barrier.OrderOf(s.Role, s.Secured.Through) }

// verdicts has the sound lines of each node that has made a report.
func (s situation) verdicts() (ofNodes []fleet.Runs) {
	for _, node := range s.Role.Covering() {
		if report, reported := s.Holding[node]; reported {
			ofNodes = append(ofNodes, report.Sound)
		}
	}
	return ofNodes
}

// stuck says why a node cannot apply, if one has said so.
func (s situation) stuck() string {
	for _, node := range s.Role.Covering() {
		if report := s.Holding[node]; report.Stuck != "" && !s.avoids(report.FailsAt) {
			return fmt.Sprintf("%s to apply its spool: %s", node, report.Stuck)
		}
	}
	return ""
}

// catchingUpFor is the time since the first fence. Like elapsed, it takes the longer of two clocks.
func (s situation) catchingUpFor() time.Duration {
	for _, entry := range s.Handoff.Timeline {
		if entry.Step == fleet.CatchingUp {
			return max(s.now.Sub(entry.At), s.now.Sub(s.sawRevoked))
		}
	}
	return 0
}

// owed is the highest secured watermark that anybody can have been shown, by this etcd or by one before a rebuild.
func (s situation) owed() fleet.Timestamp { return max(s.Secured.Through, s.Role.LostWatermark) }

// watermarkLost reports whether an earlier etcd may have shown a higher watermark than this one does.
func (s situation) watermarkLost() bool { return s.Secured.Through < s.Role.LostWatermark }

// keptAll: the head holds all that every node has received, or as much of it as can be had.
//
// Without an operator's consent the head is never below the secured watermark. That does not rest on the nodes' reports, which
// may be stale or missing. They only let the failover save what the watermark had not counted yet, as when there was no coordinator.
// If the watermark was lost with etcd, the rebuild's bound on it takes its place.
func keptAll(s situation) (bool, string) {
	if s.Secured.Under < s.Role.Revision {
		return false, "etcd" // the watermark may have risen between that reading and the first fence
	}
	away, reach, stuck := s.Holding.Missing(s.Role.Covering()), s.reach(), s.stuck()
	secured := s.Head.U >= s.owed()
	leaseOver := s.leaseOver()
	drained := len(away) == 0 && s.Head.U >= reach
	switch {
	case secured && drained,
		secured && leaseOver && (len(away) > 0 || reach.Sub(s.Head.U) <= unaskedLoss),
		s.givesUpAtOnce() && (drained || s.atLastGoodLine()),
		s.givesUpAtOnce() && (len(away) > 0 || stuck != "") && !s.copiedSinceHead(),
		s.outOfTime():
		return true, ""
	case len(away) > 0:
		return false, "the agent of " + NameNodes(away) + " in the standby"
	case stuck != "":
		return false, stuck
	case drained && s.watermarkLost():
		return false, "changes that may have been secured before etcd was rebuilt, and that not every spool has"
	case drained:
		return false, "changes below the secured watermark that a spool has lost"
	}
	return false, "the standby to apply what it has received"
}

func (s situation) leaseOver() bool { return s.outlasted(s.sawRevoked) }

func (s situation) pastDeadline() bool { return s.catchingUpFor() >= s.Handoff.Deadline }

// givesUpAtOnce reports whether an obstacle may end the catching up before the deadline.
func (s situation) givesUpAtOnce() bool { return s.Handoff.AcceptLoss && s.leaseOver() }

// copiedSinceHead reports whether a node has a new copy that can be part of a later sync point, but not of the head. Promoting
// the head would leave that node to the archive, if there is one, so an obstacle gets the whole deadline to pass.
func (s situation) copiedSinceHead() bool {
	return slices.ContainsFunc(s.Role.Covering(), func(node fleet.NodeName) bool {
		earliest := s.Holding[node].Earliest
		return earliest > s.Head.U+1 && earliest <= s.Secured.Through
	})
}

// outOfTime reports whether the deadline ends the catching up. A narrowed aim may only have been set at the deadline, so it is
// given up only once sync points have stopped coming.
func (s situation) outOfTime() bool {
	if !s.Handoff.AcceptLoss || !s.pastDeadline() {
		return false
	}
	return s.Role.Aim.Through == 0 || s.atLastGoodLine() || s.now.Sub(s.sawProgress) >= longestStandstill
}

// consenting: the operator accepts a loss that whoever began the failover did not, or will wait less long for it.
func consenting(s situation) (bool, string) {
	sooner := s.catchingUpFor()+s.Request.Deadline < s.Handoff.Deadline-time.Second
	return s.Request.Kind == fleet.Failover && s.Request.AcceptLoss && (!s.Handoff.AcceptLoss || sooner), ""
}

func accept(s situation, m *store.Move) {
	m.ChangesRole = false // that would start every node's session again
	m.Handoff.AcceptLoss = true
	note(m, s.By+" accepts the loss of what cannot be applied in time")
	m.Handoff.Deadline = min(s.Handoff.Deadline, s.catchingUpFor()+s.Request.Deadline)
}

func closeLedger(s situation, m *store.Move) {
	m.Role.CatchingUp = false
	m.Role.Aim = fleet.Aim{}
	if damaged := s.damaged(); len(damaged) > 0 {
		m.Handoff.Damaged = damaged
	}
	m.Handoff.Secured = max(s.Secured.Through, s.Head.U)
}

// NeedsConsent is the code for a failover that has begun, and cannot end now without a flag. It is no refusal, since writes have stopped.
const NeedsConsent problem.Code = "needs_consent"

// fallingShort is the refusal for an operator who has not accepted a loss, once the standby has had its time to catch up. The
// failover itself goes on, since the leases cannot be given back.
func (m *Machine) fallingShort(now time.Time, v View, waitingFor string) error {
	waited := now.Sub(m.sawRevoked)
	if v.Handoff.Step() != fleet.CatchingUp || v.Handoff.AcceptLoss || m.Request.Kind != fleet.Failover ||
		waited < max(m.Request.Deadline, lease.Outlast(v.Role.Lease)) {
		return nil
	}
	s := situation{v, m, now}
	goal := max(s.owed(), s.reach())
	return problem.New(NeedsConsent, "cannot promote %q without losing changes that it has received: it still waits for %s", v.Role.Standby, waitingFor).
		WithDetail("Sync point %d lacks the last %v of them. %s gets no more leases, so no cluster takes writes. The standby goes on "+
			"catching up, and is promoted as soon as it has.", v.Head.Number, goal.Sub(v.Head.U).Round(time.Millisecond), v.Role.Primary).
		WithHint(`Mend what holds it up, and run this again to follow it. To promote the newest sync point instead, add --accept-loss; ` +
			`"tidemark unapplied" then lists what was left out.`)
}
