package agent

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
)

// nodesWithoutLease watches the primary's renewals for up to a lease, and gives the nodes that had none in that time.
func (d duty) nodesWithoutLease(ctx context.Context) ([]fleet.NodeName, error) {
	missing := func(p lease.Pulse) []fleet.NodeName {
		return slices.DeleteFunc(slices.Clone(d.role.Nodes), func(node fleet.NodeName) bool { return p.Renewing[node] })
	}
	pulse, err := lease.Watch(ctx, d.store, d.role, 0, func(p lease.Pulse) bool { return len(missing(p)) == 0 })
	return missing(pulse), err
}
