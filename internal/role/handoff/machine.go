// Package handoff moves the primary role from one cluster to the other.
//
// A handoff is a record in etcd and a table of moves. Each move is one compare-and-swap, so any number of processes may
// drive the same handoff at once, and any of them may die at any point. No move changes a database: agents watch
// the records, do their node's part (package reign), and report it. A report that a node has sealed is checked with its servers.
//
// The invariant: a reign starts only when the one before it can commit nothing more, either because every node has
// sealed, or because every lease has run out. model/handoff.pml checks the same moves under the same names.
package handoff

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/store"
)

// View is what a driver has heard. Its parts may be stale, each by its own amount. That can delay a move or make etcd
// refuse it, but no guard on which a promise rests turns false again once it has been true.
type View struct {
	store.Standing
	Sealed  store.Reports // in the epoch that ends
	Drains  Drains        // of that epoch, as the servers themselves tell it
	Opened  store.Reports // in the next
	Holding store.Reports // of the standby's nodes, after a failover's first fence
	// Quarantined is read only when a switchover is about to seal or close, or a failover's second fence to close.
	Quarantined []store.DamagedTable
	// BeforeSeal is heard only by a process that has that hook.
	BeforeSeal store.HookRun
}

// Request is what an operator asked for. A process that only finishes the handoffs of others has none.
type Request struct {
	Kind     fleet.HandoffKind
	Deadline time.Duration
	Damaged  []string // the tables that the operator of a failover accepts as they are
	// Course and Target are set if a failover is to lead elsewhere than to the standby's last sync point.
	Course fleet.Course
	Target fleet.Marker
	// At is the time by which the operator chose Target, if they named one.
	At fleet.Timestamp
	// Basis is what Course and Target were chosen on.
	Basis Basis
	// FirstNumber raises the role record's.
	FirstNumber uint64
	// RunsBeforeSeal goes into the record of a switchover.
	RunsBeforeSeal bool
	fleet.Consent
}

// Machine decides the moves of the handoff that ends one epoch. It does no I/O and reads no clock.
type Machine struct {
	Epoch   fleet.Epoch
	Request Request
	By      string // who this process is, for the timeline

	// Pulse is what this process saw of the primary's leases before the handoff began. It may be zero.
	Pulse lease.Pulse
	// Recheck is what Drive asks before it makes a move.
	Recheck *Recheck
	// Hooks is nil in a process that runs none.
	Hooks *Hooks

	// quietSince is Pulse.QuietSince, once etcd refuses renewals and has shown that it allowed none after that.
	quietSince time.Time
	// renewals are the old primary's last. They are nil until they have been read after the revocation.
	renewals store.Renewals
	// When this process first saw that the handoff had begun, and that the leases had been revoked.
	sawBegun, sawRevoked time.Time
	// progress is the newer of the revisions of the ledger's head and the role record, and sawProgress is when that last changed.
	progress    int64
	sawProgress time.Time
	// sawQuarantine is when View.Quarantined was read.
	sawQuarantine time.Time
	// doubt is why Recheck has refused to close a switchover. This process then only aborts it.
	doubt error
}

// situation is what guards and effects look at.
type situation struct {
	View
	*Machine
	now time.Time
}

// move is one row of the table.
type move struct {
	name string
	from []fleet.Step
	to   fleet.Step
	// when says whether the move may be made. If not, it may say what it is waiting for.
	when func(situation) (ok bool, waitingFor string)
	// effect changes the records beyond the step itself.
	effect func(situation, *store.Move)
}

type steps = []fleet.Step

