package witness

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestARevokedMemberLosesItsClientsAndItsPeers(t *testing.T) {
	t.Parallel()
	cfg := newConfig(t)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, member := range cfg.Etcd {
		running.Go(func() {
			if err := Run(t.Context(), cfg, member, false, slog.New(slog.DiscardHandler)); err != nil && t.Context().Err() == nil {
				t.Error(problem.Render(err))
			}
		})
	}
	await := func(what string, condition func(context.Context) bool) {
		t.Helper()
		pgtest.Eventually(t, what, func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			return condition(ctx)
		})
	}
	s := openStore(t, cfg, "operator")
	servedBy := func(names ...string) func(context.Context) bool {
		return func(ctx context.Context) bool {
			return !slices.ContainsFunc(s.Members(ctx), func(m store.MemberHealth) bool { return slices.Contains(names, m.Name) != (m.Err == nil) })
		}
	}
	// This client does not care who answers, so it can still ask the revoked member what it has.
	east := rawClient(t, cfg, presenting(t, identity.File(cfg.TLS.Dir, "operator")))
	hasLeader := func(want bool) func(context.Context) bool {
		return func(ctx context.Context) bool {
			reply, err := pb.NewMaintenanceClient(east.ActiveConnection()).Status(ctx, &pb.StatusRequest{})
			return err == nil && (reply.Leader != 0) == want
		}
	}
	await("all members serve", servedBy("east", "west", "north"))
	await("east has a leader", hasLeader(true))
	keys, err := identity.Open(cfg.TLS.Dir, "north")
	pgtest.Must(t, err)
	await("west's certificate does not pass for east's", func(ctx context.Context) bool {
		err := checkCertificateAt(ctx, keys, "https://"+cfg.Etcd[1].Peer, "east")
		return err != nil && strings.Contains(err.Error(), "in place of")
	})

	authority, err := identity.OpenAuthority(cfg.TLS.Dir, cfg.Deployment)
	pgtest.Must(t, err)
	pgtest.Must(t, authority.Revoke("east"))
	await("an open connection to east is refused", func(ctx context.Context) bool {
		return slices.ContainsFunc(s.Members(ctx), func(m store.MemberHealth) bool {
			return m.Name == "east" && m.Err != nil && strings.Contains(m.Err.Error(), "revoked")
		})
	})
	await("east hears from no leader", hasLeader(false))
	await("the others serve", servedBy("west", "north"))

	pgtest.Must(t, authority.Issue(identity.Processes(cfg)[0], time.Hour))
	await("east serves with its new certificate", servedBy("east", "west", "north"))
	await("east has a leader again", hasLeader(true))
}

func TestRaftsPortRefusesARevokedCertificateOfWhichTheAuthorityHasNoRecord(t *testing.T) {
	t.Parallel()
	cfg := newConfig(t)
	east, west := cfg.Etcd[0], identity.Processes(cfg)[1]
	cfg.Etcd = cfg.Etcd[:1]
	var member sync.WaitGroup
	t.Cleanup(member.Wait)
	member.Go(func() { _ = Run(t.Context(), cfg, east, false, slog.New(slog.DiscardHandler)) })
	// caller keeps the certificate that the name has now.
	caller := func(name string) (getsIn func() bool) {
		file := identity.File(cfg.TLS.Dir, name)
		pair, err := tls.LoadX509KeyPair(file, file)
		pgtest.Must(t, err)
		client := http.Client{Timeout: pgtest.Patience, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{
			InsecureSkipVerify:   true,
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil },
		}}}
		return func() bool {
			reply, err := client.Get("https://" + east.Peer + "/version")
			return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
		}
	}
	older := caller(west.Name)
	pgtest.Eventually(t, "a member gets in", older)
	if caller("operator")() {
		t.Error("an operator gets in")
	}

	pgtest.Must(t, os.RemoveAll(filepath.Join(cfg.TLS.Dir, "issued")))
	time.Sleep(time.Second) // a certificate's dates are in whole seconds
	authority, err := identity.OpenAuthority(cfg.TLS.Dir, cfg.Deployment)
	pgtest.Must(t, err)
	pgtest.Must(t, authority.Issue(west, time.Hour))
	pgtest.Must(t, authority.Revoke(west.Name))
	pgtest.Must(t, authority.Issue(west, time.Hour))
	newer := caller(west.Name)
	pgtest.Eventually(t, "only the new certificate gets in", func() bool { return !older() && newer() && !older() })
}
