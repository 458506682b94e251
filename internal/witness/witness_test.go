package witness

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func newConfig(t *testing.T) *config.Config {
	cfg := &config.Config{Deployment: "d", StateDir: t.TempDir(), TLS: config.TLS{Dir: t.TempDir()}, Clusters: []config.Cluster{{
		Name: "east", Coordinators: []config.Coordinator{{Name: "coordinator"}}, Nodes: []config.Node{{Name: "n0", Servers: []config.Server{{Name: "agent"}}}},
	}}}
	for _, site := range []string{"east", "west", "north"} {
		client, peer := fmt.Sprint("127.0.0.1:", pgtest.FreePort(t)), fmt.Sprint("127.0.0.1:", pgtest.FreePort(t))
		cfg.Etcd = append(cfg.Etcd, config.EtcdMember{Name: site, Site: site, Client: client, ListenClient: client, Peer: peer, ListenPeer: peer})
	}
	_, err := identity.Provide(cfg, time.Hour, false)
	pgtest.Must(t, err)
	return cfg
}

func openStore(t *testing.T, cfg *config.Config, name string) *store.Store {
	connections, err := transport.New(cfg, name)
	pgtest.Must(t, err)
	s, err := store.Open(cfg, "", connections)
	pgtest.Must(t, err)
	t.Cleanup(s.Close)
	return s
}

// presenting shows the certificate in a file, if any, and does not care who answers.
func presenting(t *testing.T, file string) *tls.Config {
	settings := &tls.Config{InsecureSkipVerify: true}
	if file != "" {
		pair, err := tls.LoadX509KeyPair(file, file)
		pgtest.Must(t, err)
		settings.Certificates = []tls.Certificate{pair}
	}
	return settings
}

func rawClient(t *testing.T, cfg *config.Config, security *tls.Config) *clientv3.Client {
	// Left to itself, gRPC widens its window up to 16 MiB. A reply that is never read then waits in the client, and not in etcd.
	window := grpc.WithStaticStreamWindowSize(transport.SmallWindow)
	c, err := clientv3.New(clientv3.Config{Endpoints: []string{cfg.Etcd[0].Client}, TLS: security, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{window}})
	pgtest.Must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func TestEtcdEnforcesRoles(t *testing.T) {
	t.Parallel()
	cfg, ctx := newConfig(t), t.Context()
	var members sync.WaitGroup
	t.Cleanup(members.Wait)
	for _, member := range cfg.Etcd {
		members.Go(func() {
			if err := Run(ctx, cfg, member, false, slog.New(slog.DiscardHandler)); err != nil && ctx.Err() == nil {
				t.Error(err)
			}
		})
	}
	operator := openStore(t, cfg, "operator")
	var role fleet.Role
	pgtest.Eventually(t, "an operator has written the role record", func() bool {
		var err error
		role, err = operator.SwapRole(ctx, fleet.Role{Epoch: 1, Primary: "east"})
		return err == nil
	})
	as := func(name string) *clientv3.Client {
		return rawClient(t, cfg, presenting(t, identity.File(cfg.TLS.Dir, name)))
	}
	const roleKey = "/tidemark/d/role"

	t.Run("viewers and agents read the role record but cannot change it", func(t *testing.T) {
		for _, name := range []string{"viewer", "agent", "west"} {
			s, c := openStore(t, cfg, name), as(name)
			if seen := <-s.WatchRole(ctx); seen.Primary != "east" {
				t.Errorf("%s sees %+v", name, seen)
			}
			var swap error
			pgtest.Eventually(t, "etcd has answered "+name, func() bool {
				_, swap = s.SwapRole(ctx, fleet.Role{Epoch: 2, Primary: "west", Revision: role.Revision})
				return !problem.Has(swap, problem.Unreachable)
			})
			attempts := map[string]error{"swap": swap}
			for what, op := range map[string]clientv3.Op{
				"put":          clientv3.OpPut(roleKey, "{}"),
				"forge":        clientv3.OpPut("/tidemark/d/markers/1", "{}"),
				"delete":       clientv3.OpDelete(roleKey),
				"delete range": clientv3.OpDelete("/tidemark/", clientv3.WithPrefix()),
				"delete all":   clientv3.OpDelete("/", clientv3.WithFromKey()),
				"nested":       clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpTxn(nil, nil, []clientv3.Op{clientv3.OpPut(roleKey, "{}")})}, nil),
			} {
				_, attempts[what] = c.Do(ctx, op)
			}
			_, attempts["compact"] = c.Compact(ctx, role.Revision)
			_, attempts["add a member"] = c.MemberAdd(ctx, []string{"https://127.0.0.1:1"})
			_, attempts["replace another member"] = wire.NewWitnessClient(c.ActiveConnection()).Readmit(ctx, &wire.ReadmitRequest{Member: "north"})
			_, attempts["grant a lease"] = c.Grant(ctx, 5)
			_, attempts["enable auth"] = c.AuthEnable(ctx)
			for what, err := range attempts {
				if !problem.Has(wire.FromStatus(err), problem.Forbidden) {
					t.Errorf("%s, %s: %v", name, what, err)
				}
			}
		}
	})
	t.Run("an agent writes its own records, and a viewer none", func(t *testing.T) {
		_, err := as("agent").Put(ctx, "/tidemark/d/leaders/east/n0", "{}")
		pgtest.Must(t, err)
		if _, err := as("viewer").Put(ctx, "/tidemark/d/leaders/east/n0", "{}"); !problem.Has(wire.FromStatus(err), problem.Forbidden) {
			t.Error(err)
		}
	})
	t.Run("a coordinator is elected", func(t *testing.T) {
		pgtest.Must(t, openStore(t, cfg, "coordinator").Campaign(ctx, "east", "coordinator", func(context.Context, int64) error { return nil }))
	})
	foreign := newConfig(t).TLS.Dir
	t.Run("strangers cannot even read", func(t *testing.T) {
		for what, security := range map[string]*tls.Config{
			"plain text": nil, "no certificate": presenting(t, ""), "a foreign certificate": presenting(t, identity.File(foreign, "operator")),
		} {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			if _, err := rawClient(t, cfg, security).Get(ctx, roleKey); err == nil {
				t.Errorf("%s was let in", what)
			}
			cancel()
		}
	})
	t.Run("only members reach Raft", func(t *testing.T) {
		for file, want := range map[string]bool{
			identity.File(cfg.TLS.Dir, "west"): true, identity.File(cfg.TLS.Dir, "agent"): false,
			identity.File(cfg.TLS.Dir, "operator"): false, identity.File(foreign, "west"): false, "": false,
		} {
			client := http.Client{Transport: &http.Transport{TLSClientConfig: presenting(t, file), DisableKeepAlives: true}}
			reply, err := client.Get("https://" + cfg.Etcd[0].Peer + "/members")
			if err == nil {
				_, _ = io.Copy(io.Discard, reply.Body)
				reply.Body.Close()
			}
			if (err == nil) != want {
				t.Errorf("with %q: %v", file, err)
			}
		}
	})
	if now, err := operator.Role(ctx); err != nil || now.Revision != role.Revision {
		t.Errorf("the role record is now %+v, %v", now, err)
	}
}

