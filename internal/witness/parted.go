package witness

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// If two members go back and form a quorum while the third is away, the third has applied entries that their history lacks. Raft
// assumes that this cannot happen and does not notice, so the member follows the new leader, and answers from its own data. A founder
// that returns with a disk from when it was alone answers from its own data too.
//
// The revisions show it. Of two linearizable reads, the later never has the lower revision, whichever members answer. A member for
// which that fails against a majority has another history than they have, and gives up its data. Nothing is lost with it:
// the servers keep what matters, and "tidemark rebuild" takes it from them.

const (
	// compareEvery paces the comparisons. partedRounds of them in a row must fail, since a member that was paused can give one stale answer.
	compareEvery = time.Second
	partedRounds = 3
)

// readRevision makes a linearizable read through one member, and gives its header.
type readRevision func(context.Context) (*pb.ResponseHeader, error)

// watchHistory fails with errOutdated once this member's history has parted from that of a majority.
func (m *process) watchHistory(ctx context.Context, etcd *etcdserver.EtcdServer) error {
	request := &pb.RangeRequest{Key: []byte(store.RoleKey(m.config.Deployment)), CountOnly: true}
	own := func(ctx context.Context) (*pb.ResponseHeader, error) {
		reply, err := etcd.Range(ctx, request)
		return &pb.ResponseHeader{ClusterId: uint64(etcd.Cluster().ID()), Revision: reply.GetHeader().GetRevision()}, err
	}
	var peers []readRevision
	for _, conn := range m.others.conns {
		peers = append(peers, func(ctx context.Context) (*pb.ResponseHeader, error) {
			reply, err := pb.NewKVClient(conn).Range(ctx, request)
			return reply.GetHeader(), err
		})
	}
	failed := 0
	return supervise.Every(ctx, compareEvery, func(ctx context.Context) error {
		if !hasParted(ctx, own, peers) {
			failed = 0
			return nil
		}
		failed++
		if failed < partedRounds {
			return nil
		}
		m.log.Warn("this member has another history than a majority of etcd's members")
		return errOutdated
	})
}

// hasParted reports whether a majority of the members contradict this one. It stops asking once they no longer can.
func hasParted(ctx context.Context, own readRevision, peers []readRevision) bool {
	majority := (len(peers)+1)/2 + 1
	against := 0
	for i, peer := range peers {
		if against+len(peers)-i < majority {
			break
		}
		if contradicts(ctx, own, peer) {
			against++
		}
	}
	return against >= majority
}

func contradicts(ctx context.Context, own, peer readRevision) bool {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	var last *pb.ResponseHeader
	for _, read := range []readRevision{own, peer, own} {
		now, err := read(ctx)
		if err != nil || last != nil && now.GetClusterId() != last.GetClusterId() {
			return false
		}
		if now.GetRevision() < last.GetRevision() {
			return true
		}
		last = now
	}
	return false
}