// moves is the whole protocol. The first row that fits is taken.
var moves = []move{
	{"choose", steps{fleet.Unbegun, fleet.Announced, fleet.Sealing, fleet.CatchingUp}, fleet.Closed, chosen, choose},
	{"revoke", steps{fleet.Unbegun, fleet.Announced, fleet.Sealing}, fleet.CatchingUp, requested(fleet.Failover), revoke},
	{"leave out", steps{fleet.CatchingUp}, fleet.CatchingUp, heldByLatecomers, leaveOut},
	{"narrow", steps{fleet.CatchingUp}, fleet.CatchingUp, canGetNearer, narrow},
	{"accept damage", steps{fleet.CatchingUp}, fleet.CatchingUp, acceptingDamage, acceptDamage},
	{"accept indexes", steps{fleet.CatchingUp}, fleet.CatchingUp, acceptingIndexes, acceptIndexes},
	{"accept unarchived", steps{fleet.CatchingUp}, fleet.CatchingUp, acceptingUnarchived, acceptUnarchived},
	{"close", steps{fleet.CatchingUp}, fleet.Closed, mayClose, closeLedger},
	{"accept", steps{fleet.CatchingUp}, fleet.CatchingUp, consenting, accept},
	{"announce", steps{fleet.Unbegun}, fleet.Announced, requested(fleet.Switchover), announce},
	{"abort", steps{fleet.Announced, fleet.Sealing}, fleet.Aborting, metDamage, reopenForDamage},
	{"close", steps{fleet.Sealing}, fleet.Closed, caughtUp, closeEpoch},
	{"abort", steps{fleet.Announced, fleet.Sealing}, fleet.Aborting, overdue, reopen},
	{"abort", steps{fleet.Announced}, fleet.Aborting, hookFailed, reopenForHook},
	{"seal", steps{fleet.Announced}, fleet.Sealing, readyToSeal, nil},
	{"accept indexes", steps{fleet.Closed}, fleet.Closed, acceptingIndexes, acceptIndexes},
	{"swap", steps{fleet.Closed}, fleet.Swapped, silenced, swap},
	{"finish", steps{fleet.Swapped}, fleet.Done, allOpen, nil},
	{"accept indexes", steps{fleet.Swapped}, fleet.Swapped, acceptingIndexes, acceptIndexes},
	{"accept gaps", steps{fleet.Swapped}, fleet.Swapped, acceptingGaps, acceptGaps},
	{"accept unarchived", steps{fleet.Swapped}, fleet.Swapped, acceptingUnarchived, acceptUnarchived},
	{"finish", steps{fleet.Aborting}, fleet.Aborted, allOpen, nil},
}

// Decision is a move to make, or else what the handoff is waiting for.
type Decision struct {
	Name       string
	Move       store.Move
	WaitingFor string
	// Outdated says that the request can no longer be made, because its Basis does not hold, a removal has left no members, or the standby has been paused.
	Outdated bool
}

// Step decides what to do now. Call it whenever the view changes, and as time passes.
func (m *Machine) Step(now time.Time, v View) (d Decision) {
	step := v.Handoff.Step()
	if step != fleet.Unbegun && m.sawBegun.IsZero() {
		m.sawBegun = now
	}
	if (step == fleet.CatchingUp || step == fleet.Closed) && m.sawRevoked.IsZero() {
		m.sawRevoked = now
	}
	if revision := max(v.Head.Revision, v.Role.Revision); revision > m.progress {
		m.progress = revision
		m.sawProgress = now
	}
	s := situation{v, m, now}
	if !s.consistent() {
		return Decision{WaitingFor: "etcd"}
	}
	for _, row := range moves {
		if !slices.Contains(row.from, step) {
			continue
		}
		ok, waitingFor := row.when(s)
		if !ok {
			d.WaitingFor += waitingFor
			continue
		}
		if row.name == "choose" && !m.Request.holds(v) || step == fleet.Unbegun && len(v.Role.Nodes) == 0 || row.name == "announce" && v.Role.Paused() {
			return Decision{Outdated: true}
		}
		next := store.Move{Handoff: v.Handoff, Role: v.Role}
		next.Handoff.Epoch = m.Epoch
		next.Handoff.Timeline = append(slices.Clone(v.Handoff.Timeline), fleet.Entry{Step: row.to, At: now.Round(0).UTC(), By: m.By})
		if step == fleet.Unbegun {
			next.HeadSince = v.Head.Revision
		}
		if row.effect != nil {
			next.ChangesRole = true
			row.effect(s, &next)
		}
		return Decision{Name: row.name, Move: next}
	}
	return d
}

