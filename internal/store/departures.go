package store

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// maxDepartures is how many are kept of each node. Each takes 100 bytes, and a repair or a copy to make.
const maxDepartures = 100

// A Departure is a batch of a standby node whose digest need not follow from the batch before and the stream: the first after a
// repair or a copy.
type Departure struct {
	U      fleet.Timestamp `json:"u"`
	Digest fleet.Digest    `json:"digest"`
}

func (s *Store) departuresPrefix() string { return s.prefix + "departures/" }

func (s *Store) departuresKey(cluster fleet.ClusterName, node fleet.NodeName) string {
	return s.departuresPrefix() + string(cluster) + "/" + string(node)
}

// NoteDeparture adds one to a node's list, in the place of any with the same U.
func (s *Store) NoteDeparture(ctx context.Context, cluster fleet.ClusterName, node fleet.NodeName, d Departure) error {
	// A sync point waits for this, so the first try assumes that the node has no list yet.
	key, all, revision := s.departuresKey(cluster, node), []Departure(nil), int64(0)
	for !slices.Contains(all, d) {
		all = append(slices.DeleteFunc(all, func(old Departure) bool { return old.U == d.U }), d)
		reply, err := s.txn(ctx, []clientv3.Cmp{unchanged(key, revision)}, []clientv3.Op{put(key, all[max(0, len(all)-maxDepartures):])}, clientv3.OpGet(key))
		if err != nil || reply.Succeeded {
			return err
		}
		all = nil
		if revision, err = decodeReply(reply, 0, &all); err != nil {
			return err
		}
	}
	return nil
}

// Departures reads a node's list. Some may never have been published.
func (s *Store) Departures(ctx context.Context, cluster fleet.ClusterName, node fleet.NodeName) (all []Departure, err error) {
	_, err = s.get(ctx, s.departuresKey(cluster, node), &all)
	return all, err
}
