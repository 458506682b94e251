package lease

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
)

// A life of a server lasts from a start or a promotion to the next, and is named by its incarnation. A primary's disk
// remembers the lives that have written to it. Unlike the numbers of timelines, those names never repeat.

// Lacks says how a primary's disk falls short of what its node showed at its last renewal, or gives "" if it does not.
// Everything that trusts such a disk to hold the node's acknowledged commits must ask this first.
func Lacks(ctx context.Context, q database.Querier, o Observation, incumbent store.Incumbent) (string, error) {
	if incumbent.Ceiling > o.Vouched {
		return fmt.Sprintf("its disk is %v older than the one that the node last showed", incumbent.Ceiling.Sub(o.Vouched)), nil
	}
	if len(o.CutShort) > 0 {
		return cutShort(o), nil
	}
	if lack, err := lacksRecorded(ctx, q, incumbent.Heard); lack != "" || err != nil {
		return lack, err
	}
	// The age is not enough. A leader that was replaced while it slept goes on writing to its disk when it wakes.
	if incumbent.Leased.Incarnation == "" {
		return "", nil
	}
	_, found, err := lastMarkOf(ctx, q, incumbent.Leased)
	if err != nil || found {
		return "", err
	}
	return fmt.Sprintf("its disk has nothing of what server %q wrote under the node's last lease", incumbent.Leased.Server), nil
}

const takenBack = "its machine was taken back with its memory, to before something that it had told another machine"

func cutShort(o Observation) string {
	if slices.Contains(o.CutShort, o.Incarnation) {
		return takenBack
	}
	return "its log ends before a commit that its machine remembers having acknowledged"
}

// requireWholeLog refuses a primary's disk that its own machine knows to be short. That needs no record in etcd, so it also holds
// before the node's first lease, and after a rebuild from nothing.
func requireWholeLog(o Observation, role fleet.Role) error {
	if len(o.CutShort) == 0 || o.Side != fleet.Primary || o.Reign != role.Reign {
		return nil
	}
	refusal := oldDisk(o.Leader.Server).WithDetail("It is refused because %s.", cutShort(o))
	if o.Epoch == 0 { // the standby has nothing of this node, so a failover is no way forward
		return refusal.WithHint(`Bring back the node's own disk, or promote its synchronous replica. To go on without those commits, ` +
			`run there: SET tidemark.internal = on; UPDATE tidemark.lives SET cut_short = false`)
	}
	return refusal
}

// lacksShipped says how a primary's disk falls short of what its twin is known to hold, or gives "" if it does not.
//
// Only an admitted life ships its log. So the standby can hold nothing beyond the last mark of the incumbent's life, and
// marks that the disk has logged in later lives prove nothing.
func lacksShipped(ctx context.Context, env Env, q database.Querier, role fleet.Role, incumbent store.Incumbent) (string, error) {
	if incumbent.Incarnation == "" {
		return "", nil // etcd has been rebuilt, and its ceiling stands for the ledger's head
	}
	now, err := env.Store.Standing(ctx, role.Epoch)
	if err != nil {
		return "", err
	}
	if now.Role.Reign != role.Reign || now.Secured.Through <= role.Base.U ||
		slices.Contains(now.Role.Uncovered(now.Head.Marker, now.Head.Under), env.Server.Node) {
		return "", nil // nothing is known to have come from this node in this reign
	}
	lastMark, found, err := lastMarkOf(ctx, q, incumbent.Leader)
	if err == nil && !found {
		// The incumbent's first write never reached this disk, so the last life that had a lease has to stand in for it.
		lastMark, found, err = lastMarkOf(ctx, q, incumbent.Leased)
	}
	if err != nil || !found || lastMark >= now.Secured.Through {
		return "", err
	}
	return fmt.Sprintf("its log ends %v before what the standby holds of it", now.Secured.Through.Sub(lastMark)), nil
}

// lastMarkOf gives the last mark that a disk had logged when a life ended, if that life ever wrote to it.
func lastMarkOf(ctx context.Context, q database.Querier, life store.Leader) (mark fleet.Timestamp, found bool, err error) {
	err = q.QueryRow(ctx, `SELECT coalesce(mark, 0), mark IS NOT NULL FROM tidemark.lease_life($1) mark`, life.Incarnation).Scan(&mark, &found)
	return mark, found, err
}
