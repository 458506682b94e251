package fleet

import "time"

// HandoffKind tells a planned handoff from a forced one.
type HandoffKind string

// The two kinds.
const (
	Switchover HandoffKind = "switchover"
	Failover   HandoffKind = "failover"
)

// Step is how far a handoff has come. It is finer than the role's Phase, because every change of the role record
// restarts replication.
type Step string

// The steps. internal/role/handoff has the table of moves between them.
const (
	Unbegun    Step = ""
	Announced  Step = "announced"   // the primary still takes writes
	Sealing    Step = "sealing"     // its nodes refuse new writes and finish the rest
	CatchingUp Step = "catching_up" // the epoch gets no more leases, and the standby applies what it has received
	Closed     Step = "closed"      // the epoch gets no more leases and no more sync points
	Swapped    Step = "swapped"     // the new primary's nodes are opening
	Done       Step = "done"
	Aborting   Step = "aborting" // the old primary's nodes are opening again
	Aborted    Step = "aborted"
)

// Handoff is the durable record of one attempt to end an epoch. It stays in etcd as the audit trail.
type Handoff struct {
	Epoch Epoch       `json:"epoch"` // the one that it ends; the next is always one higher
	Kind  HandoffKind `json:"kind"`
	From  ClusterName `json:"from"`
	To    ClusterName `json:"to"`
	// Deadline is how long a switchover may take, or how long the standby may catch up in a failover.
	Deadline time.Duration `json:"deadline_ns,omitempty"`
	Consent
	// Automatic says that a coordinator began this failover, and no operator.
	Automatic bool `json:"automatic,omitempty"`
	// Secured is the secured watermark when a failover revoked the leases. It is noted when the catching up ends.
	Secured Timestamp `json:"secured,omitempty"`
	// Dropped are the nodes that a failover retired, because they were still being added.
	Dropped []NodeName `json:"dropped,omitempty"`
	// Course and Target are what the operator of a failover chose. Without a Target it promotes the last sync point.
	Course Course `json:"course,omitempty"`
	Target Marker `json:"target,omitzero"`
	// At is the time that the operator named, if Target was chosen by one.
	At Timestamp `json:"at,omitempty"`
	// Point is the sync point from whose rows the new reign started.
	Point Marker `json:"point,omitzero"`
	// Fork is the number of the record that the failover appended to the ledger, if it went back.
	Fork uint64 `json:"fork,omitempty"`
	// Damaged are the tables that were in quarantine, and that the operator of a failover accepted.
	Damaged []string `json:"damaged,omitempty"`
	// RunsBeforeSeal says that the switchover stops no write until that hook has succeeded.
	RunsBeforeSeal bool `json:"runs_before_seal,omitempty"`
	// Reason says why a switchover was aborted.
	Reason   string  `json:"reason,omitempty"`
	Timeline []Entry `json:"timeline"`

	// Revision is etcd's revision of this value. It is not stored.
	Revision int64 `json:"-"`
}

// Entry says when a handoff took a step, by the wall clock of the process that took it.
type Entry struct {
	Step Step      `json:"step"`
	At   time.Time `json:"at"`
	By   string    `json:"by"`
	// Note says what changed, if the step is the same as the one before.
	Note string `json:"note,omitempty"`
}

// Step is the last one taken.
func (h Handoff) Step() Step {
	if len(h.Timeline) == 0 {
		return Unbegun
	}
	return h.Timeline[len(h.Timeline)-1].Step
}

// Over reports whether nothing is left to do.
func (h Handoff) Over() bool { return h.Step() == Done || h.Step() == Aborted }

// AwaitsRejoin reports whether the standby is a deposed primary that has not followed the new one yet.
func (r Role) AwaitsRejoin(head Marker) bool { return r.Diverged && head.Epoch < r.Reign }
