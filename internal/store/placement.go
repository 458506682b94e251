package store

import (
	"context"
	"errors"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// SlowLeader is how long a read through etcd's leader may take before Tidemark's members elect another. It is what etcd allows a silent leader.
	SlowLeader = time.Second
	// A member is made the leader only if so many reads in a row through it each take under two thirds of that. So it is not ousted again at once.
	trialReads    = 3
	trialPatience = SlowLeader * 2 / 3
	// statusPatience is for a member that may be cut off.
	statusPatience = time.Second
)

// ErrSiteIsSlow says that PlaceLeader has left the leader where it is, because the member that should lead has a slow disk or link.
var ErrSiteIsSlow = errors.New("the member that should lead etcd is slow")

// PlaceLeader moves etcd's leader to the best site for it. Failure costs only time.
//
// From the standby's site, a marker commits in one round trip to the nearest other site. But every renewal of the primary's leases passes
// through the leader too, and writes must go on while the standby's region is slow. Tidemark's members oust a slow leader. Those of an
// etcd of the user's own do not, so that is led from the primary's site.
func (s *Store) PlaceLeader(ctx context.Context, role fleet.Role) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	site := role.Standby
	if _, err := wire.NewClockClient(s.members[0].client.ActiveConnection()).Read(ctx, &wire.WallClockRequest{}); status.Code(err) == codes.Unimplemented {
		site = role.Primary
	} else if err != nil {
		return err
	}
	isThere := func(m member) bool { return m.Site == string(site) }
	i := slices.IndexFunc(s.members, isThere)
	if i < 0 {
		return nil
	}
	heir := s.members[i]
	seen, err := heir.client.Status(ctx, heir.Client)
	if err != nil || seen.Leader == 0 || seen.Leader == seen.Header.MemberId {
		return err
	}
	for _, m := range s.members {
		if isThere(m) || !m.hasID(ctx, seen.Leader) {
			continue
		}
		if err := s.requirePrompt(ctx, heir); err != nil {
			return err
		}
		_, err = m.client.MoveLeader(ctx, seen.Header.MemberId)
		return err
	}
	return nil
}

func (m member) hasID(ctx context.Context, id uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	seen, err := m.client.Status(ctx, m.Client)
	return err == nil && seen.Header.MemberId == id
}

// requirePrompt reads through a member. Such a read waits for its link to the leader, and for its disk, which must have all that is committed.
func (s *Store) requirePrompt(ctx context.Context, m member) error {
	for range trialReads {
		began := time.Now()
		trial, cancel := context.WithTimeout(ctx, trialPatience)
		_, err := m.client.Get(trial, s.roleKey(), clientv3.WithKeysOnly())
		cancel()
		if time.Since(began) >= trialPatience {
			return ErrSiteIsSlow
		} else if err != nil {
			return err
		}
	}
	return nil
}
