package rebuild

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// A rebuild without one cluster can keep a primary that the absent cluster had already replaced by a failover. The absent one then
// holds a later reign than the record names. It cannot step down into an earlier reign, and no rejoin would ever list its commits.
//
// So the primary that is kept begins a new reign, whose course is fleet.Back: it goes on with all that it has committed, and the
// other cluster is a deposed primary like any other. That is done as soon as a rebuild hears such a cluster, or at once if the
// operator says that it had been promoted.

// promotedUnseen finds a server of role's standby that has gone on into a reign which role does not know of.
func (e evidence) promotedUnseen(role fleet.Role) (record, bool) {
	for _, r := range e.servers {
		ahead := r.state.Reign > role.Reign || r.state.Reign == role.Reign && r.state.Side == fleet.Primary
		if r.Cluster == role.Standby && slices.Contains(role.Nodes, r.Node) && ahead {
			return r, true
		}
	}
	return record{}, false
}

// needsNewReign decides that for the newest record.
func (e evidence) needsNewReign(role fleet.Role, head fleet.Marker) bool {
	if _, found := e.promotedUnseen(role); found {
		return true
	}
	// If the standby still awaits its rejoin, a new reign would only cost it a copy.
	return e.promote == role.Primary && !role.AwaitsRejoin(head) && e.anyOpened(role.Reign)
}

// beginAnew makes the epoch of a rebuild's record the first of a reign.
func beginAnew(role *fleet.Role, head fleet.Marker) {
	role.Reversals = role.ReversalsAfter(head, fleet.Back)
	role.Reign = role.Epoch
	role.Course = fleet.Back
	role.Diverged = true
	role.Discard = false
	role.Fork = fleet.Fork{}
	role.Base = head
}

// raiseLostUntil notes that the new reign gives up what the other cluster has committed so far. That one's clocks may be ahead of this machine's.
func (e evidence) raiseLostUntil(role *fleet.Role) {
	role.LostUntil = max(role.LostUntil, fleet.TimestampAt(e.now))
	for _, r := range e.servers {
		if r.Cluster == role.Standby {
			role.LostUntil = max(role.LostUntil, r.state.Clock)
		}
	}
}

// raiseBase takes a later sync point as the base of a reign that has none of its own yet. A rebuild may have begun that reign without
// the cluster that holds the ledger. A failover through an etcd that had gone back names too old a base too, and the nodes have
// refused to open there. Nodes that went on with their own commits do not depend on the base.
func (e evidence) raiseBase(role *fleet.Role, head fleet.Marker) {
	if head.Epoch < role.Reign && head.Number > role.Base.Number && (role.Course == fleet.Back || !e.anyOpened(role.Reign)) {
		role.Base = head
	}
}
