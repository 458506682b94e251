package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// The standby's servers hear of a sync point late and store it unsynced, and may have lost their disks. So they may not show
// that a restored etcd lacks some. The coordinators of both clusters follow the ledger and store its end, and any one of them does show it.

// overheardTimeout leaves time for a TLS handshake across an ocean.
const overheardTimeout = 1500 * time.Millisecond

// Overheard is the newest sync point that a coordinator has seen in etcd.
type Overheard struct {
	By    string
	Point fleet.Marker
}

// NewestOverheard asks these coordinators, and passes over those that do not answer in time.
func NewestOverheard(ctx context.Context, t *transport.Transport, coordinators []config.Coordinator) (newest Overheard) {
	ctx, cancel := context.WithTimeout(ctx, overheardTimeout)
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, coordinator := range coordinators {
		all.Go(func() {
			conn, err := t.Shared(coordinator.Address)
			if err != nil {
				return
			}
			status, _ := wire.NewStatusClient(conn).Describe(ctx, &wire.StatusRequest{})
			mu.Lock()
			defer mu.Unlock()
			if m := status.GetOverheardPoint().Value(); m.D > newest.Point.D {
				newest = Overheard{coordinator.Name, m}
			}
		})
	}
	all.Wait()
	return newest
}

// Check refuses a ledger that lacks the sync point. The head must have been read after the coordinators were asked.
func (o Overheard) Check(role fleet.Role, head fleet.Marker) error {
	if !role.HasForgotten(o.Point, head) {
		return nil
	}
	return problem.New(database.StaleEtcd, "could not use the ledger in etcd: it ends at sync point %d, and coordinator %q has seen sync point %d",
		head.Number, o.By, o.Point.Number).WithHint(database.RebuildHint)
}

// checkedHead is Store.HeadUnder, with a check that the ledger has not gone back. A restore restarts etcd's members, so after the
// first time the coordinators are asked only if this process has had to connect to one of them again.
func (c *Coordinator) checkedHead(ctx context.Context, authority store.Authority) (fleet.Marker, error) {
	head, err := c.store.HeadUnder(ctx, authority)
	if err != nil || c.Transport == nil || !c.store.ConnectedSince(c.ledgerChecked) {
		return head, err
	}
	asked := time.Now()
	overheard := NewestOverheard(ctx, c.Transport, slices.Concat(c.Config.Clusters[0].Coordinators, c.Config.Clusters[1].Coordinators))
	if overheard.Check(authority.Role, head) != nil { // a successor may have published it just now
		if head, err = c.store.HeadUnder(ctx, authority); err != nil {
			return head, err
		}
	}
	if err := overheard.Check(authority.Role, head); err != nil {
		return head, err
	}
	if ctx.Err() == nil {
		c.ledgerChecked = asked
	}
	return head, context.Cause(ctx)
}
