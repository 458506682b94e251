package store

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// NodeProgress is what etcd knows of how far a node has come, at one moment.
type NodeProgress struct {
	Role   fleet.Role
	Leader Leader
	// Head is the U of the ledger's head.
	Head fleet.Timestamp
	// Ceiling is that of Incumbent, in the reign that was asked for.
	Ceiling fleet.Timestamp
}

// ProgressOf reads a node's progress in one step.
func (s *Store) ProgressOf(ctx context.Context, role fleet.Role, cluster fleet.ClusterName, node fleet.NodeName) (p NodeProgress, err error) {
	reply, err := s.txn(ctx, nil, []clientv3.Op{
		clientv3.OpGet(s.roleKey()),
		clientv3.OpGet(s.leaderKey(cluster, node)),
		clientv3.OpGet(s.headKey()),
		clientv3.OpGet(s.ceilingKey(role.Reign, cluster, node)),
	})
	if err != nil {
		return p, err
	}
	var head fleet.Marker
	for i, into := range []any{&p.Role, &p.Leader, &head, &p.Ceiling} {
		if _, err := decodeReply(reply, i, into); err != nil {
			return NodeProgress{}, err
		}
	}
	p.Head = head.U
	return p, nil
}
