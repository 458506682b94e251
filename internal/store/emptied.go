package store

import (
	"context"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// A node of the primary that has lost its disk may be filled to its reign's base only if it has had no lease in that reign. An etcd that
// was restored from a snapshot may have forgotten one. This file has etcd's word on that, and the operator's, which can take its place.

// VouchesNoLease reports whether a majority of etcd's voters know of no lease of a node in role's reign, and have run without a restart
// since that reign began, or since a rebuild looked at the servers. One of them would have taken part in any lease. began and now are of
// one clock. It fails if too few members answer before ctx ends, and none of those gives a reason for doubt.
func (s *Store) VouchesNoLease(ctx context.Context, role fleet.Role, node fleet.NodeName, began, now time.Time) (bool, error) {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	began = max(fleet.TimestampAt(began), role.Identity.At, role.RebuiltAt).Time()
	if !now.After(began) {
		return false, nil // a clock was ahead, so nothing says how long ago that was
	}
	since := time.Now().Add(began.Sub(now))
	type answer struct {
		voters int
		err    error
	}
	answers := make(chan answer, len(s.members))
	for _, m := range s.members {
		go func() {
			voters, err := s.votersIfNoLease(ctx, m, role, node, since)
			answers <- answer{voters, err}
		}()
	}
	vouching, voters, doubted := 0, 0, false
	for range s.members {
		a := <-answers
		if a.err != nil || a.voters == 0 {
			doubted = doubted || a.err == nil
			continue
		}
		vouching++
		if voters = max(voters, a.voters); 2*vouching > voters {
			return true, nil
		}
	}
	if doubted {
		return false, nil
	}
	return false, problem.New(problem.Unreachable, "could not learn whether node %q has had a lease: too few members of etcd answer", node).
		WithHint("It is tried again by itself. This machine must reach a majority of them.")
}

// votersIfNoLease gives the number of votes that a member's etcd has, or 0 if the member cannot vouch.
func (s *Store) votersIfNoLease(ctx context.Context, m member, role fleet.Role, node fleet.NodeName, since time.Time) (int, error) {
	reply, err := m.client.Txn(ctx).Then(clientv3.OpGet(s.roleKey()), clientv3.OpGet(s.ceilingKey(role.Reign, role.Primary, node))).Commit()
	if err != nil {
		return 0, err
	}
	var stored fleet.Role
	if _, err := decodeReply(reply, 0, &stored); err != nil || stored.Identity != role.Identity {
		return 0, err
	}
	var ceiling fleet.Timestamp
	if _, err := decodeReply(reply, 1, &ceiling); err != nil || ceiling != 0 {
		return 0, err
	}
	voters := len(s.members)
	if role.Identity.Forced { // the other configured members may not have joined this etcd yet
		if voters, err = countVoters(ctx, m.client); err != nil {
			return 0, err
		}
	}
	if ran, err := s.memberRanSince(ctx, m, since); !ran { // last, so that it covers the answers above
		return 0, err
	}
	return voters, nil
}

// EmptiedDiskIs comes before the name of an emptied disk that opens only by an operator's consent, at the end of an Obstacle's detail.
// The name has no field of its own, because the programs of format 3 write it and look for it there.
const EmptiedDiskIs = " The empty disk is known as "

func (o *Obstacle) emptiedDisk() (disk string) {
	if o != nil {
		_, disk, _ = strings.Cut(o.Detail, EmptiedDiskIs)
	}
	return strings.TrimSuffix(disk, ".")
}

// Unvouched gives the emptied disk of each node of the primary that waits for AcceptEmptied.
func (s *Store) Unvouched(ctx context.Context, role fleet.Role) (map[fleet.NodeName]string, error) {
	reports, err := s.Reports(ctx, role.Epoch, Opened)
	disks := map[fleet.NodeName]string{}
	for _, node := range role.Nodes {
		if disk := reports[node].Obstacle.emptiedDisk(); disk != "" && err == nil {
			var accepted bool
			if accepted, err = s.AcceptsEmptied(ctx, role, node, disk); !accepted {
				disks[node] = disk
			}
		}
	}
	return disks, err
}

func (s *Store) emptiedKey(reign fleet.Epoch, node fleet.NodeName) string {
	return s.epochPrefix(reign) + "emptied/" + string(node)
}

// AcceptEmptied stores an operator's consent that a node opens at its reign's base. It names the disk, so that a snapshot which holds
// the consent does not let the node lose its commits a second time.
func (s *Store) AcceptEmptied(ctx context.Context, role fleet.Role, node fleet.NodeName, disk string) error {
	_, err := s.txn(ctx, nil, []clientv3.Op{put(s.emptiedKey(role.Reign, node), disk)})
	return err
}

// AcceptsEmptied reports whether an operator has consented for this very disk.
func (s *Store) AcceptsEmptied(ctx context.Context, role fleet.Role, node fleet.NodeName, disk string) (bool, error) {
	var accepted string
	_, err := s.get(ctx, s.emptiedKey(role.Reign, node), &accepted)
	return err == nil && accepted == disk, err
}
