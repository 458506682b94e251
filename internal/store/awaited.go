package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// While clients wait for the secured watermark, the standby raises it at every cut. That takes twice the syncs and the writes to etcd, so
// it is done only then. The primary's agents say so by touching a key, and nothing but speed depends on that.

// awaitedFor is how long one touch counts.
const awaitedFor = 10 * time.Minute

// awaiting is when this process last saw the key change.
type awaiting struct {
	watch  sync.Once
	seenAt atomic.Pointer[time.Time]
}

func (s *Store) awaitedKey() string { return s.prefix + "awaited" }

func (s *Store) awaitedWithin(span time.Duration) bool {
	s.awaiting.watch.Do(func() {
		s.feeds.follow(s.feeds.life, s.awaitedKey(), func(revision int64, _ []byte) {
			if revision != 0 {
				s.awaiting.seenAt.Store(new(time.Now()))
			}
		})
	})
	seenAt := s.awaiting.seenAt.Load()
	return seenAt != nil && time.Since(*seenAt) < span
}

// Awaited reports whether clients have lately waited for the watermark. It is cheap.
func (s *Store) Awaited() bool { return s.awaitedWithin(awaitedFor) }

// NoteAwaited says that they have, unless some agent has just done that.
func (s *Store) NoteAwaited(ctx context.Context) (err error) {
	if !s.awaitedWithin(awaitedFor / 2) {
		_, err = s.txn(ctx, nil, []clientv3.Op{clientv3.OpPut(s.awaitedKey(), "")})
	}
	return err
}
