package transport

import (
	"context"
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// site is a deployment in which only the agent east-a runs. It serves one method of each service.
type site struct {
	*testing.T
	cfg     *config.Config
	address string
}

func newConfig(t *testing.T, deployment, address string) *config.Config {
	node := func(node fleet.NodeName, server fleet.ServerName, address string) []config.Server {
		return []config.Server{{Name: server, Node: node, Endpoint: config.Endpoint{Address: address}}}
	}
	cfg := &config.Config{Deployment: deployment, TLS: config.TLS{Dir: t.TempDir()}, Clusters: []config.Cluster{
		{Name: "east", Nodes: []config.Node{{Name: "n0", Servers: node("n0", "east-a", address)}}},
		{Name: "west", Nodes: []config.Node{{Name: "n0", Servers: node("n0", "west-a", "a:1")}, {Name: "n1", Servers: node("n1", "west-b", "b:1")}}},
	}}
	_, err := identity.Provide(cfg, time.Hour, false)
	pgtest.Must(t, err)
	return cfg
}

func newSite(t *testing.T) *site {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	pgtest.Must(t, err)
	s := &site{T: t, address: listener.Addr().String()}
	s.cfg = newConfig(t, "payments", s.address)
	server := s.as(s.cfg, "east-a").NewServer()
	for _, service := range []string{"Status", "Feed", "Timekeeper", "Spool", "Audit", "Other"} {
		answer := func(ctx context.Context, _ any) (any, error) {
			return &emptypb.Empty{}, nil
		}
		server.RegisterService(&grpc.ServiceDesc{ServiceName: "tidemark.v1." + service, Methods: []grpc.MethodDesc{{
			MethodName: "Call",
			Handler: func(_ any, ctx context.Context, _ func(any) error, through grpc.UnaryServerInterceptor) (any, error) {
				return through(ctx, nil, &grpc.UnaryServerInfo{FullMethod: "/tidemark.v1." + service + "/Call"}, answer)
			},
		}}}, nil)
	}
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return s
}

func (s *site) as(cfg *config.Config, name string) *Transport {
	t, err := New(cfg, name)
	pgtest.Must(s, err)
	s.Cleanup(t.Close)
	return t
}

// invoke gives the verdict on a call. A handshake that ran out of time on a starved machine is neither a yes nor a no, and the
// connection makes another by itself.
func (s *site) invoke(conn *grpc.ClientConn, service string) (err error) {
	pgtest.Eventually(s, "a handshake ends in time", func() bool {
		err = wire.FromStatus(conn.Invoke(s.Context(), "/tidemark.v1."+service+"/Call", &emptypb.Empty{}, &emptypb.Empty{}))
		late := err != nil && strings.Contains(err.Error(), "handshake failed: context deadline exceeded")
		if late {
			s.Log(err)
		}
		return !late
	})
	return err
}

// call uses a new connection, and so a new handshake.
func (s *site) call(t *Transport, service string) error {
	conn, err := t.Dial(s.address)
	pgtest.Must(s, err)
	defer conn.Close()
	return s.invoke(conn, service)
}

func (s *site) callWith(security credentials.TransportCredentials, v versions) error {
	conn, err := grpc.NewClient(s.address, grpc.WithTransportCredentials(security), grpc.WithPerRPCCredentials(v))
	pgtest.Must(s, err)
	defer conn.Close()
	return s.invoke(conn, "Status")
}

// presenting shows a certificate and, as an attacker would, does not care who answers.
func (s *site) presenting(file string) credentials.TransportCredentials {
	pair, err := tls.LoadX509KeyPair(file, file)
	pgtest.Must(s, err)
	return credentials.NewTLS(&tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{pair}})
}

func (s *site) authority() *identity.Authority {
	a, err := identity.OpenAuthority(s.cfg.TLS.Dir, s.cfg.Deployment)
	pgtest.Must(s, err)
	return a
}

func TestEachRoleReachesOnlyItsServices(t *testing.T) {
	s := newSite(t)
	for name, want := range map[string]string{
		"viewer": "Status", "operator": "Status Audit Other", "east-a": "Status Feed Timekeeper Spool", "west-a": "Status Feed", "west-b": "Status",
	} {
		for _, service := range []string{"Status", "Feed", "Timekeeper", "Spool", "Audit", "Other"} {
			err := s.call(s.as(s.cfg, name), service)
			if allowed := strings.Contains(want, service); allowed && err != nil || !allowed && !problem.Has(err, problem.Forbidden) {
				t.Errorf("%s calling %s: %v", name, service, err)
			}
		}
	}
}

