// Package witness runs one member of etcd inside a Tidemark process, for those who have no etcd of their own.
package witness

import (
	"context"
	"net/url"
	"path/filepath"
	"strings"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Run serves as a member until ctx ends.
func Run(ctx context.Context, cfg *config.Config, member config.EtcdMember) error {
	settings, err := configure(cfg, member)
	if err != nil {
		return err
	}
	etcd, err := embed.StartEtcd(settings)
	if err != nil {
		return problem.New(problem.BadConfig, "cannot start etcd member %q: %w", member.Name, err).
			WithHint("Check that its addresses are free, and that %s can be written.", settings.Dir)
	}
	defer etcd.Close()
	select {
	case <-ctx.Done():
		return nil
	case <-etcd.Server.StopNotify():
		return problem.New(problem.Superseded, "etcd member %q has stopped", member.Name).WithHint("Its log above says why.")
	case err := <-etcd.Err():
		return err
	}
}

func configure(cfg *config.Config, member config.EtcdMember) (*embed.Config, error) {
	at := func(address string) []url.URL { return []url.URL{{Scheme: "http", Host: address}} }
	var peers []string
	for _, m := range cfg.Etcd {
		if m.Peer == "" {
			return nil, problem.New(problem.BadConfig, "cannot run etcd: member %q has no peer address", m.Name).
				WithHint("Give every member a \"peer\" in %s.", cfg.Path)
		}
		peers = append(peers, m.Name+"="+at(m.Peer)[0].String())
	}
	s := embed.NewConfig()
	s.Name, s.Dir = member.Name, filepath.Join(cfg.StateDir, member.Name, "etcd")
	s.ListenClientUrls, s.AdvertiseClientUrls = at(member.ListenClient), at(member.Client)
	s.ListenPeerUrls, s.AdvertisePeerUrls = at(member.ListenPeer), at(member.Peer)
	s.InitialCluster, s.InitialClusterToken = strings.Join(peers, ","), "tidemark-"+cfg.Deployment
	// Every sync point is a revision, so old ones must go all the time.
	s.AutoCompactionMode, s.AutoCompactionRetention = embed.CompactorModePeriodic, "30s"
	s.SnapshotCount, s.MaxWalFiles = 10_000, 2
	s.LogLevel = "error"
	return s, nil
}
