package store_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAnEtcdOfTheUsersOwnIsLedFromThePrimarysSite(t *testing.T) {
	cfg := &config.Config{Deployment: "d", TLS: config.TLS{Disabled: true}}
	var peers []string
	for _, site := range []string{"east", "west", "north"} {
		member := config.EtcdMember{Name: site, Site: site, Client: fmt.Sprint("127.0.0.1:", pgtest.FreePort(t)), Peer: fmt.Sprint("127.0.0.1:", pgtest.FreePort(t))}
		cfg.Etcd, peers = append(cfg.Etcd, member), append(peers, site+"=http://"+member.Peer)
	}
	members := map[fleet.ClusterName]*embed.Etcd{}
	for _, m := range cfg.Etcd {
		settings := embed.NewConfig()
		settings.Name, settings.Dir, settings.InitialCluster, settings.UnsafeNoFsync = m.Name, t.TempDir(), strings.Join(peers, ","), true
		settings.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
		client, peer := []url.URL{{Scheme: "http", Host: m.Client}}, []url.URL{{Scheme: "http", Host: m.Peer}}
		settings.ListenClientUrls, settings.AdvertiseClientUrls, settings.ListenPeerUrls, settings.AdvertisePeerUrls = client, client, peer, peer
		etcd, err := embed.StartEtcd(settings)
		pgtest.Must(t, err)
		t.Cleanup(etcd.Close)
		members[fleet.ClusterName(m.Site)] = etcd
	}
	connections, err := transport.New(cfg, "")
	pgtest.Must(t, err)
	for _, role := range []fleet.Role{{Primary: "east", Standby: "west"}, {Primary: "west", Standby: "east"}} {
		s, err := store.Open(cfg, role.Standby, connections)
		pgtest.Must(t, err)
		t.Cleanup(s.Close)
		pgtest.Eventually(t, "etcd is led from "+string(role.Primary), func() bool {
			_ = s.PlaceLeader(t.Context(), role) // it fails during an election
			heir := members[role.Primary].Server
			return heir.Leader() == heir.MemberID()
		})
	}
}