func TestStrangersAreRefused(t *testing.T) {
	s := newSite(t)
	pgtest.Must(t, s.callWith(s.presenting(identity.File(s.cfg.TLS.Dir, "viewer")), spoken))
	pgtest.Must(t, s.authority().Issue(identity.Applicant{Role: identity.Operator, Name: "late"}, -time.Hour))
	// An authority that two deployments share must not join them.
	other := newConfig(t, "other", s.address)
	trusted, err := os.ReadFile(filepath.Join(s.cfg.TLS.Dir, identity.TrustFile))
	pgtest.Must(t, err)
	theirs, err := os.ReadFile(filepath.Join(other.TLS.Dir, identity.TrustFile))
	pgtest.Must(t, err)
	pgtest.Must(t, os.WriteFile(filepath.Join(s.cfg.TLS.Dir, identity.TrustFile), append(trusted, theirs...), 0o644))
	s.awaitReread()

	for what, security := range map[string]credentials.TransportCredentials{
		"plain text":             insecure.NewCredentials(),
		"no certificate":         credentials.NewTLS(&tls.Config{InsecureSkipVerify: true}),
		"a foreign authority":    s.presenting(identity.File(newConfig(t, "payments", s.address).TLS.Dir, "operator")),
		"another deployment":     s.presenting(identity.File(other.TLS.Dir, "operator")),
		"an expired certificate": s.presenting(identity.File(s.cfg.TLS.Dir, "late")),
	} {
		if s.callWith(security, spoken) == nil {
			t.Errorf("%s was let in", what)
		}
	}
}

// awaitReread returns once the server has read the folder as it is now.
func (s *site) awaitReread() {
	pgtest.Must(s, s.authority().Issue(identity.Applicant{Role: identity.Viewer, Name: "canary"}, time.Hour))
	canary := s.presenting(identity.File(s.cfg.TLS.Dir, "canary"))
	pgtest.Must(s, s.authority().Revoke("canary"))
	pgtest.Eventually(s, "the server has read its files", func() bool { return s.callWith(canary, spoken) != nil })
}

func TestAClientRefusesAnotherProcessAtTheAddress(t *testing.T) {
	s := newSite(t)
	s.cfg.Clusters[0].Nodes[0].Servers[0].Name = "east-b"
	if err := s.call(s.as(s.cfg, "operator"), "Status"); err == nil || !strings.Contains(err.Error(), "in place of agent") {
		t.Fatal(err)
	}
}

func TestRevocationReachesAnOpenConnection(t *testing.T) {
	s := newSite(t)
	conn, err := s.as(s.cfg, "operator").Shared(s.address)
	pgtest.Must(t, err)
	pgtest.Must(t, s.invoke(conn, "Status"))
	pgtest.Must(t, s.authority().Revoke("operator"))
	pgtest.Eventually(t, "it is refused", func() bool { return s.invoke(conn, "Status") != nil })
	s.awaitReread()
	if s.invoke(conn, "Status") == nil {
		t.Error("it was let in again")
	}
	pgtest.Must(t, s.call(s.as(s.cfg, "viewer"), "Status"))
}

func TestTheAuthorityChangesWithNoStop(t *testing.T) {
	s := newSite(t)
	old := s.presenting(identity.File(s.cfg.TLS.Dir, "viewer"))
	twin := s.as(s.cfg, "west-a")
	works := func() {
		pgtest.Must(t, s.call(twin, "Feed"))
		s.awaitReread()
		pgtest.Must(t, s.call(twin, "Feed"))
	}
	pgtest.Must(t, s.authority().Replace())
	if err := s.authority().Retire(); !problem.Has(err, problem.Refused) {
		t.Fatalf("retiring an authority that is in use: %v", err)
	}
	pgtest.Eventually(t, "everyone trusts the new authority", func() bool {
		pgtest.Must(t, s.authority().Issue(identity.Applicant{Role: identity.Viewer, Name: "new"}, time.Hour))
		return s.callWith(s.presenting(identity.File(s.cfg.TLS.Dir, "new")), spoken) == nil
	})
	works()
	_, err := identity.Provide(s.cfg, 48*time.Hour, true)
	pgtest.Must(t, err)
	works()
	pgtest.Eventually(t, "the twin has its new certificate", func() bool { return time.Until(twin.Expires()) > 24*time.Hour })
	pgtest.Must(t, s.callWith(old, spoken))
	pgtest.Must(t, s.authority().Retire())
	works()
	if s.callWith(old, spoken) == nil {
		t.Error("a certificate of the retired authority was let in")
	}
}

func TestReleasesNeedAVersionInCommon(t *testing.T) {
	s := newSite(t)
	viewer := s.presenting(identity.File(s.cfg.TLS.Dir, "viewer"))
	pgtest.Must(t, s.callWith(viewer, versions{spoken.newest, spoken.newest + 1}))
	if err := s.callWith(viewer, versions{spoken.newest + 1, spoken.newest + 2}); !problem.Has(err, problem.Incompatible) {
		t.Fatal(err)
	}
}