// consistent reports whether the role record is the one that goes with the handoff's step.
func (s situation) consistent() bool {
	switch s.Handoff.Step() {
	case fleet.Unbegun:
		return s.Role.Epoch == s.Epoch && s.Role.Phase == fleet.Open
	case fleet.Announced, fleet.Sealing:
		return s.Role.Epoch == s.Epoch && s.Role.Phase == fleet.Draining
	case fleet.CatchingUp, fleet.Closed:
		return s.Role.Epoch == s.Epoch && s.Role.Phase == fleet.Revoked && s.Role.CatchingUp == (s.Handoff.Step() == fleet.CatchingUp)
	}
	return s.Role.Epoch > s.Epoch
}

func requested(kind fleet.HandoffKind) func(situation) (bool, string) {
	return func(s situation) (bool, string) { return s.Request.Kind == kind, "" }
}

const (
	// A sync point is fresh if the standby's clock was no further than this beyond U when it was published.
	freshWithin = 500 * time.Millisecond
	// longestCatchUp bounds the wait for a fresh one, which a slow link or a wrong clock may never give.
	longestCatchUp = 5 * time.Second
)

// flowing: the announcement restarted every stream. Writes stop only once a sync point has been published since, which
// leaves them alone if the standby is stuck. The first such point is as old as the restart was long, and what the standby
// still lacks when writes stop lies inside the gap. So we wait a little for a fresh one.
func flowing(s situation) (bool, string) {
	if s.Head.Revision <= s.Role.Revision {
		return false, "a new sync point"
	}
	// A driver that could not confirm the seals would stop the writes for nothing.
	if silent := s.Drains.lacking(s.Role.Nodes, func(d Drain) bool { return d.Answers }); len(silent) > 0 {
		return false, "the leader of " + NameNodes(silent) + " to answer" + s.Drains[silent[0]].because()
	}
	return s.Head.D.Sub(s.Head.U) <= freshWithin || s.elapsed() >= min(s.Handoff.Deadline/10, longestCatchUp), "the standby to catch up"
}

// caughtUp: no node will commit again, and the head holds all that they did commit. It takes both words. The report in etcd
// keeps a server that lacks the seal from ever getting a lease, and the server's word keeps a stolen key from forging it.
func caughtUp(s situation) (bool, string) {
	if s.doubt != nil {
		return false, fmt.Sprintf("etcd and the standby to agree (%v)", s.doubt)
	}
	if missing := s.Sealed.Missing(s.Role.Nodes); len(missing) > 0 {
		return false, NameNodes(missing) + " to finish the commits in flight"
	}
	if unconfirmed := s.Drains.lacking(s.Role.Nodes, func(d Drain) bool { return d.Clock != 0 }); len(unconfirmed) > 0 {
		return false, "the leader of " + NameNodes(unconfirmed) + " to confirm the seal that was reported for it" + s.Drains[unconfirmed[0]].because()
	}
	var last fleet.Timestamp
	for _, node := range s.Role.Nodes {
		last = max(last, s.Sealed[node].Clock, s.Drains[node].Clock)
	}
	return s.Head.U >= last, "the standby to reach the last commit"
}

// elapsed is how long the handoff has taken. The wall clock counts the time that earlier drivers spent, and this process's
// own clock ends a wait if the wall clock is wrong.
func (s situation) elapsed() time.Duration {
	return max(s.now.Sub(s.Handoff.Timeline[0].At), s.now.Sub(s.sawBegun))
}

// overdue leaves some of the deadline for what follows. An abort is always safe.
func overdue(s situation) (bool, string) {
	return s.elapsed() >= s.Handoff.Deadline-min(s.Handoff.Deadline/10, 3*time.Second), ""
}

// silenced: the old primary can acknowledge nothing more. A switchover is closed only when every node has sealed. A
// failover waits on this process's own clock, because no other process's word about the time can be trusted.
func silenced(s situation) (bool, string) {
	if !s.quietSince.IsZero() && s.outlasted(s.quietSince) {
		return true, ""
	}
	return s.Handoff.Kind == fleet.Switchover || s.leaseOver(), "the last lease to run out"
}

