package store

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// The secured watermark may rest on one disk: a node may have no second copy, and every sync point counts. So there is a second
// watermark, of what would outlive the machine of any node's leader. A reply under tidemark.max_loss waits for both.
//
// No failover goes by this one. So it needs no freezing, and a write that lands after a later one only delays replies.

func (s *Store) twiceKey() string { return s.prefix + "twice" }

// SecureTwice stores the second watermark, if the authority holds.
func (s *Store) SecureTwice(ctx context.Context, a Authority, through fleet.Timestamp) error {
	record := SecuredRecord{Reign: a.Role.Reign, Through: through, RaisedUnder: a.Role.Revision}
	reply, err := s.txnUnder(ctx, a, []clientv3.Cmp{s.noTakeoverSince(a)}, []clientv3.Op{put(s.twiceKey(), record)})
	if err == nil && !reply.Succeeded {
		return lapsed(a)
	}
	return err
}

// SecuredTwice reads it. It may be of an earlier reign.
func (s *Store) SecuredTwice(ctx context.Context) (record SecuredRecord, err error) {
	_, err = s.get(ctx, s.twiceKey(), &record)
	return record, err
}

// WatchSecuredTwice yields it as it changes.
func (s *Store) WatchSecuredTwice(ctx context.Context) <-chan SecuredRecord {
	return watch(ctx, s, s.twiceKey(), func(*SecuredRecord, int64) {})
}
