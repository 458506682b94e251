package store

import (
	"context"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

func (s *Store) lastPointKey(node fleet.NodeName) string {
	return s.prefix + "last-points/" + string(node)
}

// LastPoints gives the last sync point that covers each node of role.Keepers.
//
// That is the head at the moment when the node left the role record. The head moves too fast to be put in the same
// compare-and-swap, so the first caller notes it afterwards. A coordinator calls this before it publishes under a record.
// So while the note is missing, the head has not moved.
//
// A note that was lost with etcd is the zero Marker. archiver.LastPoint works it out again.
func (s *Store) LastPoints(ctx context.Context, role fleet.Role) (map[fleet.NodeName]fleet.Marker, error) {
	if len(role.Keepers) == 0 {
		return nil, nil
	}
	reply, err := s.txn(ctx, nil, []clientv3.Op{s.readLastPoints()})
	if err != nil {
		return nil, err
	}
	last, err := s.decodeLastPoints(reply.Responses[0])
	for node := range role.Keepers {
		if _, noted := last[node]; err == nil && !noted {
			last[node], err = s.noteLastPoint(ctx, node)
		}
	}
	return last, err
}

func (s *Store) noteLastPoint(ctx context.Context, node fleet.NodeName) (last fleet.Marker, err error) {
	// The node undoes everything beyond the result, so this goes through Raft as a write, as in HeadUnder.
	reply, err := s.txn(ctx, nil, []clientv3.Op{clientv3.OpGet(s.headKey()), clientv3.OpPut(s.prefix+"sync", "")})
	if err != nil {
		return last, err
	}
	var head fleet.Marker
	if _, err := decodeReply(reply, 0, &head); err != nil {
		return last, err
	}
	key := s.lastPointKey(node)
	notErased := clientv3.Compare(clientv3.Version(s.roleKey()), ">", 0)
	if reply, err = s.txn(ctx, []clientv3.Cmp{unchanged(key, 0), notErased}, []clientv3.Op{put(key, head), clientv3.OpGet(key)}, clientv3.OpGet(key)); err != nil {
		return last, err
	}
	revision, err := decodeReply(reply, len(reply.Responses)-1, &last)
	if err == nil && revision == 0 {
		err = problem.New(NotInitialised, "cannot find this deployment in etcd any more")
	}
	return last, err
}

func (s *Store) readLastPoints() clientv3.Op {
	return clientv3.OpGet(s.lastPointKey(""), clientv3.WithPrefix())
}

func (s *Store) decodeLastPoints(read *pb.ResponseOp) (map[fleet.NodeName]fleet.Marker, error) {
	last := map[fleet.NodeName]fleet.Marker{}
	for _, kv := range read.GetResponseRange().GetKvs() {
		var m fleet.Marker
		if err := decode(kv.Key, kv.Value, &m); err != nil {
			return nil, err
		}
		last[fleet.NodeName(strings.TrimPrefix(string(kv.Key), s.lastPointKey("")))] = m
	}
	return last, nil
}
