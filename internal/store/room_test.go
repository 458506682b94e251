package store_test

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// plainEtcd starts one member with no settings but its addresses, a folder and a quota.
func plainEtcd(t *testing.T, change func(*embed.Config)) (*embed.Etcd, config.EtcdMember) {
	client := url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", pgtest.FreePort(t))}
	peer := url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", pgtest.FreePort(t))}
	settings := embed.NewConfig()
	settings.Dir = t.TempDir()
	settings.UnsafeNoFsync = true
	settings.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	settings.ListenClientUrls, settings.AdvertiseClientUrls = []url.URL{client}, []url.URL{client}
	settings.ListenPeerUrls, settings.AdvertisePeerUrls = []url.URL{peer}, []url.URL{peer}
	settings.InitialCluster = settings.InitialClusterFromName(settings.Name)
	change(settings)
	etcd, err := embed.StartEtcd(settings)
	pgtest.Must(t, err)
	t.Cleanup(etcd.Close)
	<-etcd.Server.ReadyNotify()
	return etcd, config.EtcdMember{Name: "own", Client: client.Host}
}

const quota, recordBytes = 4 << 20, 32 << 10

// smallEtcd starts a plain etcd with that quota, and connects to it.
func smallEtcd(t *testing.T) (*embed.Etcd, *store.Store) {
	etcd, member := plainEtcd(t, func(settings *embed.Config) { settings.QuotaBackendBytes = quota })
	cfg := &config.Config{Deployment: "d", TLS: config.TLS{Disabled: true}, Etcd: []config.EtcdMember{member}}
	connections, err := transport.New(cfg, "")
	pgtest.Must(t, err)
	s, err := store.Open(cfg, "", connections)
	pgtest.Must(t, err)
	t.Cleanup(s.Close)
	return etcd, s
}

func TestAnEtcdThatNobodyCompactsIsKeptFromFillingUp(t *testing.T) {
	etcd, s := smallEtcd(t)
	role := fleet.Role{Epoch: 1, Nodes: []fleet.NodeName{fleet.NodeName(strings.Repeat("n", recordBytes))}}
	write := func(ctx context.Context) error {
		stored, err := s.SwapRole(ctx, role)
		role.Revision = stored.Revision
		etcd.Server.KV().Commit() // its file grows only then
		return err
	}

	var revision int64
	var err error
	for range 4 * quota / recordBytes {
		pgtest.Must(t, write(t.Context()))
		revision, err = s.KeepRoom(t.Context(), revision)
		pgtest.Must(t, err)
	}

	warned := false
	for range 2 * quota / recordBytes {
		if err = write(t.Context()); err != nil {
			break
		}
		warned = warned || s.Members(t.Context())[0].Room.IsShort()
	}
	if !warned || !problem.Has(err, store.Full) {
		t.Fatalf("left alone, etcd gave %v. It was found short of room before: %v", err, warned)
	}
	pgtest.Eventually(t, "the alarm is reported", func() bool {
		return slices.ContainsFunc(s.Members(t.Context()), func(m store.MemberHealth) bool { return m.Room.Full })
	})
}

func TestOtherProgramsKeepTheirHistoryUntilEtcdIsNearlyFull(t *testing.T) {
	for _, key := range []string{"/registry/pods", "/vault/seal"} { // before and after Tidemark's
		etcd, s := smallEtcd(t)
		ctx := t.Context()
		var first, revision int64
		for compacted := false; !compacted; {
			written, err := etcd.Server.Put(ctx, &pb.PutRequest{Key: []byte(key), Value: make([]byte, recordBytes)})
			pgtest.Must(t, err)
			etcd.Server.KV().Commit()
			first = cmp.Or(first, written.Header.Revision)
			room := s.Members(ctx)[0].Room
			revision, err = s.KeepRoom(ctx, revision)
			pgtest.Must(t, err)
			_, err = etcd.Server.Range(ctx, &pb.RangeRequest{Key: []byte(key), Revision: first})
			if compacted = err != nil; compacted && !room.IsShort() {
				t.Fatalf("with %d bytes of %d in use, the history of %s gives: %v", room.InUse, room.Quota, key, err)
			}
		}
	}
}
