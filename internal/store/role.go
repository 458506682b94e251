package store

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// NotInitialised is the code for a deployment that has no role record.
const NotInitialised problem.Code = "not_initialised"

func (s *Store) roleKey() string { return s.prefix + "role" }

// Role reads the role record.
func (s *Store) Role(ctx context.Context) (role fleet.Role, err error) {
	role.Revision, err = s.get(ctx, s.roleKey(), &role)
	if err == nil && role.Revision == 0 {
		err = problem.New(NotInitialised, "cannot find this deployment in etcd").
			WithHint(`Run "tidemark init" first. If it was running, and etcd has lost its data, run "tidemark rebuild" instead.`)
	}
	return role, err
}

// WatchRole yields the role record as it changes. Before "tidemark init" it is zero.
func (s *Store) WatchRole(ctx context.Context) <-chan fleet.Role {
	return watch(ctx, s, s.roleKey(), func(r *fleet.Role, revision int64) { r.Revision = revision })
}

// SwapRole stores next if the record is still at next.Revision (0 for none). It gives the record as it then stands,
// whoever wrote it.
func (s *Store) SwapRole(ctx context.Context, next fleet.Role) (role fleet.Role, err error) {
	read := clientv3.OpGet(s.roleKey())
	reply, err := s.txn(ctx, []clientv3.Cmp{unchanged(s.roleKey(), next.Revision)}, []clientv3.Op{put(s.roleKey(), next), read}, read)
	if err != nil {
		return role, err
	}
	role.Revision, err = decodeReply(reply, len(reply.Responses)-1, &role)
	return role, err
}

// Erase replaces all that etcd has of the deployment by a Removal, if the role record is still this one.
func (s *Store) Erase(ctx context.Context, role fleet.Role, head fleet.Marker) error {
	reply, err := s.txn(ctx, s.roleIs(role),
		[]clientv3.Op{clientv3.OpDelete(s.prefix, clientv3.WithRange(s.removalKey())), put(s.removalKey(), Removal{role, head})}, clientv3.OpGet(s.roleKey()))
	if err == nil && !reply.Succeeded && len(reply.Responses[0].GetResponseRange().GetKvs()) > 0 {
		err = problem.New(problem.Superseded, "could not erase the deployment: the role record changed meanwhile").
			WithHint(`Look at "tidemark status", and run this again.`)
	}
	return err
}
