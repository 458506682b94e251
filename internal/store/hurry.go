package store

import (
	"context"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// latelyWithin is how old the state may be that a read under Lately sees.
	latelyWithin = 500 * time.Millisecond
	// recallPatience is how long such a read waits for its one member.
	recallPatience = 200 * time.Millisecond
)

// hurry is the member that gave the newest answer which a quorum had confirmed.
type hurry struct {
	mu       sync.Mutex
	client   *clientv3.Client
	revision int64
	askedAt  time.Time
}

// Hurry sends each read to all members at once, and each write to the one that was quickest. It is for a command that makes few
// requests, while writes wait, and does not know where it runs. It must be called before the Store is used.
func (s *Store) Hurry() { s.hurry = new(hurry) }

type (
	// toAll marks the context of a request that ask sends to all members at once.
	toAll struct{}
	// lately marks that of Lately.
	lately struct{}
)

// Lately lets the reads of a Store that hurries do without a quorum, which is a round trip between sites. They see all that an
// earlier read has seen, and all that is more than half a second old. It is for a plan whose move etcd will check anyway.
func Lately(ctx context.Context) context.Context { return context.WithValue(ctx, lately{}, true) }

func (h *hurry) read(ctx context.Context, s *Store, reads []clientv3.Op) (*clientv3.TxnResponse, error) {
	if ctx.Value(lately{}) != nil {
		if reply := h.recall(ctx, reads); reply != nil {
			return reply, nil
		}
	}
	type answer struct {
		*clientv3.TxnResponse
		client *clientv3.Client
	}
	asked := time.Now()
	a, err := ask(context.WithValue(ctx, toAll{}, true), s, func(ctx context.Context, c *clientv3.Client) (answer, error) {
		reply, err := c.Txn(ctx).Then(reads...).Commit()
		return answer{reply, c}, err
	})
	h.mu.Lock()
	defer h.mu.Unlock()
	if err == nil && a.Header.Revision >= h.revision {
		h.client, h.revision, h.askedAt = a.client, a.Header.Revision, asked
	}
	return a.TxnResponse, err
}

// recall asks that member alone, and gives nil if that will not do.
func (h *hurry) recall(ctx context.Context, reads []clientv3.Op) *clientv3.TxnResponse {
	h.mu.Lock()
	client, revision, askedAt := h.client, h.revision, h.askedAt
	h.mu.Unlock()
	if time.Since(askedAt) > latelyWithin {
		return nil
	}
	reads = slices.Clone(reads)
	for i := range reads {
		clientv3.WithSerializable()(&reads[i])
	}
	ctx, cancel := context.WithTimeout(ctx, recallPatience)
	defer cancel()
	reply, err := client.Txn(ctx).Then(reads...).Commit()
	if err != nil || reply.Header.Revision < revision {
		return nil
	}
	return reply
}
