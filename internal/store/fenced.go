package store

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// ReportFenced stores that a node refuses writes in the epochs before role's, and gives the nodes that are not known to refuse them.
// As with a seal, the report counts only if it is of the server that was last allowed the node's lease.
func (s *Store) ReportFenced(ctx context.Context, role fleet.Role, node fleet.NodeName, l Leader) (unfenced []fleet.NodeName, err error) {
	holder := s.holderKey(role.Reign, node)
	mine := put(holder, Holder{Server: l.Server, Timeline: l.Timeline})
	prefixes := []string{s.reportPrefix(role.Epoch, Opened), s.reportPrefix(role.Epoch, Fenced), s.reportPrefix(role.Epoch-1, Sealed)}
	var reads []clientv3.Op
	for _, prefix := range prefixes {
		reads = append(reads, clientv3.OpGet(prefix, clientv3.WithPrefix()))
	}
	// The reads stand outside the condition. In both of its branches they would be more than etcd's guard allows an agent.
	report := clientv3.OpTxn(
		[]clientv3.Cmp{s.leads(role.Primary, node, l), clientv3.Compare(clientv3.Value(holder), "=", string(mine.ValueBytes()))},
		[]clientv3.Op{put(s.reportPrefix(role.Epoch, Fenced)+string(node), Report{Server: l.Server})}, nil)
	reply, err := s.txn(ctx, nil, append([]clientv3.Op{report}, reads...))
	if err != nil {
		return nil, err
	}
	reports := Reports{}
	for i, response := range reply.Responses[len(reply.Responses)-len(reads):] {
		for _, kv := range response.GetResponseRange().GetKvs() {
			reports.merge(prefixes[i], kv)
		}
		// A node that has opened has already seen the old epoch end everywhere.
		if i == 0 && len(reports.Missing(role.Nodes)) < len(role.Nodes) {
			return nil, nil
		}
	}
	return reports.Missing(role.Nodes), nil
}
