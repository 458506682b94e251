package witness

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/release"
	"github.com/tidemark-db/tidemark/internal/store"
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
	began    time.Time              // when etcd was started
	ouster   *ouster                // nil while etcd is
}

// errStarting makes a client try another member.
var errStarting = status.Error(codes.Unavailable, "this member of etcd has not joined the others yet")

// turnAway is the answer of a member that does not serve yet. If it has no data that counts, "tidemark status" is to know.
func (m *process) turnAway() error {
	if refusal := m.gate.shut.Load(); refusal != nil {
		return *refusal
	}
	if _, err := os.Stat(filepath.Join(m.dir, "member")); errors.Is(err, fs.ErrNotExist) || m.outdated.Load() || m.readmitted.Load() {
		return store.ErrMemberLostDisk
	}
	return errStarting
}

// configured reads the file again, because the member may have moved since this one started.
func (s service) configured(name string) (config.EtcdMember, error) {
	if fresh, err := s.config.Reload(); err == nil {
		return fresh.EtcdMember(name)
	}
	return s.config.EtcdMember(name)
}

// lookUp gives etcd's entry for a configured member, or nil. One that has never run has no name there, and one that has moved
// is there under its old address.
func (s service) lookUp(member config.EtcdMember) *membership.Member {
	if s.etcd != nil {
		for _, m := range s.etcd.Cluster().Members() {
			if m.Name == member.Name || m.Name == "" && slices.Contains(m.PeerURLs, peerURL(s.config, member.Peer).String()) {
				return m
			}
		}
	}
	return nil
}

// find gives the id of that entry, or 0.
func (s service) find(member config.EtcdMember) types.ID {
	if m := s.lookUp(member); m != nil {
		return m.ID
	}
	return 0
}

// Pulse implements wire.WitnessServer.
func (s service) Pulse(_ context.Context, r *wire.PulseRequest) (*wire.PulseReply, error) {
	member, err := s.config.EtcdMember(r.Member)
	if err != nil {
		return nil, wire.ToStatus(err)
	}
	known := s.lookUp(member)
	if known == nil && s.etcd != nil { // it may have been added at a new address, and not have run yet
		if member, err = s.configured(r.Member); err != nil {
			return nil, wire.ToStatus(err)
		}
		known = s.lookUp(member)
	}
	reply := &wire.PulseReply{Heard: s.pulses.hear(r.Member, r.Count), Founding: s.pulses.read().Founding.message()}
	if known != nil {
		reply.MemberId, reply.PeerUrl = uint64(known.ID), known.PeerURLs[0]
	}
	return reply, nil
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

// Uptime implements wire.WitnessServer.
func (s service) Uptime(context.Context, *wire.UptimeRequest) (*wire.UptimeReply, error) {
	if s.etcd == nil {
		return &wire.UptimeReply{Format: release.Format}, nil
	}
	return &wire.UptimeReply{Ms: time.Since(s.began).Milliseconds(), Format: release.Format}, nil
}

// Readmit implements wire.WitnessServer. The new member has a new id, so nobody counts on what the old one promised. It is
// a learner, and so has no vote until it has caught up.
func (s service) Readmit(ctx context.Context, r *wire.ReadmitRequest) (*wire.ReadmitReply, error) {
	member, err := s.configured(r.Member)
	if err != nil {
		return nil, wire.ToStatus(err)
	} else if s.etcd == nil {
		return nil, errStarting
	}
	// This also keeps a process at the old address, which still has the old file, from taking its place back.
	if listed := peerURL(s.config, member.Peer).String(); r.PeerUrl != listed {
		return nil, status.Errorf(codes.FailedPrecondition, "%s is at %s, but %s here has it at %s; give every member the same addresses", r.Member, r.PeerUrl, s.config.Path, listed)
	}
	if id := s.find(member); uint64(id) != r.MemberId {
		return nil, status.Error(codes.Aborted, "the membership has changed")
	} else if id != 0 {
		if _, err := s.etcd.RemoveMember(ctx, uint64(id)); err != nil {
			return nil, err
		}
	}
	if err := s.removeAbandoned(ctx); err != nil {
		return nil, err
	}
	now := time.Now()
	learner := membership.NewMemberAsLearner("", types.URLs{*peerURL(s.config, member.Peer)}, "", &now)
	members, err := s.etcd.AddMember(ctx, *learner)
	if err != nil {
		return nil, err
	}
	s.log.Warn("replaced a member that had lost its disk or moved", "member", r.Member)
	reply := &wire.ReadmitReply{}
	for _, m := range members {
		if m.ID != learner.ID {
			reply.Peers = append(reply.Peers, m.PeerURLs...)
		}
	}
	return reply, nil
}

// removeAbandoned removes a learner that never ran, at an address that no member has any more. etcd allows only one learner.
func (s service) removeAbandoned(ctx context.Context) error {
	for _, m := range s.etcd.Cluster().Members() {
		wanted := slices.ContainsFunc(s.config.Etcd, func(old config.EtcdMember) bool {
			now, err := s.configured(old.Name)
			return err != nil || s.find(now) == m.ID
		})
		if m.IsLearner && !wanted {
			if _, err := s.etcd.RemoveMember(ctx, uint64(m.ID)); err != nil {
				return err
			}
		}
	}
	return nil
}
