package store

import (
	"context"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// identityEvery is how soon a process notices a rebuild. It polls, because a watch cannot tell: on an etcd that has gone
// back, it waits in silence for a revision that has not come yet.
const identityEvery = time.Second

func (s *Store) identityKey() string { return s.prefix + "identity" }

// IdentityKey is where a deployment's identity is kept.
func IdentityKey(deployment string) string { return keyPrefix(deployment) + "identity" }

// roleIs holds while the role record is this very one. The revision alone could belong to another record in a rebuilt etcd.
func (s *Store) roleIs(role fleet.Role) []clientv3.Cmp {
	when := []clientv3.Cmp{unchanged(s.roleKey(), role.Revision)}
	if role.Identity.ID != "" {
		when = append(when, clientv3.Compare(clientv3.Value(s.identityKey()), "=", string(put(s.identityKey(), role.Identity).ValueBytes())))
	}
	return when
}

// binding keeps a Store to one etcd cluster.
//
// After a forced failover the configured members may be two clusters: the new one, and the old one when its region returns.
// Mixing their answers would mix their revisions. So a Store takes answers only from the cluster that answered first, until
// some member shows a later identity.
type binding struct {
	mu       sync.Mutex
	cluster  uint64 // 0 until a member has answered
	since    fleet.Epoch
	replaced chan struct{}
}

// accepts binds to the first cluster that it is asked about.
func (b *binding) accepts(cluster uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.cluster == 0 {
		b.cluster = cluster
	}
	return b.cluster == cluster
}

// keepsTo is accepts that binds to nothing.
func (b *binding) keepsTo(cluster uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.cluster == cluster
}

// hear reports whether an identity voids all that was read before.
func (b *binding) hear(cluster uint64, identity fleet.Identity) (replaced bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if identity.Since <= b.since {
		return false
	}
	replaced = b.since != 0 || b.cluster != 0 && b.cluster != cluster
	b.cluster, b.since = cluster, identity.Since
	if replaced {
		close(b.replaced)
		b.replaced = make(chan struct{})
	}
	return replaced
}

// isPast reports whether an identity is known to have been replaced.
func (b *binding) isPast(identity fleet.Identity) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return identity.Since != 0 && identity.Since < b.since
}

// Bond describes the etcd that this Store keeps to, for a process that is about to start afresh.
func (s *Store) Bond() string {
	s.bound.mu.Lock()
	defer s.bound.mu.Unlock()
	return fmt.Sprintf("%x %d", s.bound.cluster, s.bound.since)
}

// Inherit takes over the Bond of the process that came before, if there was one. It must be called before the Store is used.
//
// A member that is cut off, or belongs to an old etcd, shows an earlier identity for as long as it likes. If it is the nearest, a
// new process would hear that first and the later one next, and so start afresh without end.
func (s *Store) Inherit(bond string) {
	var cluster uint64
	var since fleet.Epoch
	if _, err := fmt.Sscanf(bond, "%x %d", &cluster, &since); err == nil {
		s.bound.hear(cluster, fleet.Identity{Since: since})
	}
}

// Replaced is closed when etcd has next been rebuilt. Watches go on by themselves with the new contents, but every revision
// that the caller remembers is void.
func (s *Store) Replaced() <-chan struct{} {
	s.bound.mu.Lock()
	defer s.bound.mu.Unlock()
	return s.bound.replaced
}

// anyCluster marks the context of a request whose answer is wanted whichever cluster gives it.
type anyCluster struct{}

// intercept turns the answer of another cluster into a failure of that member.
func (b *binding) intercept(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if err := call(ctx, method, request, reply, conn, options...); err != nil || ctx.Value(anyCluster{}) != nil {
		return err
	}
	answer, hasHeader := reply.(interface{ GetHeader() *pb.ResponseHeader })
	if hasHeader && answer.GetHeader().GetClusterId() != 0 && !b.accepts(answer.GetHeader().GetClusterId()) {
		return problem.New(ForeignEtcd, "the member at %s belongs to another etcd cluster", conn.Target())
	}
	return nil
}

// pollIdentity asks one member until ctx ends. Even a member with no quorum may answer, since identities only rise.
func (s *Store) pollIdentity(ctx context.Context, m member) {
	for ctx = context.WithValue(ctx, anyCluster{}, true); ctx.Err() == nil; {
		call, cancel := context.WithTimeout(ctx, requestTimeout)
		noteAnswer := func(answers bool) {
			if m.client == s.members[0].client {
				s.nearestAnswers.Store(answers)
			}
		}
		late := time.AfterFunc(hedgeAfter, func() { noteAnswer(false) })
		reply, err := m.client.Get(call, s.identityKey(), clientv3.WithSerializable())
		cancel()
		noteAnswer(late.Stop() && err == nil)
		var identity fleet.Identity
		if err == nil && len(reply.Kvs) > 0 && decode(reply.Kvs[0].Key, reply.Kvs[0].Value, &identity) == nil && s.bound.hear(reply.Header.ClusterId, identity) {
			s.feeds.restart()
		}
		select {
		case <-ctx.Done():
		case <-time.After(identityEvery):
		}
	}
}
