package store

import (
	"context"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func (s *Store) archivesPrefix(cluster fleet.ClusterName) string {
	return s.prefix + "archives/" + string(cluster) + "/"
}

// NoteArchive records that a node has used the archive at an address. An agent that is new to the node can then tell that an
// empty folder there is not a new archive.
func (s *Store) NoteArchive(ctx context.Context, cluster fleet.ClusterName, node fleet.NodeName, address string) error {
	key := s.archivesPrefix(cluster) + string(node)
	for {
		var stored string
		revision, err := s.get(ctx, key, &stored)
		if err != nil || stored == address {
			return err
		}
		reply, err := s.txn(ctx, []clientv3.Cmp{unchanged(key, revision)}, []clientv3.Op{put(key, address)})
		if err != nil || reply.Succeeded {
			return err
		}
	}
}

// ArchiveUsers lists the nodes of a cluster whose last NoteArchive named this address.
func (s *Store) ArchiveUsers(ctx context.Context, cluster fleet.ClusterName, address string) (nodes []fleet.NodeName, err error) {
	prefix := s.archivesPrefix(cluster)
	reply, err := s.txn(ctx, nil, []clientv3.Op{clientv3.OpGet(prefix, clientv3.WithPrefix())})
	if err != nil {
		return nil, err
	}
	for _, kv := range reply.Responses[0].GetResponseRange().GetKvs() {
		var stored string
		if err := decode(kv.Key, kv.Value, &stored); err != nil {
			return nil, err
		}
		if stored == address {
			nodes = append(nodes, fleet.NodeName(strings.TrimPrefix(string(kv.Key), prefix)))
		}
	}
	return nodes, nil
}
