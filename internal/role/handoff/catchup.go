package handoff

import (
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/lease"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/syncpoint/barrier"
)

// A failover has two fences. The first ends the leases, and freezes the secured watermark. The standby then applies what it has
// received, while the last lease runs out. The second fence ends the sync points, so the head becomes the point that is promoted.

// unaskedLoss is how much a failover may leave in the spools unasked, if it lies above the secured watermark and cannot be applied.
// The watermark trails the spools by about this much at worst.
const unaskedLoss = 500 * time.Millisecond

// reach is how far the standby could catch up, by the reports of the nodes that have made one.
func (s situation) reach() fleet.Timestamp {
	var nodes []fleet.NodeName
	held := map[fleet.NodeName]barrier.Secured{}
	for _, node := range s.Role.Nodes {
		if report, reported := s.Holding[node]; reported {
			if s.watermarkLost() {
				report.Earliest = 0 // an agent that has just started may take its node for one that is still being copied
			}
			nodes, held[node] = append(nodes, node), barrier.Secured{Earliest: report.Earliest, Through: report.Reach}
		}
	}
	return barrier.Watermark(nodes, held)
}

// stuck says why a node cannot apply, if one has said so.
func (s situation) stuck() string {
	for _, node := range s.Role.Nodes {
		if why := s.Holding[node].Stuck; why != "" {
			return fmt.Sprintf("%s to apply its spool: %s", node, why)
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

// watermarkLost reports whether an earlier etcd may have shown a higher watermark than this one does. A rebuild cannot restore
// it, but it cannot have been above the time of the rebuild.
func (s situation) watermarkLost() bool {
	return s.Role.FirstNumber != 0 && s.Secured.Through < s.Role.Identity.At
}

// keptAll: the head holds all that every node has received, or as much of it as can be had.
//
// Without an operator's consent the head is never below the secured watermark. That does not rest on the nodes' reports, which
// may be stale or missing. They only let the failover save what the watermark had not counted yet, as when there was no coordinator.
// If the watermark was lost with etcd, the reports are all that there is, so every node must make one.
func keptAll(s situation) (bool, string) {
	if s.Secured.Under < s.Role.Revision {
		return false, "etcd" // the watermark may have risen between that reading and the first fence
	}
	away, reach, stuck := s.Holding.Missing(s.Role.Nodes), s.reach(), s.stuck()
	secured := s.Head.U >= s.Secured.Through
	leaseOver := s.now.Sub(s.sawRevoked) >= lease.Outlast(s.Role.Lease)
	drained := len(away) == 0 && s.Head.U >= reach
	switch {
	case secured && drained,
		secured && !s.watermarkLost() && leaseOver && (len(away) > 0 || reach.Sub(s.Head.U) <= unaskedLoss),
		s.Handoff.AcceptLoss && leaseOver && (drained || len(away) > 0 || stuck != ""),
		s.Handoff.AcceptLoss && s.catchingUpFor() >= s.Handoff.Deadline:
		return true, ""
	case len(away) > 0:
		return false, "the agent of " + NameNodes(away) + " in the standby"
	case stuck != "":
		return false, stuck
	case drained:
		return false, "changes below the secured watermark that a spool has lost"
	}
	return false, "the standby to apply what it has received"
}

// consenting: the operator accepts a loss that whoever began the failover did not, or will wait less long for it.
func consenting(s situation) (bool, string) {
	sooner := s.catchingUpFor()+s.Request.Deadline < s.Handoff.Deadline-time.Second
	return s.Request.Kind == fleet.Failover && s.Request.AcceptLoss && (!s.Handoff.AcceptLoss || sooner), ""
}

func accept(s situation, m *store.Move) {
	m.ChangesRole = false // that would start every node's session again
	m.Handoff.AcceptLoss = true
	m.Handoff.Deadline = min(s.Handoff.Deadline, s.catchingUpFor()+s.Request.Deadline)
}

func closeLedger(s situation, m *store.Move) {
	m.Role.CatchingUp = false
	m.Handoff.Secured = max(s.Secured.Through, s.Head.U)
}

// fallingShort is the refusal for an operator who has not accepted a loss, once the standby has had its time to catch up. The
// failover itself goes on, since the leases cannot be given back.
func (m *Machine) fallingShort(now time.Time, v View, waitingFor string) error {
	waited := now.Sub(m.sawRevoked)
	if v.Handoff.Step() != fleet.CatchingUp || v.Handoff.AcceptLoss || m.Request.Kind != fleet.Failover ||
		waited < max(m.Request.Deadline, lease.Outlast(v.Role.Lease)) {
		return nil
	}
	goal := max(v.Secured.Through, situation{v, m, now}.reach())
	return problem.New(problem.Refused, "cannot promote %q without losing changes that it has received: it still waits for %s", v.Role.Standby, waitingFor).
		WithDetail("Sync point %d lacks the last %v of them. %s gets no more leases, so no cluster takes writes. The standby goes on "+
			"catching up, and is promoted as soon as it has.", v.Head.Number, goal.Sub(v.Head.U).Round(time.Millisecond), v.Role.Primary).
		WithHint(`Mend what holds it up, and run this again to follow it. To promote the newest sync point instead, add --accept-loss; ` +
			`"tidemark unapplied" then lists what was left out.`)
}
