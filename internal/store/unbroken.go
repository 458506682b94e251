package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/stats"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Nothing that etcd stores can show that it has not been restored, because a snapshot holds all of that too. But a member has to
// be started again to be given other data, and that ends its connections. So the age of a connection, on this process's own
// monotonic clock, is a time for which the member at its other end has forgotten nothing.

// connections notes when the newest connection to one member was made. gRPC calls TagConn before it sends anything on one.
type connections struct {
	newest atomic.Pointer[time.Time]

	mu        sync.Mutex
	current   context.Context // ends when a connection is made in the place of another; nil until somebody asks
	supersede context.CancelFunc
}

func (c *connections) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if earlier := c.newest.Swap(&now); earlier != nil && c.current != nil {
		c.supersede()
		c.current = nil
	}
	return ctx
}

// untilNext gives a context that also ends when the member is connected to again. A watch needs that. etcd's client would resume
// it by itself at the revision that it had reached, and so miss all that a restored etcd does below that revision.
func (c *connections) untilNext(ctx context.Context) (context.Context, context.CancelFunc) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current == nil {
		c.current, c.supersede = context.WithCancel(context.Background())
	}
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(c.current, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

func (*connections) HandleConn(context.Context, stats.ConnStats)                     {}
func (*connections) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }
func (*connections) HandleRPC(context.Context, stats.RPCStats)                       {}

func (c *connections) allBefore(t time.Time) bool {
	newest := c.newest.Load()
	return newest != nil && newest.Before(t)
}

// Unbroken reports whether a majority of etcd's members have run without a restart since a time, and each still has the reign of
// this role record. Whatever etcd has committed since then is on one of them, so it has not been lost to a restore.
//
// It is false if they do not all answer before ctx ends, and for the zero time.
func (s *Store) Unbroken(ctx context.Context, role fleet.Role, since time.Time) bool {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	// Each answer is the number of votes that the member's etcd has, or 0 if the member does not count.
	answers := make(chan int, len(s.members))
	for _, m := range s.members {
		go func() { answers <- s.votersIfUnbroken(ctx, m, role, since) }()
	}
	unbroken, voters := 0, 0
	for range s.members {
		answer := <-answers
		if answer == 0 {
			continue
		}
		unbroken++
		voters = max(voters, answer)
		if 2*unbroken > voters {
			return true
		}
	}
	return false
}

func (s *Store) votersIfUnbroken(ctx context.Context, m member, role fleet.Role, since time.Time) int {
	if !m.connected.allBefore(since) {
		return 0
	}
	reply, err := m.client.Txn(ctx).Then(clientv3.OpGet(s.roleKey())).Commit()
	if err != nil {
		return 0
	}
	var stored fleet.Role
	if _, err := decodeReply(reply, 0, &stored); err != nil || stored.Identity != role.Identity || stored.Reign != role.Reign {
		return 0
	}
	voters := len(s.members)
	if role.Identity.Forced { // the other configured members may not have joined this etcd yet
		if voters, err = countVoters(ctx, m.client); err != nil {
			return 0
		}
	}
	if !m.connected.allBefore(since) { // the answers may have come over a new connection
		return 0
	}
	return voters
}

// HasRunSince reports whether etcd is known not to have been restored from a snapshot that has this head. A restore restarts a majority
// of the members. But an etcd that a rebuild has founded has one member at first, so until the standby publishes, one is enough.
func (s *Store) HasRunSince(ctx context.Context, role fleet.Role, head fleet.Marker, now time.Time) bool {
	since, needed := max(role.Identity.At, role.RebuiltAt), len(s.members)/2+1
	if head.Number != 0 {
		since = max(since, fleet.TimestampAt(head.Time))
	}
	if role.Identity.Forced && !role.WasProposed(head) {
		needed = 1
	}
	return now.After(since.Time()) && s.haveRunFor(ctx, needed, now.Sub(since.Time()))
}

// haveRunFor reports whether enough of etcd's members are known to have run for a time without a restart. Unlike Unbroken it also
// takes a member's own word, so that a process which has just started can tell too. An etcd of your own gives none.
func (s *Store) haveRunFor(ctx context.Context, needed int, length time.Duration) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	since := time.Now().Add(-length)
	answers := make(chan bool, len(s.members))
	for _, m := range s.members {
		go func() {
			ran, _ := s.memberRanSince(ctx, m, since)
			answers <- ran
		}()
	}
	have := 0
	for range s.members {
		if <-answers {
			have++
		}
		if have >= needed {
			return true
		}
	}
	return false
}

func (s *Store) memberRanSince(ctx context.Context, m member, since time.Time) (bool, error) {
	uptime, err := wire.NewWitnessClient(m.client.ActiveConnection()).Uptime(ctx, &wire.UptimeRequest{})
	if err != nil {
		_, err = m.client.Get(ctx, s.identityKey(), clientv3.WithSerializable()) // is the connection still open?
	}
	return err == nil && (m.connected.allBefore(since) || uptime.GetMs() > time.Since(since).Milliseconds()), err
}

// ConnectedSince reports whether this Store has made a connection to some member at or after a time.
func (s *Store) ConnectedSince(t time.Time) bool {
	return slices.ContainsFunc(s.members, func(m member) bool { return m.connected.newest.Load() != nil && !m.connected.allBefore(t) })
}
