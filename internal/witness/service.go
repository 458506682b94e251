package witness

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// service answers the other members. The guard has checked that a caller speaks for itself.
type service struct {
	wire.UnimplementedWitnessServer
	config *config.Config
	pulses *pulses
	dir    string
	// outdated is set while the disk is known to be an old one, whose log nobody should wait for.
	outdated *atomic.Bool
	log      *slog.Logger
	etcd     *etcdserver.EtcdServer // nil until this member has a quorum
}

// errStarting makes a client try another member.
var errStarting = status.Error(codes.Unavailable, "this member of etcd has not joined the others yet")

// find gives the id under which etcd knows a configured member. One that has never run has no name there.
func (s service) find(member config.EtcdMember) types.ID {
	if s.etcd != nil {
		for _, m := range s.etcd.Cluster().Members() {
			if slices.Contains(m.PeerURLs, peerURL(s.config, member.Peer).String()) {
				return m.ID
			}
		}
	}
	return 0
}

// Pulse implements wire.WitnessServer.
func (s service) Pulse(_ context.Context, r *wire.PulseRequest) (*wire.PulseReply, error) {
	member, err := s.config.EtcdMember(r.Member)
	if err != nil {
		return nil, wire.ToStatus(err)
	}
	return &wire.PulseReply{Heard: s.pulses.hear(r.Member, r.Count), MemberId: uint64(s.find(member))}, nil
}

// Log implements wire.WitnessServer.
func (s service) Log(_ context.Context, r *wire.LogRequest) (*wire.LogReply, error) {
	member, err := s.config.EtcdMember(r.Member)
	if err != nil || s.outdated.Load() {
		return &wire.LogReply{}, wire.ToStatus(err)
	}
	end, err := readLogEnd(s.dir)
	reply := &wire.LogReply{Term: end.term, Index: end.index}
	if s.etcd != nil {
		reply.LeadingTerm, reply.Acknowledged = acknowledgedBy(s.etcd, s.find(member))
	}
	return reply, err
}

// Readmit implements wire.WitnessServer. The new member has a new id, so nobody counts on what the old one promised. It is
// a learner, and so has no vote until it has caught up.
func (s service) Readmit(ctx context.Context, r *wire.ReadmitRequest) (*wire.ReadmitReply, error) {
	member, err := s.config.EtcdMember(r.Member)
	if err != nil {
		return nil, wire.ToStatus(err)
	} else if s.etcd == nil {
		return nil, errStarting
	}
	if id := s.find(member); uint64(id) != r.MemberId {
		return nil, status.Error(codes.Aborted, "the membership has changed")
	} else if id != 0 {
		if _, err := s.etcd.RemoveMember(ctx, uint64(id)); err != nil {
			return nil, err
		}
	}
	now := time.Now()
	learner := membership.NewMemberAsLearner("", types.URLs{*peerURL(s.config, member.Peer)}, "", &now)
	members, err := s.etcd.AddMember(ctx, *learner)
	if err != nil {
		return nil, err
	}
	s.log.Warn("replaced a member that had lost its disk", "member", r.Member)
	reply := &wire.ReadmitReply{}
	for _, m := range members {
		if m.ID != learner.ID {
			reply.Peers = append(reply.Peers, m.PeerURLs...)
		}
	}
	return reply, nil
}
