package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// ChooseFounder names a member that could be made into a new etcd. It prefers those that are at none of the lost sites.
// A member that has a quorum refuses, unless parted says that the members may have different histories.
func (s *Store) ChooseFounder(ctx context.Context, lostSites []string, parted bool) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	failures := make([]error, len(s.members))
	var all sync.WaitGroup
	for i, m := range s.members {
		all.Go(func() {
			if _, err := wire.NewWitnessClient(m.client.ActiveConnection()).Found(ctx, &wire.FoundRequest{DryRun: true, Parted: parted}); err != nil {
				failures[i] = fmt.Errorf("%s: %w", m.Name, wire.FromStatus(err))
			}
		})
	}
	all.Wait()
	for _, atLostSite := range []bool{false, true} {
		for i, m := range s.members {
			if failures[i] == nil && slices.Contains(lostSites, m.Site) == atLostSite {
				return m.Name, nil
			}
		}
	}
	return "", problem.New(problem.Refused, "cannot rebuild: etcd has no quorum, and no member can be made into a new one").
		WithDetail("%v", errors.Join(failures...)).
		WithHint(`Start "tidemark witness" for a member, with an empty disk if need be. If etcd is your own, start a new, empty one at its addresses.`)
}

// Found has a member give up its data, and start a new etcd of which it is the only member. It does so by starting
// again, which can cut off its answer: after an error that is wire.Unanswered, the order may have been taken.
//
// The new etcd is dated later than after, since a member with an empty disk and a slow clock knows of no other date.
func (s *Store) Found(ctx context.Context, name string, parted bool, after time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, 6*requestTimeout)
	defer cancel()
	m := s.members[slices.IndexFunc(s.members, func(m member) bool { return m.Name == name })]
	_, err := wire.NewWitnessClient(m.client.ActiveConnection()).Found(ctx, &wire.FoundRequest{Parted: parted, After: after.Unix()})
	return wire.FromStatus(err)
}

// IsMinority reports whether the etcd that answers has no more than half of the configured members, as one has after Found.
func (s *Store) IsMinority(ctx context.Context) (bool, error) {
	return ask(ctx, s, func(ctx context.Context, c *clientv3.Client) (bool, error) {
		list, err := c.MemberList(ctx)
		return err == nil && 2*len(list.Members) <= len(s.members), err
	})
}

// CompareMembers reads through each member in turn, twice. Of two linearizable reads the later never has the lower revision, so the
// members have parted if one does. whole says that every member answered.
func (s *Store) CompareMembers(ctx context.Context) (parted, whole bool) {
	var last int64
	silent := map[string]bool{}
	for _, m := range slices.Concat(s.members, s.members) {
		if silent[m.Name] {
			continue
		}
		call, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), requestTimeout)
		reply, err := m.client.Txn(call).Then(clientv3.OpGet(s.identityKey())).Commit()
		cancel()
		if err != nil {
			silent[m.Name] = true
			continue
		}
		parted = parted || reply.Header.Revision < last
		last = reply.Header.Revision
	}
	return parted, len(silent) == 0
}
