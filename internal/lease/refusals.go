package lease

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
)

// The reasons for which a server may not lead.
const (
	// Deposed: another server of the node was promoted after this one, or has the node's data while this one has not.
	Deposed problem.Code = "deposed"
	// OldDisk: a primary's server lacks commits that it acknowledged.
	OldDisk problem.Code = "old_disk"
	// Unconfirmed: a primary's server went down with its machine, and the one that knows its last commit is away or has forgotten.
	Unconfirmed problem.Code = "disk_unconfirmed"
)

// Refusal says why the disk that was judged may not take writes. It is nil if that is whole.
func (v Verdict) Refusal(o Observation, incumbent store.Incumbent) error {
	me := o.Leader.Server
	switch v.Finding {
	case Whole:
		return nil
	case Lacking:
		return oldDisk(o, v.Why)
	}
	event := "its machine has restarted"
	if last := incumbent.Leased.Server; last != "" && last != me {
		event = fmt.Sprintf("it takes over from %q", last)
	}
	return problem.New(Unconfirmed, "cannot admit server %q yet: %s, and %s", me, event, v.Why).
		WithDetail("Nobody else knows whether the disk has the node's last commits.").
		WithHint(`Start what is away. If it or its disk is lost for good, run "tidemark unfence" to go on with the disk as it is.`)
}

// Pending is for a former primary, whose disk counts as lacking once nobody can vouch for it any more. It fails while one who could is silent.
func (v Verdict) Pending(server fleet.ServerName) error {
	if !v.Passing {
		return nil
	}
	return problem.New(Unconfirmed, "cannot tell yet whether server %q has all that its node acknowledged: its machine has restarted, and %s", server, v.Why).
		WithHint("Start what is away. If its machine is lost for good, start it on another, or take it out of the configuration.")
}

func oldDisk(o Observation, why string) error {
	refusal := problem.New(OldDisk, "cannot admit server %q: it may lack commits that its node acknowledged", o.Leader.Server).
		WithDetail("It is refused because %s.", why)
	if len(o.CutShort) > 0 && o.Epoch == 0 { // the standby has nothing of this node, so a failover is no way forward
		return refusal.WithHint(`Bring back the node's own disk, or promote its synchronous replica. To go on without those commits, ` +
			`run there: SET tidemark.internal = on; UPDATE tidemark.lives SET cut_short = false`)
	}
	return refusal.WithHint(`Bring back the node's own disk, or promote its synchronous replica and make this server anew from a base backup. If both are lost, run "tidemark failover".`)
}
