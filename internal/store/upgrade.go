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
			uptime, err := wire.NewWitnessClient(m.client.ActiveConnection()).Uptime(ctx, &wire.UptimeRequest{})
			switch {
			case status.Code(err) == codes.Unimplemented: // an etcd of your own
			case uptime.GetFormat() >= release.Format:
			case err == nil:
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
func (s *Store) RaiseFormat(ctx context.Context, role fleet.Role) error {
	raise := put(s.roleKey(), role.Upgrade())
	reply, err := s.txn(ctx, s.roleIs(role), []clientv3.Op{raise}, clientv3.OpGet(s.roleKey()))
	if err != nil || reply.Succeeded {
		return err
	}
	// A second copy of the request fails the comparison, and finds its own value.
	if found := reply.Responses[0].GetResponseRange().GetKvs(); len(found) > 0 && string(found[0].Value) == string(raise.ValueBytes()) {
		return nil
	}
	return problem.New(problem.Superseded, "could not go on with the upgrade: the role record changed meanwhile").WithHint("Run this again.")
}
