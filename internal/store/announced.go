package store

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Every change of the role record ends the streams, the sessions and the coordinator's authority, except for one. The announcement
// of a switchover changes only the phase, and sync points are published in that phase just as before. So whatever began under the
// record before it goes on.

// WatchDuty is WatchRole without such announcements.
func (s *Store) WatchDuty(ctx context.Context) <-chan fleet.Role {
	duties := make(chan fleet.Role, 1)
	go func() {
		var last fleet.Role
		for roles := s.WatchRole(ctx); ; {
			select {
			case <-ctx.Done():
				return
			case role := <-roles:
				if role.Announces(last) {
					s.announcement.Store(&role)
					continue
				}
				select {
				case <-duties: // only the newest matters
				default:
				}
				last = role
				duties <- role
			}
		}
	}()
	return duties
}

// Announced gives the record that has announced a switchover under role, if this Store has heard of one. Otherwise it gives role.
func (s *Store) Announced(role fleet.Role) fleet.Role {
	if next := s.announcement.Load(); next != nil && next.Announces(role) {
		return *next
	}
	return role
}

// txnUnder is txn that also requires an authority to hold. If that fails only for an announcement that is news, it tries again.
func (s *Store) txnUnder(ctx context.Context, a Authority, when []clientv3.Cmp, then []clientv3.Op, otherwise ...clientv3.Op) (*clientv3.TxnResponse, error) {
	a.Role = s.Announced(a.Role)
	reply, err := s.txn(ctx, append(s.holds(a), when...), then, append(otherwise, clientv3.OpGet(s.roleKey()))...)
	if err != nil || reply.Succeeded {
		return reply, err
	}
	var now fleet.Role
	if now.Revision, err = decodeReply(reply, len(otherwise), &now); err != nil || !now.Announces(a.Role) {
		return reply, err
	}
	s.announcement.Store(&now)
	return s.txnUnder(ctx, a, when, then, otherwise...)
}
