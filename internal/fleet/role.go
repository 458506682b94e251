package fleet

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/release"
)

// Epoch numbers the spans in which one cluster may write. It starts at 1 and only rises.
type Epoch uint64

// ClusterName names one region's fleet.
type ClusterName string

// NodeName names a node and its twin.
type NodeName string

// ServerName names one PostgreSQL server, and the agent beside it.
type ServerName string

// Side is what a cluster is doing in a reign.
type Side string

// The two sides.
const (
	Primary Side = "primary"
	Standby Side = "standby"
)

// Phase is how far a handoff has come.
type Phase string

// The phases. docs/internals/architecture.md says what each node does in each.
const (
	Open     Phase = "open"
	Draining Phase = "draining"
	Revoked  Phase = "revoked"
)

// Role is the record in etcd that says who may write. It changes only by compare-and-swap.
type Role struct {
	Epoch   Epoch       `json:"epoch"`
	Phase   Phase       `json:"phase"`
	Primary ClusterName `json:"primary"`
	Standby ClusterName `json:"standby"`
	// Reign is the epoch in which Primary took over. An aborted switchover starts a new epoch but not a new reign.
	Reign Epoch `json:"reign"`
	// Base is the sync point from which the reign started, or zero for the first.
	Base Marker `json:"base"`
	// FirstEpoch is the epoch in which "tidemark init" began the deployment. The sync points of earlier epochs are from before a removal.
	FirstEpoch Epoch `json:"first_epoch,omitempty"`
	// Fork is set if the reign started from the rows of an earlier sync point. See Origin.
	Fork Fork `json:"fork,omitzero"`
	// Course is that of the failover that began the reign.
	Course Course `json:"course,omitempty"`
	// Discard says that a node of Primary may be restored from the archive in order to open, even if its tables are the only record
	// of some commits.
	Discard bool `json:"discard,omitempty"`
	// AcceptUnarchived says that a node of Primary may undo sync points that it cannot keep for the archive.
	AcceptUnarchived bool `json:"accept_unarchived,omitempty"`
	// Diverged says that the reign began with a failover, so Standby may hold commits beyond Base.
	Diverged bool `json:"diverged,omitempty"`
	// LostUntil is when that failover ended the reign before, whose commits beyond Base it gave up.
	LostUntil Timestamp `json:"lost_until,omitempty"`
	// Reversals counts the failovers since Base that turned back from a primary before it had a sync point. See Unsampled.
	Reversals int `json:"reversals,omitempty"`
	// EarlierLoss is the last failover before this reign. See LastLoss.
	EarlierLoss Loss `json:"earlier_loss,omitzero"`
	// CatchingUp is set in phase Revoked between a failover's two fences. The primary gets no more leases, but the standby
	// still applies what it has received, and publishes sync points.
	CatchingUp bool `json:"catching_up,omitempty"`
	// Aim is set only while CatchingUp, and only if the standby cannot apply all that it has received.
	Aim Aim `json:"aim,omitzero"`
	// Pause is set while the standby is held. PauseChanges counts the orders to pause and to resume, so that the later record can be told.
	Pause        Pause `json:"pause,omitzero"`
	PauseChanges int   `json:"pause_changes,omitempty"`
	// Nodes are the members, sorted. Every marker covers exactly these, less any that Aim leaves out.
	Nodes []NodeName `json:"nodes"`
	// Added are the members that came after the first ones, in that order.
	Added []NodeName `json:"added,omitempty"`
	// AddedAfter has, for each of those, the revision of the last record that lacked it.
	AddedAfter map[NodeName]int64 `json:"added_after,omitempty"`
	// AddedAt has, for each of those, its clock just before it joined. It has had no share in any transaction of the fleet up to then.
	// Unlike a revision, that outlives a rebuild. It is stored from format 3 on.
	AddedAt map[NodeName]Timestamp `json:"added_at,omitempty"`
	// Retired are the former members. They commit nothing more, and their names are not used again.
	Retired []NodeName `json:"retired,omitempty"`
	// Dropped are those of them that the reign's failover retired while they were being added. Their servers in Standby still hold
	// all that they committed, so the way back to that cluster makes them members again.
	Dropped []NodeName `json:"dropped,omitempty"`
	// Keepers has, for each of those that sync points have covered, the cluster that was the standby when it left. That
	// cluster's servers hold its last history, whatever handoffs have come since.
	Keepers map[NodeName]ClusterName `json:"keepers,omitempty"`
	// Grid is fixed for a reign, because both sides must agree on it.
	Grid Grid `json:"grid_ns"`
	// Lease is the longest lease that any server may be granted, and so what a successor must wait out.
	Lease time.Duration `json:"lease_ns"`
	// Identity changes only when etcd's records are made anew.
	Identity Identity `json:"identity,omitzero"`
	// FirstNumber is the lowest number that a new sync point may take. A rebuild sets it above every number that a lost
	// etcd may have published.
	FirstNumber uint64 `json:"first_number,omitempty"`
	// LostWatermark is set by a rebuild, for the rest of the reign. No earlier etcd has shown a secured watermark above it.
	LostWatermark Timestamp `json:"lost_watermark,omitempty"`
	// GossipedThrough was set by the upgrade to format 4. The lines up to it are from before the timekeepers, and need no verdict.
	GossipedThrough Timestamp `json:"gossiped_through,omitempty"`
	// RebuiltAt is when the last rebuild wrote the records. The etcd that took them was running by then.
	RebuiltAt Timestamp `json:"rebuilt_at,omitempty"`
	// Format is the deployment's: release.Format, or release.FormerFormat until "tidemark upgrade" has run.
	Format int `json:"format,omitempty"`

	// Revision is etcd's revision of this value. It is not stored.
	Revision int64 `json:"-"`
}

