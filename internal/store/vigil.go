package store

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// The vigil is a few keys, each with the last time at which some process found that etcd had been without a quorum for no long
// span since the primary's last renewal. lease.KeepVigil says who writes them, and what rests on them.

// OperatorsVigil is the name under which commands write.
const OperatorsVigil = "operator"

func (s *Store) vigilKey(name string) string { return s.prefix + "vigil/" + name }

// Vigil reads the times that have been noted, in no order.
func (s *Store) Vigil(ctx context.Context) ([]fleet.Timestamp, error) {
	reply, err := s.txn(ctx, nil, []clientv3.Op{clientv3.OpGet(s.vigilKey(""), clientv3.WithPrefix())})
	if err != nil {
		return nil, err
	}
	kvs := reply.Responses[0].GetResponseRange().GetKvs()
	notes := make([]fleet.Timestamp, len(kvs))
	for i, kv := range kvs {
		if err := decode(kv.Key, kv.Value, &notes[i]); err != nil {
			return nil, err
		}
	}
	return notes, nil
}

// NoteVigil stores a time under a name. An agent's name is "cluster/node". A late copy of the request may put back an earlier
// time, which is still true.
func (s *Store) NoteVigil(ctx context.Context, name string, at fleet.Timestamp) error {
	_, err := s.txn(ctx, nil, []clientv3.Op{put(s.vigilKey(name), at)})
	return err
}
