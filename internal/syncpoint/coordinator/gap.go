package coordinator

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// etcd may have been restored from a snapshot while all who had seen its later sync points lost their disks, or got older ones. Nothing can
// then tell that from an honest restart, and the next numbers may have been used. But one answer is right in both cases: to pass over them.
//
// A Listener whose server has run since the head would refuse one that has gone back (history.Remembers). So numbers are
// skipped only if no Listener has, and a majority of etcd's members may have restarted since the head was published.

// firstNumber gives the lowest number that the next marker may take, if its timestamp is u.
func (r *round) firstNumber(u fleet.Timestamp) uint64 {
	role, head := r.authority.Role, r.tail
	if head.Number != r.opening || slices.ContainsFunc(Listeners(role), func(node fleet.NodeName) bool { return !r.lacksHead[node] }) {
		return role.FirstNumber
	}
	ctx, cancel := context.WithTimeout(r.ctx, overheardTimeout)
	defer cancel()
	now := r.now()
	if r.etcdRanSince(ctx, role, head, now) {
		return role.FirstNumber
	}
	first := role.UnusedNumber(head, u, now)
	r.log.Warn("etcd has restarted, and no node remembers the last sync point, so the numbers that a restored etcd may have used are skipped",
		"last", head.Number, "next", first)
	return first
}
