package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// etcd may have been restored from a snapshot while all who had seen its later sync points lost their disks. Nothing can then tell that
// from an honest restart, and the next numbers may have been used. But one answer is right in both cases: to pass over them.
//
// A Listener that has stored the head's proposal has kept its disk since then, and would refuse a head that has gone back. So numbers are
// skipped only if no Listener has, and a majority of etcd's members may have restarted since the head was published.

// firstNumber gives the lowest number that the next marker may take, if its timestamp is u.
func (r *round) firstNumber(u fleet.Timestamp) uint64 {
	role, head := r.authority.Role, r.tail
	// A head that came from an earlier reign or from a rebuild was never proposed to these nodes.
	proposed := head.Number > role.FirstNumber && head.Epoch >= role.Reign && head.Number != role.Base.Number
	if head.Number != r.opening || !proposed || slices.ContainsFunc(Listeners(role), func(node fleet.NodeName) bool { return !r.lacksHead[node] }) {
		return role.FirstNumber
	}
	ctx, cancel := context.WithTimeout(r.ctx, overheardTimeout)
	defer cancel()
	now := r.now()
	if age := now.Sub(head.Time); age > 0 && r.etcdRanFor(ctx, age) {
		return role.FirstNumber
	}
	// Each sync point takes a line of the grid, and none that was lost can lie above the present. Timestamps may run ahead of it.
	lead := max(head.U.Time().Sub(head.Time), 0)
	first := head.Number + uint64(max(u, fleet.TimestampAt(now.Add(lead))).Sub(head.U)/time.Duration(role.Grid)) + 1
	r.log.Warn("etcd has restarted, and no node remembers the last sync point, so the numbers that a restored etcd may have used are skipped",
		"last", head.Number, "next", first)
	return first
}
