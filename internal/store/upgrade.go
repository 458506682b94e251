package store

import (
	"context"
	"slices"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/release"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// upgradeKey holds the epoch that an upgrade has drained, until the upgrade has begun the next.
func (s *Store) upgradeKey() string { return s.prefix + "upgrade" }

// formerRole is a role record that is written in format 1.
type formerRole fleet.Role

// Upgrading is what an upgrade reads of etcd, in either format.
type Upgrading struct {
	Role fleet.Role // zero if there is none
	Head Tip
	// Former says that the records are in format 1.
	Former bool
	// Drained says that an upgrade has drained Role's epoch, so the primary is waiting for the next.
	Drained bool
}

// Upgrading reads it all in one request.
func (s *Store) Upgrading(ctx context.Context) (u Upgrading, err error) {
	reply, err := s.txn(ctx, nil, []clientv3.Op{clientv3.OpGet(s.roleKey()), clientv3.OpGet(s.headKey()), clientv3.OpGet(s.upgradeKey())})
	if err != nil {
		return u, err
	}
	var stored storedRole
	revision, err := decodeReply(reply, 0, &stored)
	if err == nil && stored.Format > release.Format {
		_, err = decodeReply(reply, 0, new(fleet.Role)) // it says so
	}
	if err != nil {
		return u, err
	}
	u.Role, u.Former = stored.Role, revision != 0 && stored.Format < release.Format
	u.Role.Revision = revision
	if u.Head.Revision, err = decodeReply(reply, 1, &u.Head); err != nil {
		return u, err
	}
	var drained fleet.Epoch
	_, err = decodeReply(reply, 2, &drained)
	u.Drained = drained != 0 && drained == u.Role.Epoch
	return u, err
}

// FormerMembers names the members that "tidemark witness" of the former release runs. It passes over those that do not answer.
func (s *Store) FormerMembers(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	names := make([]string, len(s.members))
	var all sync.WaitGroup
	for i, m := range s.members {
		all.Go(func() {
			// Such a member tells the time, unlike an etcd of your own, and has no Uptime yet.
			_, noTime := wire.NewClockClient(m.client.ActiveConnection()).Read(ctx, &wire.WallClockRequest{})
			_, noUptime := wire.NewWitnessClient(m.client.ActiveConnection()).Uptime(ctx, &wire.UptimeRequest{})
			if noTime == nil && status.Code(noUptime) == codes.Unimplemented {
				names[i] = m.Name
			}
		})
	}
	all.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// RaiseFormat writes a role record of format 1 in this release's, if it is still the same. From then on the former release's
// programs can neither read it, nor write under the one that they last read.
func (s *Store) RaiseFormat(ctx context.Context, role fleet.Role) error {
	return s.rewriteRole(ctx, role, put(s.roleKey(), role), put(s.upgradeKey(), role.Epoch))
}

// Reopen gives a primary that an upgrade has drained a new epoch, if the role record is still the same. It keeps the record's format.
func (s *Store) Reopen(ctx context.Context, u Upgrading) error {
	next := u.Role
	next.Epoch++
	if u.Former {
		return s.rewriteRole(ctx, u.Role, put(s.roleKey(), formerRole(next)))
	}
	return s.rewriteRole(ctx, u.Role, put(s.roleKey(), next), clientv3.OpDelete(s.upgradeKey()))
}

// rewriteRole makes writes of which the first puts the role record. A second copy of the request fails the comparison, and finds that value.
func (s *Store) rewriteRole(ctx context.Context, role fleet.Role, writes ...clientv3.Op) error {
	reply, err := s.txn(ctx, s.roleIs(role), writes, clientv3.OpGet(s.roleKey()))
	if err != nil || reply.Succeeded {
		return err
	}
	if found := reply.Responses[0].GetResponseRange().GetKvs(); len(found) > 0 && string(found[0].Value) == string(writes[0].ValueBytes()) {
		return nil
	}
	return problem.New(problem.Superseded, "could not go on with the upgrade: the role record changed meanwhile").WithHint("Run this again.")
}
