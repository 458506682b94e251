package store

import (
	"context"
	"errors"
	"fmt"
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
	// Format1 says that the records are in format 1.
	Format1 bool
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
	u.Role, u.Format1 = stored.role(), revision != 0 && stored.Format < release.FormerFormat
	u.Role.Revision = revision
	if u.Head.Revision, err = decodeReply(reply, 1, &u.Head); err != nil {
		return u, err
	}
	var drained fleet.Epoch
	_, err = decodeReply(reply, 2, &drained)
	u.Drained = drained != 0 && drained == u.Role.Epoch
	return u, err
}

// ErrAwaitsRestart is the cause for a server that still has an earlier release's library loaded, or a member of etcd that still runs its program.
var ErrAwaitsRestart = errors.New("has not been restarted")

// RequireMembersRestarted fails unless every member is known to run this release's "tidemark witness", or to be an etcd of your own.
func (s *Store) RequireMembersRestarted(ctx context.Context) error {
	return errors.Join(s.AskMembersIfRestarted(ctx)...)
}

// AskMembersIfRestarted gives, for each member, nil, ErrAwaitsRestart, or why it could not be asked.
func (s *Store) AskMembersIfRestarted(ctx context.Context) []error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	answers := make([]error, len(s.members))
	var all sync.WaitGroup
	for i, m := range s.members {
		all.Go(func() {
			// Every release's witness tells the time, unlike an etcd of your own. That of format 1 has no Uptime.
			_, noTime := wire.NewClockClient(m.client.ActiveConnection()).Read(ctx, &wire.WallClockRequest{})
			uptime, err := wire.NewWitnessClient(m.client.ActiveConnection()).Uptime(ctx, &wire.UptimeRequest{})
			switch {
			case status.Code(noTime) == codes.Unimplemented || uptime.GetFormat() >= release.Format:
			case err == nil || noTime == nil && status.Code(err) == codes.Unimplemented:
				answers[i] = fmt.Errorf("etcd member %q %w", m.Name, ErrAwaitsRestart)
			default:
				answers[i] = fmt.Errorf("etcd member %q does not answer: %w", m.Name, err)
			}
		})
	}
	all.Wait()
	return answers
}

// RaiseFormat writes the role record in this release's format, if it is still the same. From then on an earlier release's
// programs can neither read it, nor write under the one that they last read.
func (s *Store) RaiseFormat(ctx context.Context, u Upgrading) error {
	raised := u.Role.Upgrade()
	if u.Format1 {
		return s.rewriteRole(ctx, u.Role, put(s.roleKey(), raised), put(s.upgradeKey(), raised.Epoch))
	}
	return s.rewriteRole(ctx, u.Role, put(s.roleKey(), raised))
}

// Reopen gives a primary that an upgrade has drained a new epoch, if the role record is still the same. It keeps the record's format.
func (s *Store) Reopen(ctx context.Context, u Upgrading) error {
	next := u.Role
	next.Epoch++
	if u.Format1 {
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