func TestAMemberThatLostItsDiskIsReplaced(t *testing.T) {
	t.Parallel()
	cfg, ctx := newConfig(t), t.Context()
	start := func(i int, replace bool) (stop func()) {
		ctx, cancel := context.WithCancel(ctx)
		var running sync.WaitGroup
		running.Go(func() {
			if err := Run(ctx, cfg, cfg.Etcd[i], replace, slog.New(slog.DiscardHandler)); err != nil && ctx.Err() == nil {
				t.Error(problem.Render(err))
			}
		})
		t.Cleanup(running.Wait)
		return func() { cancel(); running.Wait() }
	}
	stopEast, _, stopNorth := start(0, false), start(1, false), start(2, false)
	s := openStore(t, cfg, "operator")
	advance := func(to fleet.Epoch) {
		pgtest.Eventually(t, "the role record has advanced", func() bool {
			role, _ := s.Role(ctx)
			if role.Epoch == to-1 {
				role, _ = s.SwapRole(ctx, fleet.Role{Epoch: to, Revision: role.Revision})
			}
			return role.Epoch == to
		})
	}
	northServes := func() bool {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		return slices.ContainsFunc(s.Members(ctx), func(m store.MemberHealth) bool { return m.Name == "north" && m.Err == nil })
	}
	advance(1)
	pgtest.Eventually(t, "north serves", northServes)
	stopNorth()
	if err := Run(ctx, cfg, cfg.Etcd[2], true, slog.New(slog.DiscardHandler)); !problem.Has(err, problem.Refused) {
		t.Fatalf("replacing a member that has its data: %v", err)
	}
	pgtest.Must(t, os.RemoveAll(filepath.Join(cfg.StateDir, "north")))
	start(2, true)
	pgtest.Eventually(t, "the new north serves", northServes)
	stopEast() // a quorum now needs the new member
	advance(2)
}
