package lease

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Tenure keeps one server's lease going for as long as its cluster reigns, through every change of the role record.
//
// Those changes come when etcd is busiest. Starting afresh at each would throw away the renewal in flight, and what is
// known of the holder, which takes a request of its own to learn. A late renewal is harmless: etcd compares the record.
//
// The zero Tenure is ready, and belongs to one goroutine at a time.
type Tenure struct {
	keeper *keeper // nil unless it runs
	reign  fleet.Epoch
	node   fleet.NodeName
	stop   func()
}

// Keep starts renewing the lease of env.Server whenever the role record allows one, unless that is under way. It goes on
// until ctx ends, End is called, or Follow is told of another reign. role need not be fresh.
func (t *Tenure) Keep(ctx context.Context, env Env, role fleet.Role) {
	t.start(ctx, env, role, (*keeper).keep)
}

// Follow passes a new role record on, or ends the tenure if the record leaves no room for it.
func (t *Tenure) Follow(role fleet.Role) {
	switch {
	case t.keeper == nil:
	case role.Reign != t.reign || role.Phase == fleet.Revoked || !slices.Contains(role.Nodes, t.node):
		t.End()
	default:
		select {
		case <-t.keeper.roles: // only the newest matters
		default:
		}
		t.keeper.roles <- role
	}
}

// End stops renewing, and waits until it has.
func (t *Tenure) End() {
	if t.keeper != nil {
		t.stop()
		*t = Tenure{}
	}
}

func (t *Tenure) start(ctx context.Context, env Env, role fleet.Role, run func(*keeper, context.Context)) {
	if t.keeper != nil || role.Phase == fleet.Revoked {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	k, done := newKeeper(env, role), make(chan struct{})
	go func() {
		defer close(done)
		defer k.disconnect()
		run(k, ctx)
	}()
	*t = Tenure{keeper: k, reign: role.Reign, node: env.Server.Node, stop: func() { cancel(); <-done }}
}
