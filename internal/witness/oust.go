package witness

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// ballotEvery is how soon a member asks the others once it finds the leader slow.
	ballotEvery = 50 * time.Millisecond
	// ballotPatience is how soon they must agree. A majority that is itself far apart would be no quicker than the present leader.
	ballotPatience = 400 * time.Millisecond
	// secondTurnAfter is how long a member that has agreed leaves the caller to win.
	secondTurnAfter = ballotPatience + 100*time.Millisecond
)

// ouster replaces a leader of etcd that is slow.
//
// Raft elects a new leader only when the old one falls silent. One whose disk stalls, or whose links take seconds, still sends its
// heartbeats. Every renewal of a lease passes through it, so the primary's writes would stop although a sound majority is at hand. Nor
// can such a leader be asked to hand over, since etcd gives that up after a second. So the followers act:
//
//  1. Each times a read through the leader, all the time.
//  2. One whose read is slow, and whose own disk is not, asks the others whether they find the same.
//  3. If a majority promptly agrees, it stands for election, as it would if the leader had handed over to it.
//  4. It loses if another's log is longer. So those who agreed stand next, unless a leader has been elected by then.
//
// An election is safe at any moment, so a wrong verdict costs only time. One slow link ousts nobody: the follower at its end has no
// majority, and clients reach the leader through another member.
type ouster struct {
	etcd   *etcdserver.EtcdServer
	disk   *pulses
	others *peers
	log    *slog.Logger

	reading atomic.Pointer[timedRead]

	mu sync.Mutex
	// asking says that this member is at step 2, and backing that it has agreed to another's ballot. It does only one at a time,
	// because two members that stand together split the vote.
	asking  bool
	backing *backing
}

// timedRead is a read that is under way. afterSlow says that the one before it was slow, in the same term.
type timedRead struct {
	term      uint64
	began     time.Time
	afterSlow bool
}

func (r *timedRead) isSlow() bool { return r.afterSlow || time.Since(r.began) >= store.SlowLeader }

type backing struct {
	term  uint64
	since time.Time
}

func (o *ouster) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return o.keepReading(ctx) })
	group.Go(func() error {
		return supervise.Every(ctx, ballotEvery, func(ctx context.Context) error {
			o.takeSecondTurn(ctx)
			o.holdBallot(ctx)
			return nil
		})
	})
	return group.Wait()
}

// keepReading is step 1. etcd ends a read when the leader changes, or after some seconds.
func (o *ouster) keepReading(ctx context.Context) error {
	for wasSlow := false; ctx.Err() == nil; {
		read := &timedRead{term: o.etcd.Term(), began: time.Now(), afterSlow: wasSlow}
		o.reading.Store(read)
		_, _ = o.etcd.Range(ctx, &pb.RangeRequest{Key: []byte{0}}) // only the time counts
		if wasSlow = time.Since(read.began) >= store.SlowLeader && o.etcd.Term() == read.term; !wasSlow {
			o.reading.Store(nil)
			_ = supervise.Pause(ctx, pulseEvery)
		}
	}
	return context.Cause(ctx)
}

// findsSlow reports whether this member follows the leader of a term, finds it slow, and could do better.
func (o *ouster) findsSlow(term uint64) bool {
	read, leader := o.reading.Load(), o.etcd.Leader()
	return read != nil && read.term == term && o.etcd.Term() == term && read.isSlow() &&
		leader != 0 && leader != o.etcd.MemberID() && o.disk.keepsUp()
}

// holdBallot is steps 2 and 3.
func (o *ouster) holdBallot(ctx context.Context) {
	term := o.etcd.Term()
	o.mu.Lock()
	asks := o.backing == nil && o.findsSlow(term)
	o.asking = asks
	o.mu.Unlock()
	if !asks {
		return
	}
	agreed := o.majorityAgrees(ctx, term)
	o.mu.Lock()
	stands := agreed && o.backing == nil
	o.mu.Unlock()
	if stands {
		o.log.Warn("etcd's leader is slow, so this member stands for election", "leader", o.etcd.Leader())
		o.stand(ctx, term)
	}
	o.mu.Lock()
	o.asking = false
	o.mu.Unlock()
}

func (o *ouster) majorityAgrees(ctx context.Context, term uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, ballotPatience)
	defer cancel()
	answers := make(chan bool, len(o.others.conns))
	for _, conn := range o.others.conns {
		go func() {
			reply, _ := wire.NewWitnessClient(conn).Oust(ctx, &wire.OustRequest{Member: o.others.self, Term: term}) // a failure is no consent
			answers <- reply.GetAgreed()
		}()
	}
	votes, members := 1, len(o.others.conns)+1
	for range o.others.conns {
		if <-answers {
			votes++
		}
		if 2*votes > members {
			return true
		}
	}
	return false
}

// Oust implements wire.WitnessServer. Of two members that ask each other, the one with the first name goes on.
func (s service) Oust(_ context.Context, r *wire.OustRequest) (*wire.OustReply, error) {
	o := s.ouster
	if o == nil {
		return nil, errStarting
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	agreed := o.findsSlow(r.Term) && (!o.asking || r.Member < o.others.self)
	if agreed && o.backing == nil {
		o.backing = &backing{r.Term, time.Now()}
	}
	return &wire.OustReply{Agreed: agreed}, nil
}

// takeSecondTurn is step 4. The caller's attempt has raised Raft's term by one, and left this member without a leader.
func (o *ouster) takeSecondTurn(ctx context.Context) {
	o.mu.Lock()
	backed := o.backing
	due := backed != nil && time.Since(backed.since) >= secondTurnAfter
	if due {
		o.backing = nil
	}
	o.mu.Unlock()
	if due && o.etcd.Leader() == 0 && o.etcd.Term() == backed.term {
		o.stand(ctx, backed.term+1)
	}
}

// stand hands Raft the message with which a leader names its successor. Raft ignores it if a later term has begun meanwhile.
func (o *ouster) stand(ctx context.Context, term uint64) {
	self := uint64(o.etcd.MemberID())
	if err := o.etcd.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &self, To: &self, Term: &term}); err != nil && ctx.Err() == nil {
		o.log.Warn("could not stand for election", "error", err)
	}
}
