package handoff

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
)

// This file has the moves that narrow a failover's catching up, when aiming at all that was received would reach nothing. Each
// changes the role record, so the coordinator and every session start again under the new fleet.Aim. Neither lets the second
// fence close any lower: keptAll alone decides that.

// beforeJoining is a line up to which these latecomers have had no share in any transaction, and which is above all that was secured
// without them. As a rule that is the watermark. If that was lost with etcd it cannot rise again while they are being copied, so the
// time at which they joined takes its place.
func (s situation) beforeJoining(latecomers []fleet.NodeName) fleet.Timestamp {
	if !s.watermarkLost() || len(latecomers) == 0 {
		return s.Secured.Through
	}
	joined := s.Role.AddedAt[latecomers[0]]
	for _, node := range latecomers {
		joined = min(joined, s.Role.AddedAt[node])
	}
	return max(s.Secured.Through, s.Role.Grid.Floor(joined))
}

// heldByLatecomers: the watermark is ahead of the ledger, and a node that joined after it cannot take part in a sync point, as a
// rule because its first copy is not complete. A latecomer that can take part is left in, since more is kept that way.
func heldByLatecomers(s situation) (bool, string) {
	goal := s.beforeJoining(s.Latecomers())
	if s.Secured.Under < s.Role.Revision || len(s.Role.Aim.Without) > 0 || s.Head.U >= goal {
		return false, ""
	}
	return slices.ContainsFunc(s.Latecomers(), func(node fleet.NodeName) bool {
		report, reported := s.Holding[node]
		if !reported {
			return s.leaseOver() || s.pastDeadline()
		}
		return report.Stuck != "" || s.reach() < goal
	}), ""
}

// leaveOut has the others catch up to the watermark, and no further. The latecomers stay members until the swap retires them.
func leaveOut(s situation, m *store.Move) {
	m.AtHead = s.Head.Number // a newer sync point would cover them
	m.Role.Aim = fleet.Aim{Through: s.beforeJoining(s.Latecomers()), Without: s.Latecomers()}
	note(m, "it goes on without "+NameNodes(m.Role.Aim.Without)+", which joined after the secured watermark")
}

// avoids reports whether the standby is on its way to a line below one that fails.
func (s situation) avoids(failsAt fleet.Timestamp) bool {
	return s.Head.U < s.Role.Aim.Through && s.Role.Aim.Through < failsAt
}

// nearer gives the next line to try below the lowest that is known to fail, or a zero Aim if none is. A statement's own line is
// known. Rows are folded before they are applied, so theirs is found by halving.
func (s situation) nearer() fleet.Aim {
	aim := s.Role.Aim
	exact := false
	for _, node := range s.Role.Covering() {
		report := s.Holding[node]
		if report.FailsAt <= s.Head.U {
			continue
		}
		if aim.FailsAt == 0 || report.FailsAt < aim.FailsAt {
			aim.FailsAt = report.FailsAt
			exact = report.FailsFirstThere
		}
	}
	switch {
	case aim.FailsAt == 0:
		return fleet.Aim{}
	case exact:
		aim.Through = s.Role.Grid.Floor(aim.FailsAt - 1)
	default:
		aim.Through = s.Role.Grid.Floor(s.Head.U + (aim.FailsAt-s.Head.U)/2)
	}
	furthest := aim.FailsAt - 1
	if len(aim.Without) > 0 {
		furthest = min(furthest, s.beforeJoining(aim.Without))
	}
	// No sync point can lie on an unsound line. With no sound one left, the aim is the head.
	aim.Through = max(s.order().Near(s.verdicts(), s.Head.U+1, min(aim.Through, furthest), furthest), s.Head.U)
	return aim
}

// canGetNearer: the failover is about to give up on a change that fails, and there may be good ones before it in its batch. Until
// then the standby keeps trying the whole batch, so that whoever mends the cause loses nothing.
func canGetNearer(s situation) (bool, string) {
	aim := s.nearer()
	givingUp := s.Role.Aim.FailsAt != 0 || s.givesUpAtOnce() && s.stuck() != "" || s.Handoff.AcceptLoss && s.pastDeadline()
	return givingUp && s.Secured.Under >= s.Role.Revision && aim.Through > s.Head.U && !s.avoids(aim.FailsAt), ""
}

// atLastGoodLine reports whether narrowing has gone as far as it can.
func (s situation) atLastGoodLine() bool {
	return s.Role.Aim.FailsAt != 0 && s.nearer().Through <= s.Head.U
}

func narrow(s situation, m *store.Move) {
	m.Role.Aim = s.nearer()
	note(m, "a change cannot be applied, so it aims at "+m.Role.Aim.Through.Time().Format("15:04:05.000 MST"))
}

// note explains the entry that a move adds to the timeline.
func note(m *store.Move, text string) { m.Handoff.Timeline[len(m.Handoff.Timeline)-1].Note = text }
