// Package witness runs one member of etcd inside a Tidemark process, for those who have no etcd of their own.
package witness

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/truetime"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Run serves as a member until ctx ends.
//
// etcd is not started before the other members have confirmed that its disk is the latest. If it is not, the member is
// replaced by a new one, which votes and answers only once it has caught up. replace asks for that outright. Nor is it started
// while its clients have seen more than any member that answers has: see gate.
func Run(ctx context.Context, cfg *config.Config, member config.EtcdMember, replace bool, log *slog.Logger) error {
	for outdated := false; ; {
		err := live(ctx, cfg, member, replace, outdated, log)
		if !errors.Is(err, errStartAgain) {
			return err
		}
		replace = false
		outdated = errors.Is(err, errOutdated)
	}
}

func live(ctx context.Context, cfg *config.Config, member config.EtcdMember, replace, outdated bool, log *slog.Logger) error {
	t, err := transport.New(cfg, member.Name)
	if err != nil {
		return err
	}
	settings, err := configure(cfg, member)
	if err != nil {
		return err
	}
	if entries, _ := os.ReadDir(settings.Dir); replace && len(entries) > 0 {
		return problem.New(problem.Refused, "cannot replace etcd member %q: it has data", settings.Name).
			WithHint("Start it without --replace. If the data is damaged, move %s away first.", settings.Dir)
	}
	disk, err := loadPulses(settings.Dir)
	if err != nil {
		return err
	}
	defer disk.close()
	if cfg.Format != 0 {
		disk.barFormerMembers()
	}
	others, err := dialPeers(cfg, member.Name, t, log)
	if err != nil {
		return err
	}
	defer others.close()

	// Clients come in through a listener of ours, so that they meet the same checks as at any other process.
	options := append(t.BoundedServer(maxRequest, maxCalls, nil),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: 20 * time.Second}),
	)
	serving := new(atomic.Pointer[etcdserver.EtcdServer])
	if !cfg.TLS.Disabled {
		options = append(options, guard{cfg, t, serving, &costs{}, log}.options()...)
	}
	m := &process{service: service{config: cfg, pulses: disk, dir: settings.Dir, outdated: new(atomic.Bool), log: log}, member: member, settings: settings, others: others, options: options, replace: replace || outdated}
	m.serving = serving
	m.gate = &gate{config: cfg, transport: t, log: log}
	m.keys = t.Keyring()
	group, groupCtx := errgroup.WithContext(ctx)
	began := disk.read()
	group.Go(func() error { return m.watchStanding(groupCtx, began) })
	group.Go(func() error { return m.run(groupCtx, group) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// process is one life of a member.
type process struct {
	service
	// readmitted says that the member was added again with an empty disk. It makes its files at once, but they count for nothing
	// until it has a vote, and it gets none if the quorum is lost first.
	readmitted atomic.Bool

	member   config.EtcdMember
	settings *embed.Config
	others   *peers
	gate     *gate
	keys     *identity.Keyring // nil in plain text
	options  []grpc.ServerOption
	replace  bool
	started  atomic.Bool                            // etcd has been
	serving  *atomic.Pointer[etcdserver.EtcdServer] // for the guard, which reads the role record
}

func (m *process) run(ctx context.Context, group *errgroup.Group) error {
	// Members that start together must answer each other before any of them can run etcd.
	lobby := grpc.NewServer(append(slices.Clone(m.options), grpc.UnknownServiceHandler(func(_ any, call grpc.ServerStream) error {
		header, _ := metadata.FromIncomingContext(call.Context())
		m.gate.hear(m.pulses.read().Founding, wire.ReceiptIn(header))
		return m.turnAway()
	}))...)
	wire.RegisterWitnessServer(lobby, m.service)
	defer lobby.Stop()
	lobbyClosed := make(chan struct{})
	group.Go(func() error {
		defer close(lobbyClosed)
		if err := transport.Serve(ctx, lobby, m.member.ListenClient); !errors.Is(err, grpc.ErrServerStopped) {
			return err
		}
		return nil
	})

	lag, err := m.checkDisk(ctx)
	if err != nil {
		return err
	}
	m.log.Info("starting etcd")
	cannotStart := func(err error) error {
		return problem.New(problem.BadConfig, "cannot start etcd member %q: %w", m.member.Name, err).
			WithHint("Check that its addresses are free, and that %s can be written.", m.settings.Dir)
	}
	peerListener, err := net.Listen("tcp", m.member.ListenPeer)
	if err != nil {
		return cannotStart(err)
	}
	defer peerListener.Close()
	etcd, err := embed.StartEtcd(m.settings)
	if isPeerBehind(err) {
		m.log.Warn("could not join etcd, so this member asks to be added again", "error", err)
		return errOutdated
	}
	if err != nil {
		return cannotStart(err)
	}
	// The door outlasts etcd, which hands its leadership over as it closes.
	raft := &door{inner: etcd.Peers[0].Addr().String(), keys: m.keys, isOpen: func() bool {
		return !m.pulses.read().Alone || len(etcd.Server.Cluster().Members()) > 1
	}}
	doorOpen, shutDoor := context.WithCancel(context.WithoutCancel(ctx))
	defer shutDoor()
	defer etcd.Close()
	// Work that reads etcd's files must end before they are closed.
	reading, stopReading := context.WithCancel(ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stopReading()
	beside := func(work func(context.Context) error) {
		readers.Add(1)
		group.Go(func() error {
			defer readers.Done()
			if err := work(reading); reading.Err() == nil {
				return err
			}
			return nil
		})
	}
	m.started.Store(true)
	running := m.service
	running.etcd, running.began = etcd.Server, time.Now()
	running.ouster = &ouster{etcd: etcd.Server, disk: m.pulses, others: m.others, log: m.log}
	// First of all, since an election takes only two round trips and a synced write.
	cut := m.shun(running, lag)
	if lag.unheard {
		if err := outvote(ctx, etcd.Server, lag); err != nil {
			return err
		}
	}
	var revocations int
	if m.keys != nil {
		revocations = m.keys.Revocations()
	}
	group.Go(func() error {
		raft.serve(doorOpen, peerListener)
		return nil
	})
	group.Go(func() error {
		if err := m.overcome(ctx, running, lag, cut); err != nil || m.keys == nil {
			return err
		}
		return m.shutOutRevoked(ctx, etcd.Server, raft, revocations)
	})
	group.Go(func() error { return m.others.keepBeating(ctx, m.pulses) })
	group.Go(func() error {
		select {
		case <-ctx.Done():
			return nil
		case <-etcd.Server.StopNotify():
			return problem.New(problem.Superseded, "etcd member %q has stopped", m.member.Name).
				WithHint("Its log above says why. Started without %s, it takes a new copy from the other members.", m.settings.Dir)
		case err := <-etcd.Err():
			return err
		}
	})
	// etcd's own server for these pages would take any number of connections, and keep them for good.
	pages := http.NewServeMux()
	etcdhttp.HandleMetrics(pages)
	etcdhttp.HandleHealth(etcd.GetLogger(), pages, etcd.Server)
	beside(func(ctx context.Context) error { return transport.ServeHTTP(ctx, pages, m.member.HTTP) })
	if err := m.catchUp(ctx, etcd.Server); err != nil {
		return err
	}

	m.serving.Store(etcd.Server)
	beside(func(ctx context.Context) error { return m.watchHistory(ctx, etcd.Server) })
	beside(running.ouster.run)
	clients := v3rpc.Server(etcd.Server, nil, nil, append(slices.Clone(m.options), m.giveReceipts(etcd.Server))...)
	wire.RegisterWitnessServer(clients, running)
	truetime.Register(clients)
	lobby.Stop()
	<-lobbyClosed
	m.log.Info("serving clients", "address", m.member.ListenClient)
	return transport.Serve(ctx, clients, m.member.ListenClient)
}

// isPeerBehind reports whether etcd could not start as a new member because of the peer that it asked for the list of members. That
// peer may not have applied the change yet, or may have stopped since. etcd's errors have no types.
func isPeerBehind(err error) bool {
	return err != nil && (strings.Contains(err.Error(), "error validating peerURLs") || strings.Contains(err.Error(), "cannot fetch cluster info from peer urls"))
}

// checkDisk leaves the settings and the folder ready for etcd. A crash at any step leaves a disk that is outdated still.
func (m *process) checkDisk(ctx context.Context) (lag, error) {
	disk := m.pulses.read()
	founds := disk.Alone && disk.DataOf != disk.Founding.Token // an operator has just asked for that
	if founds {
		return lag{}, m.adopt(disk.Founding)
	}
	if _, err := os.Stat(filepath.Join(m.dir, "member")); err != nil {
		disk.Own = 0
	}
	if !m.replace {
		end, err := readLogEnd(m.dir)
		if err != nil {
			return lag{}, err
		}
		v, f, l, err := m.others.judge(ctx, m.gate, disk, end, m.member.WaitForAll)
		m.gate.shut.Store(nil)
		if err != nil {
			return lag{}, err
		} else if v != outdated {
			l.unheard = len(l.found) < len(m.others.conns) && !disk.Alone
			return l, m.adopt(f)
		}
	}
	m.log.Warn("this member's disk is old or empty, or the member has moved, so it will be removed from etcd and added again",
		"count", disk.Own, "heard", m.others.heard.Load())
	return lag{}, m.startAfresh(ctx, disk.Founding)
}

func (m *process) startAfresh(ctx context.Context, own founding) error {
	m.outdated.Store(true)
	defer m.outdated.Store(false)
	// A leader's memory may be the only proof, and that will not last. A disk with no count stays an old one.
	if err := m.pulses.discard(m.pulses.path, own); err != nil {
		return err
	}
	rest, joined, err := m.others.readmit(ctx, own)
	if err != nil {
		return err
	}
	m.readmitted.Store(true)
	// Only now is it certain that a quorum has all that is in here.
	if err := m.pulses.discard(m.dir, own); err != nil {
		return err
	}
	// The count stays at zero until etcd has made its files.
	if err := m.pulses.change(func(c *counts) { c.Own, c.Founding, c.DataOf, c.Alone = 0, joined, joined.Token, false }); err != nil {
		return err
	}
	m.settings.ClusterState = embed.ClusterStateFlagExisting
	m.settings.InitialCluster = m.member.Name + "=" + peerURL(m.config, m.member.Peer).String()
	for i, peer := range rest {
		m.settings.InitialCluster += fmt.Sprintf(",peer-%d=%s", i, peer) // etcd matches them by URL
	}
	return nil
}

// catchUp returns once the member has a vote. The leader refuses that to a learner that is behind.
func (m *process) catchUp(ctx context.Context, etcd *etcdserver.EtcdServer) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-etcd.ReadyNotify():
	}
	for etcd.IsLearner() {
		call, cancel := context.WithTimeout(ctx, readmitPatience)
		_, err := etcd.PromoteMember(call, uint64(etcd.MemberID()))
		cancel()
		m.log.Info("asked for a vote", "error", err)
		if err := supervise.Pause(ctx, pulseEvery); err != nil {
			return err
		}
	}
	return nil
}

func peerURL(cfg *config.Config, address string) *url.URL {
	if cfg.TLS.Disabled {
		return &url.URL{Scheme: "http", Host: address}
	}
	return &url.URL{Scheme: "https", Host: address}
}

func configure(cfg *config.Config, member config.EtcdMember) (*embed.Config, error) {
	s := embed.NewConfig()
	if !cfg.TLS.Disabled {
		s.PeerTLSInfo = peerTLS(cfg.TLS.Dir, member.Name)
	}
	at := func(address string) []url.URL { return []url.URL{*peerURL(cfg, address)} }
	var peers []string
	for _, m := range cfg.Etcd {
		if m.Peer == "" {
			return nil, problem.New(problem.BadConfig, "cannot run etcd: member %q has no peer address", m.Name).
				WithHint("Give every member a \"peer\" in %s.", cfg.Path)
		}
		peers = append(peers, m.Name+"="+at(m.Peer)[0].String())
	}
	s.Name, s.Dir = member.Name, filepath.Join(cfg.StateDir, member.Name, "etcd")
	s.ListenClientUrls, s.AdvertiseClientUrls = nil, at(member.Client)
	s.ListenPeerUrls, s.AdvertisePeerUrls = at("127.0.0.1:0"), at(member.Peer) // see door
	s.InitialCluster, s.InitialClusterToken = strings.Join(peers, ","), "tidemark-"+cfg.Deployment
	// Every sync point is a revision, so old ones must go all the time.
	s.AutoCompactionMode, s.AutoCompactionRetention = embed.CompactorModePeriodic, "30s"
	s.SnapshotCount, s.MaxWalFiles = 10_000, 2
	s.LogLevel = "error"
	return s, nil
}

// peerTLS admits only members to Raft. etcd reads the certificate anew for each connection, but the authorities once.
func peerTLS(dir, name string) etcdtransport.TLSInfo {
	return etcdtransport.TLSInfo{
		CertFile: identity.File(dir, name), KeyFile: identity.File(dir, name),
		TrustedCAFile: filepath.Join(dir, identity.TrustFile), CRLFile: filepath.Join(dir, identity.RevokedFile),
		ClientCertAuth: true, AllowedCNs: []string{identity.Etcd.CommonName()}, MinVersion: tls.VersionTLS13,
		// A peer's address says nothing behind a proxy.
		ServerName: identity.EtcdHost, SkipClientSANVerify: true,
	}
}
