// Package witness runs one member of etcd inside a Tidemark process, for those who have no etcd of their own.
package witness

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/url"
	"path/filepath"
	"strings"
	"time"

	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/transport"
)

// Run serves as a member until ctx ends. With replace, it first takes the place of a member that has lost its disk.
func Run(ctx context.Context, cfg *config.Config, member config.EtcdMember, replace bool, log *slog.Logger) error {
	t, err := transport.New(cfg, member.Name)
	if err != nil {
		return err
	}
	settings, err := configure(cfg, member)
	if err == nil && replace {
		err = rejoinAsNew(ctx, cfg, t, settings)
	}
	if err != nil {
		return err
	}
	etcd, err := embed.StartEtcd(settings)
	if err != nil {
		return problem.New(problem.BadConfig, "cannot start etcd member %q: %w", member.Name, err).
			WithHint("Check that its addresses are free, and that %s can be written.", settings.Dir)
	}
	defer etcd.Close()

	// Clients come in through a listener of ours, so that they meet the same checks as at any other process.
	options := []grpc.ServerOption{
		grpc.Creds(t.ServerCredentials()),
		grpc.StaticStreamWindowSize(transport.SmallWindow), grpc.StaticConnWindowSize(transport.SmallWindow),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: 20 * time.Second}),
	}
	if !cfg.TLS.Disabled {
		options = append(options, guard{t, log}.options()...)
	}
	clients := v3rpc.Server(etcd.Server, nil, nil, options...)
	defer clients.Stop()
	served := make(chan error, 1)
	for ready := etcd.Server.ReadyNotify(); ; {
		select {
		case <-ready:
			ready = nil
			log.Info("serving clients", "address", member.ListenClient)
			go func() { served <- transport.Serve(ctx, clients, member.ListenClient) }()
		case <-ctx.Done():
			return nil
		case <-etcd.Server.StopNotify():
			return problem.New(problem.Superseded, "etcd member %q has stopped", member.Name).WithHint("Its log above says why.")
		case err := <-served:
			return err
		case err := <-etcd.Err():
			return err
		}
	}
}

func configure(cfg *config.Config, member config.EtcdMember) (*embed.Config, error) {
	s := embed.NewConfig()
	scheme := "http"
	if !cfg.TLS.Disabled {
		scheme, s.PeerTLSInfo = "https", peerTLS(cfg.TLS.Dir, member.Name)
	}
	at := func(address string) []url.URL { return []url.URL{{Scheme: scheme, Host: address}} }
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
	s.ListenPeerUrls, s.AdvertisePeerUrls = at(member.ListenPeer), at(member.Peer)
	if member.HTTP != "" {
		s.ListenMetricsUrls = []url.URL{{Scheme: "http", Host: member.HTTP}}
	}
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
