package store_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/store"
	network "github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// startOwnEtcd follows the recipe in docs/concepts/security.md, with one member and the operator's user alone.
func startOwnEtcd(t *testing.T) *config.Config {
	cfg := &config.Config{Deployment: "d", TLS: config.TLS{Dir: t.TempDir()}, Etcd: []config.EtcdMember{{Name: "own", Client: "127.0.0.1:1", Peer: "127.0.0.1:2"}}}
	_, err := identity.Provide(cfg, time.Hour, false)
	pgtest.Must(t, err)
	authority := filepath.Join(cfg.TLS.Dir, identity.TrustFile)
	pgtest.Must(t, os.Link(authority, filepath.Join(cfg.TLS.Dir, "etcd-ca.crt")))

	own := identity.File(cfg.TLS.Dir, "own")
	etcd, member := plainEtcd(t, func(settings *embed.Config) {
		settings.ListenClientUrls[0].Scheme, settings.AdvertiseClientUrls[0].Scheme = "https", "https"
		settings.EnableGRPCGateway = false
		settings.ClientTLSInfo = transport.TLSInfo{CertFile: own, KeyFile: own, TrustedCAFile: authority, ClientCertAuth: true}
	})
	cfg.Etcd[0].Client = member.Client

	admin := v3client.New(etcd.Server)
	defer admin.Close()
	must := func(_ any, err error) { pgtest.Must(t, err) }
	for _, name := range []string{"root", "tidemark-operator"} {
		must(admin.UserAddWithOptions(t.Context(), name, "", &clientv3.UserAddOptions{NoPassword: true}))
		must(admin.RoleAdd(t.Context(), name))
		must(admin.UserGrantRole(t.Context(), name, name))
	}
	const prefix = "/tidemark/d/"
	must(admin.RoleGrantPermission(t.Context(), "tidemark-operator", prefix, clientv3.GetPrefixRangeEnd(prefix), clientv3.PermissionType(clientv3.PermReadWrite)))
	must(admin.AuthEnable(t.Context()))
	return cfg
}

func TestADeploymentNeedsNoKeyOutsideItsPrefix(t *testing.T) {
	cfg := startOwnEtcd(t)
	connections, err := network.New(cfg, "operator")
	pgtest.Must(t, err)
	s, err := store.Open(cfg, "", connections)
	pgtest.Must(t, err)
	defer s.Close()

	if guarded, err := s.Guarded(t.Context()); guarded || err != nil {
		t.Fatalf("an etcd of the operator's own is taken for guarded: %v, %v", guarded, err)
	}
	for epoch := fleet.Epoch(1); epoch <= 2; epoch++ {
		role := fleet.Role{Epoch: epoch, Reign: epoch, Primary: "east", Identity: fleet.NewIdentity(epoch, time.Now())}
		role, err = s.Install(t.Context(), 0, store.Contents{Role: role})
		pgtest.Must(t, err)
		overview, err := s.Overview(t.Context())
		if err != nil || overview.Removed || overview.Role.Epoch != epoch {
			t.Fatalf("after the installation etcd has %+v: %v", overview, err)
		}
		pgtest.Must(t, s.Erase(t.Context(), role, fleet.Marker{}))
		overview, err = s.Overview(t.Context())
		if err != nil || !overview.Removed || overview.Role.Epoch != 0 {
			t.Fatalf("after the removal etcd has %+v: %v", overview, err)
		}
	}
}
