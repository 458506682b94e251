package store

import (
	"context"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// rewatchAfter paces a watch whose member keeps failing.
const rewatchAfter = 200 * time.Millisecond

// watch yields a key's value and then its later values, until ctx ends. A slow reader sees only the newest. An absent
// key gives the zero value, with revision 0.
//
// It listens to every member and takes whichever speaks first, so that no single member can hide a change. Values only
// move forward unless etcd is restored from a snapshot (see feeds.mayGoBack), but even the first may be stale: a decision that
// needs the present value must compare revisions in a transaction.
func watch[T any](ctx context.Context, s *Store, key string, setRevision func(*T, int64)) <-chan T {
	return watchQueued(ctx, s, key, 1, setRevision)
}

// watchQueued is watch for a reader who wants every value. It sees the newest few if it is slow.
func watchQueued[T any](ctx context.Context, s *Store, key string, few int, setRevision func(*T, int64)) <-chan T {
	values := make(chan T, few)
	s.feeds.follow(ctx, key, func(keyRevision int64, text []byte) {
		var value T
		if keyRevision != 0 && decode([]byte(key), text, &value) != nil {
			return
		}
		setRevision(&value, keyRevision)
		if len(values) == few {
			select {
			case <-values:
			default:
			}
		}
		values <- value
	})
	return values
}

// namesAProcess reports whether a key says who coordinates a cluster, or who leads a node or has led it. Its readers go by that process, and
// would wait for ever for one that a restored etcd does not name. Whoever acts on such a key compares it in a transaction.
func (s *Store) namesAProcess(key string) bool {
	return strings.HasPrefix(key, s.coordinatorKey("")) || strings.HasPrefix(key, s.leadersPrefix()) || strings.Contains(key, "/ended/")
}

func (s *Store) watchMembers(ctx context.Context, key string, offer offerFunc) {
	for _, m := range s.members {
		go func() {
			for ctx.Err() == nil {
				s.watchMember(ctx, m, key, offer)
				select {
				case <-ctx.Done():
				case <-time.After(rewatchAfter):
				}
			}
		}()
	}
}

func (s *Store) watchMember(ctx context.Context, m member, key string, offer offerFunc) {
	ctx, cancel := m.connected.untilNext(clientv3.WithRequireLeader(ctx))
	defer cancel()
	getCtx, cancelGet := context.WithTimeout(ctx, requestTimeout)
	defer cancelGet()
	asked := time.Now()
	now, err := m.client.Txn(getCtx).Then(clientv3.OpGet(key), clientv3.OpGet(s.identityKey())).Commit()
	if err != nil {
		return
	}
	// A member whose history has parted from the others' may have higher revisions, which would hide all that they say.
	var identity fleet.Identity
	if _, err := decodeReply(now, 1, &identity); err != nil || s.bound.isPast(identity) {
		return
	}
	if kvs := now.Responses[0].GetResponseRange().GetKvs(); len(kvs) == 0 {
		offer(now.Header.Revision, 0, nil, asked)
	} else {
		offer(now.Header.Revision, kvs[0].ModRevision, kvs[0].Value, asked)
	}
	for reply := range m.client.Watch(ctx, key, clientv3.WithRev(now.Header.Revision+1)) {
		if len(reply.Events) > 0 && reply.Header.ClusterId != now.Header.ClusterId {
			return // the client has resumed the watch on a member of another cluster
		}
		for _, event := range reply.Events {
			if event.Type == clientv3.EventTypeDelete {
				offer(event.Kv.ModRevision, 0, nil, time.Time{})
			} else {
				offer(event.Kv.ModRevision, event.Kv.ModRevision, event.Kv.Value, time.Time{})
			}
		}
	}
}
