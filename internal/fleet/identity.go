package fleet

import (
	"cmp"
	"crypto/rand"
	"math"
	"time"
)

// Identity names one life of the deployment's records in etcd. "tidemark init" and "tidemark rebuild" each draw a new one.
//
// etcd's own revisions cannot do this, because they start again in a new etcd, and repeat in one that was restored.
type Identity struct {
	ID string `json:"id"`
	// Since is the epoch that it began with, which is above that of every earlier identity.
	Since Epoch     `json:"since"`
	At    Timestamp `json:"at"`
	// Forced says that an operator made etcd anew from a minority of its members.
	Forced bool `json:"forced,omitempty"`
}

// NewIdentity draws one.
func NewIdentity(since Epoch, now time.Time) Identity {
	return Identity{ID: rand.Text(), Since: since, At: TimestampAt(now)}
}

// RoleVersion orders role records by their contents alone, so that it holds from one etcd to the next. The phase is no part
// of it. It is zero for no record.
type RoleVersion struct {
	Identity string
	Since    Epoch
	Epoch    Epoch
	// Reign decides between two records of one epoch. An etcd that was restored from the middle of a switchover aborts
	// it, and so reaches the same epoch with the old primary.
	Reign Epoch
	// Changes rises whenever a node is added or retired, at each pause and resumption, and at an upgrade. It is afterRemoval for the record that "tidemark remove" has emptied.
	Changes int
}

// afterRemoval puts the emptied record after every other of its epoch.
const afterRemoval = math.MaxInt32

// lastUncountedFormat is the last that added nothing to Changes. Each later one adds one more, and servers have stored the sums.
const lastUncountedFormat = 2

// Removed reports whether "tidemark remove" has emptied the record of its members. The primary may have no fence from then on.
func (r Role) Removed() bool { return r.Epoch != 0 && len(r.Nodes) == 0 }

// Version gives the record's place among all that the deployment has had.
func (r Role) Version() RoleVersion {
	v := RoleVersion{Identity: r.Identity.ID, Since: r.Identity.Since, Epoch: r.Epoch, Reign: r.Reign, Changes: len(r.Nodes) + 2*len(r.Retired) + r.PauseChanges}
	if r.Removed() {
		v.Changes = afterRemoval
	} else {
		v.Changes += max(r.Format-lastUncountedFormat, 0)
	}
	return v
}

// Compare is negative if v is the earlier one.
func (v RoleVersion) Compare(other RoleVersion) int {
	return cmp.Or(cmp.Compare(v.Since, other.Since), cmp.Compare(v.Epoch, other.Epoch), cmp.Compare(v.Reign, other.Reign), cmp.Compare(v.Changes, other.Changes))
}

// Outdates reports whether a server that knows v must not act on a record, because that record may name a deposed primary.
// A record that merely lists other nodes is harmless, unless the server knows of a removal: a failover under it would count on a fence
// that has been lifted.
func (v RoleVersion) Outdates(role Role) bool {
	other := role.Version()
	if v.Identity != other.Identity && v.Since == other.Since {
		return true
	}
	if v.Changes != afterRemoval {
		v.Changes = other.Changes
	}
	return v.Compare(other) > 0
}

// Led says under which record a server may have acknowledged writes. It is zero unless the server is a primary's, and has had a
// lease in its present reign.
type Led struct {
	Reign Epoch
	// IdentityAt is when the identity was drawn that the server knows, if it has had a lease under that one.
	IdentityAt Timestamp
}

// Contradicts reports whether a role record knows nothing of those writes, although it may rank higher.
//
// Two clusters that were each rebuilt without the other count their epochs apart, so their counts cannot be compared. Such a server
// therefore accepts no record of an earlier reign, and none from an etcd that was made before its own. An operator then decides
// between the two. A wrong clock can only cause a needless question, or leave the decision to the reigns.
func (l Led) Contradicts(role Role) bool {
	return l.Reign > role.Reign || l.IdentityAt > role.Identity.At
}

// HasForgotten reports whether a ledger that ends at head, under this record, has gone back behind a sync point that somebody saw
// in it. One from before the last rebuild does not count: it may lie in the gap, where no number is used again. Nor does one from
// before "tidemark init", which belongs to another deployment of the same name. The time of day tells those apart, since
// timestamps can be far ahead of it.
func (r Role) HasForgotten(seen, head Marker) bool {
	return seen.Number > head.Number && seen.Epoch >= r.Identity.Since && seen.D > head.D && TimestampAt(seen.Time) > r.Identity.At
}