// Upgraded reports whether the deployment has this release's format. Until then processes and servers of the former release may be
// at work, so nothing is stored or sent that they would refuse or misread.
func (r Role) Upgraded() bool { return r.Format >= release.Format }

// Upgrade gives the same record in this release's format.
func (r Role) Upgrade() Role {
	r.Format = release.Format
	return r
}

// Aim narrows a failover's catching up to what can be had.
type Aim struct {
	// Through is the highest U that may be published.
	Through Timestamp `json:"through"`
	// Without are the newest members, if they came after the secured watermark and cannot take part. They may have had a share
	// in any later transaction, so Through is then never above that watermark.
	Without []NodeName `json:"without,omitempty"`
	// FailsAt is the lowest U up to which some node is known to be unable to apply, or 0.
	FailsAt Timestamp `json:"fails_at,omitempty"`
}

// Covering lists the members that a sync point covers if it is published under this record.
func (r Role) Covering() []NodeName {
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(n NodeName) bool { return slices.Contains(r.Aim.Without, n) })
}

// Awaits reports whether a node that is no member may be copied under this record, ahead of its joining.
func (r Role) Awaits(node NodeName) bool {
	return len(r.Nodes) > 0 && r.Phase != Revoked && !slices.Contains(r.Nodes, node) && !slices.Contains(r.Retired, node)
}

// NoteJoining gives the record with the clocks of nodes that it adds.
func (r Role) NoteJoining(nodes []NodeName, clocks []Timestamp) Role {
	at := map[NodeName]Timestamp{}
	maps.Copy(at, r.AddedAt)
	for i, node := range nodes {
		at[node] = clocks[i]
	}
	r.AddedAt = at
	return r
}

// Add gives the record that is to replace this one, with further members.
func (r Role) Add(nodes ...NodeName) Role {
	r.Nodes = slices.Sorted(slices.Values(slices.Concat(r.Nodes, nodes)))
	if r.Revision == 0 {
		return r // these are the first
	}
	after := map[NodeName]int64{}
	maps.Copy(after, r.AddedAfter)
	for _, node := range nodes {
		after[node] = r.Revision
	}
	r.Added, r.AddedAfter = slices.Concat(r.Added, nodes), after
	return r
}

// Retire gives the record with a member that the ledger's head covers moved to Retired.
func (r Role) Retire(node NodeName) Role {
	keepers := map[NodeName]ClusterName{node: r.Standby}
	maps.Copy(keepers, r.Keepers)
	r.Keepers = keepers
	return r.Abandon(node)
}

// Abandon is Retire for a member that no sync point has covered, and that therefore owes the archive nothing.
func (r Role) Abandon(node NodeName) Role {
	is := func(n NodeName) bool { return n == node }
	r.Nodes, r.Added = slices.DeleteFunc(slices.Clone(r.Nodes), is), slices.DeleteFunc(slices.Clone(r.Added), is)
	r.Retired, r.AddedAfter = append(slices.Clone(r.Retired), node), maps.Clone(r.AddedAfter)
	delete(r.AddedAfter, node)
	r.AddedAt = maps.Clone(r.AddedAt)
	delete(r.AddedAt, node)
	return r
}

// Reinstate gives the record with some abandoned nodes as members again. They count as just added.
func (r Role) Reinstate(nodes []NodeName) Role {
	if len(nodes) == 0 {
		return r
	}
	r.Retired = slices.DeleteFunc(slices.Clone(r.Retired), func(n NodeName) bool { return slices.Contains(nodes, n) })
	return r.Add(nodes...)
}

// Uncovered lists the members that were added after the ledger's head was published, under the record of this revision.
//
// The head's count of nodes shows that at least so many were, but one that has been retired since hides one. The revision
// is exact. An older release does not store it, so it may be 0.
func (r Role) Uncovered(head Marker, under int64) []NodeName {
	first := len(r.Added) - min(max(len(r.Nodes)-head.Nodes, 0), len(r.Added))
	for under != 0 && first > 0 && r.AddedAfter[r.Added[first-1]] >= under {
		first--
	}
	return r.Added[first:]
}

// Publishes reports whether sync points may be published under this record.
func (r Role) Publishes() bool { return r.Phase != Revoked || r.CatchingUp }

// Announces reports whether r is a later record that differs from prior only in that a switchover has begun.
func (r Role) Announces(prior Role) bool {
	if r.Phase != Draining || prior.Phase != Open || r.Epoch != prior.Epoch {
		return false
	}
	r.Phase, r.Revision = prior.Phase, prior.Revision
	return reflect.DeepEqual(r, prior)
}

// SideOf is the side that a cluster is on.
func (r Role) SideOf(cluster ClusterName) Side {
	if cluster == r.Primary {
		return Primary
	}
	return Standby
}
