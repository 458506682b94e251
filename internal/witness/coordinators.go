package witness

import (
	"context"
	"reflect"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/store"
)

// allowsCoordinator lets a coordinator write anything but the role record of an open epoch. It finishes the handoffs that operators have
// begun, and needs no more. So its key, if it is stolen, cannot move the primary role, unless the automatic failover is on.
func (g guard) allowsCoordinator(ctx context.Context, caller identity.Identity, request any, changes []change) (bool, error) {
	key := store.RoleKey(g.config.Deployment)
	touchesRole := func(c change) bool { return c.key == key || c.key < key && (c.end > key || c.end == "\x00") }
	if !slices.ContainsFunc(changes, touchesRole) {
		return true, nil
	}
	// The record may change before etcd gets to the request, so the request must say which one it replaces.
	txn, _ := request.(*pb.TxnRequest)
	i := slices.IndexFunc(txn.GetCompare(), func(c *pb.Compare) bool {
		return string(c.Key) == key && len(c.RangeEnd) == 0 && c.Target == pb.Compare_MOD && c.Result == pb.Compare_EQUAL
	})
	if i < 0 || len(writes(&pb.TxnRequest{Failure: txn.Failure})) > 0 {
		return false, nil
	}
	replaces := txn.Compare[i].GetModRevision()
	role, err := g.readRole(ctx, true)
	if err == nil && role.Revision < replaces {
		role, err = g.readRole(ctx, false)
	}
	if err != nil || replaces == 0 || role.Revision < replaces {
		return false, err
	}
	if outrun := role.Revision > replaces; outrun || role.Phase == fleet.Draining || role.Phase == fleet.Revoked {
		return true, nil
	}
	return g.mayFailOver(caller, role) && !slices.ContainsFunc(changes, func(c change) bool { return touchesRole(c) && !isFirstFence(role, c) }), nil
}

func (g guard) mayFailOver(caller identity.Identity, role fleet.Role) bool {
	cfg, err := g.config.Reload()
	if err != nil {
		cfg = g.config
	}
	coordinator, err := cfg.Coordinator(caller.Name)
	return cfg.Failover.Automatic && err == nil && coordinator.Cluster == role.Standby
}

func isFirstFence(role fleet.Role, c change) bool {
	next, err := store.ParseRole(c.value)
	role.Phase, role.CatchingUp, role.FirstNumber, role.Revision = fleet.Revoked, true, max(role.FirstNumber, next.FirstNumber), 0
	return c.plainPut && err == nil && reflect.DeepEqual(next, role)
}
