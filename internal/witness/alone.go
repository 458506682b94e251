package witness

import (
	"context"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3/raftpb"
)

const standEvery = 20 * time.Millisecond

// awaitLeader returns once etcd has a leader and can answer.
//
// Raft waits a random time before an election, so that members do not split the vote. Even a member that is alone waits up to
// 1.1 s. That is the state after a forced failover, where the primary's leases run out while its only member restarts, and an
// operator must then step in. So such a member stands at once. An election is safe at any time.
func awaitLeader(ctx context.Context, etcd *etcdserver.EtcdServer) error {
	self := uint64(etcd.MemberID())
	for stand := time.Tick(standEvery); ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-etcd.ReadyNotify():
			return nil
		case <-stand:
			if members := etcd.Cluster().Members(); len(members) == 1 && uint64(members[0].ID) == self && etcd.Lead() == 0 {
				// Raft ignores this until the member has applied the changes of membership in its log.
				_ = etcd.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &self, To: &self})
			}
		}
	}
}