// outlasted reports whether every lease that was allowed before a time has ended.
func (s situation) outlasted(since time.Time) bool {
	return s.now.Sub(since)-s.Pulse.Slew.Gained >= lease.Outlast(s.Role.Lease)
}

// allOpen also holds once a later handoff has begun, since no node will report for this one after that.
func allOpen(s situation) (bool, string) {
	missing := s.Opened.Missing(s.Role.Nodes)
	return len(missing) == 0 || s.Role.Epoch > s.Epoch+1, NameNodes(missing) + " to open"
}

func begin(s situation, m *store.Move, phase fleet.Phase) {
	m.Role.FirstNumber = max(m.Role.FirstNumber, s.Request.FirstNumber)
	m.Handoff.Kind, m.Handoff.From, m.Handoff.To = s.Request.Kind, s.Role.Primary, s.Role.Standby
	m.Handoff.Consent = s.Request.Consent
	m.Handoff.AcceptOutdatedIndexes = s.Request.acceptsIndexes(m.Handoff)
	m.Role.Phase = phase
	m.Role.Pause = fleet.Pause{} // only a failover begins under one
}

func announce(s situation, m *store.Move) {
	begin(s, m, fleet.Draining)
	m.Handoff.RunsBeforeSeal = s.Request.RunsBeforeSeal
	m.Handoff.Deadline = s.Request.Deadline
}

func revoke(s situation, m *store.Move) {
	begin(s, m, fleet.Revoked)
	m.Role.CatchingUp = true
	m.Handoff.Damaged = s.Request.Damaged
	m.Handoff.Deadline = s.Request.Deadline
}

func closeEpoch(_ situation, m *store.Move) { m.Role.Phase = fleet.Revoked }

// reopen starts a new epoch, because a seal is for good and some are already made or on their way.
func reopen(s situation, m *store.Move) {
	_, waitingFor := caughtUp(s)
	if s.Handoff.Step() == fleet.Announced {
		_, waitingFor = readyToSeal(s)
	}
	m.Handoff.Reason = "it was still waiting for " + waitingFor
	m.Role.Epoch, m.Role.Phase = s.Epoch+1, fleet.Open
}

// swap takes the head that it has heard of as the base. etcd refuses the move if that is not the last.
func swap(s situation, m *store.Move) {
	r := &m.Role
	r.Epoch, r.Reign, r.Phase = s.Epoch+1, s.Epoch+1, fleet.Open
	r.Primary, r.Standby = s.Handoff.To, s.Role.Primary
	if s.Handoff.Course == fleet.Again {
		r.Standby = s.Role.Standby
	}
	r.Base, r.Diverged, r.EarlierLoss = s.Head.Marker, s.Handoff.Kind == fleet.Failover, s.Role.LastLoss()
	r.LostWatermark = 0
	r.Reversals = s.Role.ReversalsAfter(s.Head.Marker, s.Handoff.Course)
	setOrigin(s, m)
	// A node that was still joining has no state at the base. It could never open, and would hold up every sync point.
	for _, node := range s.Role.Uncovered(s.Head.Marker, s.Head.Under) {
		*r = r.Abandon(node)
		m.Handoff.Dropped = append(m.Handoff.Dropped, node)
	}
	switch s.Handoff.Course {
	case fleet.Back:
		*r = r.Reinstate(s.Role.Dropped)
		r.Dropped = m.Handoff.Dropped
	case fleet.Across:
		r.Dropped = m.Handoff.Dropped
	}
}

// NameNodes names a few nodes, and counts the rest.
func NameNodes(nodes []fleet.NodeName) string {
	const most = 3
	var names []string
	for _, node := range nodes[:min(len(nodes), most)] {
		names = append(names, string(node))
	}
	if len(nodes) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), len(nodes)-most)
	}
	return strings.Join(names, ", ")
}
