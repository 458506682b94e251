package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/problem"
)

// etcd keeps every old revision until it is told to compact them, and each sync point is a revision. Once its file reaches the quota it
// refuses all writes, so no lease is renewed. "tidemark witness" compacts by itself. Another etcd does not by default, and would be full
// in about a day. So the coordinators compact an etcd that is filling up, and leave alone one that is looked after.

// Full is the code for an etcd that has reached its quota.
const Full problem.Code = "etcd_full"

// RoomHint says how to make room.
const RoomHint = `Turn on etcd's automatic compaction. See "If etcd is full" in docs/runbooks/lost-etcd.md.`

// defaultQuota is etcd's, for a version that does not report its own.
const defaultQuota = 2 << 30

// Room is the state of one member's file.
type Room struct {
	// InUse leaves out the free pages, which are used again before the file grows.
	InUse, Quota int64
	// Full says that etcd has raised its alarm. It then refuses writes until that is disarmed, however much has been freed.
	Full bool
	// Revision is the newest.
	Revision int64
}

func roomOf(status *pb.StatusResponse) Room {
	full := slices.ContainsFunc(status.Errors, func(alarm string) bool { return strings.Contains(alarm, pb.AlarmType_NOSPACE.String()) })
	return Room{InUse: status.DbSizeInUse, Quota: cmp.Or(status.DbSizeQuota, defaultQuota), Full: full, Revision: status.Header.GetRevision()}
}

// IsShort reports whether so much is in use that the coordinators should have compacted long ago.
func (r Room) IsShort() bool { return r.InUse > r.Quota/2 }

// KeepRoom is to be called every few seconds, with the revision that the call before it gave. If a member uses over a quarter of its
// quota, all before that revision is compacted. A watch that is further behind reads its key again.
//
// A compaction takes the history of every key, and other programs' data can be that large by itself. So an etcd that has such data is
// compacted only at three quarters, when its owner has been warned and all its users are about to be stopped.
func (s *Store) KeepRoom(ctx context.Context, earlier int64) (revision int64, err error) {
	asking, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	filling, nearlyFull := false, false
	for _, m := range s.Members(asking) {
		revision = max(revision, m.Room.Revision)
		filling = filling || m.Room.InUse > m.Room.Quota/4
		nearlyFull = nearlyFull || m.Room.InUse > m.Room.Quota/4*3
	}
	if !filling || earlier == 0 || earlier > revision {
		return revision, nil
	}
	if !nearlyFull {
		if shared, err := s.isShared(ctx); err != nil || shared {
			return revision, err
		}
	}
	_, err = ask(ctx, s, func(ctx context.Context, c *clientv3.Client) (struct{}, error) {
		_, err := c.Compact(ctx, earlier)
		if errors.Is(err, rpctypes.ErrCompacted) {
			err = nil // by the other cluster's coordinator, or by a second copy of this request
		}
		return struct{}{}, err
	})
	return revision, err
}

// isShared reports whether etcd has a key that belongs to no deployment of Tidemark.
func (s *Store) isShared(ctx context.Context) (bool, error) {
	const ours = "/tidemark/"
	reply, err := s.txn(ctx, nil, []clientv3.Op{
		clientv3.OpGet("\x00", clientv3.WithRange(ours), clientv3.WithCountOnly()),
		clientv3.OpGet(clientv3.GetPrefixRangeEnd(ours), clientv3.WithFromKey(), clientv3.WithCountOnly()),
	})
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(reply.Responses, func(r *pb.ResponseOp) bool { return r.GetResponseRange().GetCount() > 0 }), nil
}
